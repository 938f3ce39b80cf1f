package main

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/internal/admin"
)

type trimCommand struct {
	clusterFlags
	Before       uint64 `help:"Commands below this index go, for good. No reader can ask for them afterwards." required:"" placeholder:"INDEX"`
	PastSnapshot bool   `help:"Delete even commands after the newest snapshot. New depots then cannot start until there is a newer one."`
}

func (c *trimCommand) Run(ctx context.Context) error {
	cluster, client, err := c.adminClient()
	if err != nil {
		return err
	}
	if want := client.Credentials.Cores(); len(cluster.cores) != want {
		return fmt.Errorf("give the addresses of all %d cores with --cores, not of %d", want, len(cluster.cores))
	}
	if failed := printOutcomes(client.Trim(ctx, cluster.cores, c.Before, c.PastSnapshot), "the oldest index is %d"); failed > 0 {
		return fmt.Errorf("%d of %d cores did not trim; it is safe to run this again", failed, len(cluster.cores))
	}
	return nil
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
