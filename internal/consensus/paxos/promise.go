package paxos

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// promiseLifetime is how long a promise is worked towards before a newer one that takes more work may
// replace it. Always taking the newest would be chasing a moving target; never
// taking it could mean waiting for a batch that its sender has dropped.
const promiseLifetime = stream.DeliveryDeadline

// heldPromise is a status with a promise that this core has a use for, as the
// owner of a ballot or in recovery.
type heldPromise struct {
	*Status
	at time.Duration
}

func (n *Node) promise() *Promise {
	l := &Promise{Voter: n.disk.voter, Trail: n.seq.LeaseClock().Trail, Age: n.now - n.log.knownAt}
	for c := range n.view.All.All() {
		l.Heard[c] = n.view.Peers[c].Run
	}
	l.Gap = n.gap.After(n.me.Applied)
	for at, s := range n.log.between(n.me.Applied+1, n.log.top) {
		l.Age = min(l.Age, n.now-s.knownAt)
		switch {
		case s.chosen && n.awaitsBranch():
			l.Accepts = append(l.Accepts, record.Accept{Slot: at, Ballot: decided, Value: s.proposal.Value})
		case s.accepted.Ballot.Round > 0:
			l.Accepts = append(l.Accepts, s.accepted)
			if l.Unsynced == 0 && s.syncedAt > n.disk.synced {
				l.Unsynced = at
			}
		}
	}
	return l
}

func (n *Node) ownPromise() *heldPromise {
	own := *n.me
	own.Promise = n.promise()
	return &heldPromise{Status: &own}
}

func (n *Node) promiseWanted() bool {
	if _, won := n.view.Leader(); !won && (n.me.Recovered || n.awaitsBranch()) {
		return true
	}
	heard := n.view.Others() &^ n.me.Opinion.Gone
	return heard.Where(func(c record.Core) bool { return !n.view.Peers[c].Recovered }) != 0
}

// current reports whether no later incarnation of the sender is known, and no spare in its place.
func (n *Node) current(s *Status) bool {
	return s.Incarnations[s.From] >= n.me.Incarnations[s.From] && !n.me.Spares[s.From].Replaces(s.Ticket, s.since())
}

// answers reports whether a promise answers what this core is asking now.
func (n *Node) answers(s *Status) bool {
	self := n.view.Self
	switch {
	case n.me.Recovered:
		counts := s.Recovered
		if n.awaitsBranch() {
			counts = s.Promise.Voter.Branch >= n.me.Branch // see moveToBranch
		}
		return n.campaigning() && counts && s.Promise.Voter.Promised == n.me.Ballot && n.current(s)
	case s.Promise.Heard[self] != n.me.Run:
		return false
	default:
		incarnation, stored := n.recovery.incarnation, &s.Promise.Voter
		fenced := stored.Incarnations[self] >= incarnation && stored.Spares[self].Since >= n.me.since()
		return incarnation == 0 || (fenced && n.current(s))
	}
}

func (n *Node) holdPromise(s *Status) {
	if !n.answers(s) {
		return
	}
	// A sure core goes on voting, and the proof after a blackout misses what its promise lacks.
	old := n.promises[s.From]
	if old == nil || !n.answers(old.Status) || s.Recovered && !old.Recovered || n.now-old.at > promiseLifetime ||
		s.Recovered && s.Run == old.Run && s.Seq > old.Seq && n.absorbs(s) {
		n.promises[s.From] = &heldPromise{Status: s, at: n.now}
	}
}

// answered returns the cores whose held promises answer this core.
func (n *Node) answered() Set {
	return n.Asked().Where(func(c record.Core) bool { return n.promises[c] != nil && n.answers(n.promises[c].Status) })
}

// absorbed returns those of the cores whose held promises this core absorbs.
func (n *Node) absorbed(cores Set) Set {
	return cores.Where(func(c record.Core) bool { return n.absorbs(n.promises[c].Status) })
}

// absorbs reports whether this core could stand in for a promise: it has applied what that has applied or passed, and holds the batches of the rest.
func (n *Node) absorbs(s *Status) bool {
	return s.floor() <= n.me.Applied && !slices.ContainsFunc(s.Promise.Accepts, func(a record.Accept) bool {
		return a.Slot > n.me.Applied && !n.pool.holdsAll(a.Value)
	})
}

// highestAccepts returns, for each slot after the applied ones that the cores'
// promises reach, the accept of the highest ballot. It is zero where none has one.
func (n *Node) highestAccepts(cores Set) []record.Accept {
	var highest []record.Accept
	for c := range cores.All() {
		for _, a := range n.promises[c].Promise.Accepts {
			if a.Slot <= n.me.Applied {
				continue
			}
			i := int(a.Slot - n.me.Applied - 1)
			for len(highest) <= i {
				highest = append(highest, record.Accept{})
			}
			if a.Ballot.Compare(highest[i].Ballot) > 0 {
				highest[i] = a
			}
		}
	}
	return highest
}
