package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/stream"
)

type finalizeCommand struct {
	clusterFlags
	Format uint32 `help:"The format to put in force. Default: the latest that this program reads." placeholder:"N"`
	Check  bool   `help:"Change nothing. Only say who cannot read it, and exit with status 1 if anybody cannot." xor:"how"`
	Yes    bool   `help:"Go on even if some cannot read it. They stop until they are upgraded. Without it, a terminal is asked, and a script fails." xor:"how"`
}

// Help is the long text of the command.
func (finalizeCommand) Help() string {
	return "After an upgrade the nodes go on writing the earlier format, so that you can go back to the earlier release. " +
		"This ends that for good. It stops no commit and needs no restart."
}

func (c *finalizeCommand) Run(ctx context.Context) error {
	cluster, client, err := c.adminClient()
	if err != nil {
		return err
	}
	targets, err := cluster.targets(nil)
	if err != nil {
		return err
	}
	format, report := cmp.Or(c.Format, uint32(stream.Latest)), client.Survey(ctx, targets, true)
	if format <= report.Format {
		fmt.Printf("format %d is already in force, and this program reads up to format %d\n", report.Format, stream.Latest)
		return nil
	}
	if err := c.confirm(ctx, report, format); err != nil {
		return err
	}
	if c.Check {
		fmt.Printf("format %d is in force, and all nodes, named or connected subscriptions and registered archives read format %d\n",
			report.Format, format)
		return nil
	}
	outcomes := client.Finalize(ctx, cluster.cores, format)
	if !slices.ContainsFunc(outcomes, func(o admin.Outcome) bool { return o.Err == nil }) {
		printOutcomes(outcomes, "format %d")
		return cmp.Or(refusalIn(outcomes), errors.New("no core confirmed it, but it may be decided; run this again"))
	}
	fmt.Printf("format %d is in force\n", format)
	return nil
}

// confirm says who cannot read the format, and asks whether to go on.
func (c *finalizeCommand) confirm(ctx context.Context, report admin.Report, format uint32) error {
	whom, refusal := report.CannotRead(format), report.CheckCores(format)
	if len(whom) == 0 {
		return refusal
	}
	warning := fmt.Sprintf("whoever cannot read format %d stops until it is upgraded:\n  %s",
		format, strings.Join(whom, "\n  "))
	if refusal != nil || c.Check {
		return errors.Join(errors.New(warning), refusal)
	}
	return confirm(ctx, warning, c.Yes)
}
