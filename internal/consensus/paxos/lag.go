package paxos

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// maxMarks bounds a lagMeter. Beyond it, every second mark goes.
const maxMarks = 256

// lagMeter remembers when the others had applied how much, from the last mark that
// this core has reached.
type lagMeter []mark

type mark struct {
	slot uint64
	at   time.Duration
}

// newLagMeter assumes that a core which has just started is stream.DeliveryDeadline behind.
func newLagMeter(applied uint64) lagMeter { return lagMeter{{applied, -stream.DeliveryDeadline}} }

func (n *Node) measureLag() {
	var head uint64
	for c := range n.view.All.All() {
		head = max(head, n.view.Peers[c].Applied)
	}
	// Only a sure majority can tell where the stream is now.
	witnesses := (n.view.All &^ n.me.Opinion.Gone).Where(func(c record.Core) bool { return n.view.Peers[c].Recovered })
	if witnesses.Len() >= n.view.Majority() {
		n.lag.add(mark{max(head, n.lag[len(n.lag)-1].slot), n.view.Now})
	}
	if n.view.Lag = n.lag.read(n.me.Applied, n.view.Now); n.view.Lag == 0 && head > n.me.Applied {
		n.view.Lag = n.view.Now - n.lag[0].at
	}
}

func (l *lagMeter) add(m mark) {
	if *l = append(*l, m); len(*l) > maxMarks {
		i := -1
		*l = slices.DeleteFunc(*l, func(mark) bool { i++; return i%2 == 1 })
	}
}

// read returns how long ago the others applied the slot after one. Slots between two
// marks are taken to have come evenly, as those of a cut do.
func (l *lagMeter) read(applied uint64, now time.Duration) time.Duration {
	for len(*l) > 1 && (*l)[1].slot <= applied {
		*l = (*l)[1:]
	}
	if len(*l) == 1 {
		return 0
	}
	from, to := (*l)[0], (*l)[1]
	return now - from.at - time.Duration(float64(to.at-from.at)*float64(applied+1-from.slot)/float64(to.slot-from.slot))
}
