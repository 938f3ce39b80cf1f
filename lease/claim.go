package lease

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/replica"
)

// delivery is how long the cluster promises that a command takes to reach a replica, at most.
const delivery = 2 * time.Second

// Claim is one caller's attempt to get a name.
type Claim struct {
	Name, Holder string
	TTL          time.Duration
	// ID, if set, is unique to the attempt, and should be a fresh UUID of version 7. A Claim with the same ID, at
	// any replica, keeps its place in line or extends its lease. It is then up to the caller to [Client.Withdraw].
	// Once it is withdrawn, or its lease has ended, a repeat fails with [ErrEnded].
	// Between two calls the place is kept, unless its turn comes, so prefer one long wait to many short ones.
	//
	// Such a UUID begins with its time. The table remembers an ended attempt for a day from that time, and up to
	// [MaxEnded] of them. Once it forgets one, it refuses every such UUID that is as old. UUIDs that are over a
	// minute ahead of the cores may take half of that room, and are then refused.
	//
	// Any other ID is remembered until [MaxEnded] more have ended. After that a new Claim is a new attempt. One that was
	// under way when its attempt ended is still refused, however long it was held up and whatever its caller's clock
	// says. So, once, may be a Claim whose replica is further behind than all of those that are remembered.
	ID string
	// Patience is how long to wait in line. With 0 the Claim fails at once if the name is
	// taken, and with [Forever] only the context bounds it.
	Patience time.Duration
}

func (c Claim) request() request {
	return request{Op: acquire, Name: c.Name, Holder: c.Holder, Millis: millis(c.TTL), ID: cmp.Or(c.ID, ownID())}
}

// Forever is the Patience of a caller who does not give up.
const Forever time.Duration = 1<<63 - 1

// Grant is a lease, and when it was asked for. Its time to live began no sooner.
type Grant struct {
	Lease
	Asked time.Time
}

// Claim waits in line for a name and takes it, or fails with a [*HeldError] when its
// patience ends. Callers are served in the order of their first requests. One that is too
// slow to take its turn goes to the end of the line.
//
// A Claim without an ID that fails withdraws itself, and so leaves neither a place nor a lease. One with an ID
// keeps its place for a repeat, but loses it if its turn comes first. Claim waits a moment to tell the table
// either. Through an outage that goes on in the background.
func (c *Client) Claim(ctx context.Context, claim Claim) (Grant, error) {
	if strings.HasPrefix(claim.ID, ownIDPrefix) {
		return Grant{}, fmt.Errorf("%w: ids that start with %q are reserved", ErrInvalid, ownIDPrefix)
	}
	return c.claim(ctx, claim)
}

func (c *Client) claim(ctx context.Context, claim Claim) (Grant, error) {
	r := claim.request()
	if err := cmp.Or(r.check(), ctx.Err()); err != nil {
		return Grant{}, err
	}
	if mayBeRepeated(r.ID) && dateOf(r.ID) == 0 {
		r.BeganMillis = c.dateCall(ctx)
	}
	patient, cancel := context.WithTimeout(ctx, claim.Patience)
	defer cancel()
	grant, waited, err := c.takeInTurn(ctx, patient, &r)
	if c.asksLastInFormat6(ctx, claim, r, waited, err) {
		last := r
		last.TurnMillis = 0
		grant, _, err = c.takeInTurn(ctx, patient, &last)
	}
	_, rejected := errors.AsType[*HeldError](err)
	queued := r.TurnMillis > 0
	switch {
	case err == nil:
	case claim.ID == "" && (queued || !rejected):
		c.abandon(withdrawalOf(r.Name, r.ID), claim.TTL, err)
	case mayBeRepeated(claim.ID) && queued && !errors.Is(err, ErrEnded) && !errors.Is(err, ErrInvalid):
		c.abandon(request{Op: leave, Name: r.Name, ID: r.ID}, 0, nil)
	}
	return grant, err
}

// dateCall returns the replica's Unix time, which by the cores' clocks is no later than now. This machine's clock may be fast.
// A replica that is far behind dates a call so early that it is refused. The verdict brings it up to date for the next.
func (c *Client) dateCall(ctx context.Context) uint64 {
	var ms int64
	_ = c.replica.Await(ctx, func(p replica.Progress) bool { // The request reports a replica that has ended.
		ms = p.Time.UnixMilli()
		return true
	})
	return uint64(max(ms, 1))
}

