package lease

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/stream"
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
		return fmt.Sprintf("%q is kept for those who wait in line, or after a restore, until %s",
			e.Lease.Name, until)
	}
	return fmt.Sprintf("%q is held by %q until %s", e.Lease.Name, e.Lease.Holder, until)
}

var (
	// ErrEnded rejects a renewal or a release of a lease that has expired, was released or is from before
	// a restore, and a Claim whose attempt has ended.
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

	byName map[string]*entry
	byEnd  queue
	tokens tokens
	ended  ended
	ended6 ended6
	// format7 says that a request of that format has come. Every replica sees the first, whatever keys it reads.
	format7  bool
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
	if !t.format7 && command.Format >= int(stream.Format7) {
		t.beginFormat7(at)
	}
	if !t.format7 {
		return t.obey6(r, t.byName[r.Name], command)
	}
	t.ended.forgetBefore(command.Time.Add(-keptFor))
	return t.obey(r, t.byName[r.Name], command)
}

// beginFormat7 keeps every lease and every place in line. The first waiter for a free name gets a whole turn.
func (t *Table) beginFormat7(at time.Time) {
	t.format7 = true
	for _, e := range t.byEnd {
		e.format7, e.entry6 = true, entry6{}
		for _, w := range e.Line {
			w.waiter6 = waiter6{}
		}
		if !e.held() {
			e.beginTurn(at)
		}
	}
	heap.Init(&t.byEnd)
}

func (t *Table) expire(e *entry) {
	if !e.held() {
		t.remove(e) // nobody has asked for it for long
		return
	}
	expired := e.Lease
	t.ended6.noteExpiry(e)
	t.vacate(e, e.end(), e.Expires)
	if t.OnExpire != nil {
		t.OnExpire(expired)
	}
}

// obey takes a request, and its name's entry, which may be nil.
func (t *Table) obey(r request, e *entry, command tidewater.Command) error {
	switch r.Op {
	case acquire:
		return t.acquire(r, e, command)
	case withdraw:
		return t.withdraw(r, e, command)
	case leave:
		t.leave(r, e, command)
		return nil
	case release:
		return t.release(r, e, command)
	default:
		return t.renew(r, e, command)
	}
}

func (t *Table) acquire(r request, e *entry, command tidewater.Command) error {
	if err := t.admit(r, e, command.Time); err != nil {
		return err
	}
	if e == nil {
		e = t.addName(r.Name)
	}
	if r.ID != "" && r.ID == e.ID && !e.Void { // asked again, so it extends the lease
		if r.Holder != e.Holder {
			return errIDOf(e.Holder)
		}
		t.prolong(e, r, command)
		return nil
	}
	before := e.turnState()
	if e.ask(r, command.LeaseTime) {
		t.grant(e, r, command)
		t.prolong(e, r, command)
		return nil
	}
	t.settle(e)
	if e.turnState() != before {
		t.note(change{index: command.Index, name: r.Name})
	}
	return e.obstacle(e.keptUntil(), command)
}

func (t *Table) withdraw(r request, e *entry, command tidewater.Command) error {
	if !e.knows(r.ID) {
		if err := t.ended.checkRoom(r.ID, command.Time); err != nil {
			return err
		}
	}
	t.ended.add(r.Name, r.ID, command.Time)
	if e == nil {
		return nil
	}
	e.dropID(r.ID)
	if e.ID == r.ID {
		t.vacate(e, command.LeaseTime, command.Time)
	} else {
		e.moveUp(command.LeaseTime)
		t.settle(e)
	}
	t.note(change{index: command.Index, name: r.Name})
	return nil
}

func (t *Table) leave(r request, e *entry, command tidewater.Command) {
	if e == nil || !e.mayLeave(r.ID) {
		return
	}
	e.byID[r.ID].Away = true
	e.moveUp(command.LeaseTime)
	t.settle(e)
	t.note(change{index: command.Index, name: r.Name})
}

func (t *Table) release(r request, e *entry, command tidewater.Command) error {
	if e == nil || !e.hasToken(r.Token) {
		return ErrEnded
	}
	void := e.Void
	t.vacate(e, leaseTime(command.LeaseTime, command.Time), command.Time)
	t.note(change{index: command.Index, name: r.Name})
	if void { // Its holder has stopped, but cannot be told that the lease lasted.
		return ErrEnded
	}
	return nil
}

func (t *Table) renew(r request, e *entry, command tidewater.Command) error {
	if !t.Holds(r.Name, r.Token) {
		return ErrEnded
	}
	t.prolong(e, r, command)
	return nil
}

// grant is the one place where a name gets a holder.
func (t *Table) grant(e *entry, r request, command tidewater.Command) {
	assert.That(!e.held(), "a name that is held is granted")
	e.Holder, e.ID, e.Token = r.Holder, r.ID, command.Index
	e.Freed = time.Time{}
	if !command.LeaseTime.IsZero() {
		e.Token, e.Index = t.tokens.draw(command), command.Index
	}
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

func (t *Table) prolong(e *entry, r request, command tidewater.Command) {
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

func (t *Table) addName(name string) *entry {
	e := &entry{Lease: Lease{Name: name}}
	t.add(e)
	return e
}

func (t *Table) add(e *entry) {
	e.format7 = t.format7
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

// vacate ends an entry's lease, and from format 7 on the attempt that got it. It takes the lease time and the wall's.
func (t *Table) vacate(e *entry, at, wall time.Time) {
	if t.format7 && mayBeRepeated(e.ID) {
		t.ended.add(e.Name, e.ID, wall)
		e.dropID(e.ID)
	}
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
