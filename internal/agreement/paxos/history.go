package paxos

// Which of a cluster's histories goes on.
//
// A draft is founded only under a manifest, which the authority signs for its origin. The caller checks all
// signatures. Once a core is Founded, it signs that the manifest counts, and that word spreads through all nodes and
// clients. Histories are ordered by record.HistoryID, and a core that is told of a later one than its own ends: it
// stores that, and never votes, serves or sends again. A manifest that no majority has founded ends nobody.
//
// The authority signs for each draft, by a call or into its folder, and only drafts that it has signed for settle on
// the highest of their manifests. A draft cannot tell whether its manifest was spent while it was away, so it lends none.
//
// The first manifest is in the founders' credentials, so any format has it. That must not replace a cluster which
// has grown beyond its founders, and runs. So a draft listens for a while, and if a founded core that it does not
// list has dialed it, it needs a manifest above that core's.

import (
	"cmp"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
)

// Authorize gives a draft a manifest, if that is for its origin, and above the one that it has.
func (n *Node) Authorize(m record.Manifest) { n.AuthorizeAs(m, n.founding.charter) }

// AuthorizeAs is Authorize for a manifest that was signed for an amended draft. This one takes the amendments with it.
func (n *Node) AuthorizeAs(m record.Manifest, amended record.Charter) {
	charter := n.founding.charter.AmendedAs(amended)
	higher := cmp.Or(cmp.Compare(m.Rank, charter.Manifest.Rank), cmp.Compare(m.ID, charter.Manifest.ID)) > 0
	if charter.Stage == record.Drafted && higher && m.Origin == charter.Origin() {
		charter.Manifest = m
		n.founding.charter, n.gossip.due = charter, true
		n.enterGeneration()
	}
}

// Charter returns this core's, which may not be on disk yet.
func (n *Node) Charter() record.Charter { return n.founding.charter }

// shareManifest takes another draft's, unless this one has none but that of its credentials.
func (n *Node) shareManifest(theirs record.Charter) {
	if theirs.Stage == record.Drafted && n.founding.charter.Manifest.Rank > record.FirstRank {
		n.AuthorizeAs(theirs.Manifest, theirs)
	}
}

// WantedManifest returns, for a draft, its origin and its cores, with the highest rank that it has heard of.
func (n *Node) WantedManifest() record.Manifest {
	f, list := &n.founding, &n.members.applied
	m := record.Manifest{Rank: max(f.charter.Manifest.Rank, f.latest.Manifest.Rank, f.spentRank), Origin: f.charter.Origin(), Generation: list.Generation}
	for place, seat := range list.With(n.me.Spares).Seats {
		m.Cores[place] = record.Hint{Name: seat.Name, Address: seat.Address, Since: seat.Since}
	}
	return m
}

// authorized reports whether a draft's manifest can still make it the cluster's history.
func (n *Node) authorized() bool {
	f := &n.founding
	return f.charter.Manifest.Rank > f.spentRank && f.charter.Manifest.Rank >= f.latest.Manifest.Rank
}

// asFound returns a list with the addresses in the manifest, if it is the one that came with the backup. Cores
// may have moved since, and no move can be decided before they have met. The next generation has these in the log.
// A list without addresses leaves them to the configurations, unless those are known to be wrong.
func (n *Node) asFound(list facts.Cores) facts.Cores {
	m := &n.founding.charter.Manifest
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
	if f := &n.founding; n.founded() && f.latest.ID().After(f.charter.ID()) {
		n.end(f.latest)
	}
}

// Ended reports whether another history has replaced this core's.
func (n *Node) Ended() bool { return n.founding.charter.Ended }

func (n *Node) end(successor record.History) {
	if n.Ended() {
		return
	}
	f := &n.founding
	f.charter.Ended, f.charter.Successor = true, successor
	n.out.Charter = new(f.charter)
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
		Charter: n.founding.told, Cores: n.members.known, Last: n.seq.Last(),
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
	founded := s.Charter.Stage == record.Founded && other.Charter.Stage == record.Founded
	return founded && s.Charter.Epoch == other.Charter.Epoch && s.Last.Branch.Replaces(other.Last)
}

// noteStranger takes the word of a core that exchanges no status with this one, since the list of one lacks the other.
// Old copies of disks bring an old list back without the authority. So a later branch ends this log as checkBranch
// would. If its list has this core, that takes a quorum, since the sender may be the one that was left behind.
func (n *Node) noteStranger(from record.Core, s Seating) {
	f := &n.founding
	listed, lists := n.members.known.Holds(from, s.Ticket), s.Cores.Holds(n.view.Self, n.me.Ticket)
	switch {
	case s.Charter.Stage != record.Founded || (listed && lists):
	case f.charter.Stage == record.Drafted:
		if !listed && s.Cores.Holds(from, s.Ticket) && !mayJoin(n.view.Self, f.charter, s.Charter) {
			f.spentRank = max(f.spentRank, s.Charter.Manifest.Rank)
		}
	case s.replaces(n.seating()) && (s.Quorate || !lists):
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
