package gossip

import (
	"slices"

	"tidewater.example/tidewater/internal/codec"
)

const (
	// maxRanges bounds a set of ranges on the wire.
	maxRanges = 64
	// maxNumber bounds block numbers from the wire, so that sums cannot overflow.
	maxNumber = 1 << 56
)

// Range is the block numbers from From up to, and without, To.
type Range struct{ From, To uint64 }

// Contains reports whether n is in r.
func (r Range) Contains(n uint64) bool { return r.From <= n && n < r.To }

// Ranges is a set of block numbers: ranges that rise and do not touch.
type Ranges []Range

// search returns the place of the first range that ends after n.
func (s Ranges) search(n uint64) int {
	i := len(s)
	for i > 0 && s[i-1].To > n { // most questions are about the newest blocks
		i--
	}
	return i
}

// Contains reports whether n is in s.
func (s Ranges) Contains(n uint64) bool {
	i := s.search(n)
	return i < len(s) && s[i].From <= n
}

// with returns s plus r, in the memory of s.
func (s Ranges) with(r Range) Ranges {
	if r.From >= r.To {
		return s
	}
	first := s.search(max(r.From, 1) - 1)
	end := first
	for ; end < len(s) && s[end].From <= r.To; end++ {
		r = Range{min(r.From, s[end].From), max(r.To, s[end].To)}
	}
	return slices.Replace(s, first, end, r)
}

func (s Ranges) plus(n uint64) Ranges { return s.with(Range{n, n + 1}) }

// minus returns s without n, in the memory of s.
func (s Ranges) minus(n uint64) Ranges {
	i := s.search(n)
	if i == len(s) || s[i].From > n {
		return s
	}
	r := s[i]
	return slices.Delete(s, i, i+1).with(Range{r.From, n}).with(Range{n + 1, r.To})
}

// clipped returns a copy that fits the wire: the oldest and the newest ranges.
func (s Ranges) clipped() Ranges {
	if len(s) <= maxRanges {
		return slices.Clone(s)
	}
	return slices.Concat(s[:maxRanges/2], s[len(s)-maxRanges/2:])
}

func (r Range) append(b []byte, after uint64) []byte {
	return codec.AppendUint(codec.AppendUint(b, r.From-after), r.To-r.From)
}

func readRange(r *codec.Reader, after uint64) Range {
	from := after + readNumber(r)
	return Range{from, from + readNumber(r)}
}

func readNumber(r *codec.Reader) uint64 { return r.UpTo(maxNumber) }

func (s Ranges) append(b []byte) []byte {
	b = codec.AppendUint(b, len(s))
	var after uint64
	for _, r := range s {
		b, after = r.append(b, after), r.To
	}
	return b
}

func readRanges(r *codec.Reader) Ranges {
	s := make(Ranges, r.Int(maxRanges))
	var after uint64
	for i := range s {
		if s[i] = readRange(r, after); s[i].From == after || s[i].From == s[i].To || s[i].To > maxNumber {
			r.Fail()
		}
		after = s[i].To
	}
	return s
}
