package fleet

// A restore takes the roster back, and await must know that it has regained all: every receiver, and every worker
// at a receiver or a core. So the roster has who has vouched for those since. A receiver that has outlived the
// restore does so for itself. For the cores, which all restart, only an operator can.

import (
	"context"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

// allCores is the member of the roster that says when the cores' names were last vouched for. It is
// added after a restore, before the first yes. So a restore that v0.4.0 has completed leaves no doubt.
const allCores = corePrefix

func doubtsCores(roster metadata.Roster, restores uint64) bool {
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
	return v.config.Decide(ctx, metadata.Vouch{Issued: true})
}

// keepRetirements takes the retired receivers out of the authority's list, once the roster is known to be whole. Until then a retirement
// may be the backup's, and undone since.
func (v *View) keepRetirements(r *v1.ChangeRosterRequest) {
	state, _ := v.config.Metadata()
	if r.GetIssued() && state.RosterVouched >= v.countRestores() {
		r.Expect = slices.DeleteFunc(r.Expect, func(name string) bool { return state.Roster[keyOf(name, "")].Generation != 0 })
	}
}

func (v *View) isCore(name string) bool {
	return slices.ContainsFunc(v.cores.Load().Names, func(core string) bool { return strings.EqualFold(core, name) })
}

// complete returns the receivers that recall all their workers, and are yet to vouch for them. It needs the mutex.
func (v *View) complete(roster metadata.Roster) (receivers []string) {
	for receiver, sources := range v.sources {
		src := sources[len(sources)-1]
		if src.live && src.last.GetComplete() && roster[receiver].Vouched < v.restores {
			receivers = append(receivers, receiver)
		}
	}
	return receivers
}

// vouch has the cores agree that the roster has all workers of some receivers.
func (v *View) vouch(ctx context.Context, receivers []string) error {
	for some := range slices.Chunk(receivers, namesPerMetaChange) {
		err := v.config.Decide(ctx, metadata.Vouch{Receivers: some})
		if err != nil {
			return err
		}
	}
	return nil
}
