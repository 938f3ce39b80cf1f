// Command history reads the start of a local cluster's stream through one of the
// ways to subscribe, for bench/local.sh to time.
package main

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/bench"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

type options struct {
	Dir     string `help:"The folder of a cluster made by \"tidewater dev\"." required:""`
	Via     string `help:"How to read." enum:"embedded,go,grpc,json,json-stream" required:""`
	Count   uint64 `help:"How many commands each reader takes." required:""`
	Readers int    `help:"How many read at once. They are dealt to the cluster's receivers, or to as many embedded ones." default:"1"`
}

// reader takes commands from index 1 on, until its progress is complete.
type reader func(context.Context, *progress) error

// progress checks one reader's indexes.
type progress struct {
	taken, count uint64
	err          error
}

func (p *progress) take(index uint64) {
	if p.taken++; index != p.taken && p.err == nil {
		p.err = fmt.Errorf("index %d came in place of %d", index, p.taken)
	}
}

func (p *progress) complete() bool { return p.taken >= p.count || p.err != nil }

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run(context.Background()))
}

// run closes nothing, so that leaving the fleet is not timed.
func (o options) run(ctx context.Context) error {
	nodes, err := devcluster.Load(o.Dir)
	if err != nil {
		return err
	}
	receivers := len(nodes.Addresses(identity.Receiver))
	if receivers == 0 {
		return fmt.Errorf("the cluster in %s has no receiver", o.Dir)
	}
	group, ctx := errgroup.WithContext(ctx)
	for place := range min(receivers, o.Readers) {
		read, err := o.open(ctx, nodes, place)
		if err != nil {
			return err
		}
		for i := place; i < o.Readers; i += receivers {
			group.Go(func() error { return read(ctx, &progress{count: o.Count}) })
		}
	}
	return group.Wait()
}

// open returns a way to read from the receiver at a place, or with its credentials.
func (o options) open(ctx context.Context, nodes devcluster.Nodes, place int) (reader, error) {
	address, file := nodes.Addresses(identity.Receiver)[place], devcluster.CredentialsFile(o.Dir, devcluster.Client)
	switch o.Via {
	case "embedded":
		receiver, err := tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{
			Credentials: devcluster.CredentialsFile(o.Dir, fmt.Sprint("receiver-", place+1)),
			Seeds:       nodes.Addresses(identity.Core), Listen: "127.0.0.1:0",
		})
		return batches(receiver), err
	case "go":
		subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: file, Addresses: []string{address}})
		return batches(subscriber), err
	}
	credentials, err := identity.Load(file)
	if err != nil {
		return nil, err
	}
	client := transport.HTTPClient(credentials, nil, identity.Receiver)
	switch url := "https://" + address; o.Via {
	case "grpc":
		return streamed(client, url, connect.WithGRPC()), nil
	case "json-stream":
		return streamed(client, url, connect.WithProtoJSON()), nil
	default:
		return inPages(client, url), nil
	}
}

func batches(source bench.Source) reader {
	return func(ctx context.Context, p *progress) error {
		for batch, err := range source.SubscribeBatches(ctx, tidewater.From(1)) {
			if err != nil {
				return err
			}
			for _, command := range batch {
				p.take(command.Index)
			}
			if p.complete() {
				break
			}
		}
		return p.err
	}
}

func streamed(client *http.Client, url string, protocol connect.ClientOption) reader {
	service := tidewaterv1connect.NewSubscribeServiceClient(client, url, protocol)
	return func(ctx context.Context, p *progress) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		call, err := service.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: 1}))
		if err != nil {
			return err
		}
		for !p.complete() {
			if !call.Receive() {
				return fmt.Errorf("the subscription ended after %d commands: %w", p.taken, call.Err())
			}
			for _, command := range call.Msg().GetCommands() {
				p.take(command.GetIndex())
			}
		}
		return p.err
	}
}

func inPages(client *http.Client, url string) reader {
	service := tidewaterv1connect.NewSubscribeServiceClient(client, url, connect.WithProtoJSON())
	return func(ctx context.Context, p *progress) error {
		for !p.complete() {
			page, err := service.Read(ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: p.taken + 1}))
			if err != nil {
				return err
			}
			for _, command := range page.Msg.GetCommands() {
				p.take(command.GetIndex())
			}
		}
		return p.err
	}
}
