// Package subscriptions serves the stream to readers on the network.
package subscriptions

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// keepalive is the longest silence on a healthy subscription.
	keepalive = stream.DeliveryDeadline / 4
	// A response is closed at either bound, so that a reader who stops reading
	// pins little memory.
	responseCommands = 1024
	responseBytes    = 1 << 20
)

// Handler serves SubscribeService.
type Handler struct {
	Source    subscribe.Source
	Snapshots subscribe.Snapshots
	// Stale reports whether the node has lost touch with the cores.
	Stale func() bool
	// Stalled reports whether the command at an index exists, and is overdue. It may be nil.
	Stalled func(index uint64) bool
	// End returns the index after the newest command that the node knows of.
	End func() uint64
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
	wanted      *node.Wanted
}

// Mount serves the API on a node, to every role that may read commands.
func (h Handler) Mount(n *node.Node) {
	const maxRequestBytes = 1<<10 + 2*stream.MaxPrefixes*stream.MaxKeyBytes
	h.credentials, h.places, h.wanted = n.Credentials(), subscribe.NewPlaces(), n.Wanted()
	h.parking = &parking{parked: map[poll]parked{}}
	// Compressing would cost a relay far more than relaying does.
	path, handler := tidewaterv1connect.NewSubscribeServiceHandler(h,
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(math.MaxInt),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	readers := []identity.Role{identity.Client, identity.Operator, identity.Receiver, identity.Core}
	n.Mount(path, withOutlets(handler), rpc.Access{Roles: readers})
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
	f := feed{Handler: h, call: call, subscription: subscription, out: out, outlet: outletOf(ctx)}
	defer f.clearSkips()
	f.page.limit = responseCommands
	if req.Msg.GetSignedBlocks() {
		f.signed = &signedSender{
			out: out, credentials: h.credentials, cores: addresses{get: h.Cores}, references: addresses{get: h.References},
		}
	}
	for {
		if req.Msg.GetSubscriber() == nil { // it does not report, so what was sent has to count
			subscription.Applied(subscription.At().Index)
		}
		if err := f.step(ctx); err != nil {
			return err
		}
		subscription.Release()
		if f.outlet.spills() {
			f.page.commands = nil
		}
		if err := f.outlet.drain(); err != nil {
			return err
		}
	}
}

// doubt says whether a subscription that has got nothing may be missing commands.
func (h Handler) doubt(s *subscribe.Subscription) (stale, stalled bool) {
	stalled = h.Stalled != nil && h.Stalled(s.Awaited())
	return stalled || h.Stale() || s.Uninformed(), stalled
}

// timestamp returns nil for no time.
func timestamp(t stream.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.UTC())
}

// page gathers the commands of one response. The next one reuses their messages.
type page struct {
	limit    int
	commands []*v1.Command
	bytes    int
	// These are those of the commands that are being added.
	time      *timestamppb.Timestamp
	leaseTime uint64
	restores  uint64
	senders   subscribe.Senders
}

func (p *page) setTimes(run subscribe.Run) {
	p.time, p.leaseTime, p.restores = timestamp(run.Time), uint64(run.Lease.Time), run.Restores
}

func (p *page) add(index uint64, e stream.Command) {
	n := len(p.commands)
	if p.commands = slices.Grow(p.commands, 1)[:n+1]; p.commands[n] == nil {
		p.commands[n] = &v1.Command{}
	}
	c := p.commands[n]
	c.Index, c.Client, c.Seq, c.Data = index, uint64(e.Client), e.Seq, e.Data
	c.Time, c.LeaseTimeUs, c.Restores = p.time, p.leaseTime, p.restores
	c.Key, c.Sender = string(e.Key), p.senders.Name(e.Client, e.Sender)
	p.bytes += len(e.Key) + len(e.Data)
}

// keep adds copies of a run's commands until the page is full, and returns the index to go on from.
func (p *page) keep(run subscribe.Run) (next uint64) {
	for index, e := range run.Commands {
		e.Data = bytes.Clone(e.Data) // the block is only lent
		p.add(index, e)
		p.commands[len(p.commands)-1].Proof = run.Proof
		if p.full() {
			return index + 1
		}
	}
	return run.NextIndex()
}

// omitProof leaves only the proofs that differ from the response's own.
func (p *page) omitProof(shared string) {
	for _, c := range p.commands {
		if c.Proof == shared {
			c.Proof = ""
		}
	}
}

func (p *page) full() bool { return len(p.commands) >= p.limit || p.bytes >= responseBytes }

