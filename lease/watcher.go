package lease

import (
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/replica"
)

// never is a lease time that does not come.
var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// watch is one caller's wait for something to happen to a name.
type watch struct {
	name string
	// when returns the lease time at which the wait is over, unless the name changes before.
	// It may read the table.
	when func(replica.Progress) time.Time
	// eager also ends the wait when the caller's own clock says that this time has come.
	// An idle stream tells its time only every few seconds.
	eager bool

	due   time.Time
	timer *time.Timer
	over  chan struct{}
}

// watcher lets any number of callers wait at the cost of one: a single Await looks only at
// those whose names have changed, or whose time has come.
type watcher struct {
	replica Replica
	table   *Table

	// mu is taken within the replica's turn, and never the other way round.
	mu      sync.Mutex
	byName  map[string]map[*watch]struct{}
	soonest time.Time // no watch is due before
	callers int
	// following ends with the error of the one Await, which runs while there are callers.
	following context.Context
	stop      context.CancelCauseFunc
}

func (w *watcher) await(ctx context.Context, wa *watch) error {
	wa.over = make(chan struct{}, 1)
	following := w.enter()
	defer w.leave(wa)
	err := w.replica.Await(ctx, func(p replica.Progress) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.byName[wa.name] == nil {
			w.byName[wa.name] = map[*watch]struct{}{}
		}
		w.byName[wa.name][wa] = struct{}{}
		w.look(wa, p)
		return true
	})
	if err != nil {
		return err
	}
	select {
	case <-wa.over:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-following.Done():
		return context.Cause(following)
	}
}

func (w *watcher) enter() context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.callers++; w.callers == 1 {
		ctx, stop := context.WithCancelCause(context.Background())
		w.following, w.stop, w.byName, w.soonest = ctx, stop, map[string]map[*watch]struct{}{}, never
		var c cursor
		go func() {
			stop(w.replica.Await(ctx, func(p replica.Progress) bool { w.update(&c, p); return false }))
		}()
	}
	return w.following
}

func (w *watcher) leave(wa *watch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forget(wa)
	if w.callers--; w.callers == 0 {
		w.stop(nil)
	}
}

func (w *watcher) forget(wa *watch) {
	if delete(w.byName[wa.name], wa); len(w.byName[wa.name]) == 0 {
		delete(w.byName, wa.name)
	}
	if wa.timer != nil {
		wa.timer.Stop()
	}
}

func (w *watcher) update(c *cursor, p replica.Progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	news, all := c.advance(w.table, p.Restores)
	for _, change := range news {
		for wa := range w.byName[change.name] {
			w.look(wa, p)
		}
	}
	if at := now(p); !all || !w.soonest.After(at) {
		w.soonest = never
		for _, watches := range w.byName {
			for wa := range watches {
				if !all || !wa.due.After(at) {
					w.look(wa, p)
				} else if wa.due.Before(w.soonest) {
					w.soonest = wa.due
				}
			}
		}
	}
}

// look ends a wait, or notes when it will end.
func (w *watcher) look(wa *watch, p replica.Progress) {
	wa.due = wa.when(p)
	left := wa.due.Sub(now(p))
	switch {
	case left <= 0:
		w.forget(wa)
		wa.end()
		return
	case wa.timer != nil:
		wa.timer.Reset(left)
	case wa.eager:
		wa.timer = time.AfterFunc(left, wa.end)
	}
	if wa.due.Before(w.soonest) {
		w.soonest = wa.due
	}
}

func (wa *watch) end() { report(wa.over, struct{}{}) }
