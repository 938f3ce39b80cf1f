package paxos

// A founding meets all cores of its list. But that is the founders', or a backup's, and the cluster may have had
// more cores since. Those hold the earlier history, and may be a quorum of it by themselves. They are not dialed, but
// they dial the cores that they have lost, and send them a Seating.
//
// So a draft listens for a while, and is not founded once it has heard such a core. If it was founded unheard, it
// answers with a Seating of its own. Readers follow the later history. So a core of the earlier one is ousted: it decides and
// serves no more. If the later list has that core too, the founding may have been taken back, and it takes a quorum to oust it.
// A draft waits until its process ends, or its rival has given up that log.
//
// An ousted core stores the later history's list, and stays ousted until each core of that has joined its own history.
// An empty log proves less: its core may only have lost a disk. So it is for that core to choose, once it has listened
// for its fellows. It joins no ousted cores while those know of a rival that may still hold the later history.

import (
	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// rivalry is what a core knows of other histories.
type rivalry struct {
	// left are the rivals that have not given in.
	left record.Rivals
	// stored is what the log was last given, and synced says that it has had some since this core was ousted.
	stored record.Rivals
	synced bool
}

// Rivals returns the names of the cores that keep a draft from being founded, or have ousted a founded log for good.
func (n *Node) Rivals() (names []string) {
	for _, r := range n.founding.rivals.left {
		if r.Name != "" && (!n.founded() || n.founding.rivals.synced) {
			names = append(names, r.Name)
		}
	}
	return names
}

func (n *Node) hasRival() bool { return n.founding.rivals.left != record.Rivals{} }

// Ousted reports whether other cores go on with a history that has undone this one's.
func (n *Node) Ousted() bool { return n.founded() && n.hasRival() }

// opposed reports whether this core is ousted by any that is not known to have an empty log.
func (n *Node) opposed() bool {
	return n.Ousted() && allPlaces.Where(func(c record.Core) bool {
		r := n.founding.rivals.left[c]
		return r.Name != "" && (!n.members.known.Holds(c, r.Ticket) || !n.inStage(record.Blank).Has(c))
	}) != 0
}

// Answer returns what to tell the sender of a Seating, which this core may have no link to.
func (n *Node) Answer(s Seating) (_ Seating, due bool) {
	own := n.seating()
	return own, own.succeeds(s)
}

func (n *Node) seating() Seating {
	return Seating{
		Charter: n.founding.told, Cores: n.members.known, Last: n.seq.Last(),
		Ticket: n.me.Ticket, Quorate: n.Quorate(),
	}
}

// Quorate reports whether this core is in touch with a quorum of a history that is not known to be undone.
func (n *Node) Quorate() bool { return n.Seated() && !n.hasRival() && n.view.Quorum(n.view.Voters()) }

// succeeds reports whether the sender's history has taken the place of another's.
func (s Seating) succeeds(other Seating) bool {
	own, theirs := s.Charter.Epoch.Number, other.Charter.Epoch.Number
	return s.Charter.Stage == record.Founded && other.Charter.Stage == record.Founded &&
		(own > theirs || own == theirs && s.Last.Branch.Replaces(other.Last))
}

func (n *Node) noteRival(from record.Core, s Seating) {
	f := &n.founding
	switch founded := s.Charter.Stage == record.Founded; {
	case f.charter.Stage == record.Drafted && founded && !mayJoin(n.view.Self, f.charter, s.Charter):
		if s.Cores.Holds(from, s.Ticket) && !n.members.known.Holds(from, s.Ticket) {
			f.rivals.left[from] = record.Rival{Name: s.Cores.Seats[from].Name, Ticket: s.Ticket}
		}
	case s.succeeds(n.seating()):
		if n.inStage(record.Blank).Has(from) && n.members.known.Holds(from, s.Ticket) {
			f.heard &^= Only(from) // It may send no status that says so.
		}
		if s.Quorate || !s.Cores.Holds(n.view.Self, n.me.Ticket) {
			n.oust(s.Cores)
		}
	case founded:
		n.dropRival(from, s.Ticket, s.Charter.Epoch, s.Last.Branch)
	default:
		n.dropRival(from, s.Ticket, stream.Epoch{}, stream.Branch{})
	}
}

// oust makes rivals of the other cores of a later history.
func (n *Node) oust(list facts.Cores) {
	var rivals record.Rivals
	for c, seat := range list.Seats {
		if record.Core(c) != n.view.Self || seat.Ticket != n.me.Ticket {
			rivals[c] = record.Rival{Name: seat.Name, Ticket: seat.Ticket}
		}
	}
	n.founding.rivals.left = rivals
	n.storeRivals()
}

// dropRival takes a core's word of its history. A draft's rival need only have given up its log.
func (n *Node) dropRival(place record.Core, ticket uint64, epoch stream.Epoch, branch stream.Branch) {
	r, last := &n.founding.rivals.left[place], n.seq.Last()
	if r.Name == "" || r.Ticket != ticket || n.founded() && (epoch != n.me.Epoch || branch.Replaces(last) || branch.Forgets(last)) {
		return
	}
	if *r = (record.Rival{}); !n.hasRival() {
		n.storeRivals()
	}
}

func (n *Node) storeRivals() {
	r := &n.founding.rivals
	if rivals := r.left; rivals != r.stored {
		r.stored, n.out.Rivals = rivals, &rivals
		n.storeVoter()
		n.afterSync(func() { r.synced = rivals != record.Rivals{} })
	}
}

// mayFollow reports whether an empty log may take the word of some cores that their epoch is the cluster's. It
// may if one is a founder, as in AwaitsRivals. Added cores can be a majority of a list that a founding has undone.
func (n *Node) mayFollow(cores Set, epoch stream.Epoch) bool {
	return n.founders(cores) != 0 || !n.listening() && !n.heardOfLater(epoch)
}

func (n *Node) founders(cores Set) Set {
	return cores.Where(func(c record.Core) bool { return n.members.known.Seats[c].Ticket == 0 })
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
	return alike != n.view.All && n.founders(alike) == 0
}
