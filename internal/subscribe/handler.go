package subscribe

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/progress"
	"tidewater.example/tidewater/internal/rpc"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// keepalive is the longest silence on a healthy subscription.
	keepalive = stream.Promise / 4
	// A response is closed at either bound, so that a reader who stops reading
	// pins little memory.
	responseCommands = 1024
	responseBytes    = 1 << 20
)

// Handler serves SubscribeService.
type Handler struct {
	Source    Source
	Snapshots Snapshots
	// Stale reports whether the node has lost touch with the cores.
	Stale func() bool
	// Progress is told how far each subscription has got.
	Progress *progress.Board

	credentials *identity.Credentials
}

// Mount serves the API on a node, to every role that may read commands.
func (h Handler) Mount(n *node.Node) {
	const maxRequestBytes = 1 << 10
	h.credentials = n.Credentials()
	// Compressing would cost a relay far more than relaying does.
	path, handler := tidewaterv1connect.NewSubscribeServiceHandler(h,
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(math.MaxInt),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	n.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Client, identity.Operator, identity.Receiver, identity.Core}})
}

// Subscribe streams commands until the caller leaves.
func (h Handler) Subscribe(ctx context.Context, req *connect.Request[v1.SubscribeRequest], out *connect.ServerStream[v1.SubscribeResponse]) error {
	subscription, err := h.open(req.Msg, req.Msg.GetSignedBlocks())
	if err != nil {
		return err
	}
	defer subscription.Close()
	if err := h.track(ctx, subscription, req.Msg.GetSubscriber()); err != nil {
		return err
	}
	signed := signedSender{out: out, credentials: h.credentials}
	commands := page{limit: responseCommands}
	for {
		if req.Msg.GetSubscriber() == nil { // it does not report, so what was sent has to count
			subscription.Applied(subscription.at.Index)
		}
		if req.Msg.GetSignedBlocks() {
			if err := signed.sendRevocations(); err != nil {
				return err
			}
		}
		wait, cancel := context.WithTimeout(ctx, keepalive)
		run, err := subscription.Next(wait)
		cancel()
		switch {
		case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
			err = out.Send(&v1.SubscribeResponse{Stale: h.Stale()})
		case err != nil:
			err = ToConnect(err)
		case run.Chunk != nil:
			err = out.Send(&v1.SubscribeResponse{Epoch: run.Chunk.Epoch, SnapshotChunk: run.Chunk.proto()})
		case req.Msg.GetSignedBlocks():
			err = signed.sendBlock(run.Signed)
		case run.Count == 0:
			err = out.Send(&v1.SubscribeResponse{Epoch: run.EpochNumber(), Time: timestamp(run.Time)})
		default:
			err = sendCommands(out, run, &commands)
		}
		if err != nil {
			return err
		}
	}
}

// timestamp returns nil for no time.
func timestamp(t stream.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.UTC())
}

func sendCommands(out *connect.ServerStream[v1.SubscribeResponse], run Run, p *page) error {
	p.time = timestamp(run.Time)
	for index, e := range run.Commands {
		if p.add(index, e); p.full() || index+1 == run.NextIndex() {
			if err := out.Send(&v1.SubscribeResponse{Epoch: run.EpochNumber(), Commands: p.commands, Time: p.time}); err != nil {
				return err
			}
			p.reset()
		}
	}
	return nil
}

// page gathers the commands of one response. The next one reuses their messages.
type page struct {
	limit    int
	commands []*v1.Command
	bytes    int
	// time is that of the commands that are being added.
	time *timestamppb.Timestamp
}

func (p *page) add(index uint64, e stream.Entry) {
	n := len(p.commands)
	if p.commands = slices.Grow(p.commands, 1)[:n+1]; p.commands[n] == nil {
		p.commands[n] = &v1.Command{}
	}
	c := p.commands[n]
	c.Index, c.Client, c.Seq, c.Data, c.Time = index, uint64(e.Client), e.Seq, e.Data, p.time
	p.bytes += len(e.Data)
}

func (p *page) full() bool { return len(p.commands) >= p.limit || p.bytes >= responseBytes }

func (p *page) reset() {
	for _, c := range p.commands {
		c.Data = nil // or it would pin its block
	}
	p.commands, p.bytes = p.commands[:0], 0
}

// Read waits up to stream.Promise for a first command, and adds those that
// follow without a pause.
func (h Handler) Read(ctx context.Context, req *connect.Request[v1.ReadRequest]) (*connect.Response[v1.ReadResponse], error) {
	subscription, err := h.open(req.Msg, false)
	if err != nil {
		return nil, err
	}
	defer subscription.Close()
	if err := h.track(ctx, subscription, req.Msg.GetSubscriber()); err != nil {
		return nil, err
	}
	p := page{limit: responseCommands}
	if asked := req.Msg.GetLimit(); asked > 0 && asked < responseCommands {
		p.limit = int(asked)
	}
	res := &v1.ReadResponse{}
	wait, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	for !p.full() {
		run, err := subscription.Next(wait)
		if err != nil && len(p.commands) == 0 && wait.Err() == nil {
			return nil, ToConnect(err)
		}
		if run.Chunk != nil && len(p.commands) == 0 {
			return connect.NewResponse(&v1.ReadResponse{Epoch: run.Chunk.Epoch, SnapshotChunk: run.Chunk.kept()}), nil
		}
		if err != nil || run.Chunk != nil || (res.Epoch != 0 && res.Epoch != run.EpochNumber()) {
			break
		}
		if p.time = timestamp(run.Time); res.Epoch == 0 && run.Count > 0 {
			res.Epoch = run.EpochNumber()
			more, cancel := context.WithTimeout(wait, stream.Promise/100)
			defer cancel()
			wait = more
		}
		for index, e := range run.Commands {
			e.Data = bytes.Clone(e.Data) // the block is only lent
			if p.add(index, e); p.full() {
				break
			}
		}
	}
	res.Commands, res.Time = p.commands, p.time
	res.Epoch = cmp.Or(res.Epoch, req.Msg.GetEpoch()) // the caller gives it next, and 0 would accept any history
	return connect.NewResponse(res), nil
}
