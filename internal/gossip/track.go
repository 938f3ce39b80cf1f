package gossip

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/estimate"
	"tidewater.example/tidewater/internal/flow"
)

const (
	// maxTracks bounds the places that a node reads at one time.
	maxTracks = 32
	// All tracks together fetch at most maxAheadBytes beyond their readers. Each may
	// fetch leastAheadBytes, and what its readers took in about the last aheadFor.
	maxAheadBytes   = MaxHeldBytes * 5 / 8
	leastAheadBytes = 1 << 20
	aheadFor        = 2 * time.Second
	// A track that no reader has used for lingerFor warns its children, and closes
	// once they have gone, or after twice as long.
	lingerFor = time.Second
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
	// It next asks for a referral at referAt, and waits twice as long each time.
	referAt, referEvery time.Duration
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

	// asked is a Subscribe that has no Verdict yet. The parent stays until then.
	parent, asked *subscription
	// lost says that the parent is of no use, and orphanSince is when the lane was
	// first left with nobody to ask, or 0.
	lost        bool
	orphanSince time.Duration
	refusals    int
	// heir has been asked since heirAt to take the lane over. Trouble above is left to
	// the ancestors for patience.
	heir             *Peer
	heirAt, patience time.Duration
	// turnAt is when an orphan may ask across a long link, or 0.
	turnAt time.Duration
	// reviewAt is when parents are next compared. tempted says that another was
	// cheaper the last time.
	reviewAt time.Duration
	tempted  bool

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
	// proving says that it was accepted, and has yet to show that it is worth gain.
	proving bool
	// firstAt is when the old parent first sent something since.
	gain, firstAt time.Duration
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
	if l.parent != nil && !yield(l.parent) {
		return
	}
	if l.asked != nil {
		yield(l.asked)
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

// done reports that the lane of a run has all its pieces.
func (l *lane) done() bool {
	return l.cursor.block() >= l.track.until || l.track.frontier >= l.track.until
}

// openTrack starts to fetch from a block on.
func (m *Machine) openTrack(number, until uint64) *track {
	t := &track{base: number, frontier: number, until: until, taken: estimate.Rate{Memory: aheadFor}, openedAt: m.Now, usedAt: m.Now}
	for i := range t.lanes {
		t.lanes[i] = lane{number: i, track: t, oldest: at(number, 0), cursor: at(number, 0), movedAt: m.Now, route: Route{Path: []Name{m.Name}}}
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
	from.empty = fading{}
	if l, s := m.find(from, envelope.Subscription); s != nil {
		if s.received += int64(piece.cost()); piece.lane() != l.number || piece.from() > l.cursor {
			m.unsubscribe(l, func(other *subscription) bool { return other == s }) // it has left something out
		} else if s == l.parent {
			l.debt.add(m.Now, envelope.Waited+queue, m.starved(l))
			l.lag.add(m.Now, envelope.Age+queue, false)
		} else if s.proving {
			m.prove(l, queue)
		}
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
	m.wakeReaders(piece.Number)
	m.makeRoom(never)
	return true
}

// advance moves a track over all that the node holds.
func (m *Machine) advance(t *track) {
	for i := range t.lanes {
		l, steps := &t.lanes[i], 0
		for h := m.cache.next(i, l.cursor); h != nil && h.Number < t.until; h = m.cache.next(i, l.cursor) {
			l.cursor, l.ahead, l.aheadBytes = h.after(), append(l.ahead, aheadPiece{h.Number, h.cost()}), l.aheadBytes+h.cost()
			steps++
		}
		if steps > 0 {
			m.moved(l)
		}
		if steps > 1 && l.parent != nil && l.asked == nil { // the parent must not send what was held already
			m.ask(l, l.parent.peer, 0, maxSpan)
		}
	}
	for t.frontier < t.until && m.cache.whole(t.frontier) {
		t.frontier++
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

// grant renews the parent's credit, once that is worth a message.
func (m *Machine) grant(l *lane, descendants int) {
	s := l.parent
	room := l.room()
	outgrown := max(descendants, s.descendants) > 1+2*min(descendants, s.descendants)
	if 2*(s.credit-s.received) < room && room >= leastAheadBytes/Lanes/2 || outgrown {
		s.credit, s.descendants = max(s.credit, s.received+room), descendants
		m.out.Send(s.peer.conn, &Credit{ID: s.id, Bytes: s.credit, Descendants: descendants})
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

// allot shares out the memory for fetching ahead. A reader that keeps up with the
// stream gets all that it can, so that no burst waits for credit.
func (m *Machine) allot() {
	sum := 0.0
	for _, t := range m.tracks {
		if m.isLive(t.base, t.until) {
			t.currentAt = m.Now
		}
		if t.aheadBytes = maxAheadBytes; m.Now-t.currentAt > aheadFor {
			t.aheadBytes = int(min(leastAheadBytes+max(t.taken.PerSecond(m.Now), m.StreamRate)*aheadFor.Seconds(), maxAheadBytes))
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
	if !read && m.tick.Stamp > 0 && len(m.tracks) < maxTracks && !slices.ContainsFunc(m.readers, func(r *reader) bool { return r.waiting }) {
		m.openTrack(m.head+1, maxNumber).standing = true
	}
	m.allot()
	m.Gateway = false
	depth := maxDepth + 1
	for l := range m.allLanes {
		if m.follow(l); l.parent != nil && len(l.route.Path) < depth {
			m.StreamRate, depth = float64(l.parent.peer.Status.Rate), len(l.route.Path)
		}
		if m.nameHeir(l); l.parent != nil {
			m.grant(l, m.descendants(l))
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
