package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/bench"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

type benchCommand struct {
	clusterFlags
	Rate     float64       `help:"Commands a second, from all clients together, whether answered or not. With 0, each client sends as fast as --in-flight allows." default:"40000"`
	InFlight int           `help:"With --rate 0, how many commands each client keeps unanswered." default:"256"`
	Clients  int           `help:"How many clients submit." default:"64"`
	Size     byteSize      `help:"The size of a command." default:"1024"`
	Dispatch bool          `help:"Send JSON of about 1 KB, which compresses to a quarter, in place of --size random bytes."`
	Duration time.Duration `help:"How long to measure." default:"10s"`
	Warmup   time.Duration `help:"How long to run before that." default:"1s"`
	Via      string        `help:"How to submit: go (the Go client), grpc (the Pipeline call) or json (one Submit call at a time for each client)." enum:"go,grpc,json" default:"go"`
	Node     []string      `help:"The receivers to check and time, by name in --dir or host:port. Default: all in --dir." placeholder:"NAME"`
	Embed    string        `help:"Also check and time a receiver inside this process, with these credentials." type:"path" placeholder:"FILE"`
	JSON     bool          `help:"Print the report as JSON."`
	Yes      bool          `help:"Do not ask before committing junk to a cluster that is not that of --dir."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	cluster, err := c.resolve(devcluster.Client)
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	if err := c.confirm(ctx, cluster); err != nil {
		return err
	}
	config := bench.Config{
		Clients: c.Clients, Rate: c.Rate, InFlight: c.InFlight, Bytes: int(c.Size), Dispatch: c.Dispatch,
		Warmup: c.Warmup, Duration: c.Duration, Sources: map[string]bench.Source{},
	}
	if config.Dial, err = c.dialer(cluster); err != nil {
		return err
	}
	if len(c.Node) == 0 {
		c.Node = cluster.local.Addresses(identity.Receiver)
	}
	for _, name := range c.Node {
		address, err := cluster.address(name)
		if err != nil {
			return err
		}
		subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: cluster.credentials, Addresses: []string{address}})
		if err != nil {
			return err
		}
		defer func() { _ = subscriber.Close() }()
		config.Sources[name] = subscriber
	}
	if c.Embed != "" {
		embedded := tidewater.ReceiverConfig{Credentials: c.Embed, Seeds: cluster.cores}
		if cluster.local != nil {
			embedded.Listen = "127.0.0.1:0"
		}
		receiver, err := tidewater.StartReceiver(ctx, embedded)
		if err != nil {
			return err
		}
		defer func() { _ = receiver.Close() }()
		config.Sources["the embedded receiver"] = receiver
	}
	report, err := bench.Run(ctx, config)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report)
	}
	if len(report.Failures) > 0 {
		return errors.New("not every command was committed and delivered as it should be")
	}
	return err
}

// confirm asks before any cluster but a local one gets commands that cannot be taken back.
func (c *benchCommand) confirm(ctx context.Context, cluster cluster) error {
	local := cluster.local.Addresses(identity.Core)
	if c.Yes || !slices.ContainsFunc(cluster.cores, func(core string) bool { return !slices.Contains(local, core) }) {
		return nil
	}
	warning := fmt.Sprintf("bench commits junk to the cluster at %s, for good, and every application there will get it", strings.Join(cluster.cores, ","))
	return confirm(ctx, warning, false)
}

func (c *benchCommand) dialer(cluster cluster) (func(context.Context) (bench.Sender, error), error) {
	credentials, err := identity.Load(cluster.credentials)
	return func(ctx context.Context) (bench.Sender, error) {
		switch c.Via {
		case "json":
			return bench.DialJSON(ctx, credentials, cluster.cores)
		case "grpc":
			return tidewater.Dial(ctx, cluster.credentials, cluster.cores, bench.OverGRPC(credentials))
		default:
			return tidewater.Dial(ctx, cluster.credentials, cluster.cores)
		}
	}, err
}
