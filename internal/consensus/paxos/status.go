package paxos

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// MaxSeldomEvery bounds Opinion.SeldomEvery.
const MaxSeldomEvery = stream.DeliveryDeadline / 20

// statusState is the bookkeeping for sending and receiving statuses.
type statusState struct {
	due, promiseDue   bool
	sentAt, promiseAt time.Duration
	proposals         []record.Accept // made since the last status
	// The skipped cores have had no status since seldomAt, and lack the untold proposals.
	skipped  Set
	untold   []record.Accept
	seldomAt time.Duration
	// toldEvery is the SeldomEvery that all were told then.
	toldEvery time.Duration
	links     [record.MaxCores]link
}

// hurry has the next status go at once, and to all.
func (g *statusState) hurry() { g.due, g.toldEvery = true, 0 }

type link struct {
	// The peer's clock in its latest direct status, and this core's at arrival.
	theirs, ours time.Duration
	// heardAt is this core's clock when a new status last came, by any route.
	heardAt time.Duration
	// readAt dates the peer's wall clock in its latest status, by this core's clock.
	readAt time.Duration
	// backAt is when the peer was last heard directly after a long silence, in which this
	// core was deaf to it and not stalled.
	backAt time.Duration
	// passedAt is when a status of the peer was last passed on to cores that get few.
	passedAt time.Duration
	// former has the last status of each of the latest runs before the current
	// one, so that their statuses cannot chase each other from relay to relay.
	former []statusName
}

// returnGrace is a bound on the round trip of a link that could keep the promise.
// For that long after a link has come back, the other end may not know it yet.
const returnGrace = stream.DeliveryDeadline / 8

type statusName struct {
	run record.Run
	seq uint64
}

// maxFormerRuns is more than can start while a status is on its way.
const maxFormerRuns = 32

func (l *link) superseded(s *Status) bool {
	return slices.ContainsFunc(l.former, func(f statusName) bool { return f.run == s.Run && s.Seq <= f.seq })
}

func (l *link) retire(s *Status) {
	l.former = slices.DeleteFunc(l.former, func(f statusName) bool { return f.run == s.Run })
	l.former = append(l.former[max(len(l.former)+1-maxFormerRuns, 0):], statusName{s.Run, s.Seq})
}

func (n *Node) receiveStatus(via record.Core, s *Status) {
	if s.From == n.view.Self || !n.Admits(s.From, s.Ticket, s.since()) {
		return
	}
	n.LearnSpare(s.From, s.Spares[s.From]) // An empty log must dial the sender before it can share its epoch.
	if !n.shareEpoch(s) {
		return
	}
	n.mergeSpares(&s.Spares)
	if n.replaced {
		return
	}
	// However old the status, these parts of it are true.
	n.mergeIncarnations(s.Incarnations)
	n.mergeBranch(s.Branch)
	n.raiseBallot(s.Ballot)
	n.learn(s.Proposals...)
	n.markChosen(s.Chosen)
	if s.Promise != nil {
		n.holdPromise(s)
	}
	if via == s.From {
		n.measureLink(s)
	}
	if !n.adoptStatus(s) {
		return
	}
	n.tally(s.Vote.Ballot)
	n.passOn(via, s)
}

// passOn sends a status to the cores that do not hear its sender.
func (n *Node) passOn(via record.Core, s *Status) {
	deaf := n.view.Others().Where(func(c record.Core) bool { return n.view.Peers[c].Opinion.Deaf.Has(s.From) })
	// A silent core may hear this one all the same, and be the only way on.
	if deaf &^= n.me.Opinion.Gone; !n.view.Quorum(n.view.Voters()) {
		deaf |= n.me.Opinion.Gone
	}
	deaf &^= Only(s.From) | Only(via)
	silent := n.me.Opinion.Gone.Where(func(c record.Core) bool { return n.view.Peers[c].Run != 0 })
	l, seldom := &n.gossip.links[s.From], deaf&n.me.Opinion.Seldom&^silent
	if n.now-l.passedAt < n.seldomEvery() && s.Promise == nil {
		deaf &^= seldom
	} else if seldom != 0 {
		l.passedAt = n.now
	}
	n.send(deaf, s)
}

// seldomEvery grows only once the others have been told, or they would take the silence for a failure.
func (n *Node) seldomEvery() time.Duration {
	return min(n.me.Opinion.SeldomEvery, n.gossip.toldEvery, MaxSeldomEvery)
}

