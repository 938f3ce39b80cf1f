package gossip

import (
	"slices"
	"time"
)

const (
	// maxOffers bounds the tracks that a Status describes, and maxDepth a path.
	maxOffers = 4
	maxDepth  = 32
	// maxLag bounds the lag that a route tells of.
	maxLag = 2 * time.Second
	// maxBehind is how far behind a child its parent may be.
	maxBehind = 4 * time.Second
	// runToll is what a source adds to its price for a run. A run is in no hurry, so
	// its readers feed each other unless that would keep them waiting so long.
	runToll = 3 * time.Second
)

// Route is what a node has of one lane of one track, and how it gets more.
type Route struct {
	// It holds the pieces from From up to Next.
	From, Next Position
	// Fed says that more are coming, as far as it knows.
	Fed bool
	// Closing says that it wants its children to leave.
	Closing bool
	// Path names the nodes from a source down to it.
	Path []Name
	// Delay is that of the path's links when empty, and Lag what waits and queues
	// add that is not being made up.
	Delay, Lag time.Duration
	// Imported says that its parent is in another zone. Entry is the Delay at the last
	// node of the path that imports, made unique, or 0.
	Imported bool
	Entry    time.Duration
	// Pace is how fast it may expect to get the lane while it is catching up, in
	// hundredths of the stream's own.
	Pace int
}

// hasAllRuns reports a source's route to them.
func (r Route) hasAllRuns() bool { return r.Next == at(maxNumber, 0) }

// Offer describes a track.
type Offer [Lanes]Route

func (o Offer) fed() bool { return !slices.ContainsFunc(o[:], func(r Route) bool { return !r.Fed }) }

// offers describes the node's tracks, the foremost first. A source has two:
// its log, and all runs.
func (m *Machine) offers(most int) []Offer {
	if m.Source {
		log := Route{From: at(m.source.archive.First, 0), Next: at(m.head+1, 0), Fed: m.source.live && !m.leaving, Path: []Name{m.Name}, Pace: maxCount}
		runs := Route{From: at(FirstRunNumber, 0), Next: at(maxNumber, 0), Path: log.Path, Pace: maxCount}
		log.Closing, runs.Closing = m.leaving, m.leaving
		return []Offer{{log, log, log, log}, {runs, runs, runs, runs}}
	}
	offers := make([]Offer, min(len(m.tracks), most))
	for i := range offers {
		t := m.tracks[i]
		for lane := range t.lanes {
			l := &t.lanes[lane]
			r := &offers[i][lane]
			*r = l.route
			r.From, r.Next, r.Closing = m.reachOf(l), l.cursor, m.leaving || t.closing
		}
	}
	return offers
}

// coveringRoute returns the route that will soonest have the piece at a cursor.
// The stream has grown by so many blocks since the offers, and so have those that are fed.
func (m *Machine) coveringRoute(offers []Offer, lane int, cursor Position, since uint64) (best Quote, ok bool) {
	for i := range offers {
		r := &offers[i][lane]
		if cursor < r.From || (cursor.block() >= FirstRunNumber) != (r.Next.block() >= FirstRunNumber) {
			continue
		}
		// Cursors move in steps of up to Lanes blocks.
		next := r.Next.block() + 2*Lanes
		if r.Fed {
			next += since
		}
		behind := m.timeAhead(cursor.block(), next)
		if behind <= maxBehind && (!ok || behind < best.Behind) {
			best, ok = Quote{Route: *r, Behind: behind}, true
			if m.timeAhead(next, cursor.block()) > behindAfter {
				best.Pace = maxCount // it has enough in hand
			}
		}
	}
	return best, ok
}

// timeAhead returns how far one block is ahead of another, or 0.
func (m *Machine) timeAhead(number, other uint64) time.Duration {
	return m.timeFor(number - min(number, other))
}

// since returns about how many blocks the stream has grown by since a neighbor's Status.
func (m *Machine) since(p *Peer) uint64 {
	return max(m.head-p.statusHead, uint64((m.Now-p.statusAt).Seconds()*m.blockRate()))
}

// bestRoute is coveringRoute for a new child, to which a route is of use only if it
// is fed, or has the piece already.
func (m *Machine) bestRoute(offers []Offer, lane int, cursor Position, since uint64) (Quote, bool) {
	q, ok := m.coveringRoute(offers, lane, cursor, since)
	return q, ok && (q.Fed || q.Next.block() > firstIn(lane, cursor)) && len(q.Path) < maxDepth && !q.Closing
}

// quote fills in what a neighbor's Status says of its load, with so many more children.
func (p *Peer) quote(q Quote, lane, more int) Quote {
	s := &p.Status
	q.Load, q.Laggards, q.Share, q.Most = s.Load+100*more, s.Laggards+more, s.Share, s.Most
	q.HasGuests = s.HasGuests
	q.Away = !p.Source && s.Load > 0 && lane != s.Home && !s.IsHub()
	return q
}

func (m *Machine) price(q Quote, weight int) time.Duration {
	price := clamp(m.policy.Price(q, weight), 0, maxSpan)
	if q.hasAllRuns() {
		price += runToll
	}
	return price
}

// differs reports a change that is worth a Status of its own.
func (m *Machine) differs(a, b time.Duration) bool {
	return (a - b).Abs() > 2*m.tuning.Margin+min(a, b)/2
}

// routeChanged tells the neighbors who may have passed this node over because it was not fed.
func (m *Machine) routeChanged() {
	offers := m.offers(1)
	for _, p := range m.Peers {
		if p.toldUnfed && len(offers) > 0 && offers[0].fed() || m.Source {
			m.tell(p)
		}
	}
}

func (m *Machine) tellChildren() {
	for _, f := range m.uplink.feeds {
		m.tell(f.child)
	}
}
