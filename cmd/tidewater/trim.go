package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/admin"
)

type trimCommand struct {
	clusterFlags
	Before       uint64 `help:"Commands below this index go, for good. No reader can ask for them afterwards." required:"" xor:"what" placeholder:"INDEX"`
	Cancel       bool   `help:"Call off a trim that waits for the archive's writer." required:"" xor:"what"`
	PastSnapshot bool   `help:"Delete even commands after the newest snapshot. New depots then cannot start until there is a newer one."`
	Yes          bool   `help:"Go on even if the trim leaves an application or a depot unable to start or go on. Without it, a terminal is asked, and a script fails."`
}

// trimWaits is the exit status of a trim that is on record, and not yet made.
const trimWaits = 3

// Help is the long text of the command.
func (trimCommand) Help() string {
	return "If an archive is registered, its writer makes the trim, once it has found those commands in its store. " +
		"If no writer does so within seconds, this exits with status 3, and the next run of \"tidewater archive\" makes it."
}

func (c *trimCommand) Run(ctx context.Context) error {
	if c.Cancel {
		return c.cancel(ctx)
	}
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
	// One core's word is enough, since the trim is in the log.
	outcomes := client.Trim(ctx, cluster.cores, c.Before, c.PastSnapshot)
	if !slices.ContainsFunc(outcomes, func(o admin.Outcome) bool { return o.Err == nil }) {
		if err := refusalIn(outcomes); err != nil {
			return err
		}
		// The archive's last command always stays.
		report = client.Survey(ctx, targets, false)
		if waiting := report.WaitingTrim(); waiting > 0 && waiting+1 >= c.Before {
			next := cmp.Or(report.ArchiveDoubt(), "the next run of 'tidewater archive' makes it")
			return exitError{fmt.Errorf("nothing is trimmed yet: a trim before index %d is on record, and %s; "+
				"'tidewater trim --cancel' calls it off", waiting, next), trimWaits}
		}
	}
	switch failed := printOutcomes(outcomes, "the oldest index is %d"); {
	case failed == len(cluster.cores):
		return errors.New("no core confirmed the trim, but one that did not refuse it may have made it; it is safe to run this again")
	case failed > 0:
		fmt.Println("the trim is decided, and each of the other cores makes it when it has caught up")
	}
	return nil
}

func (c *trimCommand) cancel(ctx context.Context) error {
	cores, err := c.remote(ctx)
	if err != nil {
		return err
	}
	before, err := cores.CancelTrim(ctx)
	switch {
	case err != nil:
		return err
	case before == 0:
		return errors.New("no trim waits, and one that has been made cannot be called off")
	}
	fmt.Printf("the trim before index %d is called off\n", before)
	return nil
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
