package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// MinHoldTTL is the shortest time to live that Hold takes.
	MinHoldTTL = 2 * time.Second
	// maxRenewals is how many renewals of one lease may await their verdicts.
	maxRenewals = 16
	// maxLateRounds is how often in a row a verdict may come too late for work to begin.
	// An outage explains one, and a replica that catches up another.
	maxLateRounds = 4
)

// ErrTooSlow is why Hold does not begin: each verdict comes when the lease is as good as over.
var ErrTooSlow = errors.New("verdicts take too long for this time to live")

var errNoVerdict = errors.New("no verdict came in time")

// SafeFor returns for how long a holder may count on a lease, by its own monotonic clock,
// from when it asked for it. A time service may slew that clock, and the leader's, by a tenth each.
// So it leaves out a fifth of the time to live, and at least 0.5 s.
func SafeFor(ttl time.Duration) time.Duration { return max(ttl-max(500*time.Millisecond, ttl/5), 0) }

// Hold waits in line for a name, runs work while it renews the lease, and then releases it.
// It returns work's error, joined with [ErrEnded] if the lease was lost meanwhile, or may have been.
// It is no loss if work releases the lease itself, with its own context.
//
// work's context ends once the replica sees that the lease was released, or if no renewal
// has succeeded for [SafeFor] the time to live. So unless its process stalls, work is told
// to stop before the lease can expire.
func (c *Client) Hold(ctx context.Context, name, holder string, ttl time.Duration, work func(context.Context, Lease) error) error {
	if ttl < MinHoldTTL {
		return fmt.Errorf("%w: Hold takes a time to live of %v or more, not %v", ErrInvalid, MinHoldTTL, ttl)
	}
	claim := Claim{Name: name, Holder: holder, TTL: ttl, ID: ownID(), Patience: Forever}
	if err := cmp.Or(claim.request().check(), ctx.Err()); err != nil {
		return err
	}
	defer c.useStandIns()()
	k := keeper{client: c, ttl: ttl}
	for {
		grant, err := c.claim(ctx, claim)
		if err == nil {
			var began bool
			if began, err = k.run(ctx, grant, work); began {
				return err
			} else if errors.Is(err, ErrEnded) {
				continue // a lease that ended before the work could begin is asked for again
			}
		}
		c.abandon(withdrawalOf(name, claim.ID), ttl, err)
		return err
	}
}

// heldKey finds, in the context of a Hold's work, whether that has released its own lease.
type heldKey struct {
	name  string
	token uint64
}

// keeper renews the leases of one Hold.
type keeper struct {
	client *Client
	ttl    time.Duration
	// lateRounds counts verdicts that came too late, each asked for after the one before had come.
	lateRounds int
	lastLate   time.Time
}

// run keeps a lease, and runs work once that can count on it. If work began, it releases the lease.
func (k *keeper) run(ctx context.Context, grant Grant, work func(context.Context, Lease) error) (began bool, err error) {
	var released atomic.Bool
	held, stop := context.WithCancelCause(context.WithValue(ctx, heldKey{grant.Name, grant.Token}, &released))
	defer stop(nil)
	// The lease is kept until work returns, also if that is a while after ctx ends.
	working, finish := context.WithCancel(context.WithoutCancel(ctx))
	defer finish()
	steady, lost := make(chan Lease, 1), make(chan error, 1)
	go func() {
		err := k.keep(working, grant, steady)
		stop(err)
		lost <- err
	}()
	select {
	case <-held.Done():
		finish()
		return false, cmp.Or(ctx.Err(), <-lost)
	case l := <-steady:
		defer func() { // also if work panics
			finish()
			loss := <-lost
			if loss == nil && !released.Load() {
				loss = k.confirmAndRelease(ctx, l)
			} else {
				k.client.abandon(releaseOf(l), k.ttl, nil)
			}
			if !released.Load() {
				err = errors.Join(err, loss)
			}
		}()
		return true, work(held, l)
	}
}

// confirmAndRelease returns nil only if a verdict shows that the lease has outlasted the work: only the cores know of
// an end that the replica has yet to see. It waits for as long as a renewal would, and for a moment once ctx has ended.
func (k *keeper) confirmAndRelease(ctx context.Context, l Lease) error {
	patient, cancel := k.client.outlast(ctx)
	defer cancel()
	go k.client.limitWait(patient, cancel, max(SafeFor(k.ttl), delivery))
	if standIn, _ := k.client.standIn(); standIn != nil { // the release's verdict would wait for the snapshot
		if _, err := standIn.Renew(patient, l, k.ttl); err == nil {
			k.client.abandon(releaseOf(l), k.ttl, nil)
			return nil
		}
	}
	err := errNoVerdict
	select {
	case err = <-k.client.giveUp(releaseOf(l), k.ttl, nil):
	case <-patient.Done():
	}
	if err == nil || errors.Is(err, ErrEnded) {
		return err
	} else if errors.Is(err, context.Canceled) { // by giveUp, and not by the caller
		err = errNoVerdict
	}
	return fmt.Errorf("%w, or may have: its release was not confirmed: %w", ErrEnded, err)
}

