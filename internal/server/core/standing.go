package core

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

const (
	reviewEvery = stream.DeliveryDeadline / 200
	// lostFor is how long a core goes without a majority before it sends its
	// clients away. An ordinary takeover is shorter.
	lostFor = stream.DeliveryDeadline / 8
	// logAfter is how long a wait must last to be worth a line in the log.
	logAfter = stream.DeliveryDeadline
)

// standing is what the core last concluded about itself.
type standing struct {
	// aloneAt is when it last heard no majority, and inTouchAt when it last had one.
	reviewedAt, aloneAt, inTouchAt time.Duration
	// waiting is what keeps the core from serving, since readyAt; logged is the
	// last such text that the log has.
	waiting, logged string
	readyAt         time.Duration
	leader          record.Ballot
	recovering      bool
	live            bool // as gossip was told
	unconfirmed     bool // see whyWithhold
	ballotsWon      uint64
	space           space
	stalls          stalls
}

// review tells the clients, gossip and the log of any change in the core's standing.
func (c *Core) review() {
	c.noteFormat()
	v, s := c.machine.View(), &c.standing
	c.intake.SetLast(v.Me().Epoch, c.seq.Last())
	if owner, won := v.Leader(); won && v.Me().Ballot != s.leader {
		if s.leader = v.Me().Ballot; owner == c.self {
			s.ballotsWon++
		}
		c.announce(slog.LevelInfo, fmt.Sprintf("%s leads, under ballot %d", c.name(owner), s.leader.Round))
	}
	if recovered := v.Me().Recovered; recovered == s.recovering && !c.machine.Ended() {
		s.recovering = !recovered
		c.announce(slog.LevelInfo, map[bool]string{false: "the disk is not proven current: recovering", true: "recovered: voting again"}[recovered])
	}
	news := c.trim.Note(v)
	if !news && v.Now-s.reviewedAt < reviewEvery {
		return
	}
	s.reviewedAt = v.Now
	heard := (v.Counted() &^ v.Me().Opinion.Gone).Where(func(p record.Core) bool { return v.Peers[p].Recovered })
	if !v.Quorum(heard) {
		s.aloneAt = v.Now
	}
	// Cores that have just come back take a round trip to say that they hear this one.
	if v.Quorum(v.Voters()) || (v.Quorum(heard) && v.Now-s.aloneAt < lostFor/2) {
		s.inTouchAt = v.Now
	}
	c.links.watch(v)
	s.stalls.note(v)
	away, refusal := c.blameFullDisk(c.whyAway(v)), c.whyRefuse(v)
	// One that leaves goes on as it was, until its neighbors have other parents or the cores have dropped it.
	s.live = away == "" && !c.machine.Transferring() || s.live && v.Leaving && c.machine.Seated() && v.Now-s.inTouchAt <= lostFor
	c.relay.SetLive(s.live)
	c.relay.Withhold(c.whyWithhold())
	c.relay.SetCatalogVersion(c.seq.MetaTable().State.LinesChangedIn)
	c.relay.SetTrimmed(c.trim.Index())
	switch {
	case away != "":
		c.intake.SetState(intake.Away(away))
	case refusal != "":
		c.intake.SetState(intake.Refusing(refusal))
	default:
		c.intake.SetState(intake.Serving)
	}
	if s.waiting = cmp.Or(away, refusal, c.whyStalled(v)); s.waiting == "" {
		s.readyAt = v.Now
	}
	if s.waiting != s.logged && (s.waiting == "" || v.Now-s.readyAt > logAfter) {
		s.logged, s.readyAt = s.waiting, v.Now
		if s.waiting == "" {
			c.announce(slog.LevelInfo, "serving again")
		} else {
			c.announce(slog.LevelWarn, "not serving: "+s.waiting)
		}
	}
}

func (c *Core) announce(level slog.Level, text string) {
	c.node.Decided(text)
	c.node.Logger().Log(context.Background(), level, text)
}

