package fleet

// A restore restarts every core, so none recalls which names read at it after the backup. The cores therefore
// deposit that part of the roster with each receiver, and one that outlives the restore hands it back.
// A name may have begun after the last deposit, so the cores' names are in doubt until an operator has vouched for them.

import (
	"context"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
)

// allCores is the member of the roster that says when the cores' names were last vouched for. It is
// added after a restore, before the first yes. So a restore that v0.4.0 has completed leaves no doubt.
const allCores = corePrefix

func doubtsCores(roster facts.Roster, restores uint64) bool {
	m, listed := roster[allCores]
	return listed && m.Vouched < restores
}

func (v *View) listAllCores(ctx context.Context) error {
	if _, listed := v.roster()[allCores]; listed || v.countRestores() == 0 {
		return nil
	}
	return v.enrol(ctx, nil, details{allCores: ""})
}

// vouchIssued has the cores agree that the roster has all receivers.
func (v *View) vouchIssued(ctx context.Context) error {
	if err := v.listAllCores(ctx); err != nil {
		return err
	}
	return v.config.Decide(ctx, facts.Vouch{Issued: true})
}

func (v *View) isCore(name string) bool {
	return slices.ContainsFunc(v.cores.Load().Names, func(core string) bool { return strings.EqualFold(core, name) })
}

// depositOf returns what a roster that is in no doubt has on the cores' subscriptions.
func (v *View) depositOf(roster facts.Roster) *v1.Deposit {
	deposit := &v1.Deposit{Rolls: map[string]*v1.Roll{}}
	for _, core := range v.cores.Load().Names {
		m := unmarked(roster[corePrefix+identity.FoldName(core)])
		for name, g := range m.Subscriptions {
			if g.Expected() {
				deposit.Rolls[keyOf(core, name)] = &v1.Roll{Generation: uint64(g), Workers: m.Workers[name], Posts: m.Posts[name]}
			}
		}
	}
	if proto.Size(deposit) > maxFrameBytes/4 {
		return &v1.Deposit{}
	}
	return deposit
}

// takeDeposit has the names in one enrolled. It needs the mutex.
func (v *View) takeDeposit(state facts.State, deposit *v1.Deposit) {
	for key, roll := range deposit.GetRolls() {
		core, name, _ := strings.Cut(key, "/")
		key, g := keyOf(corePrefix+core, name), facts.Generation(roll.GetGeneration())
		if v.isCore(core) && name != "" && validEntry(core, name) && g.Expected() && g < math.MaxUint32 && g >= v.inherited[key] {
			v.inherited[key] = g
			v.keepCrew(state, key, facts.Crew{Generation: g, Workers: roll.GetWorkers(), Posts: roll.GetPosts()})
		}
	}
}