// renewal is the outcome of one request.
type renewal struct {
	Grant
	err error
}

// keep renews a lease until ctx ends, and sends it to steady once each verdict comes in time for the
// next. From then on it fails as soon as the lease cannot be counted on. The lease's time began
// after it was asked for, so no clock need be compared with the cores'.
//
// A renewal does not wait for the verdict on the one before, and they get more frequent as verdicts get slower.
func (k *keeper) keep(ctx context.Context, grant Grant, steady chan<- Lease) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	go func() { report(ended, k.client.AwaitEnd(ctx, grant.Lease)) }()
	// watchStandIn returns what to wait on for the next stand-in. That one fails is no loss.
	watchStandIn := func() <-chan struct{} {
		standIn, next := k.client.standIn()
		if standIn != nil {
			go func() {
				if standIn.AwaitEnd(ctx, grant.Lease) == nil {
					report(ended, nil)
				}
			}()
		}
		return next
	}
	paused := watchStandIn()

	window := SafeFor(k.ttl)
	least := window / maxRenewals // between two renewals
	outcomes := make(chan renewal, maxRenewals)
	outcomes <- renewal{Grant: grant}
	pending, period, lastAsked, safe := 1, k.ttl/3, grant.Asked, grant.Asked.Add(window)
	trouble := errNoVerdict
	for {
		var due, unsafe <-chan time.Time
		if pending < maxRenewals {
			due = time.After(time.Until(lastAsked.Add(period)))
		}
		if steady == nil {
			unsafe = time.After(time.Until(safe))
		}
		var failure error
		select {
		case <-ctx.Done():
		case <-unsafe:
		case err := <-ended:
			failure = lossOf(ctx, err)
		case <-paused:
			if paused = watchStandIn(); pending > 0 {
				period = least // their verdicts wait for the snapshot
			}
		case <-due:
			asked := time.Now()
			standIn, _ := k.client.standIn()
			pending, lastAsked = pending+1, asked
			go func() {
				l, err := cmp.Or(standIn, k.client).Renew(ctx, grant.Lease, k.ttl)
				outcomes <- renewal{Grant{l, asked}, err}
			}()
		case r := <-outcomes:
			pending--
			if errors.Is(r.err, ErrEnded) {
				failure = r.err
				break
			} else if r.err != nil {
				trouble, period = r.err, least
				break
			}
			if r.Asked.Add(window).Before(safe) {
				break // a later one has overtaken it
			}
			safe = r.Asked.Add(window)
			// The next verdict will take as long as this one, from now or from when it was asked for.
			lag := time.Since(r.Asked)
			gap := lag
			if pending > 0 {
				gap = period
			}
			period = max(least, min(k.ttl/3, (window-lag)/2))
			if steady != nil && lag+gap < window {
				steady <- r.Lease
				steady = nil
			} else if steady != nil {
				failure = k.late(r.Asked, lag)
			}
		}
		if failure == nil && steady == nil && !time.Now().Before(safe) {
			failure = fmt.Errorf("%w, or will soon: it could not be renewed: %w", ErrEnded, trouble)
		}
		if failure != nil || ctx.Err() != nil {
			return failure
		}
	}
}

// lossOf returns what it means for a lease that the wait for its end has returned.
func lossOf(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return ErrEnded
	case ctx.Err() != nil:
		return nil
	}
	return fmt.Errorf("%w, or will soon: %w", ErrEnded, err)
}

// report sends to a channel, unless that is full.
func report[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}

// late notes a verdict that came too late for work to begin, and fails if they keep doing so.
func (k *keeper) late(asked time.Time, lag time.Duration) error {
	if !asked.Before(k.lastLate) {
		k.lateRounds, k.lastLate = k.lateRounds+1, time.Now()
	}
	if k.lateRounds < maxLateRounds {
		return nil
	}
	return fmt.Errorf("%w: they take %v, and one of %v can be counted on for %v", ErrTooSlow, lag.Round(time.Millisecond), k.ttl, SafeFor(k.ttl))
}
