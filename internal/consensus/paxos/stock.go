package paxos

// What a core lacks of the past: snapshots, and the blocks in its holes. The machine
// works that out itself, so that no status tells of the decisions that a core has applied and not of what those oblige it to fetch.

import (
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
)

type stock struct {
	// owes is nil, or as given to CountSnapshots.
	owes func(metadata.Snapshot) bool
	// removals counts those that this process has heard of, and reread is nil, or as given to AwaitRereads.
	removals uint64
	reread   func() uint64
	// unmeasured is as given to SetUnmeasured.
	unmeasured bool
}

// SetDisk reports the state of the core's disk. Fetching and Stocked are ignored.
func (n *Node) SetDisk(d Disk) {
	n.me.Disk = d
	n.takeStock()
}

// CatchingUp reports whether the core has yet to store what the others have, so that its disk may fill at once.
func (n *Node) CatchingUp() bool { return !n.me.Recovered || n.me.Opinion.Parent != 0 }

// SetUnmeasured says whether the core was CatchingUp when its disk was last measured. A learner is not level until it was not.
func (n *Node) SetUnmeasured(unmeasured bool) { n.stock.unmeasured = unmeasured }

// CountSnapshots keeps the core from being level while it owes a snapshot. Poll asks owes, which must not block.
func (n *Node) CountSnapshots(owes func(metadata.Snapshot) bool) { n.stock.owes = owes }

// AwaitRereads keeps the core from being level while RereadDue. Poll asks reread for the
// latest round of RereadDue in which the caller has read all that it stores, and that must not block.
func (n *Node) AwaitRereads(reread func() uint64) { n.stock.reread = reread }

// RereadDue reports whether the caller should read all that it stores, since another core is about to leave. That one may have
// the last good copy of something whose damage nobody has met. One that has long been silent could not send it.
func (n *Node) RereadDue() (round uint64, due bool) {
	s := &n.stock
	if s.reread == nil || s.reread() == s.removals {
		return s.removals, false
	}
	awaited, _ := n.view.Awaited()
	return s.removals, awaited&leavers(&n.members.known) != 0
}

// leavers returns the members that are being removed.
func leavers(list *metadata.Cores) Set {
	return rolesOf(list).members().Where(func(c record.Core) bool { return list.Seats[c].Leaving })
}

func (n *Node) takeStock() {
	s, stocked := &n.stock, true
	_, unread := n.RereadDue() // first, since the damage that a reread has met is known by its end
	state := n.seq.MetaTable().State
	n.me.LackedBefore, n.me.DeletedBefore = state.LackedBefore, state.DeletedBefore()
	for _, line := range state.Lines {
		stocked = stocked && (s.owes == nil || !slices.ContainsFunc(line, s.owes))
	}
	filling := n.Filling()
	mayBeLow := s.unmeasured && n.view.Learners.Has(n.view.Self)
	n.me.Disk.Stocked, n.me.Disk.Fetching = stocked, !stocked || filling || unread || mayBeLow
}
