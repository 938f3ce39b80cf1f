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
