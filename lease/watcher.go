package lease

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/replica"
)

// never is a lease time that does not come.
var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// event is something that can happen to a name. Callers who wait for the same share one watch.
type event struct {
	name string
	kind eventKind
	// id is that of the attempt, for ownTurn. number is the token for leaseEnd, or the time at which a turn or its roll call began.
	id     string
	number uint64
}

type eventKind int

const (
	leaseEnd eventKind = iota
	leaseGrant
	// The others are why a caller should ask again. See turn.go.
	ownTurn
	rollCall
	rollCallEnd
	roomInLine
	firstOverdue
)

// watch is the wait for an event.
type watch struct {
	event
	// when returns the lease time at which the wait is over, unless the name changes before.
	// It may read the table.
	when func(replica.Progress) time.Time
	// eager also ends the wait when the caller's own clock says that this time has come.
	// An idle stream tells its time only every few seconds.
	eager bool

	due     time.Time
	place   int // in the watcher's queue
	timer   *time.Timer
	callers map[chan struct{}]struct{}
}

// watcher lets any number of callers wait at the cost of one: a single Await looks only at the watches whose time has
// come, and at a few for each change of a name.
type watcher struct {
	replica Replica
	table   *Table

	// mu is taken within the replica's turn, and never the other way round.
	mu      sync.Mutex
	byEvent map[event]*watch
	byDue   watchQueue
	// byName has the watches that any change of a name may concern. That leaves out each ownTurn that is due never.
	byName  map[string]map[*watch]struct{}
	callers int
	// following ends with the error of the one Await, which runs while there are callers.
	following context.Context
	stop      context.CancelCauseFunc
}

// await waits for the first of some events. It calls choose, which may read the table, to learn which.
func (w *watcher) await(ctx context.Context, choose func() []*watch) error {
	over := make(chan struct{}, 1)
	var joined []*watch
	following := w.enter()
	defer func() { w.leave(joined, over) }()
	err := w.replica.Await(ctx, func(p replica.Progress) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, wa := range choose() {
			if !wa.when(p).After(now(p)) {
				report(over, struct{}{})
				break
			}
			joined = append(joined, w.join(wa, over, p))
		}
		return true
	})
	if err != nil {
		return err
	}
	select {
	case <-over:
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
		w.following, w.stop, w.byEvent, w.byName = ctx, stop, map[event]*watch{}, map[string]map[*watch]struct{}{}
		var c cursor
		go func() {
			stop(w.replica.Await(ctx, func(p replica.Progress) bool { w.update(&c, p); return false }))
		}()
	}
	return w.following
}

// join adds a caller to the watch for an event, which is wa unless there is one already.
func (w *watcher) join(wa *watch, caller chan struct{}, p replica.Progress) *watch {
	if shared := w.byEvent[wa.event]; shared != nil {
		shared.callers[caller] = struct{}{}
		return shared
	}
	wa.callers = map[chan struct{}]struct{}{caller: {}}
	w.byEvent[wa.event] = wa
	heap.Push(&w.byDue, wa)
	w.look(wa, p)
	return wa
}

func (w *watcher) leave(joined []*watch, caller chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, wa := range joined {
		if delete(wa.callers, caller); len(wa.callers) == 0 {
			w.end(wa)
		}
	}
	if w.callers--; w.callers == 0 {
		w.stop(nil)
	}
}

func (w *watcher) update(c *cursor, p replica.Progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	news, all := c.advance(w.table, p.Restores)
	if !all {
		for _, wa := range w.byEvent {
			w.look(wa, p)
		}
	}
	changed := map[string]struct{}{}
	for _, change := range news {
		w.lookAtTurn(change.name, change.id, p)
		changed[change.name] = struct{}{}
	}
	for name := range changed {
		for wa := range w.byName[name] {
			w.look(wa, p)
		}
		for _, leader := range w.table.byName[name].leaders() {
			w.lookAtTurn(name, leader, p)
		}
	}
	for len(w.byDue) > 0 && !w.byDue[0].due.After(now(p)) {
		w.look(w.byDue[0], p)
	}
}

func (w *watcher) lookAtTurn(name, id string, p replica.Progress) {
	if wa := w.byEvent[event{name: name, kind: ownTurn, id: id}]; wa != nil {
		w.look(wa, p)
	}
}

// look ends a wait, or notes when it will end.
func (w *watcher) look(wa *watch, p replica.Progress) {
	wa.due = wa.when(p)
	heap.Fix(&w.byDue, wa.place)
	w.list(wa, wa.kind != ownTurn || wa.due.Before(never))
	switch left := wa.due.Sub(now(p)); {
	case left <= 0:
		w.end(wa)
	case wa.timer != nil:
		wa.timer.Reset(left)
	case wa.eager && wa.due.Before(never):
		wa.timer = time.AfterFunc(left, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.end(wa)
		})
	}
}

// list puts a watch in byName, or takes it out.
func (w *watcher) list(wa *watch, belongs bool) {
	watches := w.byName[wa.name]
	switch {
	case belongs && watches == nil:
		w.byName[wa.name] = map[*watch]struct{}{wa: {}}
	case belongs:
		watches[wa] = struct{}{}
	default:
		if delete(watches, wa); len(watches) == 0 {
			delete(w.byName, wa.name)
		}
	}
}

// end wakes a watch's callers and forgets it, unless that is done.
func (w *watcher) end(wa *watch) {
	if w.byEvent[wa.event] != wa {
		return
	}
	delete(w.byEvent, wa.event)
	heap.Remove(&w.byDue, wa.place)
	w.list(wa, false)
	if wa.timer != nil {
		wa.timer.Stop()
	}
	for caller := range wa.callers {
		report(caller, struct{}{})
	}
}

// watchQueue is a heap of watches by when they are due.
type watchQueue []*watch

func (q watchQueue) Len() int { return len(q) }

func (q watchQueue) Less(i, j int) bool { return q[i].due.Before(q[j].due) }

func (q watchQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *watchQueue) Push(item any) {
	wa := item.(*watch)
	wa.place, *q = len(*q), append(*q, wa)
}

func (q *watchQueue) Pop() any {
	last := len(*q) - 1
	wa := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return wa
}
