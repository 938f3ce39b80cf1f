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
