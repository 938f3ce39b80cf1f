package paxos

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/stream"
)

// ledgerLifetime is how long a ledger is worked towards before a newer one that takes more work may
// replace it. Always taking the newest would be chasing a moving target; never
// taking it could mean waiting for a batch that its sender has dropped.
const ledgerLifetime = stream.Promise

// heldLedger is a status with a ledger that this core has a use for, as the
// owner of a ballot or in recovery.
type heldLedger struct {
	*Status
	at time.Duration
}

func (n *Node) ledger() *Ledger {
	l := &Ledger{Voter: n.disk.voter, Trail: n.seq.LeaseClock().Trail, Age: n.now - n.log.knownAt}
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

func (n *Node) ownLedger() *heldLedger {
	own := *n.me
	own.Ledger = n.ledger()
	return &heldLedger{Status: &own}
}

func (n *Node) ledgerWanted() bool {
	if _, won := n.view.Leader(); !won && (n.me.Sure || n.awaitsBranch()) {
		return true
	}
	heard := n.view.Others() &^ n.me.Opinion.Gone
	return heard.Where(func(c record.Core) bool { return !n.view.Peers[c].Sure }) != 0
}

// current reports whether no later incarnation of the sender is known, and no spare in its place.
func (n *Node) current(s *Status) bool {
	return s.Incarnations[s.From] >= n.me.Incarnations[s.From] && !n.me.Spares[s.From].Replaces(s.Ticket, s.since())
}

// answers reports whether a ledger answers what this core is asking now.
func (n *Node) answers(s *Status) bool {
	self := n.view.Self
	switch {
	case n.me.Sure:
		counts := s.Sure
		if n.awaitsBranch() {
			counts = s.Ledger.Voter.Branch >= n.me.Branch // see moveToBranch
		}
		return n.campaigning() && counts && s.Ledger.Voter.Promised == n.me.Ballot && n.current(s)
	case s.Ledger.Heard[self] != n.me.Run:
		return false
	default:
		incarnation, stored := n.recovery.incarnation, &s.Ledger.Voter
		fenced := stored.Incarnations[self] >= incarnation && stored.Spares[self].Since >= n.me.since()
		return incarnation == 0 || (fenced && n.current(s))
	}
}

func (n *Node) holdLedger(s *Status) {
	if !n.answers(s) {
		return
	}
	// A sure core goes on voting, and the proof after a blackout misses what its ledger lacks.
	old := n.ledgers[s.From]
	if old == nil || !n.answers(old.Status) || s.Sure && !old.Sure || n.now-old.at > ledgerLifetime ||
		s.Sure && s.Run == old.Run && s.Seq > old.Seq && n.absorbs(s) {
		n.ledgers[s.From] = &heldLedger{Status: s, at: n.now}
	}
}

// answered returns the cores whose held ledgers answer this core.
func (n *Node) answered() Set {
	return n.Asked().Where(func(c record.Core) bool { return n.ledgers[c] != nil && n.answers(n.ledgers[c].Status) })
}

// absorbed returns those of the cores whose held ledgers this core absorbs.
func (n *Node) absorbed(cores Set) Set {
	return cores.Where(func(c record.Core) bool { return n.absorbs(n.ledgers[c].Status) })
}

// absorbs reports whether this core could stand in for a ledger: it has applied what that has applied or passed, and holds the batches of the rest.
func (n *Node) absorbs(s *Status) bool {
	return s.floor() <= n.me.Applied && !slices.ContainsFunc(s.Ledger.Accepts, func(a record.Accept) bool {
		return a.Slot > n.me.Applied && !n.pool.holdsAll(a.Value)
	})
}

// highestAccepts returns, for each slot after the applied ones that the cores'
// ledgers reach, the accept of the highest ballot. It is zero where none has one.
func (n *Node) highestAccepts(cores Set) []record.Accept {
	var highest []record.Accept
	for c := range cores.All() {
		for _, a := range n.ledgers[c].Ledger.Accepts {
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
