package paxos

// The leader puts a time into each value, so the time is decided with the order
// and is the same everywhere. Nothing in agreement reads it. The sequencer keeps
// it from going back, and this file keeps it near the truth.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxClockLead is how far the leader's clock may be ahead of the others' and
	// still be believed. It covers the age of their readings: a beat and a link's delay.
	MaxClockLead = 250 * time.Millisecond
	// maxReadingAge is the silence after which a core's clock no longer counts.
	maxReadingAge = 250 * time.Millisecond

	// In an idle stream the leader seals empty blocks, which carry the time. Their
	// distance is a share of the time since the last command, so that a short lease
	// is seen to end promptly, and an idle year adds only three million blocks.
	idleShare                  = 16
	minIdleEvery, maxIdleEvery = time.Second, 10 * time.Second
)

// SetClock reports the core's wall clock, which may be wrong and may jump.
func (n *Node) SetClock(t stream.Time) { n.me.Clock = t }

// freshClocks returns the cores whose clocks were read lately. A stall of this core ages them all.
func (n *Node) freshClocks() Set {
	return n.view.All.Where(func(c record.Core) bool {
		return c == n.view.Self || n.view.Peers[c].Run != 0 && n.now-n.gossip.links[c].heardAt < maxReadingAge
	})
}

// maySeal reports whether the time is recent enough for a block that ends with value. A
// leader that is out of touch has only old readings, and its proposals may be decided long
// after. It ends the block once they are: the votes then have brought later readings.
func (n *Node) maySeal(value record.Value) bool {
	return n.freshClocks().Len() >= n.view.Majority() || len(value.Batches) == 0 && n.me.Proposed <= n.me.Applied
}

// agreedTime is the leader's clock, held close to the median of the cores' clocks.
func (n *Node) agreedTime() stream.Time {
	median := n.medianClock()
	return min(max(n.me.Clock, median), median.Add(MaxClockLead))
}

// ClockLeads returns by how much this core's clock, and the time of the last block, are
// ahead of the median of the cores' clocks. Both are 0 while no majority is in touch.
func (n *Node) ClockLeads() (own, block time.Duration) {
	if n.freshClocks().Len() < n.view.Majority() {
		return 0, 0
	}
	median := n.medianClock().UTC()
	return n.me.Clock.UTC().Sub(median), n.seq.Last().Time.UTC().Sub(median)
}

// medianClock does not bring readings up to date, since that would take this core's clock.
func (n *Node) medianClock() stream.Time {
	heard := n.freshClocks()
	if heard.Len() < n.view.Majority() {
		heard = n.view.All
	}
	clocks := make([]stream.Time, 0, record.MaxCores)
	for c := range heard.All() {
		clocks = append(clocks, n.view.Peers[c].Clock)
	}
	slices.Sort(clocks)
	// Of two in the middle take the earlier: a time that is too late can never be taken back.
	return clocks[(len(clocks)-1)/2]
}

// proposeTime proposes an empty block if one is due.
func (n *Node) proposeTime() {
	every := min(max((n.now-n.lead.busyAt)/idleShare, minIdleEvery), maxIdleEvery)
	if n.me.Proposed <= n.me.Applied && n.due(max(n.lead.sealedAt, n.lead.busyAt), every) {
		n.proposeValue(record.Value{Seal: true, Time: n.agreedTime(), Branch: n.newBranch()})
	}
}
