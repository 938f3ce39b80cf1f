// Command fleetsim runs a scenario's dissemination in the simulator.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater/internal/base/decimal"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

type command struct {
	File           string             `arg:"" optional:"" help:"A scenario file."`
	Chaos          int64              `help:"Run the random scenario of this seed in place of a file."`
	Ordeal         int64              `help:"Run the busy random scenario of this seed in place of a file."`
	Wide           int64              `help:"Run the feasible scenario of any shape that this seed draws, in place of a file."`
	Firm           bool               `help:"With --wide, draw a firm's network, where many receivers can only dial out."`
	Draws          int                `help:"Run so many of those, from the seed of --wide on, and print a line for each that fails."`
	Ordinary       bool               `help:"With --draws, skip the seeds whose fleets are not ordinary."`
	Why            bool               `help:"Name the hop and the resource where a late receiver's lag grew most."`
	Sweep          bool               `help:"Sweep overloads by resource, load, depth and length, in place of a file. The fleet has 30 receivers."`
	Only           string             `help:"Run only the points of the sweep that have this in their names."`
	Rate           float64            `help:"The commands a second in the sweep." default:"4000"`
	Chart          string             `help:"Draw the sweep in this SVG file." type:"path"`
	Feasible       bool               `help:"Only say whether the capacities allow every promise, with a quarter to spare."`
	FailFast       bool               `help:"Stop at the first violation. With --draws, do not ask which stay late."`
	Seed           int64              `help:"Replace the file's seed."`
	Receivers      int                `help:"Scale the fleet, and the counts in its events, to so many receivers."`
	BlockKiB       int                `name:"block-kib" help:"Cut blocks of this size, or of 20 ms, and not as the cores' policy does."`
	Warmup         time.Duration      `help:"Replace the file's warm-up."`
	Duration       time.Duration      `help:"Replace the file's duration."`
	Force          string             `help:"Force a tune mode on every node." enum:",random,all_eager,all_lazy,hair_trigger,sluggish,fixed" default:""`
	Set            map[string]string  `help:"The settings of --force=fixed, as name=value."`
	Noise          time.Duration      `help:"The mean wait for the processor at each message."`
	HostProcessors float64            `help:"Give each host so many processors, in place of 4. The nodes of a shared line have one host."`
	Stall          time.Duration      `help:"Stop each host at random, for so long on average."`
	StallEvery     time.Duration      `help:"The mean time between two stalls of one host." default:"10s"`
	PerHost        int                `help:"Put so many receivers on each host, in place of the file's shared lines."`
	Processors     float64            `help:"Have all receivers share so many processors."`
	Zones          bool               `help:"Tell each node the name of its region."`
	LargeApart     bool               `help:"Have the large commands come from clients that send no small ones."`
	OneSeed        bool               `help:"Give the nodes only one core's address."`
	Bad            map[fleet.Vice]int `help:"Turn the busiest receivers bad, as miser, boaster, deaf or forger=count."`
	StayDead       bool               `help:"Do not restart the nodes that were killed for good, after the run."`
	Diskless       bool               `help:"Give the receivers no data folder, and so no spool."`
	Trace          bool               `help:"Print a line for each simulated second."`
	JSON           bool               `help:"Print the result as JSON."`
}

func main() {
	var c command
	context := kong.Parse(&c, decimal.Flags(), kong.Description("Simulate the dissemination of a lab scenario, with blocks as sizes only."))
	context.FatalIfErrorf(c.run())
}

var errBroken = errors.New("a promise was broken")

func (c *command) options() (fleet.Options, error) {
	settings, err := forced.Parse(c.Force, 0, c.Set)
	options := fleet.Options{
		BlockBytes: c.BlockKiB << 10, Forced: settings, Noise: c.Noise, Processors: c.Processors,
		HostProcessors: c.HostProcessors, Zones: c.Zones, LargeApart: c.LargeApart, OneSeed: c.OneSeed, Bad: c.Bad, StayDead: c.StayDead, FailFast: c.FailFast, Why: c.Why, Diskless: c.Diskless,
		Stalls: fleet.Stalls{For: c.Stall, Every: c.StallEvery},
	}
	if c.Trace {
		options.Trace = func(line string) { fmt.Fprintln(os.Stderr, line) }
	}
	return options, err
}

func (c *command) load() (*scenario.Scenario, fleet.Options, error) {
	if c.File != "" {
		given, err := c.options()
		s, readErr := scenario.Read(c.File)
		return s, given, errors.Join(readErr, err)
	}
	text, options := fleet.Chaos(c.Chaos)
	switch {
	case c.Ordeal != 0:
		text, options = fleet.Ordeal(c.Ordeal)
	case c.Wide != 0:
		text, options = c.draw(c.Wide)
	}
	fmt.Fprintf(os.Stderr, "%s# %+v\n", text, options)
	d, err := c.parseDraw(text, options)
	return d.scenario, d.options, err
}

func (c *command) run() error {
	switch {
	case c.Draws > 0:
		return c.runDraws()
	case c.Sweep:
		return c.runSweep()
	}
	s, options, err := c.load()
	if err != nil {
		return err
	}
	s.Seed, s.Warmup, s.Duration = cmp.Or(c.Seed, s.Seed), cmp.Or(c.Warmup, s.Warmup), cmp.Or(c.Duration, s.Duration)
	if c.Receivers > 0 {
		fleet.Scale(s, c.Receivers)
	}
	if c.PerHost > 0 {
		s.SharedLines = []scenario.SharedLine{{Who: &scenario.Selector{Role: scenario.ReceiverRole}, Nodes: c.PerHost}}
	}
	if c.Feasible {
		if err = fleet.Feasible(s, options); err == nil {
			fmt.Println("feasible")
		}
		return err
	}
	result, err := fleet.Run(s, options)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		_, err = fmt.Println(result)
	}
	if len(result.Violations) > 0 {
		return errBroken
	}
	return err
}
