package lease

// Who gets a free name, from format 7 on. It goes to the first in line and to nobody else, and a place ends only by a
// grant, by its caller's word, or by silence through a roll call.
//
// A turn begins when the name is free, and the first waiter takes it by asking again. If that has not happened after
// callAfter, the next request begins a roll call, which all waiters answer. Those at the front who stay silent through it
// go together, so any number of dead cost one turn. Time alone begins no roll call and ends none, since the cores may
// have committed nothing in it: a waiter is silent only if others got through both before and after.

import "time"

// callAfter is how long the first waiter has before the others are troubled. It is part of its turn.
const callAfter = 500 * time.Millisecond

// ask takes a request for the name, and reports whether to grant it. If not, its caller has a place, if it wants one.
func (e *entry) ask(r request, at time.Time) (granted bool) {
	if r.TurnMillis > 0 {
		e.attend(r)
	}
	if e.held() {
		return false
	}
	w := e.byID[r.ID]
	if w != nil {
		w.Heard = true
		e.file(w, true)
	}
	e.moveUp(at)
	if len(e.Line) > 0 && e.Line[0] != w {
		return false
	}
	e.dropID(r.ID)
	e.beginTurn(time.Time{})
	return true
}

// attend has a caller wait in its own place, or else in the last. One who is away makes room in a full line.
func (e *entry) attend(r request) {
	if w := e.byID[r.ID]; w != nil {
		w.Away = false
		e.file(w, true)
		return
	}
	if len(e.Line) == MaxWaiters && len(e.away) > 0 {
		e.drop(e.away[0])
	}
	if e.hasRoomFor(r.ID) {
		e.join(waiter{ID: r.ID, TurnMillis: r.TurnMillis})
	}
}

// mayLeave reports whether a waiter's word counts that its call has ended. That of one who has not asked since the name
// is free may have waited out an outage, with the repeat right behind it. If none follows, the roll call finds that out.
func (e *entry) mayLeave(id string) bool {
	w := e.byID[id]
	return w != nil && (e.held() || w.Heard)
}

// moveUp follows each request that changes the line. It drops those at the front who have missed their turn.
func (e *entry) moveUp(at time.Time) {
	if e.held() {
		return
	}
	for len(e.Line) > 0 && e.hasMissed(e.Line[0], at) {
		e.drop(e.Line[0])
	}
	switch {
	case len(e.Line) == 0:
	case e.Line[0].Heard: // It asked when it was not yet the first, and may have died since.
		e.beginTurn(at)
	case e.Called.IsZero() && !at.Before(e.Freed.Add(callAfter)):
		e.Called = at
	}
}

func (e *entry) hasMissed(w *waiter, at time.Time) bool {
	return w.Away || !w.Heard && !e.Called.IsZero() && !at.Before(e.answerBy(w))
}

func (e *entry) beginTurn(at time.Time) {
	e.Freed, e.Called = at, time.Time{}
	for _, w := range e.heard {
		w.Heard = false
	}
	e.heard, e.answered = nil, nil
}

// answerBy returns the lease time until which a silent waiter keeps its place, if the roll call has begun or begins on time.
func (e *entry) answerBy(w *waiter) time.Time {
	called := latest(e.Called, e.Freed.Add(callAfter))
	return called.Add(max(time.Duration(w.TurnMillis)*time.Millisecond-callAfter, 0))
}

// turnState is all that a refused request can change of when the others should ask.
type turnState struct {
	first, firstAnswered *waiter
	freed, called        int64
}

func (e *entry) turnState() turnState {
	if e.held() { // A waiter who comes back is ahead of the one that was first, who then asks once in vain.
		return turnState{}
	}
	return turnState{e.present.first(), e.answered.first(), e.Freed.UnixMicro(), e.Called.UnixMicro()}
}
