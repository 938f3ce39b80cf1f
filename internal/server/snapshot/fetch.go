package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/stream"
)

// trial is the time over which a peer's rate is measured. It covers a handshake and TCP's start on a long link.
const trial = stream.DeliveryDeadline / 2

var errSlow = errors.New("another core may be faster")

// rates is what a fetch knows of its peers. Times count from its start.
type rates []rate

type rate struct {
	bytesPerSecond float64
	// until is when it is forgotten. That is later each time, so trials take ever less of a long fetch.
	until time.Duration
}

func (r rates) note(now time.Duration, peer int, bytesPerSecond float64) {
	r[peer] = rate{bytesPerSecond, 2*now + 2*time.Duration(len(r))*trial}
}

// cost returns the seconds in which a peer would send some bytes. An unknown one gets the benefit of the doubt.
func (r rates) cost(now time.Duration, peer int, bytes int64) float64 {
	if now >= r[peer].until {
		return 0
	}
	return float64(bytes) / r[peer].bytesPerSecond
}

// best returns the peer that would be done first, or -1 if all have failed.
func (r rates) best(now time.Duration, bytes int64, failed map[int]bool) (best int, cost float64) {
	best, cost = -1, math.Inf(1)
	for peer := range r {
		if own := r.cost(now, peer, bytes); !failed[peer] && (best < 0 || own < cost) {
			best, cost = peer, own
		}
	}
	return best, cost
}

// worthLeaving reports whether another peer might be done in half the time, the move included.
func (r rates) worthLeaving(now time.Duration, peer int, bytes int64, failed map[int]bool) bool {
	_, least := r.best(now, bytes, failed)
	return 2*(trial.Seconds()+least) < r.cost(now, peer, bytes)
}

// opener asks a peer for the bytes from an offset on.
type opener func(ctx context.Context, peer int, offset int64) (io.ReadCloser, error)

// fetch reads a snapshot from one peer at a time, and leaves one that fails or is slow. The next
// goes on at the same byte, so no peer needs to have a whole copy.
type fetch struct {
	ctx   context.Context
	tasks task.Scheduler
	want  stream.Snapshot
	open  opener
	began time.Time

	offset atomic.Int64
	// failed are the peers that have failed at this offset. unanswered is why one has, unless all said that they lack the bytes.
	failed     map[int]bool
	unanswered error

	// A call is under way while cancel is set.
	peer         int
	call         context.Context
	cancel       context.CancelCauseFunc
	body         io.ReadCloser
	awaitWatcher func()
	// These are the watcher's during a call. silent is how long each peer has been waited for at silentAt.
	rates    rates
	silent   map[int]time.Duration
	silentAt int64
}

// newFetch returns a fetch that tries the peers in their order, as long as it knows no better.
func newFetch(ctx context.Context, tasks task.Scheduler, want stream.Snapshot, peers int, open opener) *fetch {
	return &fetch{
		ctx: ctx, tasks: tasks, want: want, open: open, began: tasks.Now(),
		failed: map[int]bool{}, rates: make(rates, peers), silent: map[int]time.Duration{},
	}
}

func (f *fetch) now() time.Duration { return f.tasks.Now().Sub(f.began) }

func (f *fetch) left() int64 { return f.want.Size - f.offset.Load() }

func (f *fetch) Read(p []byte) (int, error) {
	for f.left() > 0 {
		if f.cancel == nil && !f.choose() {
			return 0, fmt.Errorf("%w than %d bytes: %w", ErrUnsent, f.offset.Load(), cmp.Or(f.unanswered, ErrNowhere))
		}
		n, err := f.receive(p[:min(int64(len(p)), f.left())])
		if n > 0 || err == nil { // an error comes again
			f.offset.Add(int64(n))
			clear(f.failed)
			f.unanswered = nil
			return n, nil
		}
		if f.hangUp(); !errors.Is(context.Cause(f.call), errSlow) {
			f.rates.note(f.now(), f.peer, 0)
			f.failed[f.peer] = true
			switch {
			case unaskedIn(err) != 0:
				f.unanswered = cmp.Or(f.unanswered, err)
			case err != io.EOF: //nolint:errorlint // a wrapped EOF is a lost connection
				f.unanswered = errors.New(err.Error())
			}
		}
	}
	return 0, io.EOF
}

// choose begins a call to the best peer, if any is left.
func (f *fetch) choose() bool {
	if f.peer, _ = f.rates.best(f.now(), f.left(), f.failed); f.peer < 0 {
		return false
	}
	f.call, f.cancel = context.WithCancelCause(f.ctx)
	from, failed := f.offset.Load(), maps.Clone(f.failed)
	f.awaitWatcher = task.Start(f.tasks, func() { f.watch(from, failed) })
	return true
}

func (f *fetch) receive(p []byte) (n int, err error) {
	if f.body == nil {
		if f.body, err = f.open(f.call, f.peer, f.offset.Load()); err != nil {
			return 0, err
		}
	}
	return f.body.Read(p)
}

// watch measures the call, and ends it if it is silent or slow.
func (f *fetch) watch(offset int64, failed map[int]bool) {
	for f.tasks.Sleep(f.call, trial) == nil {
		now, was := f.now(), offset
		if offset = f.offset.Load(); offset > was {
			clear(failed)
		}
		f.rates.note(now, f.peer, float64(offset-was)/trial.Seconds())
		if offset != f.silentAt {
			clear(f.silent)
		}
		if f.silentAt, f.silent[f.peer] = offset, f.silent[f.peer]+trial; f.silent[f.peer] > stalledAfter {
			f.cancel(errors.New("it has gone silent"))
		} else if f.rates.worthLeaving(now, f.peer, f.want.Size-offset, failed) {
			f.cancel(errSlow)
		}
	}
}

func (f *fetch) hangUp() {
	if f.cancel != nil {
		f.cancel(nil)
		f.awaitWatcher()
	}
	if f.body != nil {
		_ = f.body.Close() // it was cancelled, so it can only say that
	}
	f.cancel, f.body = nil, nil
}

func (f *fetch) accept(got stream.Snapshot) error {
	if got != f.want {
		return errors.New("the bytes that the other cores sent fail the snapshot's hash")
	}
	return nil
}
