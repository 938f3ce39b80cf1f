package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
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
	state, _ := v.config.Metadata()
	roster, hour := state.Roster, v.hour.all()
	v.mu.Lock()
	defer v.mu.Unlock()
	answer := &v1.FleetResponse{
		Roster: v.entries(roster), CoreSubscriptions: coreSubscriptions(awaited(roster)), MissingCoreSeconds: map[string]float64{},
		History: []*v1.LagSample{v.openSample(roster)}, Hour: hour, NowMs: time.Now().UnixMilli(),
		UnheardSinceRestore: unheardSinceRestore(roster, v.countRestores()),
	}
	for _, sample := range hour.GetSamples() {
		if sample.GetCore() == v.name && sample.GetFromSeconds() < v.sampleFrom {
			answer.History = append(answer.History, sample)
		}
	}
	for _, holder := range v.ending() {
		if holder.Role == identity.Receiver && holder.Expired() {
			answer.Expired = append(answer.Expired, identity.FoldName(holder.Name))
		}
	}
	for core := range v.contacts {
		if since := v.missingSince(roster, core); since != 0 {
			answer.MissingCoreSeconds[core] = ageOf(since)
		}
	}
	for src := range v.eachSource {
		answer.Sightings = append(answer.Sightings, &v1.Sighting{
			Status: src.last.GetStatus(), Process: src.last.GetProcess(), UptimeSeconds: src.last.GetUptimeSeconds(), Neighbors: src.last.GetNeighbors(), Room: src.last.GetRoom(),
			AgeSeconds: time.Since(src.heardAt).Seconds(), Live: src.live, Host: src.host, RecentLagSeconds: src.recentLag(),
		})
	}
	return connect.NewResponse(answer), nil
}

func ageOf(unixSeconds int64) float64 { return max(time.Since(time.Unix(unixSeconds, 0)).Seconds(), 0) }

// entries lists the roster, with what this core has yet to put into it. It needs the mutex.
func (v *View) entries(roster metadata.Roster) (list []*v1.RosterEntry) {
	all := v.unrecorded(roster)
	for receiver, m := range roster {
		if m.Generation > 0 {
			all[receiver] = max(all[receiver], m.Generation)
		}
		declared := m.Declared()
		for worker, g := range m.Subscriptions {
			key := keyOf(receiver, worker)
			if !g.Expected() || slices.Contains(declared, worker) {
				all[key] = max(all[key], g)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if isAtCore(key) { // its own status shows them
			continue
		}
		entry := entryOf(key, all[key])
		if heard := v.lastHeard(roster, key); heard != 0 {
			entry.AgeSeconds = new(ageOf(heard))
			entry.NowhereElse = roster[key].Generation.Expected() && !v.reportsElsewhere(roster, key)
		}
		list = append(list, entry)
	}
	return list
}

// ChangeRoster expects and retires names, and answers once the cores have agreed.
func (v *View) ChangeRoster(ctx context.Context, r *connect.Request[v1.ChangeRosterRequest]) (*connect.Response[v1.ChangeRosterResponse], error) {
	if err := v.config.Decide(ctx, metadata.Barrier{}); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	v.keepRetirements(r.Msg)
	names, err := v.changes(r.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%w; nothing was changed", err))
	}
	err = v.spareRunning(ctx, names)
	if err == nil {
		err = v.enrol(ctx, names, nil)
	}
	if err == nil {
		err = v.takeOperatorsWord(ctx, r.Msg)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	for _, name := range slices.Concat(r.Msg.GetExpect(), r.Msg.GetRetire()) {
		receiver, subscription, hasSlash := strings.Cut(name, "/")
		if key, roster := keyOf(receiver, subscription), v.roster(); hasSlash && roster.Of(key)+roster.Of(keyOf(corePrefix+receiver, subscription)) == 0 { // another name took the last place meanwhile
			return nil, connect.NewError(connect.CodeResourceExhausted, tooManyNames(receiver))
		}
	}
	v.node.Logger().Info("changed the roster", "by", rpc.Caller(ctx).Name, "expect", len(r.Msg.GetExpect()), "retire", len(r.Msg.GetRetire()))
	return connect.NewResponse(&v1.ChangeRosterResponse{Expected: expectedReceivers(v.roster())}), nil
}

// takeOperatorsWord records what a request vouches for, once its names are enrolled.
func (v *View) takeOperatorsWord(ctx context.Context, r *v1.ChangeRosterRequest) error {
	if r.GetIssued() {
		return v.vouchIssued(ctx)
	}
	if slices.ContainsFunc(r.GetExpect(), v.isCore) {
		if err := v.listAllCores(ctx); err != nil {
			return err
		}
	}
	roster, restores := v.roster(), v.countRestores()
	var receivers []string
	for _, name := range r.GetExpect() {
		if name = identity.FoldName(name); v.isCore(name) {
			name = allCores
		}
		if m, isReceiver := roster[name]; isReceiver && m.Vouched < restores {
			receivers = append(receivers, name)
		}
	}
	return v.vouch(ctx, receivers)
}
