package paxos

// A later history ends a core only if the authority can have meant it to. Twice it cannot:
//
//   - A format under the first manifest meets the founders, and knows nothing of cores that were added.
//   - A program from before format 5 founds without a rank, so what it founds after a signed restore ranks below that.
//
// Either history may then be the one that is wanted. So the core takes no part in agreement, but gives up nothing.
// The other history has run on cores of its own list. Once each of those has said since that it is empty, or in this
// history, the other runs nowhere. The core then appeals: it signs that its history takes the other's place, and that
// word spreads and counts like any later one.
//
// A format that has since had cores added may run without its founders, and the authority has meant it to. The word
// of such a core shows that. It cannot be disputed, and counts above an appeal. Nor is an appeal over a format disputed.

import (
	"cmp"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/stream"
)

// mayDispute reports whether the latest word does not end a history that it replaces, which has a list of cores.
func (n *Node) mayDispute(id record.HistoryID, list *facts.Cores) bool {
	latest := &n.founding.latest
	if !id.MayAppeal(latest.Place()) {
		return false
	}
	if id.Rank == 0 {
		return id.Epoch > latest.Epoch.Number
	}
	founders, seated := rolesOf(&n.members.founders), rolesOf(list).members()
	added := seated.Where(func(c record.Core) bool { return list.Seats[c].Ticket != 0 })
	seesFounders := (seated &^ added).Len() >= founders.majority()
	return added != 0 && seesFounders && !latest.Grown && latest.Appeal == record.Appeal{}
}

// Disputed reports whether the core waits to see if its history goes on, or a later one.
func (n *Node) Disputed() bool {
	return n.founded() && !n.Ended() && n.founding.latest.Replaces(n.founding.charter.ID())
}

// Rivals returns, for a core that is Disputed, the others that may hold the later history.
func (n *Node) Rivals() Set {
	f := &n.founding
	return n.view.Others().Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		switch {
		case p.Run == 0:
			return true
		case f.charters[c].Stage == record.Blank: // It echoes nothing, so what was under way must have had time to come.
			heardAt := n.gossip.links[c].heardAt
			return heardAt-stream.Promise < f.latestAt || n.now-heardAt > stream.Promise/2 // It may have joined the other since.
		default:
			return n.me.Opinion.Gone.Has(c) || p.Echo[n.view.Self] <= f.latestAt
		}
	})
}

// Appeal returns the one that would end a dispute, if this core may sign it now.
func (n *Node) Appeal() (_ record.Appeal, due bool) {
	latest := &n.founding.latest
	appeal := cmp.Or(latest.Appeal, record.Appeal{Manifest: latest.Manifest, Epoch: latest.Epoch.Number})
	appeal.Round++
	return appeal, n.Disputed() && n.Seated() && n.Rivals() == 0
}
