package subscriptions

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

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
func (h Handler) open(ctx context.Context, r readRequest, signed bool) (*subscribe.Subscription, error) {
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
	subscription, err := subscribe.Open(h.places.For(rpc.Caller(ctx).Name, source), subscribe.Position{Index: r.GetFromIndex(), Epoch: r.GetEpoch(), Proof: r.GetProof()})
	if err != nil {
		return nil, subscribe.ToConnect(err)
	}
	subscription.Select(keys)
	subscription.UseSnapshots(h.Snapshots, r.GetApplication(), r.GetSnapshot())
	return subscription, nil
}
