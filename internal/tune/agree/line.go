package agree

import (
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/stream"
)

// A line is full once a queue has stood for fullAfter. It is then spared for
// leastRest, or for eight times as long as the last time if it filled again at once.
const fullAfter, leastRest, longestRest = stream.Promise / 16, stream.Promise / 4, 32 * stream.Promise

// line judges this core's uplink. A line that is spared shows no queue, so only
// loading it again tells whether it has recovered.
type line struct {
	fullAt, rest time.Duration
	// weak says that while it was full it carried less than one copy of the stream.
	weak bool
}

func (l *line) observe(now time.Duration, seen paxos.Line, streamBytesPerSecond float64) {
	if seen.QueuedFor <= fullAfter {
		return
	}
	switch since := now - l.fullAt; {
	case l.rest == 0 || since > l.rest+stream.Promise:
		l.rest = leastRest
	case since > l.rest:
		l.rest = min(8*l.rest, longestRest)
	}
	l.fullAt, l.weak = now, float64(seen.SentBytes) < streamBytesPerSecond*seen.QueuedFor.Seconds()
}

func (l *line) full(now time.Duration) bool { return l.rest > 0 && now-l.fullAt <= l.rest }
