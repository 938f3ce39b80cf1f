package spread

// The gauge reads an uplink that is full. Such a line carries all that it was handed between two pieces in the time
// between their arrivals. That is right to a few percent however long the way is, where the time that one piece takes
// may be off by a third. And a relay that feeds a few percent too much never makes up a backlog.

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// The line was full during a span of at least leastSpan if each piece met fullQueue, beyond the noise.
	leastSpan, fullQueue = 80 * time.Millisecond, streamQueue * 3 / 4
	// A span counts for spanMemory after its end.
	spanMemory = 300 * time.Millisecond
)

// gauge has the latest span of each child.
type gauge map[gossip.Name]*span

// span is the time between the arrivals of two pieces at one child.
type span struct {
	// It ended at endedAt, which was arrivedAt for the child. The uplink had been handed so many bytes up to that piece.
	endedAt, arrivedAt time.Duration
	bytes              int64
	// rate is what the line carried, if it was full, and else 0.
	rate float64
	// stillFull says that all pieces since have met a queue.
	stillFull bool
}

func (g gauge) add(v *gossip.View, to *gossip.Peer, d gossip.Delivery, noise time.Duration) {
	elsewhere := noise + 2*d.Shared + processorWaits(v, to, d)
	laggard := d.Waited >= stream.DeliveryDeadline/2 // its window keeps up a queue wherever the way is narrowest
	full := d.Queue-elsewhere > fullQueue && !laggard
	next := span{endedAt: v.Now, arrivedAt: d.ArrivedAt, bytes: d.Ahead.Bytes(), stillFull: true}
	last := g[to.Name]
	if last == nil {
		g[to.Name] = new(next)
		return
	}
	last.stillFull = last.stillFull && full
	length := next.arrivedAt - last.arrivedAt
	if length < leastSpan {
		return
	}
	if last.stillFull {
		next.rate = float64(next.bytes-last.bytes) / length.Seconds()
	}
	*last = next
}

// forget drops the spans that no longer count.
func (g gauge) forget(now time.Duration) {
	maps.DeleteFunc(g, func(_ gossip.Name, s *span) bool { return now-s.endedAt > spanMemory })
}

// read returns the line's bytes a second, if over three children in four find it full. One alone may be slow by itself.
func (g gauge) read() (rate float64, full bool) {
	var rates []float64
	for _, s := range g {
		if s.rate > 0 {
			rates = append(rates, s.rate)
		}
	}
	if len(rates) < 2 || 4*len(rates) <= 3*len(g) {
		return 0, false
	}
	slices.Sort(rates)
	return rates[len(rates)/2], true
}
