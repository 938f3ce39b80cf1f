package paxos

// Who has the blocks of a hole. Errors to readers, advice to trim, recoveries, removals and leaps all go by copiesOf.
//
// The invariant: a block is called lost only once every core's log has gone past it, and lacks it. A core that has yet to
// cut it may have its commands in parked slots, in accepts, in memory or in a rewound log, and no status tells which.
// That core either cuts the block, or leaps over it and then tells of a hole.
//
// A core that has yet to meet its own damage is taken to have the block: it is asked, fails to read it, and then tells of a hole too.

import (
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
)

// copies sorts the other cores by what they have of a hole's blocks. One that is in no set is known to have none.
type copies struct {
	// held say that their logs have some.
	held Set
	// uncut have logs that end before the hole does.
	uncut Set
	// untold have not answered the roll call, or not in this epoch.
	untold Set
}

func (v *View) copiesOf(hole record.Hole) copies {
	fellows := v.Others() & v.fellows()
	return copies{
		held:   fellows.Where(func(c record.Core) bool { return v.Peers[c].offers(hole) }),
		uncut:  fellows.Where(func(c record.Core) bool { return v.Peers[c].endsWithin(hole) }),
		untold: v.Others() &^ (fellows & v.present()),
	}
}

// possible returns the cores that are not known to have none.
func (c copies) possible() Set { return c.held | c.uncut | c.untold }

// offer returns the first run of a hole's blocks that a core says it has. That is empty if there is none.
func (s *Status) offer(hole record.Hole) (first, next uint64) {
	first, next = max(hole.First, s.Disk.Base+1), min(hole.Next, s.LastBlock+1)
	if own, ok := s.Holes.At(first); ok {
		first = own.Next
	}
	if own, ok := s.Holes.In(first, next); ok {
		next = own.First
	}
	return first, next
}

// offers reports whether a core says that it has some block of a hole.
func (s *Status) offers(hole record.Hole) bool {
	first, next := s.offer(hole)
	return first < next
}

// endsWithin reports whether a core has yet to cut the last block of a hole.
func (s *Status) endsWithin(hole record.Hole) bool { return s.LastBlock+1 < hole.Next }

// awaitsAny reports whether any of some cores is waited for. One that has long been
// silent is not, or a dead core could be neither removed nor replaced.
func (v *View) awaitsAny(cores Set) bool {
	awaited, ok := v.Awaited()
	return !ok || awaited&cores != 0
}

// Filling reports whether the log has a hole that another core may fill. The core is then not level, and a lost disk not recovered.
func (n *Node) Filling() bool {
	f := &n.filling
	if f.look != nil {
		n.setHoles(f.look())
	}
	f.doubtful = len(f.holes) > 0 && f.doubts != nil && f.doubts()
	return f.rebases > 0 || f.doubtful || slices.ContainsFunc(f.holes, func(hole record.Hole) bool {
		return n.view.awaitsAny(n.view.copiesOf(hole).possible())
	})
}

// Lost returns the hole that a block lies in, if all cores are there, and are known to have none of it.
func (n *Node) Lost(block uint64) (record.Hole, bool) {
	hole, ok := n.filling.holes.At(block)
	possible := n.view.copiesOf(hole).possible() | n.view.Others()&n.me.Opinion.Gone
	return hole, ok && !n.filling.doubtful && possible == 0
}

// mayAloneFill reports whether some cores lack a block that one which is not silent may have, or has only failed to read.
func (v *View) mayAloneFill(c record.Core, others Set) bool {
	awaited, _ := v.Awaited()
	if others &^= Only(c); others == 0 || c != v.Self && !awaited.Has(c) {
		return false
	}
	log := v.Peers[c].Status
	if log.Disk.Faulty {
		log.Holes = nil
	}
	return slices.ContainsFunc(v.Peers[others.First()].Holes, func(hole record.Hole) bool {
		mayHave := log.offers(hole) || log.endsWithin(hole)
		return mayHave && others.Where(func(p record.Core) bool { return v.Peers[p].offers(hole) }) == 0
	})
}

// mustLeap reports whether no log has this core's next block, and nothing else can bring that back: neither its own
// parked slots, nor slots in a core's memory, nor the votes of a majority that has yet to cut it.
// It waits for no single core that has yet to cut it, since each of those may have to leap itself.
func (n *Node) mustLeap() bool {
	v, lost := &n.view, n.seq.Last().Number+1
	awaited, _ := v.Awaited()
	copies := v.copiesOf(oneBlock(lost))
	recalling := awaited.Where(func(c record.Core) bool {
		return v.Peers[c].Dropped <= n.me.Applied && n.me.Applied < v.Peers[c].Applied
	})
	behind := (awaited | Only(v.Self)).Where(func(c record.Core) bool {
		return v.Peers[c].Recovered && v.Peers[c].LastBlock < lost
	})
	return !v.awaitsAny(copies.held|copies.untold) && !n.parksNext() && recalling == 0 && !v.majorityIn(behind)
}
