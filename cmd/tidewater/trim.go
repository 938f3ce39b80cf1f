package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/storage/archive/remote"
	"tidewater.example/tidewater/internal/storage/archive/s3"
)

type trimCommand struct {
	clusterFlags
	Before       uint64 `help:"Commands below this index go, for good. No reader can ask for them afterwards." required:"" placeholder:"INDEX"`
	PastSnapshot bool   `help:"Delete even commands after the newest snapshot. New depots then cannot start until there is a newer one."`
	Yes          bool   `help:"Go on even if the trim leaves an application or a depot unable to start or go on. Without it, a terminal is asked, and a script fails."`
}

func (c *trimCommand) Run(ctx context.Context) error {
	cluster, client, err := c.adminClient()
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	targets, err := cluster.targets(nil)
	if err != nil {
		return err
	}
	report := client.Survey(ctx, targets, true)
	if err := c.confirm(ctx, report); err != nil {
		return err
	}
	var outcomes []admin.Outcome
	trim := func(ctx context.Context) error {
		// One core's word is enough, since the trim is in the log.
		outcomes = client.Trim(ctx, cluster.cores, c.Before, c.PastSnapshot)
		return refusalIn(outcomes)
	}
	if len(report.Archives) == 0 {
		err = trim(ctx)
	} else {
		err = remote.New(ctx, client.Credentials, nil, cluster.cores).ConfirmDuring(ctx, c.Before, s3.OrFolder, saySlow, trim)
	}
	if err != nil {
		return err
	}
	switch failed := printOutcomes(outcomes, "the oldest index is %d"); {
	case failed == len(cluster.cores):
		return errors.New("no core confirmed the trim, but one that did not refuse it may have made it; it is safe to run this again")
	case failed > 0:
		fmt.Println("the trim is decided, and each of the other cores makes it when it has caught up")
	}
	return nil
}

func saySlow(a *v1.Archive) {
	fmt.Fprintf(os.Stderr, "waiting for a look at the archive %s: %s is slow to answer\n", a.GetName(), a.GetLocation())
}

// confirm says whom the trim strands and whose leftovers it takes, and asks whether to go on.
func (c *trimCommand) confirm(ctx context.Context, report admin.Report) error {
	// The log may pass the index before the cores are asked, and then nobody would have been told what that takes.
	if !c.Yes && report.Voting > 0 && c.Before > report.LastIndex+1 {
		return fmt.Errorf("index %d is beyond the log, which ends at %d; nothing was trimmed", c.Before, report.LastIndex)
	}
	if warning := report.TrimWarning(c.Before, c.PastSnapshot); warning != "" {
		return confirm(ctx, warning, c.Yes)
	}
	return nil
}

// refusalIn returns the cores' reason if none has trimmed, and asking again would change nothing. A core that was
// reached, and failed otherwise, may have had the trim decided: one that lags refuses what the others grant.
func refusalIn(outcomes []admin.Outcome) (refusal error) {
	for _, o := range outcomes {
		switch {
		case o.Code == connect.CodeFailedPrecondition, o.Code == connect.CodeOutOfRange, o.Code == connect.CodePermissionDenied:
			refusal = errors.New(admin.Plain(o.Err.Error()))
		case !errors.Is(o.Err, syscall.ECONNREFUSED):
			return nil
		}
	}
	return refusal
}

// printOutcomes prints a line for each, with format for its value, and counts the failures.
func printOutcomes(outcomes []admin.Outcome, format string) (failed int) {
	for _, o := range outcomes {
		text := fmt.Sprintf(format, o.Value)
		if o.Err != nil {
			failed++
			text = "failed: " + admin.Plain(o.Err.Error())
		}
		fmt.Printf("%s: %s\n", o.Address, text)
	}
	return failed
}
