package submit

import (
	"context"
	"errors"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// leastRedial is the pause between two connections of a link, whatever the policy says.
	leastRedial = stream.DeliveryDeadline / 200
	// The pause after a failed probe doubles from the first to the last.
	firstProbeAgain = stream.DeliveryDeadline / 4
	lastProbeAgain  = 15 * stream.DeliveryDeadline
)

var (
	errSilent = errors.New("it stopped answering")
	errSpare  = errors.New("the client has links enough")
)

// Stream is a client's end of one Pipeline call. Send does not keep its request.
type Stream interface {
	Send(*v1.PipelineRequest) error
	Receive() (*v1.PipelineResponse, error)
}

// Opener starts a call to a core. Both of its methods fail once ctx ends.
type Opener func(ctx context.Context, address string) (Stream, error)

// link is the way to one core. It is connected while the policy keeps it.
type link struct {
	place   int
	address string
	wake    wake.Signal // for the writer, or for connect while there is none
	// learned says that a core told of the address.
	learned bool
	kept    bool
	// hangUp ends the connection or the dial; it is nil without either.
	hangUp context.CancelCauseFunc
	// name is the core's, if the connection shows it.
	name string

	// What the next request owes the core.
	// ask is for an id or, of a core that refuses, for the verdicts on the oldest commands.
	ping, withdraw, ask bool
	// drop ends the connection; it is nil without one.
	drop  context.CancelCauseFunc
	state route.State
	// takesGroups is from the connection's latest response.
	takesGroups bool
	// trouble says why the state is not Serving.
	trouble error
}

// probe measures the way to a core by a connection without a handshake, which costs the core almost nothing.
// It tries until it has succeeded once.
func (c *Client) probe(ctx context.Context, place int, address string, network transport.Network) {
	backoff := retry.NewJittered(firstProbeAgain, lastProbeAgain)
	for {
		took, reached := timeDial(ctx, address, network)
		c.mu.Lock()
		now := time.Since(c.started)
		c.policy.Probed(now, place, took, reached)
		c.steer(now)
		c.mu.Unlock()
		if reached || backoff.Wait(ctx) != nil {
			return
		}
	}
}

func timeDial(ctx context.Context, address string, network transport.Network) (took time.Duration, reached bool) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	began := time.Now()
	conn, err := network.Dial(ctx, address)
	if err != nil {
		return 0, false
	}
	took = time.Since(began)
	_ = conn.Close() // nothing was sent
	return took, true
}

// connect connects a link whenever it is kept, until ctx ends.
func (c *Client) connect(ctx context.Context, l *link, open Opener, denied func(error)) {
	for {
		connection, address := c.awaitKept(ctx, l)
		if connection == nil {
			return
		}
		err := c.converse(connection, l, address, open)
		c.lose(l, err, context.Cause(connection), denied)
		if wake.After(ctx, leastRedial) != nil {
			return
		}
	}
}

// awaitKept returns the context and the address of a link's next connection, or nil once ctx has ended.
func (c *Client) awaitKept(ctx context.Context, l *link) (connection context.Context, address string) {
	for {
		c.mu.Lock()
		if l.kept {
			connection, l.hangUp = context.WithCancelCause(ctx)
			address = l.address
		}
		c.mu.Unlock()
		if connection != nil {
			return connection, address
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return nil, ""
		}
	}
}

// lose notes why a connection has ended. The cause is what had ended its context, if anything.
func (c *Client) lose(l *link, err, cause error, denied func(error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.hangUp(nil)
	l.hangUp, l.drop, l.state, l.takesGroups = nil, nil, route.Down, false
	if c.failure != nil {
		return
	}
	if !errors.Is(cause, errSpare) {
		l.trouble = err
	}
	now := time.Since(c.started)
	c.policy.Lost(now, l.place)
	if errors.Is(err, transport.ErrBusy) {
		c.policy.Full(now, l.place)
	}
	c.steer(now)
	c.broadcast()
	if denied != nil {
		if err := c.denied(rejected); err != nil {
			denied(err)
		}
	}
}

// converse runs one connection, and returns why it ended.
func (c *Client) converse(ctx context.Context, l *link, address string, open Opener) error {
	call, err := open(ctx, address)
	if err != nil {
		return err
	}
	c.mu.Lock()
	drop := l.hangUp
	l.drop = drop
	if framed, ok := call.(*coreCall); ok {
		l.name = framed.Conn.Peer().Name
	}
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
		clear(request.Groups)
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
	r.FirstSeq, r.Commands, r.Keys, r.Groups = c.window.cursor, r.Commands[:0], r.Keys[:0], r.Groups[:0]
	r.Ping, r.Withdraw, r.Register, r.Open = l.ping, l.withdraw, false, nil
	r.TellReceiving = l.ping // Each call begins with one.
	l.ping, l.withdraw, l.ask = false, false, false
	switch {
	case !c.known:
		if asks {
			c.askForID(r)
		}
	case inUse:
		more := c.window.attempt(r, l.takesGroups)
		if len(r.Commands)+len(r.Groups) > 0 && !more {
			linger = c.linger
		}
	case asks:
		r.FirstSeq = c.window.base
		c.window.attemptOldest(r, l.takesGroups)
	}
	return linger, r.Ping || r.Withdraw || r.Register || r.Open != nil || len(r.Commands)+len(r.Groups) > 0
}
