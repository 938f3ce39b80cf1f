package lease

// Time alone costs no waiter its place, since the cores may have committed nothing in it. A waiter loses its place only
// if another caller's request was committed when its own was overdue, and it has stayed silent through a notice that
// began then. So each waiter asks after a quarter of the time to its turn, and the notices take the other three.
//
// These are the rules of an entry in format 6. Stored logs rest on them.

import (
	"slices"
	"time"
)

func beforeNotice(d time.Duration) time.Duration { return d / 4 }

func notice(d time.Duration) time.Duration { return d - beforeNotice(d) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// mayNeedUntil returns the end of the whole turn that a waiter has asked for. No notice ends sooner, whatever its place.
func (w *waiter) mayNeedUntil(from time.Time) time.Time {
	return from.Add(time.Duration(w.TurnMillis) * time.Millisecond)
}

// due returns the lease time at which a waiter should ask next.
func (e *entry) due(w *waiter) time.Time {
	if w.Again.IsZero() || w.after == 0 {
		return e.freeFrom().Add(beforeNotice(w.after))
	}
	return w.Again
}

// hear notes that a caller is alive.
func (e *entry) hear(id string) {
	if w := e.byID[id]; w != nil {
		w.Until = time.Time{}
	}
}

// dismiss takes those out of the line whose notices have run out, and reports whether there were any.
func (e *entry) dismiss(at time.Time) bool {
	before := len(e.Line)
	e.Line = slices.DeleteFunc(e.Line, func(w *waiter) bool {
		silent := !w.Until.IsZero() && !w.Until.After(at)
		if silent {
			delete(e.byID, w.ID)
		}
		return silent
	})
	if len(e.Line) == before {
		return false
	}
	e.reschedule()
	return true
}

// press gives notice to all who are ahead of a caller, and overdue.
func (e *entry) press(r request, at time.Time) {
	for _, w := range e.Line {
		if w.ID == r.ID {
			if r.TurnMillis == 0 { // It keeps its place, but waits no longer.
				w.Again = time.Time{}
			} else if !e.due(w).After(at) {
				w.Again = at.Add(notice(w.after))
			}
			return
		}
		if w.Until.IsZero() && !e.due(w).Add(beforeNotice(w.turn)).After(at) {
			w.Until = latest(at.Add(notice(w.after+w.turn)), w.mayNeedUntil(latest(w.Again, e.Freed)))
		}
	}
}

// awaitedUntil returns the lease time until which somebody ahead of a caller may still take the name.
// Each has its whole turn since the name is free or, if it has asked since, from when it should ask again.
func (e *entry) awaitedUntil(id string) (until time.Time) {
	for _, w := range e.Line {
		if w.ID == id {
			break
		}
		if e.Format6 {
			until = latest(until, w.mayNeedUntil(latest(w.Again, e.Freed)))
		}
	}
	return until
}
