package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/operator/admin"
)

type expectCommand struct {
	clusterFlags
	Names []string `arg:"" name:"name" help:"A receiver's name, or NODE/SUBSCRIPTION. Whatever has run is expected already."`
	Count int      `help:"Expect so many, numbered as by \"tidewater issue\"." placeholder:"N"`
}

func (c *expectCommand) Run(ctx context.Context) error {
	if err := checkCount(c.Count, c.Names); err != nil {
		return err
	}
	change := &v1.ChangeRosterRequest{}
	for _, name := range c.Names {
		stem, _, _ := strings.Cut(name, "/")
		for _, receiver := range numbered([]string{stem}, c.Count) {
			change.Expect = append(change.Expect, receiver+name[len(stem):])
		}
	}
	return c.changeRoster(ctx, change)
}

type retireCommand struct {
	clusterFlags
	Names []string `arg:"" name:"name" help:"A receiver's name, or NODE/SUBSCRIPTION. A subscription that still runs stays expected, and has its workers counted anew."`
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
