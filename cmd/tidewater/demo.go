package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater.example/tidewater/internal/rigs/lab"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/scenarios"
)

type demoCommand struct {
	Out string `help:"Keep the result and a report with charts in this folder." type:"path" placeholder:"DIR"`
}

const demoIntroduction = `Seven cores agree on one order of dispatch commands, and gossip carries it to 18 depots.
They are real processes with TLS and fsync, in three regions up to 70 ms apart.
The leader will lose power, and then the busiest relays.

`

func (c *demoCommand) Run(ctx context.Context) (err error) {
	text, err := scenarios.Files.ReadFile("demo.yaml")
	if err != nil {
		return couldNotRun(err)
	}
	cfg := lab.Config{Out: c.Out}
	if cfg.Scenario, err = scenario.Parse(text); err != nil {
		return couldNotRun(err)
	}
	if c.Out == "" {
		if cfg.Out, err = os.MkdirTemp("", "tidewater-demo-"); err != nil {
			return couldNotRun(err)
		}
		defer func() { err = errors.Join(err, os.RemoveAll(cfg.Out)) }()
	}
	fmt.Print(demoIntroduction)
	return runLab(ctx, cfg)
}
