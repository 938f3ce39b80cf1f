package stream

import "tidewater.example/tidewater/internal/base/codec"

// Branch is a stretch of a history that goes by a number of its own.
//
// When most cores have rebooted, nothing tells their disks from older copies that
// were put back. So all commands that the disks do not prove decided begin a new branch, and a
// reader stores the number of its last command's branch as its epoch. That number and the index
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
	// earlier holds the forks before this branch's own, newest first, as pairs of uvarints.
	// They check the position of a reader whose block is trimmed.
	earlier string
}

// Next returns the branch that follows b, from the block with header first. One that
// has no LeaseClock may have been cut by a core of format 2 as well, and so recalls no earlier fork.
func (b Branch) Next(number uint64, first Header) Branch {
	var earlier []byte
	kept := 1
	for f := range b.Forks {
		if f.FirstIndex < first.FirstIndex && kept < MaxForks && first.Lease != (LeaseClock{}) {
			earlier, kept = f.append(earlier), kept+1
		}
	}
	return Branch{Number: number, Parent: b.Before(first.FirstIndex), FirstIndex: first.FirstIndex, FirstBlock: first.Number, earlier: string(earlier)}
}

// Forks yields the forks that b recalls, from its own back.
func (b Branch) Forks(yield func(Fork) bool) {
	if b.Number != 0 {
		yieldForks(Fork{b.FirstIndex, b.Parent}, b.earlier, yield)
	}
}

// Before returns the number of the branch of the command before an index, so a branch
// of only empty blocks names no position. Below the oldest fork it returns that one's Parent.
func (b Branch) Before(index uint64) uint64 {
	number := b.Number
	for f := range b.Forks {
		if index > f.FirstIndex {
			break
		}
		number = f.Parent
	}
	return number
}

// Replaces reports whether a history that is in the branch b has other headers than one that ends
// with last, for blocks that both have. It is false if b does not recall enough to tell.
func (b Branch) Replaces(last Header) bool {
	switch own := last.Branch; {
	case b.Number < own.Number || b.Number == 0:
		return false
	case b.Number == own.Number: // which began the branch after blocks that are not in it?
		return b.FirstBlock < own.FirstBlock || b.Parent > own.Parent
	case b.FirstBlock <= last.Number:
		return true
	}
	// The last command must be of the same branch in both. Below the oldest fork, Before is only a bound.
	next := last.NextIndex()
	theirs, own := b.Before(next), last.Branch.Before(next)
	for f := range b.Forks {
		if f.FirstIndex <= next {
			return theirs != own
		}
	}
	return theirs < own
}

// Forgets reports whether b is too far on to tell if it replaces a history that ends with last: the
// oldest fork that it recalls is beyond that end, and already of a later branch.
func (b Branch) Forgets(last Header) bool {
	next := last.NextIndex()
	for f := range b.Forks {
		if f.FirstIndex <= next {
			return false
		}
	}
	return b.Before(next) > last.Branch.Number
}

// Contradicts reports whether two headers of one epoch are known to be of different histories.
func (h Header) Contradicts(other Header) bool {
	return h.Branch.Replaces(other) || other.Branch.Replaces(h)
}

// Append appends the encoding of b, which is a single zero for the zero Branch:
//
//	number | parent | any earlier forks | first index | first block
//	earlier forks: 0 | their size | the first index and the parent of each of up to seven
func (b Branch) Append(to []byte) []byte {
	if to = codec.AppendUint(to, b.Number); b.Number == 0 {
		return to
	}
	return codec.AppendUint(appendFirstIndex(codec.AppendUint(to, b.Parent), b.earlier, b.FirstIndex), b.FirstBlock)
}

// ReadBranch reads what Branch.Append wrote.
func ReadBranch(r *codec.Reader) (b Branch) {
	if b.Number = r.Uint(); b.Number == 0 {
		return b
	}
	b.Parent = r.Uint()
	b.earlier, b.FirstIndex = readFirstIndex(r)
	b.FirstBlock = r.Uint()
	return b
}

// NumberBefore returns what readers know as the epoch of the command before an
// index of a branch. A restore gives all earlier commands its own number.
func (e Epoch) NumberBefore(b Branch, index uint64) uint64 { return max(e.Number, b.Before(index)) }

// EpochNumber returns what readers know as the epoch of the block's commands or,
// if it has none, of the last command before it.
func (s *Signed) EpochNumber() uint64 { return s.Epoch.NumberBefore(s.Branch, s.NextIndex()) }
