package paxos

// What a core lacks of the past: snapshots, and the blocks that came without a peer's checkpoint. The machine
// works that out itself, so that no status tells of the decisions that a core has applied and not of what those oblige it to fetch.

import (
	"slices"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/record"
)

type stock struct {
	// owes is nil, or as given to CountSnapshots.
	owes func(facts.Snapshot) bool
	// patchedTo is the last block that came without a peer's checkpoint, and filled tells how far those are there.
	patchedTo uint64
	filled    func() uint64
	// mending is the caller's Disk.Fetching.
	mending bool
	// removals counts those that this process has heard of, and reread is nil, or as given to AwaitRereads.
	removals uint64
	reread   func() uint64
}

// SetDisk reports the state of the core's disk. Fetching need only tell of damage, and Stocked is ignored.
func (n *Node) SetDisk(d Disk) {
	n.me.Disk, n.stock.mending = d, d.Fetching
	n.takeStock()
}

// CountSnapshots keeps the core from being level while it owes a snapshot. Poll asks owes, which must not block.
func (n *Node) CountSnapshots(owes func(facts.Snapshot) bool) { n.stock.owes = owes }

// AwaitPatches keeps the core from being level, and a lost disk from being recovered, until it has the blocks from
// its base's Oldest on. Poll asks filled up to which block it has them, and that must not block.
func (n *Node) AwaitPatches(base record.Rebase, filled func() uint64) {
	n.stock.filled = filled
	n.stock.expectPatches(base)
}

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
func leavers(list *facts.Cores) Set {
	return rolesOf(list).members().Where(func(c record.Core) bool { return list.Seats[c].Leaving })
}

func (s *stock) expectPatches(base record.Rebase) {
	if base.Oldest.Number > 0 && s.filled != nil {
		s.patchedTo = base.Header.Number
	}
}

func (s *stock) lacksPatches() bool { return s.patchedTo > 0 && s.filled() < s.patchedTo }

func (n *Node) takeStock() {
	s, stocked := &n.stock, true
	_, unread := n.RereadDue() // first, since the damage that a reread has met is known by its end
	state := n.seq.Docket().State
	n.me.LackedBefore, n.me.DeletedBefore = state.LackedBefore, state.DeletedBefore()
	for _, line := range state.Lines {
		stocked = stocked && (s.owes == nil || !slices.ContainsFunc(line, s.owes))
	}
	n.me.Disk.Stocked, n.me.Disk.Fetching = stocked, !stocked || s.mending || s.lacksPatches() || unread
}
