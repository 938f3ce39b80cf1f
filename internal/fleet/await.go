package fleet

// The core that is called asks every core, which asks each of its receivers once. A receiver answers at once, and again
// when its subscription has applied the index. So nothing is sent while all wait, or while nobody does.
//
// A yes is true, since it rests on three things and no clock. Which depots count, and which workers they have, comes
// from the roster after a read index, so no core that was away can forget one. Each of those depots has answered during
// this call, for exactly those workers, so silence is a no. And each answer is a position, which counts only if the
// cluster's history has it. See verdict.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// These bound the wait for the first word of all that are asked: before a yes, and before any other answer.
	graceForYes = stream.DeliveryDeadline / 16
	graceForNo  = stream.DeliveryDeadline / 2
	// maxAwaits bounds the calls at one core, and so the questions at a receiver.
	maxAwaits = 128
	// maxStandingsBytes bounds what a core passes on at once. That may be an answer of each receiver.
	maxStandingsBytes = 16 * transport.MaxFrameBytes
)

func (v *View) mountAwait() {
	small := connect.WithReadMaxBytes(1 << 10)
	path, handler := tidewaterv1connect.NewAwaitServiceHandler(v, rpc.StrictJSON(), small)
	v.node.Mount(path, handler, rpc.Access{Roles: identity.Roles(), MaxCalls: maxAwaits})
	path, handler = tidewaterv1connect.NewStandingServiceHandler(v, rpc.StrictJSON(), small)
	callers := []identity.Role{identity.Core, identity.Operator}
	v.node.Mount(path, handler, rpc.Access{Roles: callers, MaxCalls: 2 * maxAwaits * record.MaxCores})
}

// Await implements its service.
func (v *View) Await(
	ctx context.Context, r *connect.Request[v1.AwaitRequest],
) (*connect.Response[v1.AwaitResponse], error) {
	a := current.Arrival{
		Index: r.Msg.GetIndex(), Epoch: r.Msg.GetEpoch(), Name: r.Msg.GetName(), Zone: r.Msg.GetZone(),
		Declared: r.Msg.GetDeclared(), Timeout: time.Duration(r.Msg.GetTimeoutMs()) * time.Millisecond,
	}
	if err := a.Check(); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	t, stop := v.startTally(ctx, a)
	defer stop()
	answer, err := v.await(ctx, t)
	switch {
	case errors.Is(err, current.ErrRosterIncomplete):
		return nil, connect.NewError(connect.CodeAborted, err)
	case err != nil:
		return nil, subscribe.ToConnect(err)
	case answer.GetExpected() == 0:
		return nil, connect.NewError(connect.CodeNotFound, a.NotExpected())
	}
	return connect.NewResponse(answer), nil
}

func (v *View) await(ctx context.Context, t *tally) (*v1.AwaitResponse, error) {
	began := time.Now()
	committed, err := v.readIndex(ctx)
	if err == nil {
		err = v.enrolInherited(ctx)
	}
	for err == nil {
		state, changed := v.config.Metadata()
		epoch, branch := v.config.Lineage()
		lineage := history.Lineage{Epoch: epoch, Branch: branch}
		if err := lineage.ProveCommand(t.Index, t.Epoch, v.config.RestoredBefore()); err != nil {
			return nil, err
		}
		restores := v.countRestores()
		answer, heardAll := t.judge(awaited(state.Roster), restores, epoch, branch)
		mayLackDepots := answer.GetApplied() && state.RosterVouched < restores
		wait := t.answerAfter(answer, heardAll, state.Roster) - time.Since(began)
		if mayLackDepots {
			wait = t.Timeout - time.Since(began)
		}
		if wait <= 0 && mayLackDepots {
			return nil, current.ErrRosterIncomplete
		}
		if wait <= 0 && answer.GetApplied() {
			return answer, v.confirm(ctx, t.Index, committed)
		}
		if wait <= 0 {
			return answer, nil
		}
		select {
		case <-t.news:
		case <-changed:
		case <-time.After(wait):
		case <-ctx.Done():
		}
		err = wake.After(ctx, answerEvery)
	}
	return nil, err
}

// answerAfter returns how long after the call's start an answer may be given.
func (t *tally) answerAfter(answer *v1.AwaitResponse, heardAll bool, roster metadata.Roster) time.Duration {
	var after time.Duration
	if len(answer.GetStragglers()) > 0 {
		after = t.Timeout
	}
	switch {
	case heardAll:
		return after
	case answer.GetApplied() && !t.awaitsCore(roster):
		return graceForYes
	}
	return max(after, graceForNo)
}

func (v *View) readIndex(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	at, err := v.config.ReadIndex(ctx)
	return at.Index, err
}

// confirm comes before a yes. The command must exist.
func (v *View) confirm(ctx context.Context, index, committed uint64) (err error) {
	if committed < index {
		committed, err = v.readIndex(ctx)
	}
	if committed < index {
		return cmp.Or(err, fmt.Errorf("the applications say that they have applied %d, but the log ends at %d", index, committed))
	}
	return nil
}

// startTally asks all cores, until stop is called.
func (v *View) startTally(ctx context.Context, a current.Arrival) (t *tally, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	request := &v1.StandingsRequest{Index: a.Index, Name: a.Name, Zone: a.Zone}
	t = newTally(a)
	var asking sync.WaitGroup
	own := t.addCore(v.name)
	asking.Go(func() { _ = v.inquire(ctx, request, own.take) }) // only ctx ends it
	cores := v.cores.Load()
	for i, name := range cores.Names {
		if identity.FoldName(name) != v.name {
			core := t.addCore(identity.FoldName(name))
			asking.Go(func() { v.inquireAt(ctx, cores.Addresses[i], request, core) })
		}
	}
	return t, func() {
		cancel()
		asking.Wait()
	}
}

// inquireAt is inquire at another core. It begins anew after each failure.
func (v *View) inquireAt(ctx context.Context, address string, request *v1.StandingsRequest, core *informant) {
	service := tidewaterv1connect.NewStandingServiceClient(v.coreClient, "https://"+address,
		connect.WithReadMaxBytes(maxStandingsBytes), connect.WithAcceptCompression("gzip", nil, nil))
	backoff := retry.New(pollEvery/32, pollEvery/4)
	for ctx.Err() == nil {
		call, err := service.Standings(ctx, connect.NewRequest(request))
		if err == nil {
			for call.Receive() {
				_ = core.take(call.Msg().GetStandings()) // it never fails
			}
			_ = call.Close() // it has ended
		}
		core.fail()
		_ = backoff.Wait(ctx) // the loop looks at ctx
	}
}
