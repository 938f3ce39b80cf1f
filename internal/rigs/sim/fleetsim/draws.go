package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// draw is one wide scenario.
type draw struct {
	scenario *scenario.Scenario
	options  fleet.Options
}

// outcome is what came of a draw, up to its first violation.
type outcome struct {
	*fleet.Result
	staysLate bool
}

func (c *command) draw(seed int64) (string, fleet.Options) {
	if c.Firm {
		return fleet.Firm(seed)
	}
	return fleet.Wide(seed)
}

// pick returns the draws from the seed of --wide on, or only the ordinary ones.
func (c *command) pick() (picked []draw, err error) {
	for seed := max(c.Wide, 1); len(picked) < c.Draws; {
		batch, err := inParallel(c.Draws-len(picked), func(i int) (draw, error) {
			text, options := c.draw(seed + int64(i))
			return c.parseDraw(text, options)
		}, func(draw) {})
		if err != nil {
			return nil, err
		}
		seed += int64(len(batch))
		picked = append(picked, slices.DeleteFunc(batch, func(d draw) bool { return c.Ordinary && !fleet.Ordinary(d.scenario, d.options) })...)
	}
	return picked, nil
}

// parseDraw adds those options of the command line that leave the fleet as it was drawn.
func (c *command) parseDraw(text string, options fleet.Options) (draw, error) {
	given, err := c.options()
	if err != nil {
		return draw{}, err
	}
	options.Trace, options.FailFast, options.Why = given.Trace, given.FailFast, given.Why
	options.Zones, options.BlockBytes, options.Forced = given.Zones, given.BlockBytes, given.Forced
	options.Stalls, options.LargeApart = given.Stalls, given.LargeApart
	s, err := scenario.Parse([]byte(text))
	return draw{s, options}, err
}

func (c *command) runDraw(d draw) (o outcome, err error) {
	d.options.FailFast = true
	if o.Result, err = fleet.Run(d.scenario, d.options); err == nil && len(o.Violations) > 0 && !c.FailFast {
		o.staysLate, err = fleet.StaysLate(d.scenario, d.options)
	}
	return o, err
}

// runDraws runs many wide draws, and prints a line for each that fails.
func (c *command) runDraws() error {
	began := time.Now()
	draws, err := c.pick()
	if err != nil {
		return err
	}
	late, stayLate, causes := 0, 0, map[fleet.Cause]int{}
	outcomes, err := inParallel(len(draws), func(i int) (outcome, error) { return c.runDraw(draws[i]) }, func(o outcome) {
		if len(o.Violations) == 0 {
			return
		}
		late++
		lasting := ""
		if o.staysLate {
			stayLate, lasting = stayLate+1, "; STAYS LATE"
		}
		if o.Why != nil {
			causes[o.Why.Cause]++
		}
		fmt.Printf("%s, %d receivers: %s%s\n", o.Scenario, o.Receivers, o.Violations[0], lasting)
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d of %d draws broke a promise, up to %s, in %v\n", late, len(draws), draws[len(draws)-1].scenario.Name, time.Since(began).Round(time.Second))
	if !c.FailFast {
		fmt.Printf("  %d of them stay late\n", stayLate)
	}
	for _, cause := range slices.SortedFunc(maps.Keys(causes), func(a, b fleet.Cause) int { return cmp.Or(causes[b]-causes[a], cmp.Compare(a, b)) }) {
		fmt.Printf("  %3d by %s\n", causes[cause], cause)
	}
	if held := slices.DeleteFunc(slices.Clone(outcomes), func(o outcome) bool { return len(o.Violations) > 0 }); len(held) > 0 {
		fmt.Println("  Of the rest:")
		summarize(held, "p99 ms", func(o outcome) float64 { return o.Delivery.P99 })
		summarize(held, "max ms", func(o outcome) float64 { return o.Delivery.Max })
		summarize(held, "copies", func(o outcome) float64 { return o.Copies })
		summarize(held, "depth", func(o outcome) float64 { return float64(o.Depth) })
		summarize(held, "switches", func(o outcome) float64 { return o.SwitchesPerNodeMin })
	}
	if spaced := slices.DeleteFunc(slices.Clone(outcomes), func(o outcome) bool { return o.LargeWait.Max == 0 }); len(spaced) > 0 {
		fmt.Printf("  %d draws held large commands before their commit\n", len(spaced))
		summarize(spaced, "held p50", func(o outcome) float64 { return o.LargeWait.P50 })
		summarize(spaced, "held max", func(o outcome) float64 { return o.LargeWait.Max })
	}
	if late > 0 {
		return errBroken
	}
	return nil
}

func summarize(outcomes []outcome, name string, figure func(outcome) float64) {
	slices.SortStableFunc(outcomes, func(a, b outcome) int { return cmp.Compare(figure(a), figure(b)) })
	worst := outcomes[len(outcomes)-1]
	fmt.Printf("  %-8s median %.4g, 90%% %.4g, most %.4g (%s)\n",
		name, figure(outcomes[len(outcomes)/2]), figure(outcomes[len(outcomes)*9/10]), figure(worst), worst.Scenario)
}
