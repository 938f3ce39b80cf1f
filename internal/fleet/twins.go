package fleet

// A machine that was copied runs a second process under its receiver's name, and maybe a second of each worker. Only the
// processes that are connected answer an await. So a worker that runs at both is shared, or one could hang unmissed.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/progress"
)

// watchTwins shares such workers, until ctx ends.
func (v *View) watchTwins(ctx context.Context) {
	for wake.After(ctx, pollEvery) == nil {
		roster := v.roster()
		names := v.namesAtDoubles(roster)
		if len(names) == 0 {
			continue
		}
		// A worker that moves from one process to the other seems to run at both for a while. So it takes two looks.
		before := v.findTwins(ctx, names)
		if len(before) == 0 || wake.After(ctx, progress.MissedAfter) != nil {
			continue
		}
		crews := map[string]metadata.Crew{}
		for key := range v.findTwins(ctx, names) {
			if crew := (metadata.Crew{Generation: roster.Of(key), Workers: 2}); before[key] && roster.Lacks(key, crew) {
				crews[key] = crew
			}
		}
		_ = v.recordCrews(ctx, crews) // the next round finds what did not get through
	}
}

// namesAtDoubles returns those of the workers that run unshared at a receiver which may have two processes.
func (v *View) namesAtDoubles(roster metadata.Roster) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	names := map[string]bool{}
	for src := range v.eachSource {
		if !src.live || !v.doubled(roster, src) {
			continue
		}
		m := roster[identity.FoldName(src.last.GetStatus().GetName())]
		for worker, p := range listed(src.last) {
			if name, _, _ := strings.Cut(worker, "/"); p.GetSubscribers() > 0 && m.Workers[worker] < 2 && len(names) < maxAwaits {
				names[name] = true
			}
		}
	}
	return slices.Collect(maps.Keys(names))
}

// findTwins returns the keys of the workers that several processes of one receiver say that they have running.
func (v *View) findTwins(ctx context.Context, names []string) map[string]bool {
	var tallies []*tally
	for _, name := range names {
		t, stop := v.startTally(ctx, current.Arrival{Name: name})
		defer stop()
		tallies = append(tallies, t)
	}
	_ = wake.After(ctx, graceForNo) // the caller looks at ctx
	twins := map[string]bool{}
	for _, t := range tallies {
		t.addTwins(twins)
	}
	return twins
}

func (t *tally) addTwins(twins map[string]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, d := range t.depots {
		seenAt := map[string]uint64{}
		for process, w := range d.processes {
			for _, id := range w.GetRunning() {
				if other, seen := seenAt[id]; seen && other != process {
					twins[keyOf(name, t.Name+"/"+id)] = true
				}
				seenAt[id] = process
			}
		}
	}
}
