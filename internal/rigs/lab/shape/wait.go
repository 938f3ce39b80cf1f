package shape

import (
	"os"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

// waiter lets one goroutine at a time sleep under a deadline that others move.
type waiter struct {
	deadline atomic.Int64 // 0 is none
	alarm
}

func (w *waiter) set(t time.Time) {
	var deadline int64
	if !t.IsZero() {
		deadline = t.UnixNano()
	}
	w.deadline.Store(deadline)
	w.nudge()
}

func (w *waiter) time() time.Time {
	if deadline := w.deadline.Load(); deadline != 0 {
		return time.Unix(0, deadline)
	}
	return time.Time{}
}

// nap sleeps until the given time or a nudge, or fails if the deadline is past.
func (w *waiter) nap(until time.Duration) error {
	at := now()
	if deadline := time.Duration(w.deadline.Load()); deadline != 0 {
		if deadline <= at {
			return os.ErrDeadlineExceeded
		}
		until = min(until, deadline)
	}
	return w.wait(until - at)
}

// sleep returns at the given time, or fails at the deadline.
func (w *waiter) sleep(until time.Duration) error {
	for now() < until {
		if err := w.nap(until); err != nil {
			return err
		}
	}
	return nil
}

// alarm puts one goroutine at a time to sleep.
type alarm interface {
	// wait returns after d at the latest.
	wait(d time.Duration) error
	// nudge ends the current wait, or else the next.
	nudge()
}

// timerAlarm uses the runtime's timers, which an idle process serves only on
// whole milliseconds.
type timerAlarm struct{ nudged wake.Signal }

func newTimerAlarm() timerAlarm { return timerAlarm{wake.New()} }

func (a timerAlarm) wait(d time.Duration) error {
	select {
	case <-time.After(d):
	case <-a.nudged:
	}
	return nil
}

func (a timerAlarm) nudge() { a.nudged.Raise() }