// takeInTurn also reports whether its patience ended in a wait, and not in a request.
func (c *Client) takeInTurn(ctx, patient context.Context, r *request) (_ Grant, waited bool, _ error) {
	for overtaken := false; ; {
		if patient.Err() == nil {
			// To take its turn, a caller must learn of it and get a command through.
			r.TurnMillis = millis(min(max(delivery, 2*c.lag.lasting()), maxTurn))
		}
		if err := c.checkID(ctx, *r); err != nil {
			return Grant{}, false, err
		}
		asked := time.Now()
		l, err := c.obtain(ctx, *r)
		if overtaken && errors.Is(err, tidewater.ErrRefused) { // That says nothing of the request before.
			return Grant{}, false, fmt.Errorf("%w: %w, and its repeat was refused: %s", tidewater.ErrUnknown, errOvertaken, err.Error())
		}
		if overtaken = errors.Is(err, errOvertaken); overtaken && c.running(ctx) {
			continue
		}
		if _, rejected := errors.AsType[*HeldError](err); !rejected || r.TurnMillis == 0 {
			return Grant{l, asked}, false, err
		}
		waits := patient.Err() == nil
		if failure := c.awaitTurn(patient, r.Name, r.ID); failure != nil && patient.Err() != nil && ctx.Err() == nil {
			return Grant{}, waits, err
		} else if failure != nil {
			return Grant{}, false, failure
		}
	}
}

// checkID refuses a request that the table would grant in format 5, and obtain would then have to deny.
func (c *Client) checkID(ctx context.Context, r request) (err error) {
	_ = c.replica.Await(ctx, func(p replica.Progress) bool { // The request reports a replica that has ended.
		if l, held := c.table.Current(r.Name, p); held && c.table.byName[r.Name].ID == r.ID && l.Holder != r.Holder {
			err = errIDOf(l.Holder)
		}
		return true
	})
	return err
}

func errIDOf(holder string) error {
	return fmt.Errorf("%w: %q holds the name under this id; give each attempt its own", ErrInvalid, holder)
}

// awaitTurn waits until a caller should ask again: to take the name, to answer a roll call, or for a place.
func (c *Client) awaitTurn(ctx context.Context, name, id string) error {
	return c.watcher.await(ctx, &watch{name: name, eager: true, when: func(p replica.Progress) time.Time {
		e := c.table.byName[name]
		if e == nil {
			return now(p)
		}
		w := e.byID[id]
		crowded := len(e.Line) > MaxWaiters/2 && e.ID != id
		switch {
		case w == nil && !crowded, w != nil && w.Away:
			return now(p)
		case e.format7:
			return e.asksAt(w)
		}
		return e.turnOf(id)
	}})
}

// Withdraw gives up the place in line, or the lease, of the Claim with an ID, if it has one. That
// Claim then fails with [ErrEnded], also if it is made again.
func (c *Client) Withdraw(ctx context.Context, name, id string) error {
	_, err := c.submit(ctx, withdrawalOf(name, id))
	return err
}

// withdrawalOf ends whatever an attempt has got, or will get: the cores order it after the attempt's own requests.
func withdrawalOf(name, id string) request { return request{Op: withdraw, Name: name, ID: id} }

func releaseOf(l Lease) request { return request{Op: release, Name: l.Name, Token: l.Token} }

// abandon is giveUp for a caller who needs no verdict. It waits a moment.
func (c *Client) abandon(r request, ttl time.Duration, failure error) {
	select {
	case <-c.giveUp(r, ttl, failure): //nolint:errcheck // a refusal was tried again for as long as it matters
	case <-time.After(delivery):
	}
}

// giveUp makes a request that ends a lease, and sends its last outcome. A refusal is tried again until the lease has expired anyway.
// failure is that of the claim, if it had one. If its outcome is unknown it may be granted at any time, so the tries go on.
func (c *Client) giveUp(r request, ttl time.Duration, failure error) <-chan error {
	done := make(chan error, 1)
	go func() {
		var err error
		defer func() { done <- err }()
		patience, pending := max(ttl, delivery), errors.Is(failure, tidewater.ErrUnknown)
		until, backoff := time.Now().Add(patience), retry.New(delivery/16, delivery)
		for pending || time.Now().Before(until) {
			ctx, cancel := context.WithCancel(context.Background())
			go c.limitWait(ctx, cancel, patience)
			var again bool
			again, err = c.sendEnd(ctx, r)
			if ctx.Err() != nil { // It found no room behind requests that may yet be granted.
				until = time.Now().Add(patience + delivery)
			}
			if cancel(); !again {
				return
			}
			time.Sleep(backoff.Next())
		}
	}()
	return done
}

// sendEnd tries once to end a lease, and reports whether another try may help. That needs no
// verdict, so it outlasts the replica.
func (c *Client) sendEnd(ctx context.Context, r request) (again bool, err error) {
	if _, err = c.submit(ctx, r); errors.Is(err, tidewater.ErrRefused) && !c.running(context.Background()) {
		through, ok := c.replica.(interface{ Client() *tidewater.Client })
		if !ok || through.Client() == nil {
			return false, err
		}
		data, _ := json.Marshal(r) // submit has done it once
		if _, err = through.Client().SubmitKeyed(ctx, Key(r.Name), data); err == nil {
			return false, errNoVerdict
		}
	}
	return errors.Is(err, tidewater.ErrRefused) && !errors.Is(err, tidewater.ErrClientClosed), err
}

// running reports whether neither the replica nor ctx has ended.
func (c *Client) running(ctx context.Context) bool {
	return ctx.Err() == nil && c.replica.Await(ctx, func(replica.Progress) bool { return true }) == nil
}
