package fleet

// A name that runs never leaves the roster. So a core asks before it retires one. If workers still run, the name
// moves to its next expected generation instead, which clears its holder and its count in one change.

import (
	"context"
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
			for depot, workers := range v.askWhoRuns(ctx, t, depots[t.Name], began) {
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
	return spared, ctx.Err()
}

// askWhoRuns returns the number of workers at each of some depots that has any.
func (v *View) askWhoRuns(ctx context.Context, t *tally, depots []string, began time.Time) map[string]uint32 {
	for {
		running, sure := t.running(v.roster(), depots, time.Since(began) >= graceForNo)
		if sure || time.Since(began) >= askFor || wake.After(ctx, lookOften) != nil {
			return running
		}
	}
}

// running is not sure while a worker may yet show life, or a depot that is not known to be down has not answered.
func (t *tally) running(roster facts.Roster, depots []string, hadTime bool) (running map[string]uint32, sure bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	running, sure = map[string]uint32{}, hadTime || t.heardAllCores()
	for _, name := range depots {
		d := t.depots[name]
		if !d.hasAnswered() {
			sure = sure && roster[name].ReportsTo == "" && !isAtCore(name)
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
	return running, sure
}
