package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/rpc"
	"tidewater.example/tidewater/internal/transport"
)

// maxCalls is low, since an answer costs a core some milliseconds.
const maxCalls = 8

func (v *View) mount() {
	path, handler := tidewaterv1connect.NewFleetServiceHandler(v, rpc.StrictJSON(), connect.WithReadMaxBytes(1<<10))
	v.node.Mount(path, handler, rpc.Access{Roles: identity.Roles(), MaxCalls: maxCalls})
	path, handler = tidewaterv1connect.NewRosterServiceHandler(v, rpc.StrictJSON(), connect.WithReadMaxBytes(transport.MaxFrameBytes))
	v.node.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxCalls})
}

// Fleet returns all that the core knows of the receivers.
func (v *View) Fleet(context.Context, *connect.Request[v1.FleetRequest]) (*connect.Response[v1.FleetResponse], error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	answer := &v1.FleetResponse{Roster: v.roster.since(0), History: append([]*v1.LagSample{v.openSample()}, v.history...)}
	for src := range v.eachSource {
		answer.Sightings = append(answer.Sightings, &v1.Sighting{
			Status: src.last.GetStatus(), Process: src.last.GetProcess(), UptimeSeconds: src.last.GetUptimeSeconds(), Neighbors: src.last.GetNeighbors(),
			AgeSeconds: time.Since(src.heardAt).Seconds(), Live: src.live, Host: src.host, RecentLagSeconds: src.recentLag(),
		})
	}
	return connect.NewResponse(answer), nil
}

// ChangeRoster expects and retires names, and answers once the roster is on disk.
func (v *View) ChangeRoster(ctx context.Context, r *connect.Request[v1.ChangeRosterRequest]) (*connect.Response[v1.ChangeRosterResponse], error) {
	expected, err := v.change(r.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%w; nothing was changed", err))
	}
	if err := v.save(); err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	v.node.Logger().Info("changed the roster", "by", rpc.Caller(ctx).Name, "expect", len(r.Msg.GetExpect()), "retire", len(r.Msg.GetRetire()))
	return connect.NewResponse(&v1.ChangeRosterResponse{Expected: expected}), nil
}

func (v *View) change(r *v1.ChangeRosterRequest) (expected uint32, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, name := range r.GetExpect() {
		if err := v.node.Credentials().CheckHolder(name, identity.Receiver); err != nil {
			return 0, err
		}
	}
	for _, name := range r.GetRetire() {
		if err := v.checkRetirement(name); err != nil {
			return 0, fmt.Errorf("%.130q %w", name, err)
		}
	}
	for _, name := range r.GetExpect() {
		v.roster.expect(name, "")
	}
	for _, name := range r.GetRetire() {
		host, subscription, _ := strings.Cut(name, "/")
		if v.roster.retire(host, subscription); host == v.node.Name() {
			v.config.Progress.Forget(subscription)
		}
	}
	return v.roster.expectedReceivers(), nil
}

// checkRetirement catches a slip in a name. Subscriptions on cores are in no roster.
func (v *View) checkRetirement(name string) error {
	host, subscription, hasSlash := strings.Cut(name, "/")
	switch {
	case hasSlash && subscription == "":
		return errors.New("lacks the name of a subscription")
	case hasSlash && slices.Contains(v.node.Credentials().CoreNames(), host):
	case v.roster.of(host)[subscription].generation == 0:
		return errors.New("is not in the roster")
	}
	return nil
}
