// Package subscriptions serves the stream to readers on the network.
package subscriptions

import (
	"context"
	"math"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// Handler serves SubscribeService.
type Handler struct {
	Source    subscribe.Source
	Snapshots subscribe.Snapshots
	// Stale reports whether the node has lost touch with the cores.
	Stale func() bool
	// Stalled reports whether the command at an index exists, and is overdue. It may be nil.
	Stalled func(index uint64) bool
	// End returns the index after the newest command that the node knows of. It may be nil.
	End func() uint64
	// HasLog says that the commands before End need not come from another node.
	HasLog bool
	// Progress is told how far each subscription has got.
	Progress *progress.Board
	// Cores returns the cores' addresses, if an operator has changed them. It is nil on a receiver.
	Cores func() []string
	// References returns the addresses of other cores, for a reader to ask whether this node is revoked. It may be nil.
	References func() []string
	// Evidence returns the tick that an error for which IsVerdict holds rests on. It may be nil.
	Evidence func(verdict error) stream.Tick

	credentials *identity.Credentials
	places      subscribe.Places
	parking     *parking
	turns       *turns
	encodings   *encodings
	wanted      *node.Wanted
}

// Mount serves the API on a node, to every role that may read commands.
func (h Handler) Mount(n *node.Node) {
	const maxRequestBytes = 1<<10 + 2*stream.MaxPrefixes*stream.MaxKeyBytes
	h.credentials, h.places, h.wanted = n.Credentials(), subscribe.NewPlaces(), n.Wanted()
	h.parking, h.turns = &parking{parked: map[poll]parked{}}, new(turns)
	h.encodings = newEncodings()
	if h.End == nil {
		h.End = func() uint64 { return 0 }
	}
	// Compressing would cost a relay far more than relaying does.
	path, handler := tidewaterv1connect.NewSubscribeServiceHandler(h,
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(math.MaxInt),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	n.Mount(path, WithOutlets(handler), rpc.Access{Roles: identity.ReadingRoles()})
}

// Subscribe streams commands until the caller leaves.
func (h Handler) Subscribe(ctx context.Context, req *connect.Request[v1.SubscribeRequest], out *connect.ServerStream[v1.SubscribeResponse]) error {
	subscription, err := h.open(ctx, req.Msg, req.Msg.GetSignedBlocks())
	if err != nil {
		return err
	}
	defer subscription.Close()
	call, err := h.track(ctx, subscription, req.Msg.GetSubscriber())
	if err != nil {
		return err
	}
	f := feed{Handler: h, call: call, subscription: subscription, out: out, outlet: outletOf(ctx), reports: req.Msg.GetSubscriber() != nil}
	defer f.clearSkips()
	if req.Msg.GetSignedBlocks() {
		f.signed = &signedSender{
			out: out, credentials: h.credentials, cores: addresses{get: h.Cores}, references: addresses{get: h.References},
		}
		f.headsOnly = req.Msg.GetHeadsOnly()
	}
	f.encoding = h.encodings.of(req.Header().Get("Content-Type"))
	if f.signed == nil && len(subscription.Keys()) == 0 {
		f.encoding.users.Add(1)
		defer f.encoding.users.Add(-1)
		subscription.ReadWith(func(run subscribe.Run) bool { return f.encoding.shared.has(run.Signed) || run.WellFormed() })
	}
	if f.headsOnly {
		subscription.Expect(subscribe.OneHead)
	}
	return f.run(ctx)
}

// doubt says whether a subscription that has got nothing may be missing commands.
func (h Handler) doubt(s *subscribe.Subscription) (stale, stalled bool) {
	stalled = h.Stalled != nil && h.Stalled(s.Awaited())
	return stalled || h.Stale() || s.Uninformed(), stalled
}
