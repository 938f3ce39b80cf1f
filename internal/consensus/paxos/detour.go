package paxos

// A link may work one way only. A core that hears another can then still fetch from it: the
// request goes round by third cores, and the answer comes directly.

import "tidewater.example/tidewater/internal/consensus/record"

// request sends a message that a Detour can carry to one core or none.
func (n *Node) request(to Set, m Message) {
	if to != 0 {
		n.pass(Detour{From: n.view.Self, To: to.First(), Request: m})
	}
}

// pass sends a request on. One of its own goes directly as well, in case that link has come back.
func (n *Node) pass(d Detour) {
	d.Passed |= Only(n.view.Self)
	next := n.nextHop(d.To, d.Passed)
	if d.From == n.view.Self {
		n.send(Only(d.To), d.Request)
		next &^= Only(d.To)
	}
	n.send(next, d)
}

// nextHop returns the first core on a shortest way to another that avoids some, if there is one.
func (n *Node) nextHop(to record.Core, avoid Set) Set {
	hears := func(cores Set, c record.Core) Set {
		return cores.Where(func(p record.Core) bool { return !n.view.Peers[p].Opinion.Deaf.Has(c) })
	}
	left := n.view.All &^ avoid &^ n.me.Opinion.Gone
	for ring := Only(to); ring != 0; {
		if first := hears(ring, n.view.Self); first != 0 {
			return Only(first.First())
		}
		left &^= ring
		ring = left.Where(func(c record.Core) bool { return hears(ring, c) != 0 })
	}
	return 0
}

func (n *Node) receiveDetour(d Detour) {
	if d.To != n.view.Self {
		n.pass(d)
	} else if n.view.All.Has(d.From) {
		n.Receive(n.now, d.From, d.Request)
	}
}
