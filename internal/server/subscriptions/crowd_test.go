package subscriptions_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestACrowdOfSubscribersSharesABoundedNumberOfWrites(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const readers, blocks, gap = 250, 300, time.Millisecond
		d := newDepot(t)
		d.start()
		d.commit(1, 1, 0)
		var crowd sync.WaitGroup
		for range readers {
			call := d.subscribe(&v1.SubscribeRequest{})
			crowd.Go(func() {
				for next := uint64(1); next <= 1+blocks; {
					if !call.Receive() {
						t.Error(call.Err())
						return
					}
					commands := call.Msg().GetCommands()
					if next > 1 && len(commands) > 0 && time.Since(commands[0].GetTime().AsTime()) > 100*time.Millisecond {
						t.Errorf("index %d took %v", next, time.Since(commands[0].GetTime().AsTime()))
						return
					}
					next = d.follow(next, commands)
				}
			})
		}
		before := d.line.writes.Load()
		d.commit(blocks, 1, gap)
		crowd.Wait()
		// TLS may cut a write into several records.
		if writes := d.line.writes.Load() - before; writes > readers*blocks/4 {
			t.Errorf("%d responses took %d writes", readers*blocks, writes)
		}
	})
}

func TestAReaderOfManyPrefixesIsWokenAtOnceForItsOwnCommand(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := newDepot(t)
		d.start()
		var keys stream.Prefixes
		for i := range stream.MaxPrefixes {
			keys = append(keys, fmt.Sprintf("gate/%d/", 2*i))
		}
		s, err := subscribe.Open(d.receiver, subscribe.Position{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		s.Select(keys)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			for gate := range 2 * stream.MaxPrefixes {
				d.Key = fmt.Sprintf("gate/%d/", gate)
				d.commit(1, 1, 7*time.Millisecond)
			}
		})
		for own := 0; own < len(keys); {
			run, err := s.Next(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			for _, command := range run.Commands {
				if took := time.Since(run.Time.UTC()); string(command.Key) != keys[own] || own > 10 && took > 20*time.Millisecond {
					t.Fatalf("wanted %s, and got %s after %v", keys[own], command.Key, took)
				}
				own++
			}
		}
	})
}

func TestSubscribersOfEveryProtocolGetTheirCommandsAndTheirError(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := newDepot(t)
		d.commit(3, 10, 0)
		d.Commit(make([][]byte, 40_000)...)
		d.commit(2, 1500, 0)
		d.start()
		var calls []*connect.ServerStreamForClient[v1.SubscribeResponse]
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb(), connect.WithClientOptions()} {
			for _, codec := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithClientOptions()} {
				from := 1 + uint64(len(calls)%3)*5
				call := d.subscribe(&v1.SubscribeRequest{FromIndex: from}, protocol, codec)
				for next := from; next <= 43_030; next = d.follow(next, call.Msg().GetCommands()) {
					if !call.Receive() {
						t.Fatalf("reader %d at index %d: %v", len(calls), next, call.Err())
					}
				}
				calls = append(calls, call)
			}
		}
		d.Restore(2)
		for i, call := range calls {
			for call.Receive() {
				d.follow(0, call.Msg().GetCommands()) // none may come
			}
			if connect.CodeOf(call.Err()) != connect.CodeFailedPrecondition {
				t.Errorf("after a restore reader %d ends with %v", i, call.Err())
			}
		}
	})
}
