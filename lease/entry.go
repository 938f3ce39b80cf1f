package lease

import (
	"slices"
	"time"

	"tidewater.example/tidewater"
)

// MaxWaiters is how many callers have a place in line for one name. More wait behind them, in no order.
const MaxWaiters = 1 << 14

// entry is a name that is held, or waited for, or both.
//
// A free name is not given to the first in line, who may be dead, but kept for it to claim.
// Each waiter's turn begins a while after that of the one before. So waiting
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
	// Format6 says that the name was asked for or renewed in that format. An expiry cannot go by its command's
	// format, since replicas that read different keys notice it at different commands.
	Format6 bool `json:"format6,omitempty"`

	byID  map[string]*waiter
	turns time.Duration // of the whole line
	place int           // in the table's queue
}

type waiter struct {
	ID         string `json:"id"`
	TurnMillis uint64 `json:"turn_ms"`
	// Again is the lease time at which it should ask again, if it has asked since the name is free.
	Again time.Time `json:"again,omitzero"`
	// Until is the end of its notice, if it has one.
	Until time.Time `json:"until,omitzero"`

	after time.Duration // from when the name is free to this turn
	turn  time.Duration // from this turn to the next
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
	if e.Format6 && !e.held() {
		return e.keptUntil().Add(keptFor)
	}
	return e.keptUntil()
}

// keptUntil is the lease time at which the lease ends or, if there is none, the last turn.
func (e *entry) keptUntil() time.Time {
	if e.held() {
		return e.Lease.end()
	}
	return e.Freed.Add(e.turns)
}

func (e *entry) freeFrom() time.Time {
	if e.held() {
		return e.Lease.end()
	}
	return e.Freed
}

// turnOf returns the lease time at which a caller should ask for the name, if nothing changes.
func (e *entry) turnOf(id string) time.Time {
	switch w := e.byID[id]; {
	case w == nil:
		return e.freeFrom().Add(e.turns)
	case e.Format6:
		return e.due(w)
	default:
		return e.freeFrom().Add(w.after)
	}
}

// isFreeFor reports whether a caller may take the name.
func (e *entry) isFreeFor(r request, at time.Time) bool {
	ahead := e.turns
	if w := e.byID[r.ID]; w != nil {
		if ahead = w.after; e.Format6 && r.TurnMillis > 0 && w != e.Line[0] {
			return false
		}
	}
	return !e.held() && !e.Freed.Add(ahead).After(at) && !e.awaitedUntil(r.ID).After(at)
}

// obstacle is what a caller is told who may not take the name.
func (e *entry) obstacle(id string, command tidewater.Command) Lease {
	if e.inForce() {
		return e.Lease
	}
	until := e.keptUntil()
	if turn := e.turnOf(id); !e.held() && turn.After(until) {
		until = turn
	}
	until = latest(until, e.awaitedUntil(id))
	return Lease{Name: e.Name, Deadline: until, Expires: command.Time.Add(until.Sub(command.LeaseTime))}
}

// join gives a caller the last place, unless it has one.
func (e *entry) join(w waiter) {
	if e.byID[w.ID] != nil || len(e.Line) == MaxWaiters {
		return
	}
	if e.byID == nil {
		e.byID = map[string]*waiter{}
	}
	e.Line, e.byID[w.ID] = append(e.Line, &w), &w
	e.schedule(len(e.Line) - 1)
}

// leave takes a caller out of the line, if it is in it.
func (e *entry) leave(id string) {
	if i := slices.Index(e.Line, e.byID[id]); i >= 0 {
		e.drop(i, i+1)
	}
}

// serve takes a caller out of the line, in format 5 with all ahead of it, who have let their turns pass.
// Those behind it need not ask until the name is free again.
func (e *entry) serve(id string) {
	place := slices.Index(e.Line, e.byID[id])
	if e.Format6 {
		e.leave(id)
	} else {
		e.drop(0, place+1)
	}
	for _, w := range e.Line {
		if w.Again = (time.Time{}); place == 0 {
			w.Until = time.Time{}
		}
	}
}

func (e *entry) drop(from, to int) {
	for _, w := range e.Line[from:to] {
		delete(e.byID, w.ID)
	}
	e.Line = slices.Delete(e.Line, from, to)
	e.reschedule()
}

func (e *entry) reschedule() {
	e.turns = 0
	for i := range e.Line {
		e.schedule(i)
	}
}

// schedule puts the turn of the i-th waiter after those of all before it.
func (e *entry) schedule(i int) {
	w := e.Line[i]
	w.after, w.turn = e.turns, time.Duration(w.TurnMillis)*time.Millisecond/time.Duration(i+1)
	e.turns += w.turn
}

// clone returns a copy that shares nothing, and works out all that is not stored.
func (e *entry) clone() *entry {
	c := &entry{Lease: e.Lease, ID: e.ID, Void: e.Void, Freed: e.Freed, Format6: e.Format6}
	for _, w := range e.Line {
		c.join(*w)
	}
	return c
}
