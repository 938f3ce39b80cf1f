package lease

import (
	"slices"
	"time"
)

// MaxWaiters is how many callers have a place in line for one name. More wait behind them, in no order.
const MaxWaiters = 1 << 14

// entry is a name that is held, or waited for, or both.
//
// A free name is not given to the first in line, who may be dead, but kept for it to claim.
// Each waiter's turn begins a while after that of the one before, and does not end. So waiting
// takes no commands, and a dead waiter costs only that while. It is shorter further back:
// the k-th gets 1/k of what it asked for, so that a thousand dead cost as much as seven or eight at the front.
type entry struct {
	// Lease has only a Name while that is free.
	Lease
	// ID is that of the request that was granted.
	ID   string    `json:"id,omitempty"`
	Line []*waiter `json:"line,omitempty"`
	// Void says that the lease was granted before a restore. It may have expired in the history that was
	// undone, or been renewed there. So it keeps others out until its end, and gives its holder nothing.
	Void bool `json:"void,omitempty"`
	// Freed is the lease time since which the name is free.
	Freed time.Time `json:"freed,omitzero"`

	byID  map[string]*waiter
	turns time.Duration // of the whole line
	place int           // in the table's queue
}

type waiter struct {
	ID         string `json:"id"`
	TurnMillis uint64 `json:"turn_ms"`

	after time.Duration // from when the name is free to this turn
}

func (e *entry) held() bool { return e.Token != 0 }

// inForce reports whether the name has a holder who may act on it.
func (e *entry) inForce() bool { return e.held() && !e.Void }

// hasToken reports whether a token names the entry's lease: see Table.Holds.
func (e *entry) hasToken(token uint64) bool {
	isIndex := e.ID == "" && token == e.Index && token != 0
	return e.held() && (token == e.Token || isIndex)
}

// end is the lease time at which the lease ends or, if there is none, the line is forgotten.
func (e *entry) end() time.Time {
	if e.held() {
		return e.Lease.end()
	}
	return e.Freed.Add(e.turns)
}

// turnOf returns the lease time from which a caller may take the name, if nothing changes.
func (e *entry) turnOf(id string) time.Time {
	free := e.Freed
	if e.held() {
		free = e.Lease.end()
	}
	if w := e.byID[id]; w != nil {
		return free.Add(w.after)
	}
	return free.Add(e.turns)
}

// join gives a caller the last place, unless it has one.
func (e *entry) join(id string, turnMillis uint64) {
	if e.byID[id] != nil || len(e.Line) == MaxWaiters {
		return
	}
	if e.byID == nil {
		e.byID = map[string]*waiter{}
	}
	w := &waiter{ID: id, TurnMillis: turnMillis}
	e.Line, e.byID[id] = append(e.Line, w), w
	e.schedule(len(e.Line) - 1)
}

// leave takes a caller out of the line, if it is in it.
func (e *entry) leave(id string) {
	if i := slices.Index(e.Line, e.byID[id]); i >= 0 {
		e.drop(i, i+1)
	}
}

// serve takes a caller out of the line, with all ahead of it, who have let their turns pass.
func (e *entry) serve(id string) { e.drop(0, slices.Index(e.Line, e.byID[id])+1) }

func (e *entry) drop(from, to int) {
	for _, w := range e.Line[from:to] {
		delete(e.byID, w.ID)
	}
	e.Line, e.turns = slices.Delete(e.Line, from, to), 0
	for i := range e.Line {
		e.schedule(i)
	}
}

// schedule puts the turn of the i-th waiter after those of all before it.
func (e *entry) schedule(i int) {
	e.Line[i].after = e.turns
	e.turns += time.Duration(e.Line[i].TurnMillis) * time.Millisecond / time.Duration(i+1)
}

// clone returns a copy that shares nothing, and works out all that is not stored.
func (e *entry) clone() *entry {
	c := &entry{Lease: e.Lease, ID: e.ID, Void: e.Void, Freed: e.Freed}
	for _, w := range e.Line {
		c.join(w.ID, w.TurnMillis)
	}
	return c
}