func (c *Core) whyAway(v *paxos.View) string {
	revoked := c.node.Credentials().CheckRevoked(c.node.Credentials().Self())
	switch strangers := c.machine.Strangers(); {
	case c.machine.Ended():
		return c.whyEnded()
	case !c.machine.Seated():
		return "this core is not in the list of cores that it knows. If it was removed, stop it. If it was just added, it waits for another core to reach it"
	case (v.Leaving || v.Learners.Has(c.self)) && c.machine.Cores().Seats[c.self].Leaving:
		return "the core is being removed; stop it once 'tidewater cores' no longer lists it"
	case v.Leaving:
		return "the core is shutting down"
	case revoked != nil:
		return revoked.Error()
	case strangers != 0 && v.Voters().Len() < v.Majority():
		return c.strangersText(strangers)
	case v.Me().Epoch.Number == 0:
		return c.whyUnfounded(v)
	case !v.Me().Recovered:
		return c.whyRecovering(v)
	case c.machine.AwaitsFounders():
		return "the core is starting, and has yet to hear a founder of the cluster"
	case v.Learners.Has(c.self):
		return whyJoining(v)
	case v.Now-c.standing.inTouchAt > lostFor || c.standing.inTouchAt == 0:
		return c.whyNoQuorum(v)
	case c.machine.AfterBlackout() && v.Me().Opinion.Gone&c.machine.Asked() != 0 && !v.Deciding() && !c.machine.Transferring():
		return fmt.Sprintf("recovery: the first leader after a blackout must hear from all cores; start or reconnect %s. %s",
			c.list(v.Me().Opinion.Gone&c.machine.Asked()), c.spareAdvice())
	// While nothing is decided, clients are better off here, where the blocks that
	// come may answer them.
	case v.Deciding() && isBehind(v):
		return catchingUp
	case v.Backlog >= 1:
		return "the disk does not keep up with the log"
	case c.beforeFirstFormat():
		return c.whyNoFirstFormat()
	default:
		return ""
	}
}

func whyJoining(v *paxos.View) string {
	if v.Me().Disk.Low {
		return "joining: too little disk is left here to take commits; add space, or trim the log"
	}
	return "joining: catching up with the other cores before it votes"
}

func (c *Core) whyNoQuorum(v *paxos.View) string {
	if v.Voters().Len() >= v.Majority() && !v.Quorum(v.Voters()) {
		return fmt.Sprintf("waiting for one of %s: they went away while %s was set aside; start or reconnect one, with an empty data folder if its disk is lost",
			c.list(v.Witnesses()), c.list(v.Aside))
	}
	return fmt.Sprintf("waiting for a majority: only %s can vote here, and %d must; start or reconnect %s",
		c.list(v.Voters()), v.Majority(), c.list(v.Counted()&^v.Voters()))
}

func (c *Core) whyRecovering(v *paxos.View) string {
	r := c.machine.Recovery()
	silent := v.Others() & c.machine.Asked() &^ r.Answered
	switch {
	case r.Enough || c.machine.Transferring():
		return "recovery: catching up with the other cores before it votes"
	case silent == 0:
		return fmt.Sprintf("recovery: only %d cores have whole logs, and %d must; bring back the disks of %s, or restore a backup. "+
			"A disk that is copied to a spare does not count",
			r.Whole.Len(), v.Majority(), c.list(c.machine.Asked()&^r.Whole))
	case r.Witnesses&^r.Answered != 0:
		return fmt.Sprintf("recovery: this disk is not proven current, so the core must hear from %s, from any %d cores that are sure of theirs (it has %d), "+
			"or from all; start or reconnect %s", c.list(r.Witnesses), r.Needed, r.Recovered.Len(), c.list(r.Witnesses&^r.Answered))
	default:
		return fmt.Sprintf("recovery: this disk is not proven current, so the core must hear from %d cores that are sure of theirs (it has %d), "+
			"or from all; start or reconnect %s. %s", r.Needed, r.Recovered.Len(), c.list(silent), c.spareAdvice())
	}
}

// whyRefuse refuses submits while this core or any other voter is short of
// space, unless those with room and working disks still make a majority and this is one of them.
func (c *Core) whyRefuse(v *paxos.View) string {
	low := v.Voters().Where(func(p record.Core) bool { return v.Peers[p].Disk.Low })
	if low == 0 || !low.Has(c.self) && v.Quorum(v.Voters()&^v.Impaired()) {
		return ""
	}
	return fmt.Sprintf("too little disk is left on %s; add space, trim the log or set a retention on every core", c.list(low))
}

func (c *Core) list(cores paxos.Set) string {
	var names []string
	for p := range cores.All() {
		names = append(names, c.name(p))
	}
	return strings.Join(names, ", ")
}
