package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/offer"
)

// sender is one client and what it saw.
type sender struct {
	*run
	client  Sender
	id      uint64
	payload []byte

	mu sync.Mutex // guards the fields below while the client is open
	tally
	refused, unknown int64
	lastIndex        uint64
	// perSecond counts the acknowledgments in each second of the timed part.
	perSecond []int64
	err       error // the first
}

func newSender(r *run, client Sender) *sender {
	seconds := (r.Duration + time.Second - 1) / time.Second
	return &sender{run: r, client: client, id: client.ID(), tally: newTally(), perSecond: make([]int64, seconds)}
}

// offer sends the load, and waits for the answers.
func (s *sender) offer(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, s.origin.Add(s.to+maxWait))
	defer cancel()
	if s.Rate > 0 {
		s.openLoop(ctx)
	} else {
		s.closedLoop(ctx)
	}
	_ = s.client.Flush(ctx) // Close turns what is left into unknown results
}

// openLoop sends each command when it is due, or as soon as pushback allows.
func (s *sender) openLoop(ctx context.Context) {
	arrivals := offer.Arrivals{Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), From: s.now(), To: s.to, PerSecond: s.Rate / float64(s.Clients)}
	for due := range (offer.Clock{Origin: s.origin}).Pace(ctx, arrivals) {
		if s.now() >= s.to || ctx.Err() != nil {
			return
		}
		s.send(ctx, due, func() {})
	}
}

func (s *sender) closedLoop(ctx context.Context) {
	inFlight := make(chan struct{}, s.InFlight)
	release := func() { <-inFlight }
	for s.now() < s.to {
		select {
		case inFlight <- struct{}{}:
			s.send(ctx, s.now(), release)
		case <-ctx.Done():
			return
		}
	}
}

func (s *sender) send(ctx context.Context, due time.Duration, answered func()) {
	done := func(result tidewater.Result) {
		s.record(due, result)
		answered()
	}
	s.payload = s.appendPayload(s.payload[:0], due)
	if err := s.client.Send(ctx, s.payload, done); err != nil {
		done(tidewater.Result{Err: err})
	}
}

func (s *sender) record(due time.Duration, result tidewater.Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case result.Err == nil:
		at := result.At.Sub(s.origin)
		s.lastIndex = max(s.lastIndex, result.Index)
		s.count, s.sum = s.count+1, s.sum+s.hash(result.Index, s.id, result.Seq, due)
		if s.timed(at) {
			s.perSecond[(at-s.from)/time.Second]++
		}
		if s.timed(due) {
			s.waited(at - due)
		}
	case errors.Is(result.Err, tidewater.ErrRefused):
		s.refused++
	default:
		s.unknown++
	}
	if s.err == nil {
		s.err = result.Err
	}
}
