package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestACrowdOfReadersFitsInAReceiversMemory(t *testing.T) {
	const readers, commandBytes, receiverBytes = 250, 1_000_000, 200 << 20
	type service = tidewaterv1connect.SubscribeServiceClient
	for name, begin := range map[string]func(context.Context, service, uint64) error{
		"subscribers that stall": func(ctx context.Context, node service, from uint64) error {
			call, err := node.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: from}))
			if err != nil {
				return err
			}
			call.Receive()
			return call.Err()
		},
		"pollers": func(ctx context.Context, node service, from uint64) error {
			_, err := node.Read(ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: from}))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			processtest.Parallel(t, processtest.LargeCluster)
			d, ctx := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1"), testContext(t)
			file, receiver := devcluster.CredentialsFile(d.dir, devcluster.Client), d.nodes[1]
			writer := must(tidewater.Dial(ctx, file, d.nodes.Addresses(identity.Core)))(t)
			defer writer.Close()
			noise, command := rand.NewChaCha8([32]byte{}), make([]byte, commandBytes)
			for range readers + 1 {
				_, _ = noise.Read(command)
				must(writer.Submit(ctx, command))(t)
			}
			credentials := must(identity.Load(file))(t)
			var crowd sync.WaitGroup
			for i := range uint64(readers) {
				client := transport.HTTPClientUntil(ctx, credentials, nil, identity.Receiver)
				client.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 64 << 10
				node := tidewaterv1connect.NewSubscribeServiceClient(client, receiver.API)
				crowd.Go(func() {
					if err := begin(ctx, node, 1+i); err != nil {
						t.Error(err)
					}
				})
			}
			crowd.Wait()
			var excess error
			if peak := must(must(procfs.NewProc(receiver.PID))(t).NewStatus())(t).VmHWM; peak > receiverBytes {
				excess = fmt.Errorf("the receiver took %d MiB", peak>>20)
			}
			knownbug.Sometimes(t, "A crowd of readers can take a receiver past 200 MiB", excess)
		})
	}
}

func TestACrowdOfLargeGetsFitsInAReceiversMemory(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	knownbug.Sometimes(t, "A crowd that gets large commands can take a view past 300 MiB", excessOfLargeGets(t))
}

func TestLargeGetsThatStallHoldUpNobodyAndFitOnTwoProcessors(t *testing.T) {
	long.Test(t)
	processtest.Program(t) // which is built with all processors
	t.Setenv("GOMAXPROCS", "2")
	if err := excessOfLargeGets(t); err != nil {
		t.Error(err)
	}
}

// excessOfLargeGets has a crowd get 3 MiB each while another has stalled, and fails if the receiver passes 300 MiB.
func excessOfLargeGets(t *testing.T) error {
	const callers, receiverBytes = 100, 300 << 20
	ctx := testContext(t)
	f := startFleetOf(ctx, t, devcluster.Config{Cores: 1, Receivers: new(1), Latest: []string{""}}) // The race detector would multiply its memory.
	file, receiver, keys := devcluster.CredentialsFile(f.Dir, devcluster.Client), f.Nodes[1], []string{"a", "b", "c"}
	writer := must(tidewater.Dial(ctx, file, f.Nodes.Addresses(identity.Core)))(t)
	defer writer.Close()
	for _, key := range keys {
		must(writer.SubmitKeyed(ctx, key, make([]byte, tidewater.MaxCommandBytes)))(t)
	}
	view := must(tidewater.NewView(tidewater.ViewConfig{Credentials: file, Addresses: []string{receiver.Address()}}))(t)
	defer view.Close()
	if _, _, err := view.Get(ctx, "none"); err != nil { // A local read then has the commands.
		t.Fatal(err)
	}
	credentials := must(identity.Load(file))(t)
	var crowd sync.WaitGroup
	for range callers { // These ask over JSON, and stall.
		client := transport.HTTPClientUntil(ctx, credentials, nil, identity.Receiver)
		client.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 64 << 10
		url, body := receiver.API+tidewaterv1connect.LatestServiceGetProcedure, `{"keys": ["a", "b", "c"], "local": true}`
		crowd.Go(func() {
			response, err := client.Post(url, "application/json", strings.NewReader(body))
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(func() { _ = response.Body.Close() })
			equal(t, "the status", response.StatusCode, http.StatusOK)
		})
	}
	crowd.Wait()
	for range callers {
		crowd.Go(func() {
			if got, _, err := view.Get(ctx, keys...); len(got) != len(keys) {
				t.Errorf("got %d commands, and %v", len(got), err)
			}
		})
	}
	crowd.Wait()
	if peak := must(must(procfs.NewProc(receiver.PID))(t).NewStatus())(t).VmHWM; peak > receiverBytes {
		return fmt.Errorf("the receiver took %d MiB", peak>>20)
	}
	return nil
}
