package gossip

import "time"

const (
	// All tracks together fetch at most maxAheadBytes beyond their readers. Each may
	// fetch leastAheadBytes, and what its readers take in fetchAhead, by their pace over aheadFor.
	maxAheadBytes   = MaxHeldBytes * 5 / 8
	leastAheadBytes = 1 << 20
	fetchAhead      = time.Second
	aheadFor        = 2 * time.Second
)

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
			if t.choke == 0 && !t.brief { // it may be about to get much more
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
