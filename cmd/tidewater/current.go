package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

type indexCommand struct {
	clusterFlags
	Node    []string      `help:"Ask through this receiver: its name in --dir, or its host:port. Default: the cores." placeholder:"NAME"`
	Timeout time.Duration `help:"How long to wait for a majority of the cores." default:"5s" noconfig:""`
	JSON    bool          `help:"Print the index, its epoch and its proof as a JSON object."`
}

func (c *indexCommand) Run(ctx context.Context) error {
	if c.Timeout <= 0 {
		return errors.New("--timeout must be more than zero")
	}
	client, err := c.currentClient(ctx, c.Node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	at, err := client.ReadIndex(ctx)
	switch {
	case err != nil:
	case c.JSON:
		_, err = fmt.Printf(`{"index":%d,"epoch":%d,"nextEpoch":%d,"lastEpoch":%d,"proof":%q}`+"\n",
			at.Index, at.Next.Epoch, at.Next.NextEpoch, at.Next.LastEpoch, at.Next.Proof)
	default:
		_, err = fmt.Println(at.Index)
	}
	return err
}

type awaitCommand struct {
	clusterFlags
	Index    uint64        `help:"The command's index." required:"" placeholder:"N" noconfig:""`
	Name     string        `help:"The subscription's name." required:"" placeholder:"SUBSCRIPTION" noconfig:""`
	Zone     *string       `help:"Wait only for the depots in this zone." placeholder:"NAME" noconfig:""`
	Declared bool          `help:"Wait only for the depots that have a declared worker of that name." noconfig:""`
	Epoch    uint64        `help:"The command's epoch. With it, await fails if a restore has undone the command." placeholder:"N"`
	Timeout  time.Duration `help:"How long to wait. With 0s, each depot is only asked." default:"10s" noconfig:""`
}

func (c *awaitCommand) Run(ctx context.Context) error {
	arrival := current.Arrival{Index: c.Index, Epoch: c.Epoch, Name: c.Name, Timeout: c.Timeout, Declared: c.Declared}
	if c.Zone != nil {
		if *c.Zone == "" {
			return errors.New("--zone is empty; leave it out to wait for every zone")
		}
		arrival.Zone = *c.Zone
	}
	client, err := c.currentClient(ctx, nil)
	if err != nil {
		return err
	}
	depots, err := client.Await(ctx, arrival)
	if late, ok := errors.AsType[*current.StragglersError](err); ok {
		for _, s := range late.Stragglers {
			fmt.Printf("%s\t%s\t%d\n", s.Depot, s.Reason, s.Applied)
		}
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "tidewater: index %d is applied at %d of %[2]d depots\n", c.Index, depots)
	}
	return err
}

// currentClient returns one that asks some nodes, or else the cores, until ctx ends.
func (f clusterFlags) currentClient(ctx context.Context, nodes []string) (*current.Client, error) {
	cluster, err := f.resolve(devcluster.Client)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, node := range nodes {
		address, err := cluster.address(node)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	roles := []identity.Role{identity.Core, identity.Receiver}
	if len(nodes) == 0 {
		addresses, roles = cluster.cores, roles[:1]
	}
	if len(addresses) == 0 {
		return nil, errors.New("give --cores")
	}
	credentials, err := cluster.load(slices.Concat(addresses, cluster.cores))
	if err != nil {
		return nil, err
	}
	return current.New(ctx, credentials, nil, func() []string { return addresses }, roles...), nil
}
