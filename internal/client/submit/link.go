package submit

import (
	"context"
	"errors"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/stream"
)

// The pause between attempts to connect doubles from the first to the last.
const (
	firstRedial = stream.DeliveryDeadline / 100
	lastRedial  = stream.DeliveryDeadline / 4
)

var errSilent = errors.New("it stopped answering")

// Stream is a client's end of one Pipeline call. Send does not keep its request.
type Stream interface {
	Send(*v1.PipelineRequest) error
	Receive() (*v1.PipelineResponse, error)
}

// Opener starts a call to a core. Both of its methods fail once ctx ends.
type Opener func(ctx context.Context, address string) (Stream, error)

// link is the way to one core. A client keeps every link connected, so that a
// move needs no handshake.
type link struct {
	place   int
	address string
	wake    wake.Signal // for the writer
	// learned says that a core told of the address.
	learned bool

	// What the next request owes the core.
	// ask is for an id or, of a core that refuses, for the verdicts on the oldest commands.
	ping, withdraw, ask bool
	// drop ends the connection; it is nil without one.
	drop  context.CancelCauseFunc
	state route.State
	// trouble says why the state is not Serving.
	trouble error
}

// connect keeps a link connected until ctx ends.
func (c *Client) connect(ctx context.Context, l *link, open Opener, denied func(error)) {
	backoff := retry.NewJittered(firstRedial, lastRedial)
	for {
		err := c.converse(ctx, l, open)
		c.mu.Lock()
		if l.state != route.Down {
			backoff.Reset()
		}
		l.drop, l.state, l.trouble = nil, route.Down, err
		now := time.Since(c.started)
		c.policy.Lost(now, l.place)
		c.steer(now)
		c.broadcast()
		if denied != nil {
			if err := c.denied(rejected); err != nil {
				denied(err)
			}
		}
		c.mu.Unlock()
		if backoff.Wait(ctx) != nil {
			return
		}
	}
}

// converse runs one connection, and returns why it ended.
func (c *Client) converse(ctx context.Context, l *link, open Opener) error {
	ctx, drop := context.WithCancelCause(ctx)
	defer drop(nil)
	c.mu.Lock()
	address := l.address
	c.mu.Unlock()
	call, err := open(ctx, address)
	if err != nil {
		return err
	}
	c.mu.Lock()
	l.drop = drop
	if c.use == l.place {
		c.sendTo(l.place)
	}
	now := time.Since(c.started)
	c.policy.Connected(now, l.place)
	c.steer(now)
	c.mu.Unlock()

	written := make(chan struct{})
	go func() {
		defer close(written)
		c.write(ctx, l, call)
	}()
	for {
		response, err := call.Receive()
		if err != nil {
			drop(err)
			<-written
			return context.Cause(ctx)
		}
		c.handle(l, response)
	}
}

// write sends requests until the call fails, which Receive then reports.
func (c *Client) write(ctx context.Context, l *link, call Stream) {
	var request v1.PipelineRequest
	for {
		linger, ok := c.fill(l, &request)
		if !ok {
			select {
			case <-l.wake:
				continue
			case <-ctx.Done():
				return
			}
		}
		if call.Send(&request) != nil {
			return
		}
		clear(request.Commands)
		time.Sleep(linger)
	}
}

// fill makes a link's next request, if it has anything to say, and returns how
// long to gather commands after it.
func (c *Client) fill(l *link, r *v1.PipelineRequest) (linger time.Duration, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	inUse := c.use == l.place
	asks := l.ask && (inUse || c.refusing != nil)
	r.Client, r.Turn, r.Acknowledged = c.id, c.turn, c.window.base-1
	r.FirstSeq, r.Commands, r.Keys = c.window.cursor, r.Commands[:0], r.Keys[:0]
	r.Ping, r.Withdraw, r.Register, r.Open = l.ping, l.withdraw, false, nil
	r.TellReceiving = l.ping // Each call begins with one.
	l.ping, l.withdraw, l.ask = false, false, false
	switch {
	case !c.known:
		if asks {
			c.askForID(r)
		}
	case inUse:
		more := c.window.attempt(r)
		if len(r.Commands) > 0 && !more {
			linger = c.linger
		}
	case asks:
		r.FirstSeq = c.window.base
		c.window.attemptOldest(r)
	}
	return linger, r.Ping || r.Withdraw || r.Register || r.Open != nil || len(r.Commands) > 0
}
