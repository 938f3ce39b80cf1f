package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

type devCommand struct {
	Dir         string   `help:"The cluster's folder. It is created if need be." required:"" type:"path" placeholder:"D" env:"TIDEWATER_DIR"`
	Cores       *int     `help:"How many cores a new cluster has: 1, 3, 5 or 7. Default: 7." placeholder:"N"`
	Receivers   *int     `help:"How many receivers to run. Default: as many as last time, or 3." placeholder:"N"`
	ServeLeases bool     `help:"Have the receivers serve leases over gRPC and JSON."`
	Latest      []string `help:"Have the receivers keep the latest command of every key that starts so. It may be repeated." sep:"none" placeholder:"PREFIX"`
	retentionFlags
}

func (c *devCommand) Run(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	config := devcluster.Config{Dir: c.Dir, Program: program, Receivers: c.Receivers, CoreFlags: c.arguments(), Leases: c.ServeLeases, Gateways: true}
	config.Latest = c.Latest
	if c.Cores != nil {
		if config.Cores = *c.Cores; config.Cores == 0 {
			return errors.New("a cluster has 1, 3, 5 or 7 cores, not 0")
		}
	}
	cluster, err := devcluster.Start(config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := awaitReady(ctx, cluster); err != nil || ctx.Err() != nil {
		return err
	}
	fmt.Printf("ready: %d cores and %d receivers in %s\n",
		len(cluster.Nodes.Addresses(identity.Core)), len(cluster.Nodes.Addresses(identity.Receiver)), cluster.Dir)
	for _, p := range cluster.Processes {
		go func() {
			if <-p.Done(); ctx.Err() == nil {
				fmt.Fprintf(os.Stderr, "%v; its argv in nodes.json starts it again\n", p.Exited())
			}
		}()
	}
	<-ctx.Done()
	return nil
}

// awaitReady waits until the cluster is ready or ctx ends, and says now and
// then what is missing.
func awaitReady(ctx context.Context, cluster *devcluster.Cluster) error {
	for {
		round, cancel := context.WithTimeout(ctx, 10*time.Second)
		err := cluster.Ready(round)
		cancel()
		switch {
		case ctx.Err() != nil:
			return nil
		case !errors.Is(err, context.DeadlineExceeded):
			return err
		}
		fmt.Fprintln(os.Stderr, "waiting:", err)
	}
}
