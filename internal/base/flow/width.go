package flow

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

const (
	// Bytes must wait for widthSpan, or for the time that a connection takes to open, to call for more connections.
	widthSpan = 250 * time.Millisecond
	// Even one that loses many packets carries leastCarriedBytes in the time that it takes to open.
	leastCarriedBytes = 24 << 10
	// One that carries nearlyFullBytes in that time is near the most that any window allows.
	nearlyFullBytes = 3 << 20
	// A link takes up to mostUntried connections without a try.
	mostUntried = 16
	// widthGain is the ratio by which the next width must raise the rate.
	widthGain = 1.25
	// A try that fails is repeated after firstRetry, and then twice as late each time, up to
	// widthMemory. That is also how long connections must be idle before they go.
	firstRetry, widthMemory = 4 * time.Second, time.Minute
)

// Width tunes the number of connections for a link's payloads, on cores and receivers alike. A connection
// carries only its window in a round trip, and without BBR each lost packet cuts that window.
//
// Signal: payloads wait for the link. Action: it takes the next width, and keeps that if the link got
// faster. It settles because a full line gets no faster, and is then tried ever less often.
//
// At a width of 0, payloads share a connection with all else. That ends with no try once a wait
// proves to be the connection's: a window that is being cut still carries much, and soon holds up seconds.
type Width struct {
	widths []int
	rate   estimate.Rate
	// carried has the bytes a second of each narrower width, when that was too little.
	carried []float64
	// flowedAt is when payloads last did not wait.
	flowedAt time.Duration
	// neededAt is when the next narrower width would last have been half full.
	neededAt time.Duration
	// judgeAt is when the present width must have proved itself, or 0 once it has.
	judgeAt time.Duration
	// The next try is not before retryAt, which was set retryAfter ahead.
	retryAt, retryAfter time.Duration
}

// NewWidth returns a Width that chooses among rising numbers of connections, and starts at the first.
func NewWidth(widths ...int) Width { return Width{widths: widths} }

// Usage is one look at a link.
type Usage struct {
	// Waiting says that payloads wait for all its connections.
	Waiting bool
	// HeldUp says that some have waited for a connection while the line had room.
	HeldUp bool
	// CarriedBytes counts from the last look.
	CarriedBytes uint64
	// DialTime is how long a connection takes to open.
	DialTime time.Duration
}

// Connections returns the width to use.
func (w *Width) Connections() int { return w.widths[len(w.carried)] }

// Observe takes a look. Call it several times in widthSpan.
func (w *Width) Observe(now time.Duration, u Usage) {
	span := max(widthSpan, u.DialTime)
	w.rate.Memory = span / 2
	w.rate.Add(now, float64(u.CarriedBytes))
	rate := w.rate.PerSecond(now)
	var narrower float64
	if len(w.carried) > 0 {
		narrower = w.carried[len(w.carried)-1]
	}
	if rate > narrower/2 {
		w.neededAt = now
	}
	if !u.Waiting {
		w.flowedAt = max(w.flowedAt, now)
	}
	waited, busy := now-w.flowedAt >= span, int(rate*span.Seconds()/leastCarriedBytes)
	if w.Connections() == 0 { // a full line is no reason to begin
		waited = u.Waiting && rate*u.DialTime.Seconds() > nearlyFullBytes
	}
	switch {
	case u.HeldUp && w.Connections() == 0:
		for w.mayWiden(busy) && w.widths[len(w.carried)+1] <= mostUntried {
			w.carried, w.neededAt, w.flowedAt = append(w.carried, rate), now, now+u.DialTime+span
		}
	case now < w.judgeAt:
	case w.judgeAt > 0 && waited && rate < widthGain*narrower:
		w.retryAfter = min(max(2*w.retryAfter, firstRetry), widthMemory)
		w.carried, w.judgeAt, w.retryAt = w.carried[:len(w.carried)-1], 0, now+w.retryAfter
	case waited && w.mayWiden(busy) && now >= w.retryAt:
		w.carried, w.neededAt, w.judgeAt = append(w.carried, rate), now, now+u.DialTime+2*span
	case len(w.carried) > 0 && now-w.neededAt > widthMemory:
		w.carried, w.neededAt, w.judgeAt = w.carried[:len(w.carried)-1], now, 0
	default:
		w.judgeAt = 0
	}
}

// mayWiden reports that there is a next width, and that the link could keep all its connections busy.
func (w *Width) mayWiden(busy int) bool {
	return len(w.carried)+1 < len(w.widths) && busy >= max(w.Connections(), 1)
}
