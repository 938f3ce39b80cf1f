package subscribe

// This file has both ends of the network API's calls for reading snapshots.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

// chunkWait is how long ReadSnapshot waits for a chunk.
const chunkWait = 15 * stream.DeliveryDeadline

// chunks is the Source of snapshots' chunks.
type chunks struct{ Snapshots }

func (p chunks) Open() (Cursor, error) { return p.OpenChunks() }

// readRequest is what SubscribeRequest and ReadRequest share.
type readRequest interface {
	GetFromIndex() uint64
	GetEpoch() uint64
	GetProof() string
	GetSnapshot() v1.SnapshotUse
	GetApplication() string
	GetKeys() []string
}

// open starts a caller's subscription. One that checks signatures reads a snapshot
// by the numbers of its chunks.
func (h Handler) open(ctx context.Context, r readRequest, signed bool) (*Subscription, error) {
	if use := r.GetSnapshot(); v1.SnapshotUse_name[int32(use)] == "" || signed && use != 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("snapshot must be a value of SnapshotUse, and does not go with signed_blocks"))
	}
	keys := stream.Prefixes(r.GetKeys())
	if err := cmp.Or(stream.CheckApplication(r.GetApplication()), keys.Check()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if r.GetProof() != "" && r.GetEpoch() == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("a proof needs the epoch that came with it"))
	}
	source := h.Source
	if signed && stream.IsChunk(r.GetFromIndex()) {
		source = chunks{h.Snapshots}
	}
	subscription, err := Open(h.places.For(rpc.Caller(ctx).Name, source), Position{Index: r.GetFromIndex(), Epoch: r.GetEpoch(), Proof: r.GetProof()})
	if err != nil {
		return nil, ToConnect(err)
	}
	subscription.Select(keys)
	subscription.UseSnapshots(h.Snapshots, r.GetApplication(), r.GetSnapshot())
	return subscription, nil
}

// kept returns a chunk as the API has it, with data that is not lent.
func (p *Chunk) kept() *v1.SnapshotChunk {
	own := p.proto()
	own.Data = bytes.Clone(p.Data)
	return own
}

