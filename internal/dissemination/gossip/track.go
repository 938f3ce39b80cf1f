package gossip

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/tune/estimate"
	"tidewater.example/tidewater/internal/tune/flow"
)

const (
	// maxTracks bounds the places that a node reads at one time.
	maxTracks = 32
	// All tracks together fetch at most maxAheadBytes beyond their readers. Each may
	// fetch leastAheadBytes, and what its readers take in fetchAhead, by their pace over aheadFor.
	maxAheadBytes   = MaxHeldBytes * 5 / 8
	leastAheadBytes = 1 << 20
	fetchAhead      = time.Second
	aheadFor        = 2 * time.Second
	// A track that no reader has used for lingerFor warns its children, and closes
	// once they have gone, or after twice as long.
	lingerFor = time.Second
	// paceMemory is how far back a lane's pace reaches.
	paceMemory = 400 * time.Millisecond
	// Above racingPace a wait that grows is no debt: the parent is making up a backlog faster still.
	racingPace = 200
	// stalledAfter is how long a reader may take over one block and keep its track.
	stalledAfter = 10 * time.Second
)

// track fetches the stream, or a run, for the readers at one place.
type track struct {
	lanes [Lanes]lane
	// base is the next block of its foremost reader, frontier the first that is
	// not whole, and until the first that it does not want.
	base, frontier, until uint64
	// taken measures the bytes that base moves over, and aheadBytes is how many it
	// may hold beyond base.
	taken      estimate.Rate
	aheadBytes int
	// standing says that it follows the stream without a reader, so that the node
	// relays, and is ready for one.
	standing bool
	// usedAt is when it last had a reader, and currentAt when it last reached the head.
	openedAt, usedAt, currentAt time.Duration
	closing                     bool
	// choke is the queue in the node's own line or host, as remembered until chokedUntil.
	choke, chokedUntil time.Duration
	// Until calmUntil, which was set calmFor ahead, it keeps its parents.
	calmUntil, calmFor time.Duration
	canvasses          backoff
}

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
	descendants      int
	// proving says that it was accepted, and has yet to send a piece. An urgent one need not.
	proving, urgent bool
	// firstAt is when the old parent first sent something since.
	firstAt time.Duration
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

// wasCurrent reports a track that has followed the live stream of late, whatever its lag is now.
func (m *Machine) wasCurrent(t *track) bool { return m.Now-t.currentAt <= 2*maxLag }

// done reports that the lane of a run has all its pieces.
func (l *lane) done() bool {
	return l.cursor.block() >= l.track.until || l.track.frontier >= l.track.until
}

// openTrack starts to fetch from a block on.
func (m *Machine) openTrack(number, until uint64) *track {
	t := &track{base: number, frontier: number, until: until, taken: estimate.Rate{Memory: aheadFor}, openedAt: m.Now, usedAt: m.Now}
	for i := range t.lanes {
		t.lanes[i] = lane{number: i, track: t, oldest: at(number, 0), cursor: at(number, 0), movedAt: m.Now, taken: estimate.Rate{Memory: paceMemory}, route: Route{Path: []Name{m.Name}}}
	}
	m.tracks = append(m.tracks, t)
	m.advance(t)
	m.allot()
	return t
}

func (m *Machine) closeTrack(t *track) {
	m.tracks = slices.DeleteFunc(m.tracks, func(other *track) bool { return other == t })
	for i := range t.lanes {
		m.unsubscribe(&t.lanes[i], func(*subscription) bool { return true })
	}
	for _, r := range m.readers {
		if r.track == t {
			r.track = nil
			m.wake(r)
		}
	}
}

// take accepts a piece if a lane is waiting for it, and reports whether it kept it.
func (m *Machine) take(from *Peer, envelope Envelope, queue time.Duration, piece Piece) bool {
	m.learnHead(piece.Number)
	from.has, from.rate, from.blockRate = envelope.Has, envelope.Rate, envelope.BlockRate
	from.pieceAt, from.doubtedUntil = m.Now, 0
	l, s := m.find(from, envelope.Subscription)
	if s != nil {
		m.carried(l, s, envelope, queue, &piece)
	}
	wanted := slices.ContainsFunc(m.tracks, func(t *track) bool {
		l := &t.lanes[piece.lane()]
		return piece.follows(l.cursor) && piece.Number < t.until && l.aheadBytes < maxAheadBytes/2
	})
	if !wanted {
		return false
	}
	h := m.keep(piece, m.wall)
	if h == nil {
		return false
	}
	if piece.Parts > 1 && piece.Part == 0 {
		m.largest.raise(m.Now, float64(piece.Size*piece.Parts))
	}
	h.age = min(envelope.Age+queue, maxSpan)
	m.intake.add(m.Now, float64(piece.Size))
	m.flood(h, from)
	for _, t := range m.tracks {
		m.advance(t)
	}
	if s != nil && s == l.pulled {
		m.pulledIn(l, &piece)
	}
	m.wakeReaders(piece.Number)
	m.makeRoom(never)
	return true
}

