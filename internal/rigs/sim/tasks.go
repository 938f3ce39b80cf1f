package sim

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"
)

// Tasks is the task.Scheduler of one simulated process. Each task is a coroutine, which runs only
// within Resume and until its next wait. So a seed replays, and a process that is not resumed is paused or dead.
type Tasks struct {
	rand.Source
	Clock func() time.Time
	// After gives the process an event after a time, and then calls Resume.
	After func(time.Duration, func())
	// Delay returns how long a task takes to go on, once it can.
	Delay func() time.Duration

	all     []*coroutine
	running *coroutine
}

type coroutine struct {
	next  func() (struct{}, bool)
	yield func(struct{}) bool
	stop  func()
	// awaited are the channels that it waits for, and received is the place of the last that was ready.
	awaited  [3]<-chan struct{}
	received int
}

// errStopped is the panic that unwinds a task.
var errStopped = errors.New("the run is over")

// Now reads the Clock.
func (t *Tasks) Now() time.Time { return t.Clock() }

// Go may also be called from outside any task.
func (t *Tasks) Go(job func()) {
	c := &coroutine{}
	c.awaited[0] = t.timer(t.Delay())
	c.next, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != any(errStopped) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // The caller of Resume has another stack.
			}
		}()
		c.yield = yield
		job()
	})
	t.all = append(t.all, c)
}

// Select prefers the first channel that is ready.
func (t *Tasks) Select(a, b, c <-chan struct{}) int {
	received := t.park(a, b, c)
	if delay := t.Delay(); delay > 0 {
		t.park(t.timer(delay), nil, nil)
	}
	return received
}

// Sleep is as for any task.Scheduler.
func (t *Tasks) Sleep(ctx context.Context, d time.Duration) error {
	t.park(ctx.Done(), t.timer(d+t.Delay()), nil)
	return context.Cause(ctx)
}

// WithTimeout returns a context that is cancelled in time, and tells of no deadline.
func (t *Tasks) WithTimeout(ctx context.Context, d time.Duration, cause error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	t.After(d, func() { cancel(cause) })
	return ctx, func() { cancel(nil) }
}

func (t *Tasks) timer(d time.Duration) <-chan struct{} {
	due := make(chan struct{})
	t.After(d, func() { close(due) })
	return due
}

func (t *Tasks) park(a, b, c <-chan struct{}) int {
	self := t.running
	self.awaited = [...]<-chan struct{}{a, b, c}
	if !self.yield(struct{}{}) {
		panic(errStopped)
	}
	return self.received
}

// Resume runs the tasks until all wait.
func (t *Tasks) Resume() {
	for i := slices.IndexFunc(t.all, (*coroutine).receive); i >= 0; i = slices.IndexFunc(t.all, (*coroutine).receive) {
		t.running = t.all[i]
		_, waits := t.running.next()
		if !waits {
			t.all = slices.Delete(t.all, i, i+1)
		}
	}
}

func (c *coroutine) receive() bool {
	for i := range c.awaited {
		if c.awaited[i] == nil {
			continue
		}
		select {
		case <-c.awaited[i]:
			c.received = i
			return true
		default:
		}
	}
	return false
}

// Stop frees the tasks at the end of a run. Their deferred calls are made.
func (t *Tasks) Stop() {
	for _, t.running = range t.all {
		t.running.stop()
	}
}
