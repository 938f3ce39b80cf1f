package lease

import (
	"slices"
	"time"

	"tidewater.example/tidewater"
)

// MaxWaiters is how many callers have a place in line for one name. More wait behind them, in no order.
const MaxWaiters = 1 << 14

// entry is a name that is held, or waited for, or both.
type entry struct {
	// Lease has only a Name while that is free.
	Lease
	// ID is that of the request that was granted.
	ID   string `json:"id,omitempty"`
	Line row    `json:"line,omitempty"`
	// Void says that the lease was granted before a restore. It may have expired in the history that was
	// undone, or been renewed there. So it keeps others out until its end, and gives its holder nothing.
	Void bool `json:"void,omitempty"`
	// Freed is the lease time since which the name is free. From format 7 on, each new turn sets it anew.
	Freed time.Time `json:"freed,omitzero"`
	// Called is the lease time at which this turn's roll call began, if it has.
	Called time.Time `json:"called,omitzero"`
	entry6

	format7 bool // as its table's
	byID    map[string]*waiter
	rows
	joined uint64 // counts those who have
	place  int    // in the table's queue
}

type waiter struct {
	ID         string `json:"id"`
	TurnMillis uint64 `json:"turn_ms"`
	// Heard says that it has asked in this turn.
	Heard bool `json:"heard,omitempty"`
	// Away says that its call has ended, and is not repeated yet.
	Away bool `json:"away,omitempty"`
	waiter6

	number uint64 // rises along the line
}

func (e *entry) held() bool { return e.Token != 0 }

// inForce reports whether the name has a holder who may act on it.
func (e *entry) inForce() bool { return e.held() && !e.Void }

// hasToken reports whether a token names the entry's lease: see Table.Holds.
func (e *entry) hasToken(token uint64) bool {
	isIndex := e.ID == "" && token == e.Index && token != 0
	return e.held() && (token == e.Token || isIndex)
}

func (e *entry) freeFrom() time.Time {
	if e.held() {
		return e.Lease.end()
	}
	return e.Freed
}

// end is the lease time at which the lease ends or, if there is none, the line is forgotten.
func (e *entry) end() time.Time {
	switch {
	case e.held():
		return e.Lease.end()
	case e.format7:
		return latest(e.Freed, e.Called).Add(keptFor)
	}
	return e.lineEnd6()
}

// keptUntil is the lease time at which the lease ends or, if there is none, the turn.
func (e *entry) keptUntil() time.Time {
	switch {
	case e.held():
		return e.Lease.end()
	case e.format7:
		return e.answerBy(e.Line[0])
	}
	return e.Freed.Add(e.turns)
}

// obstacle is what a caller is told who may not take the name. If no lease is in force, it is kept until a lease time.
func (e *entry) obstacle(until time.Time, command tidewater.Command) *HeldError {
	if e.inForce() {
		return &HeldError{e.Lease}
	}
	return &HeldError{Lease{Name: e.Name, Deadline: until, Expires: command.Time.Add(until.Sub(command.LeaseTime))}}
}

// hasRoomFor reports whether a caller has no place in line, and can get one.
func (e *entry) hasRoomFor(id string) bool { return e.byID[id] == nil && len(e.Line) < MaxWaiters }

// join gives a caller the last place.
func (e *entry) join(w waiter) {
	if e.byID == nil {
		e.byID = map[string]*waiter{}
	}
	w.number, e.joined = e.joined, e.joined+1
	e.Line = append(e.Line, &w)
	e.byID[w.ID] = &w
	e.file(&w, true)
}

// dropID takes a caller out of the line, if it is in it.
func (e *entry) dropID(id string) {
	if w := e.byID[id]; w != nil {
		e.drop(w)
	}
}

func (e *entry) drop(w *waiter) {
	delete(e.byID, w.ID)
	e.Line.set(w, false)
	e.file(w, false)
}

// clone returns a copy that shares nothing, and works out all that is not stored.
func (e *entry) clone() *entry {
	c := &entry{Lease: e.Lease, ID: e.ID, Void: e.Void, Freed: e.Freed, Called: e.Called, entry6: e.entry6}
	for _, w := range e.Line {
		if c.hasRoomFor(w.ID) {
			c.join(*w)
		}
	}
	c.reschedule()
	return c
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
