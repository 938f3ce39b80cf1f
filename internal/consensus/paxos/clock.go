package paxos

// The leader puts a time into each value, so the time is decided with the order
// and is the same everywhere. Nothing in agreement reads it. The sequencer keeps
// it from going back, and this file keeps it near the truth. Leases do not rest
// on it: see lease.go.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxClockLead is how far the leader's clock may be ahead of the others' and
	// still be believed. It covers the age of their readings: a beat and a link's delay.
	MaxClockLead = 250 * time.Millisecond
	// maxReadingAge is the age of its reading from which a core's clock no longer counts.
	maxReadingAge = 250 * time.Millisecond
	// MaxBlockSpan is how much later a block's time may be than that of its first commands' slot.
	MaxBlockSpan = 250 * time.Millisecond
	// longAgo stands for the time of an earlier leader's slots.
	longAgo stream.Time = 1

	// In an idle stream the leader seals empty blocks, which carry the time. Their
	// distance is a share of the time since the last command, so that a short lease
	// is seen to end promptly, and an idle year adds only three million blocks.
	idleShare                  = 16
	minIdleEvery, maxIdleEvery = time.Second, 10 * time.Second
	// A hung disk shows only at a write, and a core that is set aside must be back before the last witness fails.
	asideIdleEvery = stream.DeliveryDeadline / 8
)

// SetClock reports the core's wall clock, which may be wrong and may jump.
func (n *Node) SetClock(t stream.Time) { n.me.Clock = t }

// freshClocks returns the cores whose clocks were read lately. A stall of this core ages them all.
func (n *Node) freshClocks() Set {
	return n.view.All.Where(func(c record.Core) bool {
		return c == n.view.Self || n.view.Peers[c].Run != 0 && n.now-n.gossip.links[c].readAt < maxReadingAge
	})
}

// inTouch reports whether the clocks of a majority were read lately.
func (n *Node) inTouch() bool { return n.freshClocks().Len() >= n.view.Majority() }

// readAt dates the reading in a status that has just come. It may have been under way for long, as through a pause
// of this core. Its echo then shows that it is no answer to anything recent. One far ahead answers an earlier run.
func (n *Node) readAt(s *Status) time.Duration {
	return n.now - max((n.now-s.Echo[n.view.Self]).Abs()-returnGrace, 0)
}

// maySeal reports whether the time is recent enough for a block that ends with value. A
// leader that is out of touch has only old readings, and its proposals may be decided long
// after. It ends the block once they are: the votes then have brought later readings.
func (n *Node) maySeal(value record.Value) bool {
	return n.inTouch() || len(value.Batches) == 0 && n.me.Proposed <= n.me.Applied
}

// endOldBlock ends the open block with the time that it has, if the next value could have a much later one.
// A block has the latest time of its slots, and its commands may have been acknowledged before an outage.
func (n *Node) endOldBlock() {
	if open := n.lead.openTime; open != 0 && (!n.inTouch() || n.agreedTime() > open.Add(MaxBlockSpan)) {
		n.proposeDated(record.Value{Seal: true})
		n.lead.unsealed = true // the present is still owed
	}
}

// awaitReadings reports whether batches must wait for later readings. Any of them may fill
// a block, which then ends whatever maySeal says. So a leader that has lost touch first has an
// empty value decided. If its readings are old even then, its links are slow, and it goes on.
func (n *Node) awaitReadings() bool {
	if n.inTouch() {
		return false
	}
	if n.lead.probe == 0 {
		n.proposeNew(record.Value{})
		n.lead.probe = n.me.Proposed
	}
	return n.me.Applied < n.lead.probe
}

// agreedTime is the leader's clock, held close to the median of the cores' clocks.
func (n *Node) agreedTime() stream.Time {
	median := n.medianClock()
	return min(max(n.me.Clock, median), median.Add(MaxClockLead))
}

// ClockLeads returns by how much this core's clock, and the time of the last block, are
// ahead of the median of the cores' clocks. Both are 0 while no majority is in touch.
func (n *Node) ClockLeads() (own, block time.Duration) {
	if !n.inTouch() {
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
	// If all cores stop, the time since the last block is lost to leases. So that this is
	// at most half of any term, a new leader's first blocks come at distances that double.
	every = min(every, max(n.lead.sealedAt-n.lead.wonAt, maxPlanEvery))
	if n.view.Aside != 0 {
		every = min(every, asideIdleEvery)
	}
	if n.me.Proposed <= n.me.Applied && n.due(max(n.lead.sealedAt, n.lead.busyAt), every) {
		n.proposeNew(record.Value{Seal: true})
	}
}
