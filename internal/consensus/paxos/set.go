package paxos

import (
	"iter"
	"math/bits"

	"tidewater.example/tidewater/internal/consensus/record"
)

// Set is a set of cores.
type Set uint8

const allPlaces Set = 1<<record.MaxCores - 1

// Only returns the set of one core.
func Only(c record.Core) Set { return 1 << c }

// Has reports whether c is in the set.
func (s Set) Has(c record.Core) bool { return s&Only(c) != 0 }

// Len returns the number of cores in the set.
func (s Set) Len() int { return bits.OnesCount8(uint8(s)) }

// First returns the lowest core of a set that is not empty.
func (s Set) First() record.Core { return record.Core(bits.TrailingZeros8(uint8(s))) }

// All yields the cores in rising order.
func (s Set) All() iter.Seq[record.Core] {
	return func(yield func(record.Core) bool) {
		for c := range record.Core(record.MaxCores) {
			if s.Has(c) && !yield(c) {
				return
			}
		}
	}
}

// Where returns the cores of the set for which keep is true.
func (s Set) Where(keep func(record.Core) bool) (kept Set) {
	for c := range s.All() {
		if keep(c) {
			kept |= Only(c)
		}
	}
	return kept
}
