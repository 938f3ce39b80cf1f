package paxos

// Which of a cluster's histories goes on.
//
// Once a core is Founded, it signs that its manifest counts, and that word spreads through all nodes and clients. The caller
// checks all signatures. Histories are ordered by record.HistoryID, and a core that is told of a later one than its own ends: it
// stores that, and never votes, serves or sends again. A draft, or a bootstrap record that no majority has pledged, ends nobody.

import (
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
)

// Bootstrap returns this core's, which may not be on disk yet.
func (n *Node) Bootstrap() record.Bootstrap { return n.founding.bootstrap }

// asFound returns a list with the addresses in the manifest, if it is the one that came with the backup. Cores
// may have moved since, and no move can be decided before they have met. The next generation has these in the log.
// A list without addresses leaves them to the configurations, unless those are known to be wrong.
func (n *Node) asFound(list metadata.Cores) metadata.Cores {
	m := &n.founding.bootstrap.Manifest
	for place, hint := range m.Cores {
		seat := &list.Seats[place]
		if list.Generation == m.Generation && seat.Name == hint.Name && (seat.Address != "" || m.Moved) {
			seat.Address, seat.Since = hint.Address, max(seat.Since, hint.Since)
		}
	}
	return list
}

// LearnHistory takes a history that counts.
func (n *Node) LearnHistory(h record.History) {
	if f := &n.founding; h.ID().After(f.latest.ID()) {
		f.latest = h
	}
	n.endIfReplaced()
}

func (n *Node) endIfReplaced() {
	if f := &n.founding; n.founded() && f.latest.ID().After(f.bootstrap.ID()) {
		n.end(f.latest)
	}
}

// Ended reports whether another history has replaced this core's.
func (n *Node) Ended() bool { return n.founding.bootstrap.Ended }

func (n *Node) end(successor record.History) {
	if n.Ended() {
		return
	}
	f := &n.founding
	f.bootstrap.Ended, f.bootstrap.Successor = true, successor
	n.out.Bootstrap = new(f.bootstrap)
	n.doubt()
	n.me.Opinion.Gone = n.view.Others()
	for c := range n.view.Others().All() {
		n.view.Peers[c] = Peer{}
	}
}

// Quorate reports whether this core is in touch with a quorum of a history that is not known to be replaced.
func (n *Node) Quorate() bool { return n.Seated() && !n.Ended() && n.view.Quorum(n.view.Voters()) }

func (n *Node) seating() Seating {
	return Seating{
		Bootstrap: n.founding.told, Cores: n.members.known, Last: n.seq.Last(),
		Ticket: n.me.Ticket, Quorate: n.Quorate(),
	}
}

// Answer returns what to tell the sender of a Seating, which this core may have no link to.
func (n *Node) Answer(s Seating) (_ Seating, due bool) {
	own := n.seating()
	return own, !n.Ended() && own.replaces(s)
}

// replaces reports whether the sender's branch has replaced blocks of another's, in one epoch.
func (s Seating) replaces(other Seating) bool {
	founded := s.Bootstrap.Stage == record.Founded && other.Bootstrap.Stage == record.Founded
	return founded && s.Bootstrap.Epoch == other.Bootstrap.Epoch && s.Last.Branch.Replaces(other.Last)
}

// noteStranger takes the word of a core that exchanges no status with this one, since the list of one lacks the other.
// Old copies of disks bring an old list back without the authority. So a later branch ends this log as checkBranch
// would. If its list has this core, that takes a quorum, since the sender may be the one that was left behind.
func (n *Node) noteStranger(from record.Core, s Seating) {
	listed, lists := n.members.known.Holds(from, s.Ticket), s.Cores.Holds(n.view.Self, n.me.Ticket)
	if (!listed || !lists) && s.replaces(n.seating()) && (s.Quorate || !lists) {
		n.end(record.History{})
	}
}

// listening reports whether the process is so young that a core which dials it may have yet to be heard.
func (n *Node) listening() bool { return n.view.Now < n.founding.listenFor }

// AwaitsFounders reports whether a core that has just started should hold its clients off. Every earlier list has the
// founders that are still seated, so no restore has passed one of those by. Cores that were added cannot tell among themselves.
func (n *Node) AwaitsFounders() bool {
	if !n.listening() {
		return false
	}
	alike := n.alike() | Only(n.view.Self)
	founders := alike.Where(func(c record.Core) bool { return n.members.known.Seats[c].Ticket == 0 })
	return alike != n.view.All && founders == 0
}
