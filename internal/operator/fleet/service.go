package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/operator/progress"
	"tidewater.example/tidewater/internal/server/rpc"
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
	state, _ := v.config.Facts()
	roster, hour := state.Roster, v.hour.all()
	v.mu.Lock()
	defer v.mu.Unlock()
	answer := &v1.FleetResponse{
		Roster: v.entries(roster), CoreSubscriptions: coreSubscriptions(v.awaited(state)), MissingCoreSeconds: map[string]float64{},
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
func (v *View) entries(roster facts.Roster) (list []*v1.RosterEntry) {
	all := v.unrecorded(roster)
	for receiver, m := range roster {
		if m.Generation > 0 {
			all[receiver] = max(all[receiver], m.Generation)
		}
		for subscription, g := range m.Subscriptions {
			key := keyOf(receiver, subscription)
			all[key] = max(all[key], g)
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
	if err := v.config.Decide(ctx, facts.Barrier{}); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	names, err := v.changes(r.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%w; nothing was changed", err))
	}
	spared, err := v.spareRunning(ctx, names)
	if err == nil {
		err = v.enrol(ctx, names, nil)
	}
	if err == nil {
		err = v.recordCensus(ctx, spared)
	}
	if err == nil {
		err = v.takeOperatorsWord(ctx, r.Msg)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	for _, name := range r.Msg.GetExpect() {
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

// changes returns the generations that a request comes to, or the first slip in a name.
func (v *View) changes(r *v1.ChangeRosterRequest) (generations, error) {
	roster := v.roster()
	v.mu.Lock()
	names := v.unrecorded(roster) // which may be retired too
	v.mu.Unlock()
	now := func(key string) facts.Generation { return max(roster.Of(key), names[key]) }
	for _, name := range r.GetExpect() {
		receiver, subscription, hasSlash := strings.Cut(name, "/")
		keys := []string{keyOf(receiver, ""), keyOf(receiver, subscription)}
		err := v.node.Credentials().CheckHolder(receiver, identity.Receiver)
		switch {
		case v.isCore(receiver) && hasSlash:
			keys, err = []string{keyOf(corePrefix+receiver, subscription)}, nil
		case v.isCore(receiver) && v.countRestores() > 0: // it only vouches
			continue
		}
		if hasSlash {
			err = cmp.Or(err, progress.CheckName(subscription))
		}
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			if !now(key).Expected() {
				names[key] = now(key) + 1
			}
		}
	}
	retire := func(key string) {
		if now(key).Expected() {
			names[key] = now(key) + 1
		}
	}
	receivers := map[string]bool{}
	for _, name := range r.GetRetire() {
		host, subscription, hasSlash := strings.Cut(name, "/")
		key := keyOf(host, subscription)
		if atCore := keyOf(corePrefix+host, subscription); hasSlash && now(atCore) != 0 {
			key = atCore
		}
		switch {
		case hasSlash && subscription == "":
			return nil, fmt.Errorf("%.130q lacks the name of a subscription", name)
		case now(key) == 0 && hasSlash && slices.Contains(v.cores.Load().Names, host): // a core of v0.4.0 keeps them to itself
		case now(key) == 0:
			return nil, fmt.Errorf("%.130q is not in the roster", name)
		default:
			receivers[key] = !hasSlash
			retire(key)
			for subscription := range roster[key].Subscriptions {
				retire(keyOf(key, subscription))
			}
		}
	}
	for key := range names {
		if receiver, _, _ := strings.Cut(key, "/"); receivers[receiver] {
			retire(key)
		}
	}
	return names, checkRoom(roster, names, r.GetExpect())
}

// checkRoom refuses to expect subscriptions that the roster would drop.
func checkRoom(roster facts.Roster, names generations, expect []string) error {
	added := map[string]map[string]bool{}
	for _, name := range expect {
		receiver, subscription, isSubscription := strings.Cut(name, "/")
		if receiver = identity.FoldName(receiver); isSubscription {
			if added[receiver] == nil {
				added[receiver] = map[string]bool{}
			}
			added[receiver][subscription] = true
		}
	}
	for receiver, all := range added {
		for subscription, g := range roster[receiver].Subscriptions {
			if max(g, names[keyOf(receiver, subscription)]).Expected() {
				all[subscription] = true
			}
		}
		if len(all) > facts.MaxSubscriptions {
			return tooManyNames(receiver)
		}
	}
	return nil
}

func tooManyNames(receiver string) error {
	return fmt.Errorf("%s would have over %d subscriptions: retire those that have gone", receiver, facts.MaxSubscriptions)
}
