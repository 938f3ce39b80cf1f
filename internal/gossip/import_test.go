package gossip

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The sources are its only neighbors, and so seem near. Its first estimate makes it a relay.
func TestFewNodesThatStartTogetherAskADistantSourceAtOnce(t *testing.T) {
	const nodes, trip = 200, 70 * time.Millisecond
	early := 0
	for seed := range uint64(nodes) {
		m := &Machine{random: rand.New(rand.NewPCG(seed, 0)), tuning: Tuning{
			Share: 600, RelayShare: 300, Margin: 20 * time.Millisecond, Review: time.Second, HistoryTurn: time.Second,
		}}
		m.Now = clockStart + 3*trip
		source, orphan := &Peer{}, &lane{track: &track{currentAt: m.Now}}
		source.Distance = trip
		if !m.mayBeFar(source) || m.importTurn(orphan, candidate{grade: gone}, source) < m.Now+4*trip {
			early++
		}
	}
	if early > nodes/10 {
		t.Errorf("%d of %d asked before they could know their zone", early, nodes)
	}
}

// In a small zone a source's share is small, so it is soon over its limit with most of its uplink free.
func TestALaggardThatAWeakParentHoldsBackMayTurnToASourceWithUplinkToSpare(t *testing.T) {
	m := &Machine{tuning: Tuning{Slack: 150 * time.Millisecond}, progress: progress{head: 1000}}
	m.Now = clockStart
	weak, source := &Peer{Status: Status{Share: 50}}, &Peer{Far: true}
	l := &lane{track: &track{}, cursor: at(1, 0), parent: &subscription{peer: weak, credit: 1}, debt: debt{delay: maxBehind}}
	for most, want := range map[int]bool{4800: true, 1200: false} {
		offer := candidate{peer: source, quote: Quote{Load: 1200, Share: 300, Most: most}}
		if got := m.mayImport(l, candidate{peer: weak, grade: strained}, offer); got != want {
			t.Errorf("with %+v, the answer is %v", offer.quote, got)
		}
	}
}

func TestAnImportThatHasLeftASlowLinkDoesNotGoBackForThePrice(t *testing.T) {
	m := &Machine{tuning: Tuning{Slack: 150 * time.Millisecond, Doubt: 30 * time.Second}, progress: progress{head: 1}}
	m.Now = clockStart
	short, long := &Peer{Far: true}, &Peer{Far: true}
	short.Distance, long.Distance = 50*time.Millisecond, 250*time.Millisecond
	l := &lane{track: &track{}, cursor: at(1, 0), route: Route{Imported: true}, parent: &subscription{peer: short, credit: 1}}
	l.debt.owed, l.lag.owed = time.Second, time.Second
	m.leaveParent(l)
	l.parent = &subscription{peer: long, credit: 1}
	mayReturn := func(present grade) bool {
		return m.mayImport(l, candidate{peer: long, grade: present}, candidate{peer: short})
	}
	if mayReturn(far) || !mayReturn(strained) {
		t.Errorf("it may leave a sound parent: %v, and a strained one: %v", mayReturn(far), mayReturn(strained))
	}
	m.Now += m.tuning.Doubt
	if !mayReturn(far) {
		t.Error("it never tries the short link again")
	}
}

func TestHistoryOverstatesItsQueueOnlyWhileItsZonesImportsLag(t *testing.T) {
	const queue, head = 5 * time.Millisecond, 10_000
	late := Route{Fed: true, Next: at(head, 0), Entry: 1, Lag: time.Second}
	timely, local, laggard := late, late, late
	timely.Lag, local.Entry, laggard.Next = 0, 0, at(1, 0)
	for name, c := range map[string]struct {
		offer        Offer
		waited, want time.Duration
	}{
		"one late lane":          {Offer{late, timely, timely, timely}, time.Minute, historyOverstatement * queue},
		"none":                   {Offer{timely, timely, timely, timely}, time.Minute, queue},
		"the live stream itself": {Offer{late, late, late, late}, time.Second, queue},
		"a zone with cores":      {Offer{local, local, local, local}, time.Minute, queue},
		"another laggard":        {Offer{laggard, laggard, laggard, laggard}, time.Minute, queue},
	} {
		m := &Machine{tuning: Tuning{Margin: 20 * time.Millisecond}, progress: progress{head: head}}
		parent, neighbor := &Peer{Far: true}, &Peer{Status: Status{Offers: []Offer{c.offer}}}
		parent.leastQueue, neighbor.statusHead, m.Peers = queue, head, []*Peer{parent, neighbor}
		if got := m.toldQueue(parent, Envelope{Waited: c.waited}); got != c.want {
			t.Errorf("%s: it tells of %v", name, got)
		}
	}
}
