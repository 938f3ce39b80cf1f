// Package lease grants named leases: locks that end by themselves unless they are
// renewed. A [Table] is the replicated state, and a [Client] makes the calls.
//
// A holder can stall, and wake after its lease has ended. So what a lease guards must
// check its Token: with [Table.Holds] if it is in the replicated state, and otherwise
// by refusing any token lower than the highest that it has seen. That rests on no clock.
package lease

import (
	"cmp"
	"container/heap"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater.example/tidewater"
)

// Lease is one grant of a name.
type Lease struct {
	Name   string `json:"name"`
	Holder string `json:"holder"`
	// Token is the index of the command that granted it, so each later grant has a higher one.
	Token uint64 `json:"token"`
	// Expires is when it ends unless it is renewed, in the stream's time.
	Expires time.Time `json:"expires"`
}

// HeldError rejects an attempt to acquire a name that is taken, also by the same holder.
type HeldError struct{ Lease Lease }

func (e *HeldError) Error() string {
	return fmt.Sprintf("%q is held by %q until %s", e.Lease.Name, e.Lease.Holder, e.Lease.Expires.Format(time.RFC3339Nano))
}

var (
	// ErrEnded rejects a renewal or a release of a lease that has expired or was released.
	ErrEnded = errors.New("the lease has ended")
	// ErrInvalid rejects a request that is malformed.
	ErrInvalid = errors.New("invalid lease request")
	// ErrNotLease is the verdict on a command that is not about a lease.
	ErrNotLease = errors.New("not a lease request")
)

// Table holds the leases in force. The zero Table is empty. It is a replica.State by
// itself. As a field of a larger state it must be given every command first, and it
// is saved and loaded as JSON.
type Table struct {
	// OnExpire, if set, is told of each lease that ran out, right before the first
	// command whose time is not before its end. All replicas make the same calls.
	OnExpire func(Lease)

	byName map[string]*entry
	byEnd  queue
}

// Apply ends the leases that have run out by the command's time, and then obeys the
// command. The verdict is nil, a [*HeldError], [ErrEnded], [ErrInvalid] or [ErrNotLease].
func (t *Table) Apply(command tidewater.Command) error {
	for len(t.byEnd) > 0 && !t.byEnd[0].Expires.After(command.Time) {
		expired := t.byEnd[0]
		if t.remove(expired); t.OnExpire != nil {
			t.OnExpire(expired.Lease)
		}
	}
	r, err := parseRequest(command.Data)
	if err != nil {
		return err
	}
	if command.Time.IsZero() {
		return fmt.Errorf("%w: the command has no time", ErrInvalid)
	}
	held := t.byName[r.Name]
	switch {
	case r.Op == acquire && held != nil:
		return &HeldError{held.Lease}
	case r.Op == acquire:
		t.add(Lease{Name: r.Name, Holder: r.Holder, Token: command.Index, Expires: r.end(command.Time)})
	case !t.Holds(r.Name, r.Token):
		return ErrEnded
	case r.Op == renew:
		held.Expires = r.end(command.Time)
		heap.Fix(&t.byEnd, held.place)
	default:
		t.remove(held)
	}
	return nil
}

// Holds reports whether a token is that of a name's lease, as of the last command applied.
func (t *Table) Holds(name string, token uint64) bool {
	held := t.byName[name]
	return held != nil && held.Token == token
}

// Get returns a name's lease, if it lasts beyond a time. Give it the Time of the
// replica's Progress, which also advances while no command comes.
func (t *Table) Get(name string, at time.Time) (Lease, bool) {
	if held := t.byName[name]; held != nil && held.Expires.After(at) {
		return held.Lease, true
	}
	return Lease{}, false
}

func (t *Table) add(l Lease) {
	if t.byName == nil {
		t.byName = map[string]*entry{}
	}
	e := &entry{Lease: l}
	t.byName[l.Name] = e
	heap.Push(&t.byEnd, e)
}

func (t *Table) remove(e *entry) {
	delete(t.byName, e.Name)
	heap.Remove(&t.byEnd, e.place)
}

// MarshalJSON writes the list of the leases, by rising token.
func (t *Table) MarshalJSON() ([]byte, error) {
	leases := make([]Lease, len(t.byEnd))
	for i, e := range t.byEnd {
		leases[i] = e.Lease
	}
	slices.SortFunc(leases, func(a, b Lease) int { return cmp.Compare(a.Token, b.Token) })
	return json.Marshal(leases)
}

// UnmarshalJSON replaces the leases, or fails and leaves them as they were.
func (t *Table) UnmarshalJSON(text []byte) error {
	var leases []Lease
	if err := json.Unmarshal(text, &leases); err != nil {
		return fmt.Errorf("not a list of leases: %w", err)
	}
	loaded := Table{OnExpire: t.OnExpire}
	for _, l := range leases {
		if l.Token == 0 || loaded.byName[l.Name] != nil {
			return fmt.Errorf("not a list of leases: %q has no token, or comes twice", l.Name)
		}
		loaded.add(l)
	}
	*t = loaded
	return nil
}

// Snapshot implements replica.State.
func (t *Table) Snapshot(w io.Writer) error {
	text, err := t.MarshalJSON()
	if err == nil {
		_, err = w.Write(text)
	}
	return err
}

// Restore implements replica.State.
func (t *Table) Restore(r io.Reader) error {
	text, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	return t.UnmarshalJSON(text)
}

type entry struct {
	Lease
	place int // in the queue
}

// queue is a heap of leases by their end. Tokens break ties, so that the order does
// not depend on how the heap was built.
type queue []*entry

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	return cmp.Or(q[i].Expires.Compare(q[j].Expires), cmp.Compare(q[i].Token, q[j].Token)) < 0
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
