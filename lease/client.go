package lease

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/replica"
)

const (
	// MinHoldTTL is the shortest time to live that Hold takes.
	MinHoldTTL = 2 * time.Second
	// holdMargin is how much sooner than its time to live a holder gives a lease up. It
	// covers a stream whose time lagged at the grant, and runs ahead at the end.
	holdMargin = 500 * time.Millisecond
)

// Replica is a *replica.Replica whose verdict on a lease request is the Table's.
type Replica interface {
	Submit(ctx context.Context, data []byte) (replica.Result[error], error)
	Await(ctx context.Context, ready func(replica.Progress) bool) error
}

// Client makes calls about leases. Its methods may be called concurrently.
//
// Each call fails with the Table's verdict, or with an error of the replica's Submit.
// After [tidewater.ErrUnknown] it may have taken effect.
type Client struct {
	replica Replica
	table   *Table
}

// NewClient returns a Client of the table that a replica keeps.
func NewClient(r Replica, table *Table) *Client { return &Client{replica: r, table: table} }

// Acquire takes a name for a time to live, or fails with a [*HeldError].
func (c *Client) Acquire(ctx context.Context, name, holder string, ttl time.Duration) (Lease, error) {
	r := request{Op: acquire, Name: name, Holder: holder, Millis: ttl.Milliseconds()}
	result, err := c.submit(ctx, r)
	if err != nil {
		return Lease{}, err
	}
	return Lease{Name: name, Holder: holder, Token: result.Index, Expires: r.end(result.Time)}, nil
}

// Renew has a lease end a time to live from now, or fails with [ErrEnded]. The token
// stays. After an error it returns the lease as it was given.
func (c *Client) Renew(ctx context.Context, l Lease, ttl time.Duration) (Lease, error) {
	r := request{Op: renew, Name: l.Name, Token: l.Token, Millis: ttl.Milliseconds()}
	result, err := c.submit(ctx, r)
	if err == nil {
		l.Expires = r.end(result.Time)
	}
	return l, err
}

// Release ends a lease, or fails with [ErrEnded].
func (c *Client) Release(ctx context.Context, l Lease) error {
	_, err := c.submit(ctx, request{Op: release, Name: l.Name, Token: l.Token})
	return err
}

func (c *Client) submit(ctx context.Context, r request) (result replica.Result[error], err error) {
	if err := r.check(); err != nil {
		return result, err
	}
	data, err := json.Marshal(r)
	if err != nil {
		return result, err
	}
	if result, err = c.replica.Submit(ctx, data); err != nil {
		return result, err
	}
	return result, result.Verdict
}

// AwaitEnd waits until the replica sees that a lease has expired or was released. In
// an idle stream that is up to 10 s after its end, and a second for a short lease.
func (c *Client) AwaitEnd(ctx context.Context, l Lease) error {
	return c.replica.Await(ctx, func(p replica.Progress) bool {
		held, ok := c.table.Get(l.Name, p.Time)
		return p.Next.Index > l.Token && (!ok || held.Token != l.Token)
	})
}

// Hold waits for a name, runs work while it renews the lease, and then releases it.
// It returns work's error, joined with [ErrEnded] if the lease was lost meanwhile.
//
// work's context ends if the lease is lost, or if no renewal has succeeded for nearly
// the time to live. So unless its process stalls, work is told to stop before anyone
// else is granted the name.
func (c *Client) Hold(ctx context.Context, name, holder string, ttl time.Duration, work func(context.Context, Lease) error) error {
	if ttl < MinHoldTTL {
		return fmt.Errorf("%w: Hold takes a time to live of %v or more, not %v", ErrInvalid, MinHoldTTL, ttl)
	}
	l, asked, err := c.acquireInTurn(ctx, name, holder, ttl)
	if err != nil {
		return err
	}
	held, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	lost := make(chan error, 1)
	// The lease is kept until work returns, also if that is a while after ctx ends.
	working, finish := context.WithCancel(context.WithoutCancel(ctx))
	defer finish()
	go func() {
		err := c.keep(working, l, asked, ttl)
		stop(err)
		lost <- err
	}()
	err = work(held, l)
	finish()
	err = errors.Join(err, <-lost)

	brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), MinHoldTTL)
	defer cancel()
	_ = c.Release(brief, l) // if that fails, the lease expires
	return err
}

// acquireInTurn returns a lease with most of its time left, and when it was asked for.
func (c *Client) acquireInTurn(ctx context.Context, name, holder string, ttl time.Duration) (Lease, time.Time, error) {
	for {
		asked := time.Now()
		l, err := c.Acquire(ctx, name, holder, ttl)
		// Through an outage, or while the replica catches up, the verdict comes late.
		for err == nil && time.Since(asked) > ttl/2 {
			asked = time.Now()
			l, err = c.Renew(ctx, l, ttl)
		}
		if taken, ok := errors.AsType[*HeldError](err); ok {
			err = c.AwaitEnd(ctx, taken.Lease)
		} else if err == nil {
			return l, asked, nil
		}
		if err != nil && !errors.Is(err, ErrEnded) {
			return Lease{}, asked, err
		}
	}
}

// keep renews a lease until ctx ends. It fails once the lease cannot be counted on.
func (c *Client) keep(ctx context.Context, l Lease, asked time.Time, ttl time.Duration) error {
	for {
		// The lease's time began after it was asked for, so no clock need be compared with the cores'.
		safe, cancel := context.WithDeadline(ctx, asked.Add(ttl-holdMargin))
		select {
		case <-safe.Done():
		case <-time.After(time.Until(asked.Add(ttl / 3))):
		}
		asked = time.Now()
		err := safe.Err()
		if err == nil {
			_, err = c.Renew(safe, l, ttl)
		}
		cancel()
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrEnded):
			return err
		case err != nil:
			return fmt.Errorf("%w, or will soon: it could not be renewed: %w", ErrEnded, err)
		}
	}
}
