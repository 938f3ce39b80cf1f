package replica

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/stream"
)

// Result is what became of a command.
type Result[V any] struct {
	// Verdict is what Apply returned for it.
	Verdict V
	Index   uint64
	// Time and LeaseTime are the command's.
	Time, LeaseTime time.Time
}

// Submit commits a command, waits until this replica has applied it, and returns
// its verdict.
//
// An error wraps [tidewater.ErrRefused] if the command will never be applied. After
// any other it may have been, or may yet be, once. If it is known to be committed,
// the Result has its Index. A Client that is a [tidewater.Session] takes no more commands after an error.
func (r *Replica[V]) Submit(ctx context.Context, data []byte) (Result[V], error) {
	return r.SubmitKeyed(ctx, "", data)
}

// SubmitKeyed is Submit for a command with a key. A session refuses requests for leases.
func (r *Replica[V]) SubmitKeyed(ctx context.Context, key string, data []byte) (Result[V], error) {
	if r.config.Client == nil {
		return Result[V]{}, fmt.Errorf("%w: %w", tidewater.ErrRefused, errNoClient)
	}
	if strings.HasPrefix(key, stream.LeasePrefix) {
		return r.submit(submit.Unnumbered(ctx), key, data)
	}
	result, err := r.submit(ctx, key, data)
	if err != nil {
		r.stopSession()
	}
	return result, err
}

// stopSession has a Client that is a session take no more commands, since a retry would get a second number.
// Any refusal does that, and leaves other clients as they are.
func (r *Replica[V]) stopSession() {
	ended, end := context.WithCancel(context.Background())
	end()
	_ = r.config.Client.Send(ended, nil, nil)
}

func (r *Replica[V]) submit(ctx context.Context, key string, data []byte) (Result[V], error) {
	if err := cmp.Or(r.Err(), r.checkVerdictComes(key)); err != nil {
		return Result[V]{}, fmt.Errorf("%w: %w", tidewater.ErrRefused, err)
	}
	c := r.verdicts.open()
	err := r.config.Client.SendKeyed(ctx, key, data, func(ack tidewater.Result) { r.verdicts.answered(c, ack) })
	if err != nil {
		r.verdicts.answered(c, tidewater.Result{Err: err})
	}
	var cause error
	select {
	case <-c.done:
	case <-ctx.Done():
		cause = ctx.Err()
	case <-r.Done():
		cause = r.Err()
	}
	return r.verdicts.outcome(c, cause)
}

// Client returns the one in the replica's Config. It can still commit once the replica has ended.
func (r *Replica[V]) Client() *tidewater.Client { return r.config.Client }

// call is one Submit. The mutex of its verdicts guards it.
type call[V any] struct {
	result Result[V]
	err    error
	done   chan struct{}
}

// verdicts pairs calls with verdicts by their index. Either the cores' answer or
// the command may arrive first, and each kind arrives in the order of the indexes.
type verdicts[V any] struct {
	mu sync.Mutex
	// unanswered counts the calls whose index is not known yet.
	unanswered int
	// early are the verdicts on the client's commands that may belong to those.
	early []Result[V]
	// waiting are the calls whose index is known, and not yet applied.
	waiting []*call[V]
	// next is the first index that is not applied.
	next uint64
}

func (v *verdicts[V]) open() *call[V] {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.unanswered++
	return &call[V]{done: make(chan struct{})}
}

// answered takes the cores' answer to a call.
func (v *verdicts[V]) answered(c *call[V], ack tidewater.Result) {
	v.mu.Lock()
	defer v.mu.Unlock()
	c.result.Index = ack.Index
	for len(v.early) > 0 && v.early[0].Index < ack.Index {
		v.early = v.early[1:] // other code submitted it
	}
	switch {
	case ack.Err != nil:
		c.err = ack.Err
		close(c.done)
	case len(v.early) > 0 && v.early[0].Index == ack.Index:
		c.result, v.early = v.early[0], v.early[1:]
		close(c.done)
	default:
		v.waiting = append(v.waiting, c)
		v.failBefore(v.next)
	}
	if v.unanswered--; v.unanswered == 0 {
		v.early = nil
	}
}

// applied takes the verdict on one of the client's commands.
func (v *verdicts[V]) applied(result Result[V]) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failBefore(result.Index)
	if len(v.waiting) > 0 && v.waiting[0].result.Index == result.Index {
		v.waiting[0].result = result
		close(v.waiting[0].done)
		v.waiting = v.waiting[1:]
	} else if v.unanswered > 0 {
		v.early = append(v.early, result)
	}
}

// passed notes that all before an index is applied.
func (v *verdicts[V]) passed(next uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failBefore(next)
}

// failBefore ends the calls whose commands the replica has gone past without applying them.
func (v *verdicts[V]) failBefore(next uint64) {
	for v.next = next; len(v.waiting) > 0 && v.waiting[0].result.Index < next; v.waiting = v.waiting[1:] {
		c := v.waiting[0]
		c.err = fmt.Errorf("%w: command %d has no verdict here, since a snapshot or a restore took its place", tidewater.ErrUnknown, c.result.Index)
		close(c.done)
	}
}

// outcome returns what is known of a call. cause is why its caller waits no longer.
func (v *verdicts[V]) outcome(c *call[V], cause error) (Result[V], error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	select {
	case <-c.done:
		return c.result, c.err
	default:
		return c.result, fmt.Errorf("%w: waiting for the verdict: %w", tidewater.ErrUnknown, cause)
	}
}
