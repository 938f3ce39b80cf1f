package gossip

// A node's neighbors are the nearest that it has come across, and may all be too weak or too
// full to feed it. It then asks one of them for others. Relays know relays best.

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip/membership"
)

const (
	// maxReferrals is how many nodes a referral names.
	maxReferrals = 6
	// fewestHubs leave a choice when one has died.
	fewestHubs = 3
	// canvassEvery is the least time between a track's canvasses.
	canvassEvery = 250 * time.Millisecond
)

// backoff spaces out something that is done again while a trouble lasts.
type backoff struct{ at, wait time.Duration }

// dueAgain reports whether it may be done now. The wait doubles each time, from least up to 64 times that.
func (m *Machine) dueAgain(b *backoff, least time.Duration) bool {
	if m.Now < b.at {
		return false
	}
	b.wait = clamp(2*b.wait, least, 64*least)
	if m.Now-b.at > b.wait/2 { // all was well in between
		b.wait = least
	}
	b.at = m.Now + m.jitter(b.wait)
	return true
}

// lacksRelays reports that few of the neighbors in the zone could stand in for a parent. If
// the node waited until it needs one, it would overload the weak ones, or import.
func (m *Machine) lacksRelays() bool {
	relays, weak := 0, 0
	for _, p := range m.Peers {
		switch {
		case p.Far || p.suspect:
		case p.Weak:
			weak++
		default:
			relays++
		}
	}
	return weak > relays && 2*relays <= m.tuning.Overlay.Near
}

// canvass asks whom else a lane could ask. An orphan with no candidate also asks all
// neighbors for fresh statuses. It does so ever less often.
func (m *Machine) canvass(l *lane, best *Peer) {
	if !m.dueAgain(&l.track.canvasses, canvassEvery) {
		return
	}
	m.askForReferral(l, best)
	if best == nil && l.orphaned() {
		m.refresh(func(*Peer) bool { return true })
	}
}

// seekHubs has a node that cannot be dialed ask for relays while it knows few. It hears of a new hub in no other way.
// That may go on for ever, so it does not put off the canvass that trouble calls for.
func (m *Machine) seekHubs(l *lane, best *Peer) {
	if m.Reach != membership.Unreachable {
		return
	}
	hubs := 0
	for _, p := range m.Peers {
		if !p.Far && !p.suspect && !p.Weak && !p.Source {
			hubs++
		}
	}
	if hubs < fewestHubs && m.dueAgain(&m.hubSearches, canvassEvery) {
		m.askForReferral(l, best)
	}
}

func (m *Machine) askForReferral(l *lane, best *Peer) {
	if p := m.referrer(l, best); p != nil {
		p.referring = true
		m.out.Send(p.conn, &Refer{Lane: l.number, From: l.cursor})
	}
}

// refresh asks the neighbors that match for a fresh Status.
func (m *Machine) refresh(match func(*Peer) bool) {
	for _, p := range m.Peers {
		if match(p) && m.Now-p.statusAt > pulseEvery {
			m.probe(p)
		}
	}
}

// referrer returns whom to canvass: the parent, or else any candidate or source. A node
// that is weak, or among weak ones, prefers a much stronger neighbor in its zone.
func (m *Machine) referrer(l *lane, best *Peer) *Peer {
	if !l.orphaned() {
		best = l.parent.peer
	}
	needsRelay := m.tuning.Share < m.tuning.RelayShare || m.lacksRelays()
	for _, p := range m.Peers {
		switch {
		case p.suspect:
		case p.Source:
			best = cmp.Or(best, p)
		case !needsRelay || p.Far || p.probedAt > 0:
		case best == nil || best.Far || p.Status.Capacity > 2*best.Status.Capacity:
			best = p
		}
	}
	return best
}

// onRefer names the cheapest relays that have room, and offer what the asker wants. Those in its zone go first.
func (m *Machine) onRefer(asker *Peer, refer *Refer) {
	type choice struct {
		peer *Peer
		cost time.Duration
	}
	var choices []choice
	for _, p := range m.Peers {
		if p.Reach != membership.Reached {
			continue
		}
		q, offered := m.bestRoute(p.Status.Offers, refer.Lane, refer.From, m.since(p))
		q = p.quote(q, refer.Lane, 1)
		fit := offered && !p.Weak && q.hasRoom() && !slices.Contains(q.Path, asker.Name)
		if fit && p != asker && p.Zone == asker.Zone {
			choices = append(choices, choice{p, m.jitter(m.price(q, 1) + 16*apart(asker, p))})
		}
	}
	slices.SortFunc(choices, func(a, b choice) int { return cmp.Compare(a.cost, b.cost) })
	referral := &Contacts{Referral: true}
	for _, c := range choices[:min(len(choices), maxReferrals)] {
		referral.List = append(referral.List, c.peer.Contact)
	}
	if len(referral.List) > 0 {
		m.out.Send(asker.conn, referral)
	}
}

// apart guesses how far two neighbors are from each other. Two in other zones that are
// about as far from this node may well be near each other.
func apart(a, b *Peer) time.Duration {
	switch {
	case a.Far:
		return (a.Distance - b.Distance).Abs()
	case b.Far:
		return maxLag / 2
	}
	return 0
}
