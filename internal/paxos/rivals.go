package paxos

// A founding meets all cores of its list. But that is the founders', or a backup's, and the cluster may have had
// more cores since. Those hold the earlier history, and may be a quorum of it by themselves. They are not dialed, but
// they dial the cores that they have lost, and send them a Seating.
//
// So a draft listens for a while, and is not founded once it has heard such a core. If it was founded unheard, it
// answers with a Seating of its own. Readers follow the later history. So if that has a quorum, a core of the earlier
// one decides and serves no more. Either holds until the core's process ends, or its rival has given up that log.

import "tidewater.example/tidewater/internal/record"

// rival is a core whose history keeps this one's from going on. The zero rival is none.
type rival struct {
	name   string
	ticket uint64
}

// Rivals returns the names of the cores that keep a draft from being founded, or have ousted a founded log.
func (n *Node) Rivals() (names []string) {
	for _, r := range n.founding.rivals {
		if r.name != "" {
			names = append(names, r.name)
		}
	}
	return names
}

func (n *Node) hasRival() bool { return n.founding.rivals != [record.MaxCores]rival{} }

// Ousted reports whether other cores go on with a history that has undone this one's.
func (n *Node) Ousted() bool { return n.founded() && n.hasRival() }

// Answer returns what to tell the sender of a Seating, which this core may have no link to.
func (n *Node) Answer(s Seating) (_ Seating, due bool) {
	own := n.seating()
	return own, own.succeeds(s)
}

func (n *Node) seating() Seating {
	return Seating{
		Charter: n.founding.told, Cores: n.members.known, Last: n.seq.Last(),
		Ticket: n.me.Ticket, Quorate: n.Seated() && !n.hasRival() && n.view.Quorum(n.view.Voters()),
	}
}

// succeeds reports whether the sender's history has taken the place of another's.
func (s Seating) succeeds(other Seating) bool {
	own, theirs := s.Charter.Epoch.Number, other.Charter.Epoch.Number
	return s.Charter.Stage == record.Founded && other.Charter.Stage == record.Founded &&
		(own > theirs || own == theirs && s.Last.Branch.Replaces(other.Last))
}

func (n *Node) noteRival(from record.Core, s Seating) {
	own := n.founding.charter
	contends, counts := s.succeeds(n.seating()), s.Quorate
	if own.Stage == record.Drafted {
		contends = s.Charter.Stage == record.Founded && !mayJoin(n.view.Self, own, s.Charter)
		counts = s.Cores.Holds(from, s.Ticket) && !n.members.known.Holds(from, s.Ticket)
	}
	switch {
	case !contends:
		n.dropRival(from, s.Ticket)
	case counts:
		n.founding.rivals[from] = rival{s.Cores.Seats[from].Name, s.Ticket}
	}
}

func (n *Node) dropRival(place record.Core, ticket uint64) {
	if r := &n.founding.rivals[place]; r.ticket == ticket {
		*r = rival{}
	}
}

// listening reports whether the process is so young that a rival may have yet to be heard.
func (n *Node) listening() bool { return n.view.Now < n.founding.listenFor }

// AwaitsRivals reports whether a core that has just started should hold its clients off. Every earlier list has the founders
// that are still seated, so no founding has passed one of those by. Cores that were added cannot tell among themselves.
func (n *Node) AwaitsRivals() bool {
	if !n.listening() {
		return false
	}
	alike := n.alike() | Only(n.view.Self)
	return alike != n.view.All && alike.Where(func(c record.Core) bool { return n.view.Peers[c].Ticket == 0 }) == 0
}
