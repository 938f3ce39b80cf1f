// Package gossip spreads the stream from the cores to every receiver. It is a pure
// state machine: events and the time go in, and Actions come out.
//
// Blocks travel in pieces of bounded size, which are dealt into four lanes. A node
// subscribes to each lane at one neighbor, its parent, from a position on. The
// parent pushes the pieces in order, from memory or from a core's log, however old
// they are; when its policy holds a piece back, it advertises it instead. So a
// tree emerges for each lane, and nodes that lag together form trees in the same
// way as those that are current.
//
// A track is the four subscriptions that feed the readers at one place in the
// stream. Most nodes have one. A source is a core.
//
//	feed.go       the parent's end of a subscription: push or advertise
//	serve.go      which feeds are looked at, and in what order
//	shed.go       sending children away; precedence.go, which feed goes first
//	slice.go      sending snapshots and history in slices, so that the live stream passes them
//	track.go      the child's end; lane.go, one lane of it and its phases
//	take.go       moving the cursors over new pieces; credit.go, how far ahead
//	pull.go       getting an overdue piece from a second neighbor
//	parent.go     weighing parents; review.go, when to change; move.go, going over
//	state.go      how a lane is doing under its parent; choke.go, when the node itself is the limit
//	refer.go      asking for other neighbors
//	import.go     when a lane may come from another zone
//	loss.go       noticing that a parent is lost or stuck; probe.go, that a neighbor is silent
//	debt.go       telling a lasting delay from a backlog that is being made up
//	route.go      what a lane passes on to its children of the way above it
//	offer.go      what a node tells its neighbors that it has
//	peer.go       links and their round trips; ack.go, the queues that pieces meet
//	reach.go      whether a node can be dialed; full.go, whether it has room for more
//	train.go      timing the uplink; thrift.go, sparing it
//	strand.go     further connections on a long link
//	head.go       how far the stream has come; rest.go, falling silent while it has no commands
//	cache.go      the pieces in memory; source.go, those in a core's log
//	spool.go      the lane that a receiver keeps on its disk
//	bookmark.go   keeping what was fetched for a reader that pauses
//	reader.go     handing whole blocks to applications; errand.go, fetching them for a neighbor that reaches no source
//
// Safety rests on little. The driver passes in only pieces that a core signed, and
// a reader gets whole blocks by consecutive numbers, starting with one whose
// signed header covers its index. No message and no answer of the Policy has a say
// in that: they decide only how soon a block comes.
//
// The reasons are in journal/decisions: 0100, 0142 and 4350.
package gossip
