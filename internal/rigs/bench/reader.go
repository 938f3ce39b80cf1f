package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
)

// reader is one subscription and what it saw.
type reader struct {
	*run
	name string
	// timing is set once the run's timed part is.
	timing atomic.Bool
	// through is the last index delivered.
	through atomic.Uint64
	done    chan struct{}

	// Others may read these once done is closed.
	tally
	lastSeq map[uint64]uint64 // for the run's own clients
	err     error
}

func newReader(r *run, name string, senders []*sender) *reader {
	lastSeq := map[uint64]uint64{}
	for _, s := range senders {
		lastSeq[s.id] = 0
	}
	return &reader{run: r, name: name, done: make(chan struct{}), tally: newTally(), lastSeq: lastSeq}
}

func (r *reader) read(ctx context.Context, source Source, next uint64) {
	defer close(r.done)
	for batch, err := range source.SubscribeBatches(ctx, tidewater.From(next)) {
		if err != nil {
			if ctx.Err() == nil {
				r.err = err
			}
			return
		}
		now, timing := r.now(), r.timing.Load()
		for _, command := range batch {
			if command.Index != next {
				r.err = fmt.Errorf("index %d came in place of %d", command.Index, next)
				return
			}
			if r.err = r.check(command, now, timing); r.err != nil {
				return
			}
			next++
		}
		r.through.Store(next - 1)
	}
}

func (r *reader) check(c tidewater.Command, now time.Duration, timing bool) error {
	last, ours := r.lastSeq[c.Client]
	if !ours {
		return nil
	}
	if c.Seq != last+1 {
		return fmt.Errorf("index %d is command %d of client %d, after its command %d", c.Index, c.Seq, c.Client, last)
	}
	due, intact := r.dueOf(c.Data)
	if !intact {
		return fmt.Errorf("index %d has bytes that nobody submitted", c.Index)
	}
	r.lastSeq[c.Client] = c.Seq
	r.count, r.sum = r.count+1, r.sum+r.hash(c.Index, c.Client, c.Seq, due)
	if timing && r.timed(due) {
		r.waited(now - due)
	}
	return nil
}

// reach waits until an index is delivered, and reports whether it was.
func (r *reader) reach(ctx context.Context, index uint64) bool {
	for r.through.Load() < index {
		select {
		case <-time.After(time.Millisecond):
		case <-r.done:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// why says why reach failed.
func (r *reader) why(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return r.err
}
