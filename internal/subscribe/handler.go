package subscribe

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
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
	Source Source
	// Stale reports whether the node has lost touch with the cores.
	Stale func() bool
}

// Mount serves the API on a node, to every role that may read commands.
func (h Handler) Mount(n *node.Node) {
	const maxRequestBytes = 1 << 10
	// Compressing would cost a relay far more than relaying does.
	path, handler := tidewaterv1connect.NewSubscribeServiceHandler(h,
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(math.MaxInt))
	n.Mount(path, handler, node.Access{Roles: []identity.Role{identity.Client, identity.Operator, identity.Receiver, identity.Core}})
}

// Subscribe streams commands until the caller leaves.
func (h Handler) Subscribe(ctx context.Context, req *connect.Request[v1.SubscribeRequest], out *connect.ServerStream[v1.SubscribeResponse]) error {
	subscription, err := Open(h.Source, Position{Index: req.Msg.GetFromIndex(), Epoch: req.Msg.GetEpoch()})
	if err != nil {
		return toConnect(err)
	}
	defer subscription.Close()
	var wire []byte
	for {
		wait, cancel := context.WithTimeout(ctx, keepalive)
		run, err := subscription.Next(wait)
		cancel()
		switch {
		case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
			err = out.Send(&v1.SubscribeResponse{Stale: h.Stale()})
		case err != nil:
			err = toConnect(err)
		case req.Msg.GetSignedBlocks():
			wire = append(run.AppendHead(wire[:0]), run.Body...)
			err = out.Send(&v1.SubscribeResponse{Epoch: run.Epoch.Number, SignedBlock: wire})
		default:
			err = sendCommands(out, run)
		}
		if err != nil {
			return err
		}
	}
}

func sendCommands(out *connect.ServerStream[v1.SubscribeResponse], run Run) error {
	for run.From < run.NextIndex() {
		commands := firstCommands(run, responseCommands)
		if err := out.Send(&v1.SubscribeResponse{Epoch: run.Epoch.Number, Commands: commands}); err != nil {
			return err
		}
		run.From += uint64(len(commands))
	}
	return nil
}

// firstCommands returns one response's worth of the run, at least one command.
func firstCommands(run Run, limit int) []*v1.Command {
	slab := make([]v1.Command, min(uint64(limit), run.NextIndex()-run.From))
	commands := make([]*v1.Command, 0, len(slab))
	size := 0
	for index, e := range run.Commands {
		c := &slab[len(commands)]
		c.Index, c.Client, c.Seq, c.Data = index, uint64(e.Client), e.Seq, e.Data
		commands = append(commands, c)
		if size += len(e.Data); size >= responseBytes || len(commands) == len(slab) {
			break
		}
	}
	return commands
}

// Read waits up to stream.Promise for a first command, and adds those that
// follow without a pause.
func (h Handler) Read(ctx context.Context, req *connect.Request[v1.ReadRequest]) (*connect.Response[v1.ReadResponse], error) {
	subscription, err := Open(h.Source, Position{Index: req.Msg.GetFromIndex(), Epoch: req.Msg.GetEpoch()})
	if err != nil {
		return nil, toConnect(err)
	}
	defer subscription.Close()
	limit := responseCommands
	if asked := req.Msg.GetLimit(); asked > 0 && asked < responseCommands {
		limit = int(asked)
	}
	res := &v1.ReadResponse{}
	wait, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	for size := 0; size < responseBytes && len(res.Commands) < limit; {
		run, err := subscription.Next(wait)
		if err != nil && len(res.Commands) == 0 && wait.Err() == nil {
			return nil, toConnect(err)
		}
		if err != nil || (res.Epoch != 0 && res.Epoch != run.Epoch.Number) {
			break
		}
		if res.Epoch == 0 {
			res.Epoch = run.Epoch.Number
			more, cancel := context.WithTimeout(wait, stream.Promise/100)
			defer cancel()
			wait = more
		}
		for _, c := range firstCommands(run, limit-len(res.Commands)) {
			c.Data = bytes.Clone(c.Data) // the block is only lent
			size += len(c.Data)
			res.Commands = append(res.Commands, c)
		}
	}
	res.Epoch = cmp.Or(res.Epoch, req.Msg.GetEpoch()) // the caller gives it next, and 0 would accept any history
	return connect.NewResponse(res), nil
}