// NewestSnapshot names the snapshots of an application that the node knows of.
func (h Handler) NewestSnapshot(ctx context.Context, req *connect.Request[v1.NewestSnapshotRequest]) (*connect.Response[v1.NewestSnapshotResponse], error) {
	if err := stream.CheckApplication(req.Msg.GetApplication()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	wait, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	line, stale, err := h.Snapshots.Line(wait, req.Msg.GetApplication())
	if err != nil {
		return nil, ToConnect(fmt.Errorf("the node has no word of snapshots from the cores: %w", err))
	}
	return connect.NewResponse(&v1.NewestSnapshotResponse{Snapshot: nth(line, 0).Proto(), Earlier: nth(line, 1).Proto(), Stale: stale || h.Stale()}), nil
}

// ReadSnapshot returns the rest of the chunk that holds an offset.
func (h Handler) ReadSnapshot(ctx context.Context, req *connect.Request[v1.ReadSnapshotRequest]) (*connect.Response[v1.ReadSnapshotResponse], error) {
	offset := req.Msg.GetOffset()
	s, err := SnapshotOf(req.Msg.GetSnapshot())
	if err == nil && (s.Index == 0 || offset >= uint64(max(s.Size, 1))) {
		err = errors.New("give a snapshot, and an offset below its size")
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	cursor, err := h.Snapshots.OpenChunks()
	if err != nil {
		return nil, ToConnect(err)
	}
	defer cursor.Close()
	wait, cancel := context.WithTimeout(ctx, chunkWait)
	defer cancel()
	chunk, _, err := readChunk(wait, cursor, s, int(offset/stream.ChunkBytes))
	if isA[*TrimmedError](err) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no such snapshot at index %d, or no longer; start again from the newest", s.Index))
	} else if err != nil {
		return nil, ToConnect(err)
	}
	chunk.Offset, chunk.Data = int64(offset), chunk.Data[offset%stream.ChunkBytes:]
	outletOf(ctx).hold(len(chunk.Data))
	return connect.NewResponse(&v1.ReadSnapshotResponse{SnapshotChunk: chunk.kept()}), nil
}

// OpenChunks returns a cursor, which takes chunks as it would any signed blocks.
func (r *Remote) OpenChunks() (Cursor, error) { return r.Open() }

// Line asks the nodes in turn, and prefers one that is in touch with the
// cores. It need not trust the answer: the chunks' signatures cover it. Each call begins
// at another node, so one that names a snapshot which nobody has holds up no reader.
func (r *Remote) Line(ctx context.Context, application string) ([]Snapshot, bool, error) {
	first := int((r.asked.Add(1) - 1) % uint32(len(r.nodes())))
	for round := 0; ; round++ {
		var best []Snapshot
		answered := false
		refusals := 0
		urls := r.nodes()
		for a := range r.askEach(ctx, slices.Concat(urls[first:], urls[:first]), application) {
			switch {
			case ctx.Err() != nil:
				return nil, false, ctx.Err()
			case r.Life.Err() != nil:
				return nil, false, ErrClosed
			case a.err == nil && !a.stale:
				return a.line, false, nil
			case a.err == nil && (!answered || nth(a.line, 0).Newer(nth(best, 0).Snapshot)):
				best, answered = a.line, true
			case AboutCredentials(a.err):
				if refusals++; refusals == len(urls) {
					return nil, false, fmt.Errorf("subscribe at %s: %w", a.url, a.err)
				}
			case a.err != nil && round == 0:
				r.Logger.Warn("cannot ask a node for its snapshot; still trying", "node", a.url, "error", a.err)
			}
		}
		if answered {
			return best, true, nil
		}
		_ = wake.After(ctx, stream.DeliveryDeadline/10) // the next round sees that ctx has ended
	}
}

// lineAnswer is what one node says of a line.
type lineAnswer struct {
	url   string
	line  []Snapshot
	stale bool
	err   error
}

// askEach yields the nodes' answers as they come. It asks the next node after each answer, or
// once it has lost patience. The one before is not given up, since its line may only be slow.
func (r *Remote) askEach(ctx context.Context, urls []string, application string) iter.Seq[lineAnswer] {
	return func(yield func(lineAnswer) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan lineAnswer, len(urls))
		for asked, answered := 0, 0; answered < len(urls); {
			var impatient <-chan time.Time
			if asked < len(urls) {
				a := lineAnswer{url: urls[asked]}
				go func() {
					a.line, a.stale, a.err = r.askLine(ctx, a.url, application)
					answers <- a
				}()
				asked, impatient = asked+1, time.After(r.leastPatience())
			}
			select {
			case a := <-answers:
				if answered++; !yield(a) {
					return
				}
			case <-impatient:
			}
		}
	}
}

func (r *Remote) askLine(ctx context.Context, url, application string) (line []Snapshot, stale bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*stream.DeliveryDeadline)
	defer cancel()
	defer context.AfterFunc(r.Life, cancel)()
	ctx, watch := newWatch(ctx, r.Credentials)
	answer, err := tidewaterv1connect.NewSubscribeServiceClient(r.HTTP, url, connect.WithReadMaxBytes(1<<10)).
		NewestSnapshot(ctx, connect.NewRequest(&v1.NewestSnapshotRequest{Application: application}))
	if err := cmp.Or(watch.checkRevoked(), err); err != nil {
		return nil, false, err
	}
	for _, p := range []*v1.Snapshot{answer.Msg.GetSnapshot(), answer.Msg.GetEarlier()} {
		s, err := SnapshotOf(p)
		if err != nil {
			return nil, false, err
		}
		if s.Index > 0 {
			s.Application = application // if it is another's, no core has signed such chunks
			line = append(line, s)
		}
	}
	return line, answer.Msg.GetStale(), nil
}
