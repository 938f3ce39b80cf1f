package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/lab/scenario"
	"tidewater.example/tidewater/internal/sim/fleet"
)

// inParallel does n jobs, as many at once as there are processors, and returns
// their results in order. It passes each to report as it ends, one at a time.
func inParallel[R any](n int, job func(i int) (R, error), report func(R)) ([]R, error) {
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

// runDraws runs many wide draws, each up to its first violation.
func (c *command) runDraws() error {
	began, late := time.Now(), 0
	results, err := inParallel(c.Draws, func(i int) (*fleet.Result, error) {
		text, options := fleet.Wide(max(c.Wide, 1) + int64(i))
		s, err := scenario.Parse([]byte(text))
		if err != nil {
			return nil, err
		}
		options.FailFast = true
		return fleet.Run(s, options)
	}, func(r *fleet.Result) {
		if len(r.Violations) > 0 {
			late++
			fmt.Printf("%s, %d receivers: %s\n", r.Scenario, r.Receivers, r.Violations[0])
		}
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d of %d draws broke a promise, in %v\n", late, c.Draws, time.Since(began).Round(time.Second))
	if held := slices.DeleteFunc(results, func(r *fleet.Result) bool { return len(r.Violations) > 0 }); len(held) > 0 {
		summarize(held, "p99 ms", func(r *fleet.Result) float64 { return r.Delivery.P99 })
		summarize(held, "max ms", func(r *fleet.Result) float64 { return r.Delivery.Max })
		summarize(held, "copies", func(r *fleet.Result) float64 { return r.Copies })
		summarize(held, "depth", func(r *fleet.Result) float64 { return float64(r.Depth) })
		summarize(held, "switches", func(r *fleet.Result) float64 { return r.SwitchesPerNodeMin })
	}
	if late > 0 {
		return errBroken
	}
	return nil
}

func summarize(results []*fleet.Result, name string, figure func(*fleet.Result) float64) {
	slices.SortStableFunc(results, func(a, b *fleet.Result) int { return cmp.Compare(figure(a), figure(b)) })
	worst := results[len(results)-1]
	fmt.Printf("  of the rest, %-8s median %.4g, 90%% %.4g, most %.4g (%s)\n",
		name, figure(results[len(results)/2]), figure(results[len(results)*9/10]), figure(worst), worst.Scenario)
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
