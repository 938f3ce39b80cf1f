package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

// adminClient finds the cluster, and loads the credentials to call it with.
func (f clusterFlags) adminClient() (cluster, admin.Client, error) {
	c, err := f.resolve(devcluster.Operator)
	if err != nil {
		return c, admin.Client{}, err
	}
	credentials, err := c.load(c.cores)
	return c, admin.Client{Credentials: credentials}, err
}

// targets lists the nodes to ask for their status.
func (c cluster) targets(receivers []string) (targets []admin.Target, err error) {
	for _, n := range c.local {
		targets = append(targets, admin.Target{Name: n.Name, Role: n.Role, Address: n.Address()})
	}
	for _, address := range c.cores {
		targets = append(targets, admin.Target{Role: identity.Core, Address: address})
	}
	for _, address := range receivers {
		targets = append(targets, admin.Target{Role: identity.Receiver, Address: address})
	}
	if len(targets) == 0 {
		return nil, errors.New("give --cores: one address is enough to find the others")
	}
	return targets, nil
}

type statusCommand struct {
	clusterFlags
	Receivers addresses `help:"Receivers to ask as well." placeholder:"HOST:PORT,..."`
	Fleet     bool      `help:"Show every receiver that is expected, from what it reports to the cores. This may take 5 s."`
	JSON      bool      `help:"Print JSON, with each node's full status."`
	Check     bool      `help:"Exit with status 1 if anything is wrong. Without it, only if no node answers."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	cluster, err := c.resolve(devcluster.Operator)
	if err != nil {
		return err
	}
	// It has no time to ask for revocations first.
	credentials, err := identity.Load(cluster.credentials)
	if err != nil {
		return err
	}
	client := admin.Client{Credentials: credentials, AsksForRevocations: true}
	targets, err := cluster.targets(c.Receivers)
	if err != nil {
		return err
	}
	report := client.Survey(ctx, targets, c.Fleet)
	if c.JSON {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		err = out.Encode(report)
	} else {
		err = report.WriteTable(os.Stdout)
	}
	switch {
	case err != nil:
		return err
	case !report.Answered():
		return errors.New("no node answered")
	case c.Check && len(report.Problems) > 0:
		return errors.New("the cluster has problems")
	}
	return nil
}
