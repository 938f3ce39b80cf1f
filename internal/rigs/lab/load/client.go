package load

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/offer"
)

const (
	tick            = time.Millisecond
	commandsPerTick = 10
)

// Client is the part of tidewater.Client that takes a load.
type Client interface {
	Send(ctx context.Context, data []byte, done func(tidewater.Result)) error
	Flush(ctx context.Context) error
}

// Tally counts the commands of any number of clients while they run.
type Tally struct {
	Offered, Answered atomic.Uint64
	// Highest is the highest index that was acknowledged.
	Highest atomic.Uint64
}

// Offer sends the source's commands as they fall due, counted from zero, and
// returns when all have their answers or ctx has ended.
//
// A client that is pushed back falls behind and then hurries. Its commands are
// recorded with the times at which they were due, so the wait is not hidden.
func (s *Source) Offer(ctx context.Context, client Client, zero time.Time, log *check.ClientLog, tally *Tally) {
	answers := &answers{log: log, tally: tally, early: map[uint64]tidewater.Result{}}
	var sent uint64
	for at := range (offer.Clock{Origin: zero, WakeAt: s.wakeAt}).Pace(ctx, s.Arrivals()) {
		n, payload := sent, s.marked(at, log)
		sent++
		log.Sent(zero.Add(at), payload)
		tally.Offered.Add(1)
		if ctx.Err() != nil {
			continue // It was due all the same, and stays without an answer.
		}
		done := func(r tidewater.Result) {
			if ctx.Err() == nil { // Giving up is no answer.
				answers.add(n, r)
			}
		}
		if err := client.Send(ctx, payload, done); err != nil {
			done(tidewater.Result{At: time.Now(), Err: err})
		}
	}
	_ = client.Flush(ctx) // What it leaves unanswered shows in the records.
}

// marked returns the payload that is due at a time, with the checker's mark if it is to have one.
func (s *Source) marked(at time.Duration, log *check.ClientLog) []byte {
	load := &s.plan.scenario.Load
	if load.Commands != "" || load.Lines != nil {
		return log.AppendMark(s.Command(at))
	}
	payload := s.Payload()
	if !load.Dispatch {
		log.Mark(payload)
	}
	return payload
}

// wakeAt is a whole tick under a heavy load, so that one wake-up of the process
// serves many clients. The lateness counts as part of the wait.
func (s *Source) wakeAt(due time.Duration) time.Duration {
	if s.plan.scenario.Load.RateAt(due)*tick.Seconds() < commandsPerTick {
		return due
	}
	return (due + s.plan.scenario.Warmup).Truncate(tick) + tick - s.plan.scenario.Warmup
}

// answers records results in the order of their commands, which a refusal may overtake.
type answers struct {
	log   *check.ClientLog
	tally *Tally

	mu    sync.Mutex // guards the fields below
	next  uint64
	early map[uint64]tidewater.Result
}

func (a *answers) add(n uint64, r tidewater.Result) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n != a.next {
		a.early[n] = r
		return
	}
	for more := true; more; r, more = a.early[a.next] {
		delete(a.early, a.next)
		a.next++
		a.record(r)
	}
}

func (a *answers) record(r tidewater.Result) {
	outcome := check.Unknown
	if r.Err == nil {
		outcome = check.Committed
	} else if errors.Is(r.Err, tidewater.ErrRefused) {
		outcome = check.Refused
	}
	a.log.Answered(r.At, outcome, r.Index)
	a.tally.Answered.Add(1)
	for old := a.tally.Highest.Load(); r.Index > old && !a.tally.Highest.CompareAndSwap(old, r.Index); {
		old = a.tally.Highest.Load()
	}
}
