package stream

import "tidewater.example/tidewater/internal/codec"

// Branch is a stretch of a history that goes by a number of its own.
//
// When most cores have rebooted, nothing tells their disks from older copies that
// were put back. So the commands that follow begin a new branch, and a reader stores
// the number of its last command's branch as its epoch. That number and the index
// identify all commands before it, as a term and an index do in Raft. The block at
// the reader's index is then enough to check its position, however many blackouts
// it has missed.
//
// The zero Branch is a history's first stretch, which goes by its Epoch's number.
type Branch struct {
	// Number is drawn like an epoch's, and is above that of the epoch and of all earlier branches.
	Number uint64
	// Parent is the number of the branch of the command before FirstIndex.
	Parent     uint64
	FirstIndex uint64
	FirstBlock uint64
}

// Before returns the number of the branch of the command before an index, which
// is not below FirstIndex. So a branch of only empty blocks names no position.
func (b Branch) Before(index uint64) uint64 {
	if index > b.FirstIndex {
		return b.Number
	}
	return b.Parent
}

// Append appends the encoding of b: its four fields as uvarints, or a zero for none.
func (b Branch) Append(to []byte) []byte {
	if to = codec.AppendUint(to, b.Number); b.Number == 0 {
		return to
	}
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(to, b.Parent), b.FirstIndex), b.FirstBlock)
}

// ReadBranch reads what Branch.Append wrote.
func ReadBranch(r *codec.Reader) (b Branch) {
	if b.Number = r.Uint(); b.Number > 0 {
		b.Parent, b.FirstIndex, b.FirstBlock = r.Uint(), r.Uint(), r.Uint()
	}
	return b
}

// NumberBefore returns what readers know as the epoch of the command before an
// index of a branch. A restore gives all earlier commands its own number.
func (e Epoch) NumberBefore(b Branch, index uint64) uint64 { return max(e.Number, b.Before(index)) }

// EpochNumber returns what readers know as the epoch of the block's commands or,
// if it has none, of the last command before it.
func (s *Signed) EpochNumber() uint64 { return s.Epoch.NumberBefore(s.Branch, s.NextIndex()) }
