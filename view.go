package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/hedge"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// ViewConfig says where a [View] reads.
type ViewConfig struct {
	// Credentials is the path of a credentials file that may subscribe.
	Credentials string
	// Addresses are host:port of receivers that run with --latest, the preferred one first.
	Addresses []string
	// Cores are host:port of cores, which are asked only whether a receiver is revoked.
	Cores []string
}

var (
	// ErrNoView means that each receiver has no view, or one that lacks the key's prefix or trimmed commands.
	ErrNoView = errors.New("no receiver has a view with that")
	// ErrListInterrupted means that a listing's receiver has failed, restarted or rebuilt its view. List again.
	ErrListInterrupted = errors.New("the listing was interrupted")

	errViewClosed = errors.New("the view is closed")
)

// View reads the latest commands of keys from receivers, whose word it takes. When one fails, refuses or is silent
// for 0.5 s, it asks the next, for as long as a call's context lasts. Its methods may be called concurrently.
type View struct {
	local     bool
	addresses []string
	services  []tidewaterv1connect.LatestServiceClient
	// preferred is the place of the receiver that answered last.
	preferred *atomic.Int32
	life      context.Context
	end       context.CancelFunc
}

// NewView returns a View of current reads: each reflects every command that was acknowledged before the call.
func NewView(config ViewConfig, options ...SubscriberOption) (*View, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("a view needs the address of at least one receiver")
	}
	nodes := slices.Concat(config.Addresses, config.Cores)
	if err := cmp.Or(transport.CheckAddresses(config.Addresses), transport.CheckAddresses(config.Cores)); err != nil {
		return nil, err
	}
	credentials, err := identity.Load(config.Credentials)
	if err != nil {
		return nil, err
	}
	var network transport.Network
	for _, option := range options {
		option(&network)
	}
	v := &View{addresses: slices.Clone(config.Addresses), preferred: new(atomic.Int32)}
	v.life, v.end = context.WithCancel(context.Background())
	revocation.Follow(v.life, credentials, network, nodes)
	client := transport.HTTPClientUntil(v.life, credentials, network, identity.Receiver, identity.Core) // a core says whom to ask
	for _, address := range v.addresses {
		v.services = append(v.services, tidewaterv1connect.NewLatestServiceClient(client, "https://"+address,
			connect.WithReadMaxBytes(4<<20), connect.WithAcceptCompression("gzip", nil, nil)))
	}
	return v, nil
}

// Local returns a View that answers from what a receiver has, also while that is cut off. It may be behind,
// even behind its own last answer. It shares the connections of v.
func (v *View) Local() *View {
	local := *v
	local.local = true
	return &local
}

// Close ends all calls, and closes the connections.
func (v *View) Close() { v.end() }

// Get returns the latest commands of 1 to 128 keys, as they are at one position. A key that has none, or whose latest
// has empty data, is left out. The position is what a [Group]'s condition takes, and where a subscription goes on.
func (v *View) Get(ctx context.Context, keys ...string) (map[string]Command, Position, error) {
	for _, key := range keys {
		if err := stream.CheckKey(key); err != nil {
			return nil, Position{}, err
		}
	}
	answer, _, err := askViews(ctx, v, func(ctx context.Context, place int) (*connect.Response[v1.GetResponse], error) {
		return v.services[place].Get(ctx, connect.NewRequest(&v1.GetRequest{Keys: keys, Local: v.local}))
	})
	if err != nil {
		return nil, Position{}, err
	}
	commands := make(map[string]Command, len(answer.GetCommands()))
	for i, c := range answer.GetCommands() {
		commands[c.GetKey()] = latestCommand(c, answer.GetEpochs(), i)
	}
	return commands, latestPosition(answer.GetPosition()), nil
}