func (p *page) reset() {
	for _, c := range p.commands {
		c.Data = nil // or it would pin its block
	}
	p.commands, p.bytes = p.commands[:0], 0
}

// readPage waits up to stream.DeliveryDeadline for a first command, and adds those that
// follow without a pause. Once it has skipped one of another key, it waits for skipsEvery at most.
func (h Handler) readPage(ctx context.Context, req *connect.Request[v1.ReadRequest], subscription *subscribe.Subscription,
) (*connect.Response[v1.ReadResponse], error) {
	call, err := h.track(ctx, subscription, req.Msg.GetSubscriber())
	if err != nil {
		return nil, err
	}
	p := page{limit: responseCommands}
	if asked := req.Msg.GetLimit(); asked > 0 && asked < responseCommands {
		p.limit = int(asked)
	}
	// The caller gives these next, also after an empty page, and without them would accept any history.
	res := &v1.ReadResponse{Epoch: req.Msg.GetEpoch(), Proof: req.Msg.GetProof()}
	first := subscription.At().Index
	next := first
	wait, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	for !p.full() {
		run, err := subscription.Next(wait)
		if len(p.commands) == 0 && errors.Is(err, context.DeadlineExceeded) {
			run, err = h.nextOrDoubt(ctx, subscription, next > first, res)
		}
		if err != nil && len(p.commands) == 0 && !errors.Is(err, context.DeadlineExceeded) {
			return nil, subscribe.ToConnect(err)
		}
		if run.Chunk != nil && len(p.commands) == 0 {
			call.Answered(0)
			outletOf(ctx).hold(len(run.Chunk.Data))
			return connect.NewResponse(&v1.ReadResponse{Epoch: run.Chunk.Epoch, Proof: run.Chunk.Proof, SnapshotChunk: keptChunk(run.Chunk)}), nil
		}
		if err != nil || run.Chunk != nil || (len(p.commands) > 0 && res.Epoch != presentEpoch(run)) {
			break
		}
		p.setTimes(run)
		tellPosition(subscription, res, run)
		if run.Count == 0 {
			continue
		}
		if next == first {
			soon, cancel := context.WithTimeout(wait, skipsEvery)
			defer cancel()
			wait = soon
		}
		wasEmpty := len(p.commands) == 0
		next = p.keep(run)
		if wasEmpty && len(p.commands) > 0 {
			more, cancel := context.WithTimeout(wait, stream.DeliveryDeadline/100)
			defer cancel()
			wait = more
		}
	}
	if ctx.Err() == nil {
		call.Answered(next)
		call.Told(res.GetStale())
	}
	if len(subscription.Keys()) > 0 {
		res.NextIndex = next
	}
	outletOf(ctx).hold(p.bytes)
	p.omitProof(res.Proof)
	res.Commands, res.Time, res.LeaseTimeUs = p.commands, p.time, p.leaseTime
	return connect.NewResponse(res), nil
}

// tellPosition gives a page the epoch and the proof after a run. If no proof can vouch for the caller's
// commands, its epoch is safest as it is: more backups recall that. But any is safer than none.
func tellPosition(s *subscribe.Subscription, page *v1.ReadResponse, run subscribe.Run) {
	page.CurrentEpoch = 0
	if run.Count > 0 || s.Proved() || run.From == 1 || page.Epoch == 0 {
		page.Epoch, page.Proof = run.EpochNumber(), run.Proof
	}
	if epoch := presentEpoch(run); epoch != page.Epoch {
		page.CurrentEpoch = epoch
	}
}

// presentEpoch returns that of a read index, if the history ends with a run.
func presentEpoch(run subscribe.Run) uint64 {
	return history.Of(run.Signed).PresentEpoch(run.NextIndex())
}

// nextOrDoubt follows a wait that has left a page empty. Unless the page has moved across other keys, it would say that
// the stream is idle. So while the node owes the reader something, the call goes on until that comes or the page can say why not.
func (h Handler) nextOrDoubt(ctx context.Context, s *subscribe.Subscription, moved bool, page *v1.ReadResponse) (subscribe.Run, error) {
	for {
		page.Stale, page.Stalled = h.doubt(s)
		owed := s.Preparing() || !moved && s.At().Index < h.End()
		if !page.Stale && (s.Loading() || owed && ctx.Err() != nil) {
			page.Stale, page.Stalled = true, true
		}
		if page.Stale || !owed {
			return subscribe.Run{}, context.DeadlineExceeded
		}
		more, cancel := context.WithTimeout(ctx, skipsEvery)
		run, err := s.Next(more)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return run, err
		}
	}
}
