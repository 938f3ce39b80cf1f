package fleet

// A name that runs never leaves the roster. So a core asks before it retires one. If workers still run, the name
// moves to its next expected generation instead, which clears its holder and its count in one change.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/operator/progress"
)

// askFor is how long a retirement waits for signs of life. It outlasts a worker's longest pause between two calls.
const askFor = progress.MissedAfter + pollEvery/2

// spareRunning changes retirements of what runs into new generations, and returns how many workers those begin with.
func (v *View) spareRunning(ctx context.Context, names generations) (census, error) {
	depots := map[string][]string{}
	for key, g := range names {
		if depot, name, isSubscription := strings.Cut(key, "/"); isSubscription && g.Retired() {
			depots[name] = append(depots[name], depot)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	spared := census{crews: map[string]facts.Crew{}}
	for some := range slices.Chunk(slices.Collect(maps.Keys(depots)), maxAwaits) {
		var tallies []*tally
		var stops []func()
		for _, name := range some {
			t, stop := v.startTally(ctx, current.Arrival{Name: name})
			tallies, stops = append(tallies, t), append(stops, stop)
		}
		began := time.Now()
		for i, t := range tallies {
			running, err := v.askWhoRuns(ctx, t, depots[t.Name], began)
			if err != nil {
				return census{}, err
			}
			for depot, workers := range running {
				key := keyOf(depot, t.Name)
				names[key]++
				spared.crews[key] = facts.Crew{Generation: names[key], Workers: min(workers, progress.MaxWorkers)}
				if names[depot].Retired() {
					delete(names, depot)
				}
			}
			stops[i]()
		}
	}
	return spared, nil
}

// askWhoRuns returns the number of workers at each of some depots that has any.
func (v *View) askWhoRuns(ctx context.Context, t *tally, depots []string, began time.Time) (map[string]uint32, error) {
	for {
		running, unheard, sure := t.running(v.roster(), depots, time.Since(began) >= graceForNo)
		switch over := time.Since(began) >= askFor; {
		case unheard == "" && (sure || over):
			return running, nil
		case over:
			return nil, fmt.Errorf("%s has not answered, and is not yet known to be down; nothing was changed", unheard)
		}
		if err := wake.After(ctx, lookOften); err != nil {
			return nil, err
		}
	}
}

// running is not sure while a worker may yet show life. unheard is a depot that should have answered, or "".
func (t *tally) running(roster facts.Roster, depots []string, hadTime bool) (running map[string]uint32, unheard string, sure bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	running, sure = map[string]uint32{}, hadTime || t.heardAllCores()
	for _, name := range depots {
		d := t.depots[name]
		if !d.hasAnswered() && t.seemsUp(roster, name) {
			unheard = strings.TrimPrefix(name, corePrefix)
		}
		if d == nil {
			continue
		}
		for _, w := range d.processes {
			sure = sure && w.GetAnswered() && !w.GetUnsure()
		}
		if d.running > 0 {
			running[name] = d.running
		}
	}
	return running, unheard, sure
}

// seemsUp reports whether the roster has a depot at a core that is not missing. It needs the mutex.
func (t *tally) seemsUp(roster facts.Roster, depot string) bool {
	at, isCore := strings.CutPrefix(depot, corePrefix)
	if !isCore {
		at = roster[depot].ReportsTo
	}
	return roster[at].Heard == 0 && slices.ContainsFunc(t.cores, func(core *informant) bool { return core.name == at })
}
