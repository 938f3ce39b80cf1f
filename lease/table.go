// Package lease grants named leases: locks that end by themselves unless they are
// renewed. A [Table] is the replicated state, and a [Client] makes the calls.
//
// A holder can stall, and wake after its lease has ended. So what a lease guards must
// check its Token: with [Table.Holds] if it is in the replicated state, and otherwise
// by refusing any token lower than the highest that it has seen.
package lease

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/replica"
)

// Lease is one grant of a name.
type Lease struct {
	Name   string `json:"name"`
	Holder string `json:"holder"`
	// Token is higher than that of any earlier grant, also of one that a restore has
	// undone. It is below 2^53.
	Token uint64 `json:"token"`
	// Expires is about when it ends unless it is renewed, by the cores' wall clocks.
	Expires time.Time `json:"expires"`
	// Deadline is exactly when, in lease time. It is zero, and Expires is exact, if the
	// last command to grant or renew it had no lease time.
	Deadline time.Time `json:"deadline,omitzero"`
	// Index is that of the command that granted it, or 0 if Token is that index.
	Index uint64 `json:"index,omitempty"`
}

func (l Lease) end() time.Time { return leaseTime(l.Deadline, l.Expires) }

// leaseTime is the time by which leases are judged. Where the log has none, the wall's stands in.
func leaseTime(own, wall time.Time) time.Time {
	if own.IsZero() {
		return wall
	}
	return own
}

func now(p replica.Progress) time.Time { return leaseTime(p.LeaseTime, p.Time) }

// HeldError rejects an attempt to acquire a name that is taken, also by the same holder.
// Lease has no Holder and no Token if nobody holds the name, but it is kept: for callers who wait in line, or
// until a lease from before a restore would have ended.
type HeldError struct{ Lease Lease }

func (e *HeldError) Error() string {
	until := e.Lease.Expires.Format(time.RFC3339Nano)
	if e.Lease.Token == 0 {
		return fmt.Sprintf("%q is kept for those who wait in line, or after a restore, until %s at most",
			e.Lease.Name, until)
	}
	return fmt.Sprintf("%q is held by %q until %s", e.Lease.Name, e.Lease.Holder, until)
}

var (
	// ErrEnded rejects a renewal or a release of a lease that has expired, was released or is from before
	// a restore, and a Claim that was withdrawn.
	ErrEnded = errors.New("the lease has ended")
	// ErrInvalid rejects a request that is malformed.
	ErrInvalid = errors.New("invalid lease request")
	// ErrNotLease is the verdict on a command that is not about a lease.
	ErrNotLease = errors.New("not a lease request")
)

// Table holds the leases in force, and who waits for them. The zero Table is empty. It is
// a replica.State by itself. As a field of a larger state it must be given every command
// first, and it is saved and loaded as JSON.
type Table struct {
	// OnExpire, if set, is told of each lease that ran out, right before the first
	// command whose lease time is not before its end. All replicas make the same calls.
	OnExpire func(Lease)

	byName   map[string]*entry
	byEnd    queue
	tokens   tokens
	ended    ended
	restores uint64   // as of the last command
	recent   *changes // is no part of the replicated state
}

// Apply ends the leases that have run out by the command's time, and then obeys the
// command. The verdict is nil, a [*HeldError], [ErrEnded], [ErrInvalid] or [ErrNotLease].
//
// Each command is judged by the rules of its own format, so pass it on whole.
func (t *Table) Apply(command tidewater.Command) error {
	t.noteRestores(command.Restores)
	at := leaseTime(command.LeaseTime, command.Time)
	for len(t.byEnd) > 0 && !t.byEnd[0].end().After(at) {
		t.expire(t.byEnd[0])
	}
	r, err := requestIn(command)
	if err != nil {
		return err
	}
	if command.Time.IsZero() {
		return fmt.Errorf("%w: the command has no time", ErrInvalid)
	}
	e := t.byName[r.Name]
	switch r.Op {
	case withdraw:
		t.ended.noteWithdrawal(r, command)
	case release:
		t.ended.noteRelease(r, e, command)
	default:
	}
	return t.obey(r, e, command)
}

func (t *Table) expire(e *entry) {
	if !e.held() {
		t.remove(e) // all who waited have let their turns pass
		return
	}
	expired := e.Lease
	t.ended.noteExpiry(e)
	if t.vacate(e, e.end()); t.OnExpire != nil {
		t.OnExpire(expired)
	}
}

