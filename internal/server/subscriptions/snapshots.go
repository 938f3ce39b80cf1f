package subscriptions

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// chunkWait is how long ReadSnapshot waits for a chunk.
const chunkWait = 15 * stream.DeliveryDeadline

// chunks is the Source of snapshots' chunks.
type chunks struct{ subscribe.Snapshots }

func (p chunks) Open() (subscribe.Cursor, error) { return p.OpenChunks() }

// keptChunk returns a chunk as the API has it, with data that is not lent.
func keptChunk(p *subscribe.Chunk) *v1.SnapshotChunk {
	own := chunkProto(p)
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
		return nil, subscribe.ToConnect(fmt.Errorf("the node has no word of snapshots from the cores: %w", err))
	}
	return connect.NewResponse(&v1.NewestSnapshotResponse{Snapshot: nth(line, 0).Proto(), Earlier: nth(line, 1).Proto(), Stale: stale || h.Stale()}), nil
}

// ReadSnapshot returns the rest of the chunk that holds an offset.
func (h Handler) ReadSnapshot(ctx context.Context, req *connect.Request[v1.ReadSnapshotRequest]) (*connect.Response[v1.ReadSnapshotResponse], error) {
	offset := req.Msg.GetOffset()
	s, err := subscribe.SnapshotOf(req.Msg.GetSnapshot())
	if err == nil && (s.Index == 0 || offset >= uint64(max(s.Size, 1))) {
		err = errors.New("give a snapshot, and an offset below its size")
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	cursor, err := h.Snapshots.OpenChunks()
	if err != nil {
		return nil, subscribe.ToConnect(err)
	}
	defer cursor.Close()
	wait, cancel := context.WithTimeout(ctx, chunkWait)
	defer cancel()
	chunk, _, err := subscribe.ReadChunk(wait, cursor, s, int(offset/stream.ChunkBytes))
	if _, trimmed := errors.AsType[*subscribe.TrimmedError](err); trimmed {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no such snapshot at index %d, or no longer; start again from the newest", s.Index))
	} else if err != nil {
		return nil, subscribe.ToConnect(err)
	}
	chunk.Offset, chunk.Data = int64(offset), chunk.Data[offset%stream.ChunkBytes:]
	return connect.NewResponse(&v1.ReadSnapshotResponse{SnapshotChunk: keptChunk(chunk)}), nil
}

func chunkProto(p *subscribe.Chunk) *v1.SnapshotChunk {
	return &v1.SnapshotChunk{Snapshot: p.Proto(), Offset: uint64(p.Offset), Data: p.Data}
}

// nth returns a line's snapshot at a place, or the zero one.
func nth(line []subscribe.Snapshot, place int) subscribe.Snapshot {
	if place < len(line) {
		return line[place]
	}
	return subscribe.Snapshot{}
}
