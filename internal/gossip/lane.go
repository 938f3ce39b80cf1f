package gossip

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/base/flow"
)

// lane is the child's end of one lane of a track.
type lane struct {
	number int
	track  *track
	// The node holds the pieces from oldest up to cursor. ahead lists those from
	// the track's base on.
	oldest, cursor Position
	ahead          []aheadPiece
	aheadBytes     int

	// asked is a Subscribe that has yet to replace the parent. pulled stands in for a silent parent.
	parent, asked, pulled *subscription
	// lost says that the parent is of no use, and orphanSince is when the lane was
	// first left with nobody to ask, or 0.
	lost        bool
	orphanSince time.Duration
	// refusals and unanswered count the Subscribes since the last that was accepted.
	refusals, unanswered int
	// patience is the lane's draw, around 1, of how long a stall is left to its ancestors.
	patience float64
	// reviewAt is when parents are next compared. cheaper says that another was, the last time.
	reviewAt  time.Duration
	cheaper   bool
	turn      turn
	handOvers backoff
	// pulls counts those for the next piece, of which the last was at pulledAt.
	// mendedSince is since when only pulls have brought pieces, or 0.
	pulls                 int
	pulledAt, mendedSince time.Duration

	// taken measures the bytes that the cursor moves over.
	taken estimate.Rate
	// route is what the node offers, and toldLag its Lag as children know it.
	route   Route
	toldLag time.Duration

	// movedAt is when the cursor last moved. dueAt is since when its piece has been
	// known to exist, or 0. dueWaits follows how long such pieces take.
	movedAt, dueAt time.Duration
	dueWaits       flow.Timer
	// gaps follows the time between pieces, and probes counts those sent to the
	// parent since the last one.
	gaps   flow.Timer
	probes int
	// debt is the part of the last hop's delay that is not being made up, and lag the
	// same for the whole way.
	debt, lag debt
	// queue is the least that the parent's pieces have met of late, by the clock flowed. That runs only
	// while pieces come, so a stall at either end is no standing queue.
	queue, flowed time.Duration
	queues        estimate.Least
}

type aheadPiece struct {
	number uint64
	cost   int
}

// subscription is a child's end of a feed.
type subscription struct {
	peer *Peer
	id   ID
	// since is when it was asked for or accepted, and behind is how long the
	// parent then needed to reach the cursor.
	since, behind time.Duration
	// received counts the bytes that it has carried, and credit those that it may.
	received, credit int64
	// descendants and bulk are as the neighbor was last told.
	descendants int
	bulk        bool
	// proving says that it was accepted, and has yet to send a piece. An urgent one need not.
	proving, urgent bool
	// firstAt is when the old parent first sent something since.
	firstAt time.Duration
}

// isAt reports a subscription at this neighbor. It may be nil.
func (s *subscription) isAt(p *Peer) bool { return s != nil && s.peer == p }

// phase says whom a lane counts on.
type phase int

const (
	attached phase = iota // its parent
	moving                // its parent, until the neighbor that it has asked takes over
	orphan                // nobody
	joining               // the neighbor that it has asked
)

func (l *lane) phase() phase {
	switch {
	case l.orphaned() && l.asked == nil:
		return orphan
	case l.orphaned():
		return joining
	case l.asked == nil:
		return attached
	}
	return moving
}

func (l *lane) orphaned() bool { return l.parent == nil || l.lost }

// upstream returns the subscription by which a lane expects its pieces, or nil.
func (l *lane) upstream() *subscription {
	if l.orphaned() {
		return l.asked
	}
	return l.parent
}

// drawsRun reports a lane that gets a run from a source. A whole crowd begins so, and the sources send a copy for each
// that stays. So nothing keeps such a lane from a cheaper relay, which need not prove that it is as quick.
func (l *lane) drawsRun() bool {
	return l.track.until < maxNumber && !l.orphaned() && l.parent.peer.Source
}

// done reports that the lane of a run has all its pieces.
func (l *lane) done() bool {
	return l.cursor.block() >= l.track.until || l.track.frontier >= l.track.until
}

func (m *Machine) allLanes(yield func(*lane) bool) {
	for _, t := range m.tracks {
		for i := range t.lanes {
			if !yield(&t.lanes[i]) {
				return
			}
		}
	}
}

func (l *lane) subscriptions(yield func(*subscription) bool) {
	for _, s := range [...]*subscription{l.parent, l.asked, l.pulled} {
		if s != nil && !yield(s) {
			return
		}
	}
}

// find returns the subscription that a neighbor means by an id, and its lane.
func (m *Machine) find(p *Peer, id ID) (*lane, *subscription) {
	for l := range m.allLanes {
		for s := range l.subscriptions {
			if s.id == id && s.peer == p {
				return l, s
			}
		}
	}
	return nil, nil
}

// descendants counts the nodes that get a lane through this one.
func (m *Machine) descendants(l *lane) (count int) {
	for _, f := range m.uplink.feeds {
		if l.feeds(f) {
			count += 1 + f.descendants
		}
	}
	return min(count, maxDescendants)
}

// feeds reports whether a child gets its pieces through this lane.
func (l *lane) feeds(f *feed) bool {
	return f.lane == l.number && f.cursor >= l.oldest && f.cursor.block() < l.track.until
}
