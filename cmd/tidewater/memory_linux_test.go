package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"slices"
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
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestACrowdOfReadersFitsInAReceiversMemory(t *testing.T) {
	const readers, commandBytes, receiverBytes = 250, 1_000_000, 200 << 20
	knownMiB := (receiverBytes + 2*readers*commandBytes) >> 20 // Each reader holds a command, and the collector allows as much again.
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		knownMiB *= 10 // Go says that the detector takes five to ten times the memory.
	}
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
			knownbug.Sometimes(t, "A crowd of readers can take a receiver past 200 MiB", fmt.Sprintf("the receiver took <=%d MiB", knownMiB), excess)
		})
	}
}
