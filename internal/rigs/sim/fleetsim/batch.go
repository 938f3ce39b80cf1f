package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// gcPercent spends memory, of which small fleets need little, to save processor time.
const gcPercent = 800

// inParallel does n jobs, as many at once as there are processors, and returns
// their results in order. It passes each to report as it ends, one at a time.
func inParallel[R any](n int, job func(i int) (R, error), report func(R)) ([]R, error) {
	debug.SetGCPercent(gcPercent)
	var group errgroup.Group
	var reporting sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	results := make([]R, n)
	for i := range n {
		group.Go(func() (err error) {
			if results[i], err = job(i); err == nil {
				reporting.Lock()
				defer reporting.Unlock()
				report(results[i])
			}
			return err
		})
	}
	return results, group.Wait()
}

// runSweep runs the points of the overload sweep whose names contain --only.
func (c *command) runSweep() error {
	points := slices.DeleteFunc(fleet.Sweep(cmp.Or(c.Receivers, 30), c.Rate, cmp.Or(c.Seed, 1)), func(o fleet.Overload) bool {
		return !strings.Contains(o.Name(), c.Only)
	})
	options, err := c.options()
	if err != nil {
		return err
	}
	if len(points) == 0 {
		return fmt.Errorf("no point of the sweep has %q in its name", c.Only)
	}
	recoveries, err := inParallel(len(points), func(i int) (*fleet.Recovery, error) { return points[i].Run(options) },
		func(r *fleet.Recovery) { fmt.Println(r) })
	if err != nil {
		return err
	}
	summarizeSweep(recoveries)
	faults := map[string]int{}
	for _, r := range recoveries {
		faults[r.Fault()]++
	}
	good := faults[""]
	delete(faults, "")
	fmt.Printf("%d of %d points keep every bound; the others: %v\n", good, len(points), faults)
	if c.Chart != "" {
		if err := os.WriteFile(c.Chart, chart(recoveries), 0o644); err != nil { //nolint:gosec // a picture for anybody to read
			return err
		}
	}
	if good < len(points) {
		return errBroken
	}
	return nil
}

// summarizeSweep counts, for each load, the points that recover at all and in time.
func summarizeSweep(recoveries []*fleet.Recovery) {
	byLoad := map[float64]struct{ points, recovered, inTime int }{}
	for _, r := range recoveries {
		count := byLoad[r.Load]
		if count.points++; r.Recovered {
			count.recovered++
		}
		if r.InTime() {
			count.inTime++
		}
		byLoad[r.Load] = count
	}
	for _, load := range slices.Sorted(maps.Keys(byLoad)) {
		count := byLoad[load]
		fmt.Printf("at %.0f%%: %d of %d points recover, %d within 1.5 times the least time plus 2 s\n", 100*load, count.recovered, count.points, count.inTime)
	}
}
