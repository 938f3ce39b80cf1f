package fleet

// A depot at which a name runs never stops counting. So a core asks before it retires one. If a worker
// still runs, the name moves to its next expected generation instead, which only clears its record.
// A worker that reads at a standby while its own node is away could not be declared again, so its retirement is refused.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/node/progress"
)

// askFor is how long a retirement waits for workers to fall silent. It outlasts the longest pause between two calls.
const askFor = progress.MissedAfter + pollEvery/4

// spareRunning changes the retirements of names that run into new generations.
func (v *View) spareRunning(ctx context.Context, changes generations) error {
	depots, roster := map[string][]string{}, v.roster()
	for key, g := range changes {
		depot, name, _ := strings.Cut(key, "/")
		if name == "" || metadata.IsStray(name) || !g.Retired() || !roster.Of(key).Expected() {
			continue
		}
		name, _, hasID := strings.Cut(strings.TrimPrefix(name, coreMark), "/")
		if !hasID {
			depots[name] = append(depots[name], depot)
		} else if _, asked := depots[name]; !asked { // Only its guests are of interest.
			depots[name] = nil
		}
	}
	for names := range slices.Chunk(slices.Collect(maps.Keys(depots)), maxAwaits) {
		if err := v.spareSome(ctx, changes, names, depots); err != nil {
			return err
		}
	}
	return nil
}

// spareSome asks about some names at once.
func (v *View) spareSome(ctx context.Context, changes generations, names []string, depots map[string][]string) error {
	var tallies []*tally
	for _, name := range names {
		t, stop := v.startTally(ctx, current.Arrival{Name: name})
		defer stop()
		tallies = append(tallies, t)
	}
	began := time.Now()
	for _, t := range tallies {
		running, err := v.askWhoRuns(ctx, t, depots[t.Name], began)
		if err == nil {
			err = t.checkGuests(ctx, changes, began)
		}
		if err != nil {
			return err
		}
		for _, depot := range running {
			changes[keyOf(depot, t.Name)]++
			if changes[depot].Retired() {
				delete(changes, depot)
			}
		}
	}
	return nil
}

// askWhoRuns returns those of some depots at which a worker runs.
func (v *View) askWhoRuns(ctx context.Context, t *tally, depots []string, began time.Time) ([]string, error) {
	for {
		running, unheard, heardCores := t.running(v.roster(), depots)
		stopped := len(running) == 0 && (heardCores || time.Since(began) >= graceForNo)
		switch over := time.Since(began) >= askFor; {
		case unheard == "" && (stopped || over):
			return running, nil
		case over:
			return nil, fmt.Errorf("%s has not answered, and is not yet known to be down; nothing was changed", unheard)
		}
		if err := wake.After(ctx, lookOften); err != nil {
			return nil, err
		}
	}
}

// running also returns a depot that should have answered, or "".
func (t *tally) running(roster metadata.Roster, depots []string) (running []string, unheard string, heardCores bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range depots {
		d := t.depots[name]
		if !d.hasAnswered() && t.seemsUp(roster, name) {
			unheard = strings.TrimPrefix(name, corePrefix)
		}
		if d.runs() {
			running = append(running, name)
		}
	}
	return running, unheard, t.heardAllCores()
}

// seemsUp reports whether the roster has a depot at a core that is not missing. It needs the mutex.
func (t *tally) seemsUp(roster metadata.Roster, depot string) bool {
	at, isCore := strings.CutPrefix(depot, corePrefix)
	if !isCore {
		at = roster[depot].ReportsTo
	}
	return roster[at].Heard == 0 && slices.ContainsFunc(t.cores, func(core *informant) bool { return core.name == at })
}

// checkGuests fails if some changes retire a worker that reads at a standby, while its own node does not answer.
func (t *tally) checkGuests(ctx context.Context, changes generations, began time.Time) error {
	for {
		guest, standby, heardAll := t.findGuest(changes)
		switch waited := time.Since(began); {
		case guest == "" && (heardAll || waited >= graceForNo):
			return nil
		case guest != "" && waited >= askFor:
			return fmt.Errorf("%s still reads at %s: stop it, or restart it with another first address; nothing was changed", guest, standby)
		}
		if err := wake.After(ctx, lookOften); err != nil {
			return err
		}
	}
}

// findGuest returns such a worker, or "", and whether all that were asked have answered.
func (t *tally) findGuest(changes generations) (guest, standby string, heardAll bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heardAll = t.heardAllCores()
	for name, d := range t.depots {
		for _, w := range d.processes {
			heardAll = heardAll && w.GetAnswered()
			for _, key := range w.GetGuests() {
				node, worker, _ := strings.Cut(key, "/")
				for _, own := range []string{node, corePrefix + node} {
					if worker != "" && changes[keyOf(own, worker)].Retired() && !t.depots[own].isHeard() {
						guest, standby = key, strings.TrimPrefix(name, corePrefix)
					}
				}
			}
		}
	}
	return guest, standby, heardAll
}
