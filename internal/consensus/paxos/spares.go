package paxos

// A spare is a new machine for a core whose own may be lost, or only out of reach. It needs no majority: the
// authority's word is in its credentials. To the others it is that core with an empty disk, so it answers
// in a blackout, and does not count among the whole disks, whichever it was given. So the former machines of a recovery are a minority.
//
// What is new is that the former machine may still run, or come back sure of its disk. Two processes could then take
// the same incarnation. So a spare's Since ranks above any incarnation, and spreads and is stored like one:
//
//   - A core that knows of a spare counts no vote, promise or promise of the machines before it, by any route.
//   - The spare recovers only from promises whose senders have stored its Since. So doc.go's argument for
//     lost disks holds, with the former machine as the earlier run.
//   - A core that recovers from the spare's promise has stored that Since before it is sure.
//   - A machine that hears of its own replacement stops. It may never recover under a higher incarnation.
//
// The authority also revokes the former credentials. That keeps the machine from signing and from connecting,
// but agreement does not rest on it: revocations spread apart from statuses, and are no part of the log's proof.
//
// The authority may also declare a disk lost, which is a spare without a machine. Until a spare has recovered, its promise
// is empty, not sure and not whole, and its promises bind nobody. So every core knows what that one would answer, and
// nobody waits for it. The fence is the same, since a core must know the Since before it does without that promise.

import (
	"errors"

	"tidewater.example/tidewater/internal/consensus/record"
)

// ErrReplaced ends a machine whose core a spare runs.
var ErrReplaced = errors.New("a spare has replaced this machine, or its disk was declared lost, so it must stay off; " +
	"to run the core here, use 'tidewater cores replace' with this address, and install the new credentials")

// Spares returns those that this core has heard of.
func (n *Node) Spares() record.Spares { return n.me.Spares }

// LostDisks returns the cores whose disks are declared lost, and for which no spare has been heard of since.
func (n *Node) LostDisks() Set {
	return n.view.Others().Where(func(c record.Core) bool {
		spare := n.me.Spares[c]
		return spare.Lost() && n.members.known.Holds(c, spare.Ticket)
	})
}

// Asked returns the cores that must all answer after a blackout, this one included.
func (n *Node) Asked() Set { return n.view.All &^ n.LostDisks() }

func (n *Node) othersAsked() Set { return n.Asked() &^ Only(n.view.Self) }

// Admits reports whether a machine runs the core that the latest list has in a place. since is 0 unless it is a spare.
func (n *Node) Admits(place record.Core, ticket, since uint64) bool {
	return n.members.known.Holds(place, ticket) && !n.me.Spares[place].Replaces(ticket, since)
}

// since is 0 unless the sender is a spare.
func (s *Status) since() uint64 { return s.Spares[s.From].Since }

// startAs takes this machine's own word, once the voter is loaded. Whatever votes a new spare finds on its disk are a
// copy, which the former machine may have gone beyond. A draft has none.
func (n *Node) startAs(own record.Spare) {
	stored := n.me.Spares[n.view.Self]
	n.me.Spares[n.view.Self] = own
	n.replaced = stored.Replaces(n.me.Ticket, own.Since)
	if own.Since <= stored.Since {
		return
	}
	if n.founded() {
		n.me.Recovered, n.disk.whole, n.disk.voter.Whole = false, false, false
	}
	n.storeVoter()
}

// LearnSpare takes word of a spare, from its credentials or from another core.
func (n *Node) LearnSpare(place record.Core, spare record.Spare) {
	known := &n.me.Spares[place]
	switch {
	case spare.Since <= known.Since:
	case place == n.view.Self:
		n.replaced = n.replaced || spare.Replaces(n.me.Ticket, known.Since)
	default:
		*known = spare
		n.storeVoter()
	}
}

func (n *Node) mergeSpares(told *record.Spares) {
	for place := range told {
		n.LearnSpare(record.Core(place), told[place])
	}
}
