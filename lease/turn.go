package lease

// When a waiter asks again. Only the first in line, and the first to have answered a roll call, have times of their own.
// All others ask together, so they share a watch, and a request costs a replica the same however many wait there.

import (
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/replica"
)

// awaitTurn waits until a caller should ask again: to take the name, to answer a roll call, or for a place.
func (c *Client) awaitTurn(ctx context.Context, name, id string) error {
	return c.watcher.await(ctx, func() []*watch {
		e := c.table.byName[name]
		placed := e != nil && e.byID[id] != nil
		own := c.watchEntry(event{name: name, kind: ownTurn, id: id}, func(e *entry) time.Time { return e.ownTurn(id, placed) })
		switch {
		case !placed:
			return []*watch{own, c.watchEntry(event{name: name, kind: roomInLine}, (*entry).roomInLine)}
		case e.byID[id].Heard && !e.Called.IsZero():
			called := e.Called
			ends := func(e *entry) time.Time { return e.crowdAsksAt(e.Called.Equal(called)) }
			return []*watch{own, c.watchEntry(event{name: name, kind: rollCallEnd, number: micros(called)}, ends)}
		}
		return []*watch{own, c.watchEntry(event{name: name, kind: rollCall}, func(e *entry) time.Time { return e.crowdAsksAt(false) })}
	})
}

// awaitRollCall reports whether a caller who was refused should ask once more. A refusal early in a turn names a time
// that holds only if a request begins the roll call when that is due. So this waits until then, or until the turn is over.
func (c *Client) awaitRollCall(ctx context.Context, name string, refusal error) (due bool) {
	kept, refused := errors.AsType[*HeldError](refusal)
	deadline, bounded := ctx.Deadline()
	if !refused || kept.Lease.Token != 0 || bounded && time.Until(deadline) < callAfter+delivery {
		return false
	}
	var freed time.Time
	isThatTurn := func(e *entry) bool { return e != nil && !e.held() && e.Freed.Equal(freed) }
	err := c.replica.Await(ctx, func(replica.Progress) bool {
		if e := c.table.byName[name]; e != nil && e.format7 && !e.held() && e.Called.IsZero() {
			freed = e.Freed
		}
		return true
	})
	if err != nil || freed.IsZero() {
		return false
	}
	overdue := c.watchEntry(event{name: name, kind: firstOverdue, number: micros(freed)}, func(e *entry) time.Time {
		if isThatTurn(e) {
			return freed.Add(callAfter)
		}
		return atOnce
	})
	if c.watcher.await(ctx, func() []*watch { return []*watch{overdue} }) != nil {
		return false
	}
	err = c.replica.Await(ctx, func(replica.Progress) bool { due = isThatTurn(c.table.byName[name]); return true })
	return due && err == nil
}

// watchEntry returns a caller's watch, which is also over once the table has forgotten the name.
func (c *Client) watchEntry(of event, when func(*entry) time.Time) *watch {
	return &watch{event: of, eager: true, when: func(p replica.Progress) time.Time {
		if e := c.table.byName[of.name]; e != nil {
			return when(e)
		}
		return now(p)
	}}
}

// atOnce is a lease time that has passed.
var atOnce time.Time

// ownTurn returns the lease time at which a caller should ask ahead of the crowd. It takes whether that had a place.
// In format 7 only a request with the caller's id changes that from never, unless the caller becomes one of the leaders.
func (e *entry) ownTurn(id string, placed bool) time.Time {
	switch w := e.byID[id]; {
	case w == nil && (placed || e.ID == id), w != nil && w.Away:
		return atOnce
	case !e.format7:
		return e.turnOf(id)
	case w == nil:
		return never
	case w == e.present.first():
		return e.freeFrom()
	case w == e.answered.first() && !e.Called.IsZero():
		return e.answerBy(e.Line[0])
	}
	return never
}

// leaders returns the ids of those who may have times of their own. The entry may be nil.
func (e *entry) leaders() (ids []string) {
	if e == nil {
		return nil
	}
	for _, w := range []*waiter{e.present.first(), e.answered.first()} {
		if w != nil {
			ids = append(ids, w.ID)
		}
	}
	return ids
}

// crowdAsksAt returns the lease time at which the others should ask. It takes whether they have answered this roll call.
func (e *entry) crowdAsksAt(answered bool) time.Time {
	switch {
	case !e.format7:
		return never
	case answered && !e.held():
		return e.answerBy(e.Line[0]).Add(callAfter) // in case the first to have answered has died too
	}
	return e.freeFrom().Add(callAfter)
}

// roomInLine returns the lease time at which those should ask for whom the line had no place.
func (e *entry) roomInLine() time.Time {
	switch {
	case len(e.Line) <= MaxWaiters/2:
		return atOnce
	case e.format7 && len(e.present) == 0:
		return e.freeFrom()
	}
	return e.crowdAsksAt(!e.Called.IsZero())
}
