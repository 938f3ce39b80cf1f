package transport

// A context carries the options of a dial, since those pass through layers that know nothing of them.

import (
	"cmp"
	"context"
	"net"
	"time"
)

type dialOptions struct {
	network     Network
	reachWithin time.Duration
	reached     func()
	urgent      bool
}

type dialOptionsKey struct{}

func optionsOf(ctx context.Context) dialOptions {
	options, _ := ctx.Value(dialOptionsKey{}).(dialOptions)
	return options
}

func (o dialOptions) in(ctx context.Context) context.Context {
	return context.WithValue(ctx, dialOptionsKey{}, o)
}

// OnReached returns a context under which Dial calls reached once the other machine has answered, before the handshake.
func OnReached(ctx context.Context, reached func()) context.Context {
	options := optionsOf(ctx)
	options.reached = reached
	return options.in(ctx)
}

// ReachWithin returns a context under which Dial gives up on a machine that has not answered in time.
// The handshake keeps its own limit: on a path that drops large packets it takes several seconds.
func ReachWithin(ctx context.Context, limit time.Duration) context.Context {
	options := optionsOf(ctx)
	options.reachWithin = limit
	return options.in(ctx)
}

// Over returns a context under which Dial uses another Network than the Endpoint's.
func Over(ctx context.Context, network Network) context.Context {
	options := optionsOf(ctx)
	options.network = network
	return options.in(ctx)
}

// reach makes the plain connection. The options do not apply to dials that the Network makes in its turn.
func (e *Endpoint) reach(ctx context.Context, addr string) (net.Conn, error) {
	options := optionsOf(ctx)
	ctx, cancel := context.WithTimeout(dialOptions{}.in(ctx), cmp.Or(options.reachWithin, handshakeTimeout))
	defer cancel()
	network := options.network
	if network == nil {
		network = e.Network
	}
	plain, err := network.Dial(ctx, addr)
	if err == nil && options.reached != nil {
		options.reached()
	}
	return plain, err
}
