package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
)

type expectCommand struct {
	clusterFlags
	Names nameList `arg:"" name:"name" help:"A receiver's name, NODE/SUBSCRIPTION or NODE/SUBSCRIPTION/WORKER. Whatever has run is expected already."`
	Count int      `help:"Expect so many, numbered as by \"tidewater issue\"." placeholder:"N"`
}

func (c *expectCommand) Run(ctx context.Context) error {
	if err := checkCount(c.Count, c.Names); err != nil {
		return err
	}
	return c.changeRoster(ctx, &v1.ChangeRosterRequest{Expect: atNumbered(c.Names, c.Count)})
}

// atNumbered repeats each name for so many numbered receivers.
func atNumbered(names []string, count int) (all []string) {
	for _, name := range names {
		stem, _, _ := strings.Cut(name, "/")
		for _, receiver := range numbered([]string{stem}, count) {
			all = append(all, receiver+name[len(stem):])
		}
	}
	return all
}

type retireCommand struct {
	clusterFlags
	Names nameList `arg:"" name:"name" help:"A receiver's name, NODE/SUBSCRIPTION/WORKER, or NODE/SUBSCRIPTION, which takes all its workers and excuses the node from it. Whatever still runs is declared again."`
	Count int      `help:"Retire so many, numbered as by \"tidewater issue\"." placeholder:"N"`
}

func (c *retireCommand) Run(ctx context.Context) error {
	if err := checkCount(c.Count, c.Names); err != nil {
		return err
	}
	return c.changeRoster(ctx, &v1.ChangeRosterRequest{Retire: atNumbered(c.Names, c.Count)})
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
	outcomes := client.ChangeRoster(ctx, cluster.cores, change)
	if printOutcomes(outcomes, "expects %d receivers") < len(outcomes) {
		return nil
	}
	if slices.ContainsFunc(outcomes, func(o admin.Outcome) bool {
		return o.Code != connect.CodeInvalidArgument && o.Code != connect.CodePermissionDenied
	}) {
		return errors.New("no core confirmed the change, so it is not known whether it was made; it is safe to run this again")
	}
	return fmt.Errorf("no core made the change: %s", admin.Plain(outcomes[0].Err.Error()))
}
