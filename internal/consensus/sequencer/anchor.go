package sequencer

// The core that takes a group checks that the condition's position is of its own history. But old copies of most disks
// may undo that history while the batch lives on at a core that never had it. The position's index would then be taken
// for one of other commands. So a condition names a block of the history in which it was checked, and is judged only
// in a history that has this block. Elsewhere the attempt is dropped, and the next one is checked anew.
//
// The block is known by its trail, and not by its branch, which a blackout can change after an acknowledgment.

import (
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Anchor names a history up to the end of a block.
type Anchor struct{ block, trail uint64 }

// AnchorOf returns that of a finished block.
func AnchorOf(h stream.Header) Anchor { return Anchor{h.Number, h.Lease.Trail} }

// trails are those of the latest blocks of format 7 or later, up to the last. They are only appended to.
type trails []uint64

func (t trails) with(h stream.Header, most int) trails {
	t = append(t, AnchorOf(h).trail)
	return t[max(len(t)-most, 0):]
}

func (t trails) has(a Anchor, lastBlock uint64) bool {
	back := lastBlock - a.block
	return back < uint64(len(t)) && t[len(t)-1-int(back)] == a.trail
}

// appendTo appends a count, and each trail (8).
func (t trails) appendTo(b []byte) []byte {
	b = slices.Grow(codec.AppendUint(b, len(t)), 8*len(t))
	for _, trail := range t {
		b = codec.AppendFixed(b, trail)
	}
	return b
}

func readTrails(r *codec.Reader) trails {
	t := make(trails, r.Count())
	for i := range t {
		t[i] = r.Fixed()
	}
	return t
}
