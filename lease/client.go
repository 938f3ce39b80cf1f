package lease

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/replica"
)

var errOvertaken = errors.New("the replica has gone past the request")

// Replica is a *replica.Replica whose verdict on a lease request is the Table's.
type Replica interface {
	SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error)
	Await(ctx context.Context, ready func(replica.Progress) bool) error
}

// Client makes calls about leases. Its methods may be called concurrently, and the
// callers that wait in one Client share the cost of it.
//
// Each call fails with the Table's verdict, or with an error of the replica's Submit.
// After [tidewater.ErrUnknown] it may have taken effect.
type Client struct {
	replica  Replica
	table    *Table
	watcher  watcher
	standIns standIns
	lag      lag
}

// NewClient returns a Client of the table that a replica keeps.
func NewClient(r Replica, table *Table) *Client {
	return &Client{replica: r, table: table, watcher: watcher{replica: r, table: table}}
}

// Acquire takes a name for a time to live, or fails with a [*HeldError]. If the name has just
// come free, it first gives the waiter whose turn it is up to 0.5 s to take it.
func (c *Client) Acquire(ctx context.Context, name, holder string, ttl time.Duration) (Lease, error) {
	r := Claim{Name: name, Holder: holder, TTL: ttl}.request()
	l, err := c.obtain(ctx, r)
	if c.awaitRollCall(ctx, name, err) {
		return c.obtain(ctx, r)
	}
	return l, err
}

// obtain makes a request, and returns the lease as that has left it.
func (c *Client) obtain(ctx context.Context, r request) (Lease, error) {
	result, err := c.submit(ctx, r)
	if err != nil {
		return Lease{}, err
	}
	var grant change
	var known bool
	err = c.replica.Await(ctx, func(replica.Progress) bool {
		grant, known = c.table.changeAt(result.Index)
		return true
	})
	if err == nil && !known {
		err = errOvertaken
	}
	if err != nil {
		return Lease{}, fmt.Errorf("%w: reading the lease that command %d was given: %w", tidewater.ErrUnknown, result.Index, err)
	}
	if r.Op == acquire && grant.lease.Holder != r.Holder { // Format 5 takes any request with the id for a repeat.
		return Lease{}, errIDOf(grant.lease.Holder)
	}
	return grant.lease, nil
}

// Renew has a lease end a time to live from now, or fails with [ErrEnded]. The token
// stays. After an error it returns the lease as it was given.
func (c *Client) Renew(ctx context.Context, l Lease, ttl time.Duration) (Lease, error) {
	r := request{Op: renew, Name: l.Name, Token: l.Token, Millis: millis(ttl)}
	result, err := c.submit(ctx, r)
	if err == nil {
		r.setEnd(&l, result.Time, result.LeaseTime)
	}
	return l, err
}

// Extend is Renew, but never brings the end nearer. Use it where a call that ended with
// [tidewater.ErrUnknown] is repeated at another replica, since the first may take effect later.
func (c *Client) Extend(ctx context.Context, l Lease, ttl time.Duration) (Lease, error) {
	extended, err := c.obtain(ctx, request{Op: extend, Name: l.Name, Token: l.Token, Millis: millis(ttl)})
	if err != nil {
		return l, err
	}
	return extended, nil
}

// Release ends a lease, or fails with [ErrEnded].
func (c *Client) Release(ctx context.Context, l Lease) error {
	released, own := ctx.Value(heldKey{l.Name, l.Token}).(*atomic.Bool)
	if own { // This very release ends the work's context, and may do so before its verdict comes.
		patient, cancel := c.outlast(ctx)
		defer cancel()
		ctx = patient
	}
	_, err := c.submit(ctx, releaseOf(l))
	if own && err == nil {
		released.Store(true)
	}
	return err
}

// outlast returns a context that ends a moment after ctx, in which a verdict can still come.
func (c *Client) outlast(ctx context.Context) (context.Context, context.CancelFunc) {
	patient, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), ErrEnded) { // the caller has not given up
			c.limitWait(patient, cancel, delivery)
		} else {
			time.AfterFunc(delivery, cancel)
		}
	})
	return patient, func() { stop(); cancel() }
}

func (c *Client) submit(ctx context.Context, r request) (result replica.Result[error], err error) {
	if err := r.check(); err != nil {
		return result, err
	}
	data, err := json.Marshal(r)
	if err != nil {
		return result, err
	}
	asked := time.Now()
	switch result, err = c.replica.SubmitKeyed(ctx, Key(r.Name), data); {
	case err == nil:
		c.lag.note(asked)
		return result, result.Verdict
	case result.Index > 0 && ctx.Err() == nil:
		return result, fmt.Errorf("%w: %w", errOvertaken, err)
	}
	return result, err
}

// AwaitEnd waits until the replica sees that a lease has expired, was released or was voided by a restore. In
// an idle stream that is up to 10 s after its end, and a second for a short lease.
// Given the Lease of a [*HeldError] without a token, it waits while the name is kept.
func (c *Client) AwaitEnd(ctx context.Context, l Lease) error {
	return c.awaitEvent(ctx, event{name: l.Name, kind: leaseEnd, number: l.Token}, func(p replica.Progress) time.Time {
		e := c.table.byName[l.Name]
		inForce := e != nil && c.table.inForceAt(e, p)
		kept := e != nil && !inForce
		switch {
		case (inForce && e.hasToken(l.Token)) || (kept && l.Token == 0):
			return e.keptUntil()
		case !c.table.tokens.past(l.Token, p):
			return now(p).Add(1) // the replica has yet to see the grant
		}
		return now(p)
	})
}

// AwaitGrant waits until the replica sees that somebody holds a name.
func (c *Client) AwaitGrant(ctx context.Context, name string) error {
	return c.awaitEvent(ctx, event{name: name, kind: leaseGrant}, func(p replica.Progress) time.Time {
		if _, held := c.table.Current(name, p); held {
			return now(p)
		}
		return never
	})
}

func (c *Client) awaitEvent(ctx context.Context, of event, when func(replica.Progress) time.Time) error {
	return c.watcher.await(ctx, func() []*watch { return []*watch{{event: of, when: when}} })
}