// obey takes a request, and its name's entry, which may be nil.
func (t *Table) obey(r request, e *entry, command tidewater.Command) error {
	at := leaseTime(command.LeaseTime, command.Time)
	switch {
	case r.Op == acquire:
		return t.acquire(r, e, command)
	case r.Op == withdraw && e == nil:
		return nil
	case r.Op == withdraw && e.ID != r.ID:
		e.leave(r.ID)
		t.settle(e)
	case r.Op == release && e != nil && e.Void && e.hasToken(r.Token):
		t.vacate(e, at) // its holder has stopped, but cannot be told that the lease lasted
		t.note(change{index: command.Index, name: r.Name})
		return ErrEnded
	case r.Op != withdraw && !t.Holds(r.Name, r.Token):
		return ErrEnded
	case r.Op == renew || r.Op == extend:
		t.prolong(e, r, command)
		return nil
	default:
		t.vacate(e, at)
	}
	t.note(change{index: command.Index, name: r.Name})
	return nil
}

// noteRestores voids every lease at the first command after a restore.
func (t *Table) noteRestores(restores uint64) {
	if restores == t.restores {
		return
	}
	t.restores = restores
	for _, e := range t.byEnd {
		e.Void = e.held()
	}
}

func (t *Table) acquire(r request, e *entry, command tidewater.Command) error {
	switch {
	case t.ended.has(r):
		return errAttemptEnded
	case e == nil:
		e = &entry{Lease: Lease{Name: r.Name}}
		t.add(e)
	case r.ID != "" && r.ID == e.ID && !e.Void: // asked again, so it extends the lease
		if hasFormat6(command) && r.Holder != e.Holder {
			return errIDOf(e.Holder)
		}
	case !t.queueUp(r, e, command):
		return &HeldError{e.obstacle(r.ID, command)}
	default:
		e.serve(r.ID)
	}
	if !e.held() {
		e.Holder, e.ID, e.Freed, e.Token = r.Holder, r.ID, time.Time{}, command.Index
		if !command.LeaseTime.IsZero() {
			e.Token, e.Index = t.tokens.draw(command), command.Index
		}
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
	if r.TurnMillis > 0 {
		e.join(waiter{ID: r.ID, TurnMillis: r.TurnMillis})
	}
	if pressing {
		e.press(r, at)
	}
	if e.isFreeFor(r, at) {
		return true
	}
	if t.settle(e); moved {
		t.note(change{index: command.Index, name: r.Name})
	}
	return false
}

func (t *Table) prolong(e *entry, r request, command tidewater.Command) {
	e.Format6 = hasFormat6(command)
	r.setEnd(&e.Lease, command.Time, command.LeaseTime)
	t.settle(e)
	t.note(change{index: command.Index, name: r.Name, lease: e.Lease})
}

// Holds reports whether a token is that of a name's lease, as of the last command applied.
// For a lease whose request had no id, the request's index will do too, since its
// submitter is told nothing else.
func (t *Table) Holds(name string, token uint64) bool {
	e := t.byName[name]
	return e != nil && !e.Void && e.hasToken(token)
}

// Current returns a name's lease, if it has one where the replica stands.
func (t *Table) Current(name string, p replica.Progress) (Lease, bool) {
	if e := t.byName[name]; e != nil && t.inForceAt(e, p) && e.end().After(now(p)) {
		return e.Lease, true
	}
	return Lease{}, false
}

// inForceAt is entry.inForce for a replica, which sees a restore before the first command after it.
func (t *Table) inForceAt(e *entry, p replica.Progress) bool {
	return e.inForce() && p.Restores <= t.restores
}

// Get returns a name's lease, if it Expires after a time of the wall clock. [Table.Current]
// is exact whatever the clocks do.
func (t *Table) Get(name string, at time.Time) (Lease, bool) {
	if e := t.byName[name]; e != nil && e.inForce() && e.Expires.After(at) {
		return e.Lease, true
	}
	return Lease{}, false
}

func (t *Table) add(e *entry) {
	if t.byName == nil {
		t.byName = map[string]*entry{}
	}
	t.byName[e.Name] = e
	heap.Push(&t.byEnd, e)
}

func (t *Table) remove(e *entry) {
	delete(t.byName, e.Name)
	heap.Remove(&t.byEnd, e.place)
}

// vacate ends an entry's lease.
func (t *Table) vacate(e *entry, at time.Time) {
	e.Lease, e.ID, e.Void, e.Freed = Lease{Name: e.Name}, "", false, at
	t.settle(e)
}

// settle follows any change of an entry.
func (t *Table) settle(e *entry) {
	if e.held() || len(e.Line) > 0 {
		heap.Fix(&t.byEnd, e.place)
	} else {
		t.remove(e)
	}
}

// queue is a heap of entries by their end. Tokens break ties, so that the order of
// expiries does not depend on how the heap was built.
type queue []*entry

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return cmp.Or(q[i].end().Compare(q[j].end()), cmp.Compare(q[i].Token, q[j].Token)) < 0
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *queue) Push(item any) {
	e := item.(*entry)
	e.place, *q = len(*q), append(*q, e)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return e
}
