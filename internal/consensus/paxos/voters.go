package paxos

// Which cores can vote now, going by their statuses. That decides only who is waited for, and which step is taken when.
// No vote is cast or counted by it, so a status that is out of date costs time, and never safety.

import "tidewater.example/tidewater/internal/consensus/record"

// Voters returns the counted cores that are sure, and with which this one can exchange
// messages, by any route, itself included.
func (v *View) Voters() Set { return v.inTouch(v.Counted()) }

// Hung returns the cores whose disks hang. They still talk, but can store no vote.
func (v *View) Hung() Set {
	return v.All.Where(func(c record.Core) bool { return v.Peers[c].Hung })
}

// Impaired returns the cores whose disks hang or are short of space.
func (v *View) Impaired() Set {
	return v.All.Where(func(c record.Core) bool { return v.Peers[c].Hung || v.Peers[c].Disk.Low })
}

// Behind returns the cores that say that they are catching up. They add no vote until they are level, or have passed their gap.
func (v *View) Behind() Set {
	return v.All.Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return p.Opinion.Late || p.Opinion.Parent != 0 || p.Gapped()
	})
}

// Ready returns those of some cores that can vote now for the next slot, whatever that holds: they are sure, not behind,
// and their disks do not hang. Passing a gap, promotions, removals and status all go by it.
func (v *View) Ready(cores Set) Set {
	return (cores &^ v.Behind() &^ v.Hung()).Where(func(c record.Core) bool { return v.Peers[c].Recovered })
}

// Missed returns the voters that are behind, if there is a quorum with them and none without. A hung one is of no use.
func (v *View) Missed() Set {
	working := v.Voters() &^ v.Hung()
	ready := v.Ready(working)
	if !v.Quorum(working) || v.Quorum(ready) {
		return 0
	}
	return working &^ ready
}

// Able returns the cores that new commits can rest on, learners too: they are sure, in touch and not impaired.
func (v *View) Able() Set { return v.inTouch(v.All) &^ v.Impaired() }

func (v *View) inTouch(cores Set) Set {
	return cores.Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return p.Recovered && (c == v.Self || !v.Me().Opinion.Gone.Has(c) && !p.Opinion.Gone.Has(v.Self))
	})
}