// List calls visit with the latest command of each key under a prefix, in the order of the keys, and stops at its error.
//
// The listing is exact for each key that has no command from the returned position on. Any other key may be shown as it
// was a little later. So subscribing from that position makes the listing current, and a condition on it is safe.
// After an error, which may be [ErrListInterrupted], drop what was visited.
func (v *View) List(ctx context.Context, prefix string, visit func(Command) error) (Position, error) {
	if err := stream.CheckKey(prefix); err != nil {
		return Position{}, err
	}
	var page string
	ask := func(ctx context.Context, place int) (*connect.Response[v1.ListResponse], error) {
		return v.services[place].List(ctx, connect.NewRequest(&v1.ListRequest{Prefix: prefix, Local: v.local}))
	}
	answer, place, err := askViews(ctx, v, ask)
	for err == nil {
		for i, c := range answer.GetCommands() {
			if err := visit(latestCommand(c, answer.GetEpochs(), i)); err != nil {
				return Position{}, err
			}
		}
		if page = answer.GetNextPage(); page == "" {
			return latestPosition(answer.GetPosition()), nil
		}
		answer, err = v.laterPage(ctx, place, prefix, page)
	}
	return Position{}, err
}

// laterPage waits for a receiver that has too many calls, since no other takes the page.
func (v *View) laterPage(ctx context.Context, place int, prefix, page string) (*v1.ListResponse, error) {
	for {
		// The first page was current, which is all that the position promises.
		response, err := v.services[place].List(ctx, connect.NewRequest(&v1.ListRequest{Prefix: prefix, Page: page, Local: true}))
		if err == nil {
			return response.Msg, nil
		}
		busy := connect.CodeOf(err) == connect.CodeResourceExhausted && connect.IsWireError(err)
		if !busy || wake.After(ctx, stream.DeliveryDeadline/16) != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrListInterrupted, v.addresses[place], err)
		}
	}
}

// askViews returns the first answer, and the place of its receiver. It gives up early once asking again is of no use.
func askViews[T any](ctx context.Context, v *View, ask func(context.Context, int) (*connect.Response[T], error)) (*T, int, error) {
	type answer struct {
		message *T
		place   int
	}
	var cause error
	for {
		first, asked := int(v.preferred.Load()), 0
		var mayPass, wrong atomic.Bool
		a, err := hedge.First(ctx, func() (hedge.Attempt[answer], time.Duration) {
			if asked == len(v.services) || wrong.Load() {
				return nil, time.Hour
			}
			place := (first + asked) % len(v.services)
			asked++
			return func(ctx context.Context) (answer, error) {
				response, err := ask(ctx, place)
				if err == nil {
					return answer{response.Msg, place}, nil
				}
				switch code := connect.CodeOf(err); {
				case code == connect.CodeInvalidArgument && connect.IsWireError(err), code == connect.CodeOutOfRange:
					wrong.Store(true)
				case code != connect.CodeFailedPrecondition && code != connect.CodeUnimplemented && !subscribe.AboutCredentials(err):
					mayPass.Store(true)
				}
				return answer{}, fmt.Errorf("%s: %w", v.addresses[place], err)
			}, stream.DeliveryDeadline / 4
		}, func(answer) {})
		switch {
		case err == nil:
			v.preferred.Store(int32(a.place))
			return a.message, a.place, nil
		case v.life.Err() != nil:
			return nil, 0, errViewClosed
		case ctx.Err() != nil:
			return nil, 0, fmt.Errorf("no answer (%s): %w", cmp.Or(cause, err).Error(), ctx.Err())
		case wrong.Load(), subscribe.AboutCredentials(err) && !mayPass.Load():
			return nil, 0, err
		case !mayPass.Load():
			return nil, 0, fmt.Errorf("%w: %w", ErrNoView, err)
		}
		cause = err
		_ = wake.After(ctx, stream.DeliveryDeadline/16) // the next round looks at ctx
	}
}

func latestPosition(p *v1.Position) Position {
	return Position{Index: p.GetFromIndex(), Epoch: p.GetEpoch(), Proof: p.GetProof()}
}

// latestCommand returns the command at a place in an answer.
func latestCommand(c *v1.Command, epochs []uint64, place int) Command {
	command := Command{
		Index: c.GetIndex(), Client: c.GetClient(), Seq: c.GetSeq(), Sender: c.GetSender(), Key: []byte(c.GetKey()), Data: c.GetData(),
		Time: c.GetTime().AsTime(), LeaseTime: stream.Time(c.GetLeaseTimeUs()).UTC(), Restores: c.GetRestores(), Proof: c.GetProof(),
		GroupEnd: c.GetGroupEnd(),
	}
	if place < len(epochs) {
		command.Epoch = epochs[place]
	}
	return command
}
