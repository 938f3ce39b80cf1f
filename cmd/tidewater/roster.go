package main

import (
	"context"
	"errors"
	"fmt"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

type expectCommand struct {
	clusterFlags
	Names []string `arg:"" name:"name" help:"The receivers' names. One that has ever reported is expected already."`
	Count int      `help:"Expect so many, numbered as by \"tidewater issue\"." placeholder:"N"`
}

func (c *expectCommand) Run(ctx context.Context) error {
	if err := checkCount(c.Count, c.Names); err != nil {
		return err
	}
	return c.changeRoster(ctx, &v1.ChangeRosterRequest{Expect: numbered(c.Names, c.Count)})
}

type retireCommand struct {
	clusterFlags
	Names []string `arg:"" name:"name" help:"A receiver's name, or NODE/SUBSCRIPTION. Whatever still runs, or runs again, is expected again."`
}

func (c *retireCommand) Run(ctx context.Context) error {
	return c.changeRoster(ctx, &v1.ChangeRosterRequest{Retire: c.Names})
}

func (f clusterFlags) changeRoster(ctx context.Context, change *v1.ChangeRosterRequest) error {
	cluster, client, err := f.adminClient()
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	// One answer is enough for the roster. The others are asked for the subscriptions on them.
	if printOutcomes(client.ChangeRoster(ctx, cluster.cores, change), "expects %d receivers") == len(cluster.cores) {
		return fmt.Errorf("none of %d cores made the change, which takes a majority of them", len(cluster.cores))
	}
	return nil
}
