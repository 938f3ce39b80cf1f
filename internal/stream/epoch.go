package stream

import (
	"iter"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
)

// Epoch names one history. The cores found a new one after each format and
// each restore.
type Epoch struct {
	// Number is drawn when the epoch is founded: see DrawEpoch. It is above Parent.
	Number uint64
	// Parent is the epoch that this one goes on from, or 0 if there can be none.
	Parent uint64
	// FirstIndex is the first index at which this history may differ from Parent's.
	FirstIndex uint64
	// earlier holds the restores that led to Parent, newest first, as a Branch holds its forks.
	earlier string
}

// Restored returns the epoch, as yet without a number, that goes on from e's commands before an index.
func (e Epoch) Restored(firstIndex uint64) Epoch {
	var earlier []byte
	forks := slices.Collect(e.Forks)
	if fresh := slices.IndexFunc(forks, func(f Fork) bool { return f.FirstIndex <= 1 }); fresh >= 0 {
		forks = forks[:fresh] // That restore kept no command of any epoch before it.
	}
	if len(forks) >= MaxForks {
		forks = withoutOne(forks[:MaxForks])
	}
	for _, f := range forks {
		earlier = f.append(earlier)
	}
	return Epoch{Parent: e.Number, FirstIndex: firstIndex, earlier: string(earlier)}
}

// Forks yields the restores that e recalls, from its own back. Each one's Parent is an epoch's number.
func (e Epoch) Forks(yield func(Fork) bool) {
	if e.Parent != 0 {
		yieldForks(Fork{e.FirstIndex, e.Parent}, e.earlier, yield)
	}
}

// Sharing yields e's number, and then those of the earlier epochs that have the same commands before an index.
func (e Epoch) Sharing(index uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if !yield(e.Number) {
			return
		}
		for f := range e.Forks {
			if index > f.FirstIndex || !yield(f.Parent) {
				return
			}
		}
	}
}

// FirstEpoch is the number that the first release gave to every formatted cluster.
// It is never drawn. A reader may give it for an epoch that has no Parent.
const FirstEpoch = 1

// EpochRandomBits is how many of a drawn number's low bits are random.
const EpochRandomBits = 12

// DrawEpoch returns a number for an epoch that is founded now. Cores with wiped
// disks know no earlier one, so the order of epochs comes from the clock: the high
// bits count milliseconds since 2025. Until 2094 the number is below 2^53, which
// JSON readers keep exactly.
func DrawEpoch(now time.Time, random uint64) uint64 {
	elapsed := now.Sub(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC))
	return uint64(max(elapsed.Milliseconds(), 1))<<EpochRandomBits | random%(1<<EpochRandomBits)
}

// DrawAbove returns a drawn number if it is above floor. If a clock has gone back and
// it is not, it returns one just above floor, with the same randomness. It never returns floor+1,
// since the number below a branch's names the place where that begins.
func DrawAbove(floor, drawn uint64) uint64 { return max(drawn, floor+2+drawn%(1<<EpochRandomBits)) }

// Append appends the encoding of e:
//
//	number | parent | any earlier forks, as in a Branch | first index
func (e Epoch) Append(b []byte) []byte {
	return appendFirstIndex(codec.AppendUint(codec.AppendUint(b, e.Number), e.Parent), e.earlier, e.FirstIndex)
}

// ReadEpoch reads what Epoch.Append wrote.
func ReadEpoch(r *codec.Reader) Epoch {
	e := Epoch{Number: r.Uint(), Parent: r.Uint()}
	if e.Parent == 0 {
		e.FirstIndex = r.Uint()
	} else {
		e.earlier, e.FirstIndex = readFirstIndex(r)
	}
	return e
}

// RestoreClientGap is the jump in LastClient by which cores know the block that opens a restored epoch, up to format 6.
const RestoreClientGap ClientID = 1 << 32

// RestoreClientGap returns the least that such a block of format f adds to LastClient.
func (f Format) RestoreClientGap() ClientID {
	if f >= Format7 {
		return 0
	}
	return RestoreClientGap
}
