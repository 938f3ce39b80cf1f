package record

import (
	"slices"
	"sort"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Hole is a run of blocks that a log should have and cannot read, from First to before Next.
type Hole struct {
	First, Next uint64
	// Indexes are those of its commands. There may be none.
	Indexes stream.Indexes
}

// HoleBetween returns the hole from one block to before another. It takes only their Number and FirstIndex.
func HoleBetween(first, next stream.Header) Hole {
	return Hole{first.Number, next.Number, stream.Indexes{First: first.FirstIndex, Next: next.FirstIndex}}
}

// Append appends the encoding of h.
func (h Hole) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, h.First), h.Next)
	return codec.AppendUint(codec.AppendUint(b, h.Indexes.First), h.Indexes.Next)
}

// ReadHole reads what Hole.Append wrote.
func ReadHole(r *codec.Reader) Hole {
	return Hole{r.Uint(), r.Uint(), stream.Indexes{First: r.Uint(), Next: r.Uint()}}
}

// Holes are in order, and no two touch. They are replaced and never changed, so they can be shared.
type Holes []Hole

// In returns the first hole that has any of the blocks from first to before next.
func (holes Holes) In(first, next uint64) (Hole, bool) {
	i := sort.Search(len(holes), func(i int) bool { return holes[i].Next > first })
	if i == len(holes) || max(holes[i].First, first) >= next {
		return Hole{}, false
	}
	return holes[i], true
}

// At returns the hole that has a block.
func (holes Holes) At(block uint64) (Hole, bool) { return holes.In(block, block+1) }

// Blocks counts the blocks.
func (holes Holes) Blocks() (count uint64) {
	for _, h := range holes {
		count += h.Next - h.First
	}
	return count
}

// With returns the holes and one more, which is joined to those that it touches.
func (holes Holes) With(added Hole) Holes {
	var before, after Holes
	for _, h := range holes {
		switch {
		case h.Next < added.First:
			before = append(before, h)
		case h.First > added.Next:
			after = append(after, h)
		default:
			added.First, added.Indexes.First = min(added.First, h.First), min(added.Indexes.First, h.Indexes.First)
			added.Next, added.Indexes.Next = max(added.Next, h.Next), max(added.Indexes.Next, h.Indexes.Next)
		}
	}
	return slices.Concat(before, Holes{added}, after)
}

// Without returns what is left of the holes outside a run of blocks.
func (holes Holes) Without(run Hole) (left Holes) {
	for _, h := range holes {
		before, after := h, h
		before.Next, before.Indexes.Next = min(h.Next, run.First), min(h.Indexes.Next, run.Indexes.First)
		after.First, after.Indexes.First = max(h.First, run.Next), max(h.Indexes.First, run.Indexes.Next)
		for _, part := range []Hole{before, after} {
			if part.First < part.Next {
				left = append(left, part)
			}
		}
	}
	return left
}

// Replace returns the holes with others in place of those within a run of blocks.
func (holes Holes) Replace(run Hole, others Holes) Holes {
	first := sort.Search(len(holes), func(i int) bool { return holes[i].Next > run.First })
	next := sort.Search(len(holes), func(i int) bool { return holes[i].First >= run.Next })
	if slices.Equal(holes[first:next], others) {
		return holes
	}
	left := holes.Without(run)
	at := sort.Search(len(left), func(i int) bool { return left[i].First >= run.Next })
	return slices.Insert(left, at, others...)
}
