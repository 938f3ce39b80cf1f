package lease

// The rules of formats 2 to 6. Stored logs rest on them, and so does a cluster that is being upgraded from v0.5.0,
// so they must never change.
//
// A free name is kept for those in line to claim. Each waiter's turn begins a while after that of the one before, and
// the k-th gets 1/k of what it asked for. In format 5, time alone ends a turn. In format 6 a waiter loses its place only
// if another caller's request was committed when its own was overdue, and it has stayed silent through a notice that
// began then. So each waiter asks after a quarter of the time to its turn, and the notices take the other three.

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/replica"
)

// entry6 is what only these rules use of an entry.
type entry6 struct {
	// Format6 says that the name was asked for or renewed in that format. An expiry cannot go by its command's
	// format, since replicas that read different keys notice it at different commands.
	Format6 bool `json:"format6,omitempty"`

	turns time.Duration // of the whole line
}

// waiter6 is likewise for a waiter.
type waiter6 struct {
	// Again is the lease time at which it should ask again, if it has asked since the name is free.
	Again time.Time `json:"again,omitzero"`
	// Until is the end of its notice, if it has one.
	Until time.Time `json:"until,omitzero"`

	after time.Duration // from when the name is free to this turn
	turn  time.Duration // from this turn to the next
}

// obey6 takes a request, and its name's entry, which may be nil.
func (t *Table) obey6(r request, e *entry, command tidewater.Command) error {
	switch r.Op {
	case acquire:
		return t.acquire6(r, e, command)
	case withdraw:
		t.ended6.noteWithdrawal(r, command)
		t.withdraw6(r, e, command)
		return nil
	case release:
		t.ended6.noteRelease(r, e, command)
		return t.release(r, e, command)
	case renew, extend:
		if t.Holds(r.Name, r.Token) {
			e.Format6 = hasFormat6(command)
		}
		return t.renew(r, e, command)
	default:
		return errNeedsFormat7
	}
}

func (t *Table) withdraw6(r request, e *entry, command tidewater.Command) {
	switch {
	case e == nil:
		return
	case e.ID == r.ID:
		t.vacate(e, leaseTime(command.LeaseTime, command.Time), command.Time)
	default:
		e.dropID(r.ID)
		e.reschedule()
		t.settle(e)
	}
	t.note(change{index: command.Index, name: r.Name, id: r.ID})
}

func (t *Table) acquire6(r request, e *entry, command tidewater.Command) error {
	switch {
	case t.ended6.has(r):
		return errAttemptEnded
	case e == nil:
		e = t.addName(r.Name)
	case r.ID != "" && r.ID == e.ID && !e.Void: // asked again, so it extends the lease
		if hasFormat6(command) && r.Holder != e.Holder {
			return errIDOf(e.Holder)
		}
	case !t.queueUp(r, e, command):
		return e.obstacle6(r.ID, command)
	default:
		e.serve(r.ID)
	}
	e.Format6 = hasFormat6(command)
	if !e.held() {
		t.grant(e, r, command)
	}
	t.prolong(e, r, command)
	return nil
}

// queueUp reports whether a caller may take a name. If not, it has a place in line, if it wants one.
func (t *Table) queueUp(r request, e *entry, command tidewater.Command) bool {
	at := command.LeaseTime
	e.Format6 = hasFormat6(command)
	e.hear(r.ID)
	pressing := e.Format6 && !e.held()
	moved := pressing && e.dismiss(at)
	if r.TurnMillis > 0 && e.hasRoomFor(r.ID) {
		e.join(waiter{ID: r.ID, TurnMillis: r.TurnMillis})
		e.schedule(len(e.Line) - 1)
	}
	if pressing {
		e.press(r, at)
	}
	if e.isFreeFor(r, at) {
		return true
	}
	if t.settle(e); moved {
		t.note(change{index: command.Index, name: r.Name, id: r.ID})
	}
	return false
}

// lineEnd6 is the lease time at which the line of a free name is forgotten.
func (e *entry) lineEnd6() time.Time {
	if e.Format6 {
		return e.keptUntil().Add(keptFor)
	}
	return e.keptUntil()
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

// obstacle6 is what a caller is told who may not take the name.
func (e *entry) obstacle6(id string, command tidewater.Command) *HeldError {
	until := e.keptUntil()
	if turn := e.turnOf(id); !e.held() && turn.After(until) {
		until = turn
	}
	return e.obstacle(latest(until, e.awaitedUntil(id)), command)
}

// serve takes a caller out of the line, in format 5 with all ahead of it, who have let their turns pass.
// Those behind it need not ask until the name is free again.
func (e *entry) serve(id string) {
	place := slices.Index(e.Line, e.byID[id])
	if e.Format6 {
		e.dropID(id)
	} else {
		for range place + 1 {
			e.drop(e.Line[0])
		}
	}
	e.reschedule()
	for _, w := range e.Line {
		if w.Again = (time.Time{}); place == 0 {
			w.Until = time.Time{}
		}
	}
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

func beforeNotice(d time.Duration) time.Duration { return d / 4 }

func notice(d time.Duration) time.Duration { return d - beforeNotice(d) }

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
	for i := before - 1; i >= 0; i-- {
		if w := e.Line[i]; !w.Until.IsZero() && !w.Until.After(at) {
			e.drop(w)
		}
	}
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

// asksLastInFormat6 reports whether a Claim that has failed should ask once more, as one who does not wait. These rules
// need that of a wait that could outlast no notice, and of one that stays in line, or the next would have to outlast it.
// An answer that came too late to wait on may have followed an outage, and others go first.
func (c *Client) asksLastInFormat6(ctx context.Context, claim Claim, r request, waited bool, failure error) (asks bool) {
	kept, rejected := errors.AsType[*HeldError](failure)
	if !rejected || kept.Lease.Token != 0 {
		return false
	}
	_ = c.replica.Await(ctx, func(replica.Progress) bool { // If the replica has ended, the failure stands.
		asks = !c.table.format7 && (millis(claim.Patience) < r.TurnMillis || claim.ID != "" && waited)
		return true
	})
	return asks
}
