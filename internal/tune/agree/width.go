package agree

import (
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxWidth is the most payload connections to one core.
	MaxWidth = 32
	// A rate is measured over this share of the promise, or over this many times
	// what a new connection takes to open.
	widthSpan, widthSpanDials = stream.Promise / 8, 2
	// widthGain is the ratio by which twice the connections must raise the rate.
	widthGain = 1.25
	// widthMemory, a multiple of the promise, is how long a failed try is not
	// repeated, and how long connections must be idle before they go.
	widthMemory = 30 * stream.Promise
)

// Width tunes the number of payload connections to one core. A connection's
// window bounds what it carries in a round trip, so while payloads wait on all
// of them the number doubles, and stays doubled if that made the link faster.
type Width struct {
	connections int
	// carried has the bytes a second of each narrower width, when it was too few.
	carried []float64
	// trying says that the last doubling is yet to prove itself.
	trying bool
	// The next try is not before retryAt. neededAt is when the next narrower
	// width would last have been more than half full.
	retryAt, neededAt time.Duration

	// The span being measured, and whether payloads have waited throughout.
	spanAt  time.Duration
	sent    uint64
	waiting bool
}

// NewWidth returns a Width that never falls below least.
func NewWidth(least int) *Width { return &Width{connections: least} }

// Usage is one look at the connections to a core.
type Usage struct {
	// Waiting says that payloads wait on all of them.
	Waiting bool
	// SentBytes counts from the last look.
	SentBytes uint64
	// DialTime is how long a connection takes to open.
	DialTime time.Duration
}

// Observe takes a look, several times in a span, and returns the width to use.
func (w *Width) Observe(now time.Duration, u Usage) int {
	w.sent, w.waiting = w.sent+u.SentBytes, w.waiting && u.Waiting
	span := max(widthSpan, widthSpanDials*u.DialTime)
	if w.trying {
		span *= 2 // the new connections must open first
	}
	if now-w.spanAt >= span {
		w.judge(now, float64(w.sent)/(now-w.spanAt).Seconds())
		w.spanAt, w.sent, w.waiting = now, 0, true
	}
	return w.connections
}

func (w *Width) judge(now time.Duration, rate float64) {
	var narrower float64
	if len(w.carried) > 0 {
		narrower = w.carried[len(w.carried)-1]
	}
	if rate > narrower/2 {
		w.neededAt = now
	}
	tried := w.trying
	w.trying = false
	switch {
	case tried && w.waiting && rate < widthGain*narrower:
		w.halve(now)
		w.retryAt = now + widthMemory
	case w.waiting && rate > 0 && now >= w.retryAt && 2*w.connections <= MaxWidth:
		w.connections, w.carried, w.trying, w.neededAt = 2*w.connections, append(w.carried, rate), true, now
	case len(w.carried) > 0 && now-w.neededAt > widthMemory:
		w.halve(now)
	}
}

func (w *Width) halve(now time.Duration) {
	w.connections, w.carried, w.neededAt = w.connections/2, w.carried[:len(w.carried)-1], now
}