// carried notes a piece that a subscription has brought, new or not.
func (m *Machine) carried(l *lane, s *subscription, envelope Envelope, queue time.Duration, piece *Piece) {
	switch s.received += int64(piece.cost()); {
	case piece.lane() != l.number || piece.from() > l.cursor: // it has left something out
		if s == l.pulled {
			m.penalize(s.peer, 2*m.tuning.Slack)
		}
		m.unsubscribe(l, func(other *subscription) bool { return other == s })
	case s == l.parent:
		racing := m.pace(l) > racingPace
		l.debt.add(m.Now, envelope.Waited+queue, racing || m.starved(l))
		l.lag.add(m.Now, envelope.Age+queue, racing)
		l.flowed += min(m.Now-l.movedAt, pulseEvery/2)
		l.queue = l.queues.Add(l.flowed, queue, s.peer.Distance+2*pulseEvery)
		if m.wasCurrent(l.track) && m.holdsBack(l) {
			s.peer.LiveQueue, s.peer.LiveQueueAt = l.queue, m.Now
		}
		if m.cache.next(l.number, piece.after()) == nil {
			m.endPull(l)
		}
	case s.proving:
		m.adopt(l)
	}
}

// advance moves a track over all that the node holds.
func (m *Machine) advance(t *track) {
	for i := range t.lanes {
		l, steps := &t.lanes[i], 0
		for h := m.cache.next(i, l.cursor); h != nil && h.Number < t.until; h = m.cache.next(i, l.cursor) {
			l.cursor, l.ahead, l.aheadBytes = h.after(), append(l.ahead, aheadPiece{h.Number, h.cost()}), l.aheadBytes+h.cost()
			l.taken.Add(m.Now, float64(h.Size))
			m.spoolPiece(h)
			steps++
		}
		if steps > 0 {
			m.moved(l)
		}
		if steps > 1 { // the parent must not send what was held already
			m.grant(l, true)
		}
	}
	for t.frontier < t.until && m.cache.whole(t.frontier) {
		t.frontier++
	}
	for i := range t.lanes { // a whole block has nothing more for any lane, and the cores may trim it
		t.lanes[i].cursor = max(t.lanes[i].cursor, at(t.frontier, 0))
	}
	if t.standing {
		t.release(m.Now, t.frontier)
	}
}

// release notes that the foremost reader has reached a block.
func (t *track) release(now time.Duration, number uint64) {
	t.base = max(t.base, number)
	bytes := 0
	for i := range t.lanes {
		for l := &t.lanes[i]; len(l.ahead) > 0 && l.ahead[0].number < t.base; {
			cost := pop(&l.ahead).cost
			l.aheadBytes, bytes = l.aheadBytes-cost, bytes+cost
		}
	}
	if bytes > 0 {
		t.taken.Add(now, float64(bytes))
	}
}

// lose notes that a piece is no longer held. A track that still needs it goes back.
func (m *Machine) lose(t *track, piece *Piece) {
	l := &t.lanes[piece.lane()]
	switch after := piece.after(); {
	case after <= l.oldest || after > l.cursor:
	case piece.Number < t.base:
		l.oldest = after
	default:
		l.cursor, t.frontier = max(piece.from(), l.oldest), min(t.frontier, piece.Number)
		for len(l.ahead) > 0 && l.ahead[len(l.ahead)-1].number >= piece.Number {
			l.aheadBytes, l.ahead = l.aheadBytes-l.ahead[len(l.ahead)-1].cost, l.ahead[:len(l.ahead)-1]
		}
		m.unsubscribe(l, func(*subscription) bool { return true })
	}
}

// room returns how many more bytes a lane may fetch. The lane that holds up the
// reader may always fetch some.
func (l *lane) room() int64 {
	t := l.track
	room := int64(t.aheadBytes/Lanes - l.aheadBytes)
	if l.cursor.block() <= t.base {
		return max(room, leastAheadBytes/Lanes)
	}
	return max(room, 0)
}

// starved reports that the parent has run out of credit.
func (m *Machine) starved(l *lane) bool {
	return l.parent != nil && l.parent.received >= l.parent.credit
}