func (n *Node) measureLink(s *Status) {
	peer, l := &n.view.Peers[s.From], &n.gossip.links[s.From]
	var trip time.Duration
	echo := s.Echo[n.view.Self]
	echoed := echo > 0 && echo <= n.now && !s.Opinion.Deaf.Has(n.view.Self)
	if echoed {
		trip = n.now - echo
	}
	if peer.Run == s.Run {
		gap := n.view.Now - peer.DirectAt
		n.observe(Sample{Kind: Gap, Peer: s.From, Time: gap})
		n.observe(Sample{Kind: StatusTransit, Peer: s.From, Time: n.view.Now - s.SentAt, Trip: trip})
		if s.Seq == peer.Seq+1 {
			// A pause that this core slept through as well raised no suspicion.
			n.observe(Sample{Kind: Pause, Peer: s.From, Time: min(s.SentAt-peer.SentAt, gap)})
		}
	}
	if echoed {
		n.observe(Sample{Kind: RoundTrip, Peer: s.From, Time: trip})
	}
	if n.now-l.ours > returnGrace && n.me.Opinion.Deaf.Has(s.From) {
		l.backAt, n.planAt = n.now, n.now
	}
	peer.DirectAt, l.theirs, l.ours = n.view.Now, s.SentAt, n.now
}

// adoptStatus makes s its sender's latest status, unless a later one came first.
func (n *Node) adoptStatus(s *Status) bool {
	peer, l := &n.view.Peers[s.From], &n.gossip.links[s.From]
	switch {
	case s.Run == peer.Run && s.Seq <= peer.Seq, s.Run != peer.Run && l.superseded(s):
		return false
	case s.Run != peer.Run:
		l.retire(&peer.Status)
		n.origins[s.From], n.me.Have[s.From] = origin{blindTo: max(n.me.Applied, n.me.Proposed)}, 0
		n.planAt, n.gossip.promiseDue = n.now, true
		n.gossip.hurry()
	case s.Opinion.Complains != peer.Opinion.Complains, s.Recovered != peer.Recovered,
		s.Opinion.Gone.Has(n.view.Self) && !peer.Opinion.Gone.Has(n.view.Self):
		n.planAt = n.now
	}
	n.answerCall(s)
	holes := s.holesAfter(&peer.Status)
	peer.Status, peer.HeardAt, l.heardAt, l.readAt = *s, n.view.Now, n.now, n.readAt(s)
	peer.Proposals, peer.Promise, peer.Holes = nil, nil, holes
	return true
}

// raiseBallot promises b, if it is higher than any ballot seen.
func (n *Node) raiseBallot(b record.Ballot) {
	if b.Compare(n.me.Ballot) <= 0 {
		return
	}
	n.me.Ballot, n.me.Leading, n.me.Opinion.Complains = b, false, false
	n.view.BallotAt, n.unblockedAt = n.view.Now, n.view.Now
	n.planAt = n.now
	n.gossip.hurry()
	n.storeVoter()
}

func (n *Node) sendStatus() {
	g, beat := &n.gossip, max(n.plan.Beat, minPlanEvery)
	seldom, seldomEvery := n.me.Opinion.Seldom, n.seldomEvery()
	// A status goes to all, so none is made just for a core that is gone.
	owed := g.skipped &^ n.me.Opinion.Gone
	if !g.due && !n.due(g.sentAt, beat) && (owed == 0 || !n.due(g.seldomAt, seldomEvery)) {
		return
	}
	n.me.Seq, n.me.LastBlock, n.me.InBranch = n.me.Seq+1, n.seq.Last().Number, n.seq.Last().Branch
	n.me.NextIndex = n.seq.Last().NextIndex()
	s := *n.me
	s.SentAt, s.Proposals, s.Bootstrap = n.now, g.proposals, n.bootstrapToTell()
	s.Listening, s.Sightings = n.listening(), n.sightings()
	if s.Leading {
		s.AppliedIn, s.Trail = n.members.applied.Generation, n.seq.LeaseClock().Trail
	}
	s.limitHoles()
	if n.filling.doubtful {
		clear(s.Answers[:])
	}
	for c, l := range g.links {
		theirs, ours := l.theirs, l.ours
		if s.Opinion.Deaf.Has(record.Core(c)) {
			theirs, ours = n.view.Peers[c].SentAt, l.heardAt
		}
		if theirs > 0 {
			s.Echo[c] = theirs + n.now - ours
		}
	}
	if (g.promiseDue || n.now-g.promiseAt >= max(beat, seldomEvery)) && n.founded() && n.promiseWanted() {
		s.Promise, g.promiseAt = n.promise(), n.now
	}
	g.due, g.promiseDue, g.sentAt, g.proposals = false, false, n.now, nil
	n.due(g.sentAt, beat)
	if s.Promise == nil && seldom != 0 && !n.due(g.seldomAt, seldomEvery) && len(g.untold)+len(s.Proposals) < maxFetchSlots {
		g.skipped, g.untold = g.skipped|seldom, append(g.untold, s.Proposals...)
		n.send(n.view.Others()&^g.skipped, &s)
		return
	}
	n.send(n.view.Others()&^g.skipped, &s)
	if g.skipped != 0 {
		summary := s
		summary.Proposals = slices.Concat(g.untold, s.Proposals)
		n.send(g.skipped, &summary)
	}
	g.skipped, g.untold, g.seldomAt, g.toldEvery = 0, nil, n.now, s.Opinion.SeldomEvery
}
