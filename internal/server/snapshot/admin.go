package snapshot

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// adminService is SnapshotAdminService.
type adminService struct{ keeper *Keeper }

func (v adminService) WithdrawSnapshot(ctx context.Context, r *connect.Request[v1.WithdrawSnapshotRequest]) (*connect.Response[v1.WithdrawSnapshotResponse], error) {
	name := r.Msg.GetApplication()
	return changeLine[v1.WithdrawSnapshotResponse](ctx, v.keeper, name, metadata.Withdraw{Application: name, Index: r.Msg.GetIndex()})
}

func (v adminService) RetireLine(ctx context.Context, r *connect.Request[v1.RetireLineRequest]) (*connect.Response[v1.RetireLineResponse], error) {
	name := r.Msg.GetApplication()
	return changeLine[v1.RetireLineResponse](ctx, v.keeper, name, metadata.Retire{Application: name})
}

func (v adminService) NameLine(ctx context.Context, r *connect.Request[v1.NameLineRequest]) (*connect.Response[v1.NameLineResponse], error) {
	name := r.Msg.GetApplication()
	if err := checkRight(ctx, name); err != nil { // To name a line publishes its snapshots under that name.
		return nil, toConnect(err)
	}
	return changeLine[v1.NameLineResponse](ctx, v.keeper, name, metadata.Name{Application: name})
}

// decideAsSeen has an operator's metadata change judged by the lines as they are during the call, and by no later ones.
func decideAsSeen[M metadata.Change](ctx context.Context, k *Keeper, m M) error {
	ctx, cancel := k.Tasks.WithTimeout(ctx, patience, errUndecided)
	defer cancel()
	for ctx.Err() == nil {
		err := k.decide(ctx, metadata.AsSeen[M]{LinesChangedIn: k.state().LinesChangedIn, Change: m})
		if refused, ok := errors.AsType[*metadata.RefusedError](err); !ok || refused.Refusal != metadata.Overtaken {
			return err
		}
	}
	return context.Cause(ctx)
}

func changeLine[Response any, M metadata.Change](ctx context.Context, k *Keeper, application string, m M) (*connect.Response[Response], error) {
	if err := stream.CheckApplication(application); err != nil {
		return nil, toConnect(fmt.Errorf("%w: %w", publish.ErrInvalid, err))
	}
	if err := k.decideNow(ctx, func() error { return decideAsSeen(ctx, k, m) }); err != nil {
		return nil, toConnect(k.explain(err, stream.Snapshot{}))
	}
	return connect.NewResponse(new(Response)), nil
}