// grant renews the parent's credit and tells it the cursor, if that is worth a message.
func (m *Machine) grant(l *lane, always bool) {
	s, room := l.parent, l.room()
	if s == nil {
		return
	}
	least := int64(l.track.aheadBytes / Lanes / 4)
	if m.hostDelay() > shortHost { // each message costs it time that pieces need
		least *= 2
	}
	halfUsed, holdsUpReader := 2*(s.credit-s.received) < room, l.cursor.block() <= l.track.base
	if always || (halfUsed && (room >= least || holdsUpReader)) {
		s.credit, s.descendants = max(s.credit, s.received+room), m.descendants(l)
		m.out.Send(s.peer.conn, &Credit{ID: s.id, Bytes: s.credit, From: l.cursor, Descendants: s.descendants})
	}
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

// aheadTime returns for how long a track fetches ahead. Credit is renewed when half is used,
// and on a link that loses packets that takes two round trips; and the pace must be able to double.
func (t *track) aheadTime() time.Duration {
	var farthest time.Duration
	for i := range t.lanes {
		switch up := t.lanes[i].upstream(); {
		case up == nil:
		case len(up.peer.strands) > Lanes: // a piece also waits for the losses on all other strands
			farthest = max(farthest, 2*up.peer.Distance)
		default:
			farthest = max(farthest, up.peer.Distance)
		}
	}
	return max(fetchAhead, 12*min(farthest, longestQuiet))
}

// allot shares out the memory for fetching ahead. A reader that keeps up with the
// stream gets all that it can, so that no burst waits for credit.
func (m *Machine) allot() {
	sum := 0.0
	for _, t := range m.tracks {
		if m.isLive(t.base, t.until) {
			t.currentAt = m.Now
		}
		if t.aheadBytes = maxAheadBytes; m.Now-t.currentAt > aheadFor {
			rate := t.taken.PerSecond(m.Now)
			if t.choke == 0 { // it may be about to get much more
				rate = max(rate, m.StreamRate/2)
			}
			t.aheadBytes = int(min(leastAheadBytes+rate*t.aheadTime().Seconds(), maxAheadBytes))
		}
		sum += float64(t.aheadBytes)
	}
	for _, t := range m.tracks {
		t.aheadBytes = int(float64(t.aheadBytes) * maxAheadBytes / max(sum, maxAheadBytes))
	}
}

// tendTracks merges tracks that have met, closes those that nobody reads, and
// keeps one on the stream while no reader wants any.
func (m *Machine) tendTracks() {
	if m.Source {
		return
	}
	slices.SortStableFunc(m.tracks, func(a, b *track) int { return cmp.Compare(b.base, a.base) })
	read := slices.ContainsFunc(m.readers, func(r *reader) bool { return r.track != nil })
	for i, t := range slices.Backward(m.tracks) {
		if slices.ContainsFunc(m.readers, func(r *reader) bool { return r.track == t }) {
			t.usedAt, t.standing = m.Now, false
		} else if t.standing = !read && t.until == maxNumber && m.timeFor(m.head-min(m.head, t.frontier)) < maxBehind; t.standing {
			t.usedAt, read = m.Now, true
			m.advance(t)
		}
		if t.calmFor > 0 && !slices.ContainsFunc(t.lanes[:], func(l lane) bool { return m.fallsBehind(&l) }) {
			t.calmFor, t.calmUntil = 0, 0
		}
		unused := m.Now - t.usedAt
		relays := slices.ContainsFunc(m.uplink.feeds, func(f *feed) bool { return t.lanes[f.lane].feeds(f) })
		if i > 0 && m.tracks[i-1].frontier == t.frontier && m.tracks[i-1].until == t.until {
			m.merge(t, m.tracks[i-1])
		} else if unused > 2*lingerFor || unused > lingerFor && !relays {
			m.closeTrack(t)
		} else if closing := unused > lingerFor; closing != t.closing {
			t.closing = closing
			m.tellChildren()
		}
	}
	// A crowd that followed the stream until its readers ask for history would crush the few who stayed.
	expectsReader := m.isNew() || slices.ContainsFunc(m.readers, func(r *reader) bool { return r.waiting })
	if !read && !expectsReader && m.tick.Stamp > 0 && len(m.tracks) < maxTracks {
		m.openTrack(m.head+1, maxNumber).standing = true
	}
	m.allot()
	m.tendRoutes()
}

// tendRoutes renews what each lane offers and has told its parent, and takes the
// stream's rates from the parent that is nearest to a source.
func (m *Machine) tendRoutes() {
	m.Imports = false
	nearest := math.MaxInt
	for l := range m.allLanes {
		m.follow(l)
		if l.parent != nil && l.parent.peer.rate > 0 {
			p, depth := l.parent.peer, len(l.route.Path)
			if p.queue > m.tuning.Slack { // its word is old, and a lane that loses ground might seem to gain
				depth += maxDepth
			}
			if depth < nearest {
				m.StreamRate, m.toldBlockRate, nearest = float64(p.rate), float64(p.blockRate), depth
			}
		}
		if l.reviewAt = min(l.reviewAt, m.Now+2*m.tuning.Review); l.parent != nil {
			m.noteLinkQueue(l)
			count := m.descendants(l)
			m.grant(l, max(count, l.parent.descendants) > 1+2*min(count, l.parent.descendants))
			if l.reviewAt > m.Now+2*pulseEvery && m.troubled(m.present(l)) {
				l.reviewAt = m.Now + m.jitter(pulseEvery)
			}
		}
	}
}

// merge closes a track that has reached another.
func (m *Machine) merge(t, into *track) {
	for i := range t.lanes {
		into.lanes[i].oldest = min(into.lanes[i].oldest, t.lanes[i].oldest)
	}
	for _, r := range m.readers {
		if r.track == t {
			r.track = into
		}
	}
	m.closeTrack(t)
}
