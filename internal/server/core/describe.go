package core

import (
	"fmt"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/node"
)

// describe fills in agreement's part of the status.
func (c *Core) describe(status *v1.NodeStatus) {
	last := c.log.Last()
	status.OldestIndex, status.LastBlock = c.trim.KnownOldest(c.log).FirstIndex, last.Number
	if epoch := c.log.Epoch(); epoch.Number > 0 {
		status.Epoch = epoch.NumberBefore(last.Branch, last.NextIndex())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	status.Format = max(status.Format, uint32(c.seq.Last().Format))
	v, s, list := c.machine.View(), &c.standing, c.seats.Load()
	// A core that has lost the majority cannot know who leads, and does not itself.
	inTouch := v.Now-s.inTouchAt <= stallAfter
	a := &v1.Agreement{
		Place: uint32(c.self), Ballot: v.Me().Ballot.Round*record.MaxCores + uint64(v.Me().Ballot.Core),
		Leading: v.Me().Leading && inTouch, Voting: v.Voters().Has(c.self) && c.machine.Seated(), Generation: list.Generation, Listed: list.Listed,
		DiskUsedBytes: uint64(s.space.used), DiskFreeBytes: uint64(s.space.free),
		DiskReserveBytes: uint64(s.space.reserve), DiskLow: s.space.low, DiskHangs: s.stalls.hung, Behind: isBehind(v),
		Whole: c.machine.Recovery().Whole.Has(c.self) && !c.machine.Ended(),
	}
	a.CommitTimes = c.commitTimes.Describe()
	status.Agreement, status.LastIndex, status.Counters.BallotsWon = a, c.machine.LastIndex(), s.ballotsWon
	if status.WaitingFor = s.waiting; s.reviewedAt == 0 {
		status.WaitingFor = "the core is starting"
	}
	status.LagSeconds = max(v.Now-s.inTouchAt, v.Lag).Seconds()
	for p := range v.Others().All() {
		status.LagBlocks = max(status.LagBlocks, v.Peers[p].LastBlock-min(v.Peers[p].LastBlock, v.Me().LastBlock))
	}
	if owner, won := v.Leader(); won && inTouch && !v.Me().Opinion.Gone.Has(owner) {
		a.Leader = c.name(owner)
	} else if status.WaitingFor == "" {
		status.WaitingFor = "waiting for a leader to take over"
	}
	keeps := c.machine.Keeps()
	for p := range v.All.All() {
		peer := &v1.CorePeer{
			Name: c.name(p), Address: list.Seats[p].Address, Role: string(list.Seats[p].Role),
			Connected:        c.inTouchWith(p),
			RoundTripSeconds: v.Me().Opinion.RoundTrip[p].Seconds(),
			DiskLost:         c.machine.LostDisks().Has(p),
		}
		peer.LeftoverFirstIndex, peer.LeftoverNextIndex = keeps[p].Leftover.First, keeps[p].Leftover.Next
		if !peer.Connected && p != c.self {
			if err := c.links.peers[p].lastProblem(); err != nil {
				peer.Error = err.Error()
			}
		}
		a.Cores = append(a.Cores, peer)
	}
	if strangers := c.machine.Strangers(); strangers != 0 {
		status.Warnings = append(status.Warnings, c.strangersText(strangers))
	}
	if lost := c.machine.LostDisks(); lost != 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the disk of %s is declared lost; "+
			"start a spare with 'tidewater cores replace', or run 'tidewater cores remove'", c.list(lost)))
	}
	if s.space.damaged > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%d damaged blocks wait for copies from other cores; check the disk", s.space.damaged))
	}
	if crowded := c.seq.SessionsWarning(); crowded != "" {
		status.Warnings = append(status.Warnings, crowded)
	}
	status.Warnings = append(status.Warnings, clockWarnings(c.machine.ClockLeads())...)
	node.AddReadings(status, c.config.Policy.Readings())
	node.AddReadings(status, c.compressors.readings())
}

// inTouchWith is slower to miss a core than agreement is, which does so after any short pause. It needs the mutex.
func (c *Core) inTouchWith(other record.Core) bool {
	v := c.machine.View()
	if !v.Me().Opinion.Gone.Has(other) {
		return true
	}
	p := c.links.peers[other]
	justHeard := p.heardAt > 0 && v.Now-p.heardAt <= stallAfter
	return (justHeard || c.machine.Strangers().Has(other)) && p.control.conn.Load() != nil
}
