package relay_test

import (
	"context"
	"iter"
	"slices"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/relay/relaytest"
)

// BenchmarkHistory reads 1 KB commands from index 1, more of them than any cache
// holds. The core's log is in memory, so no disk is timed.
func BenchmarkHistory(b *testing.B) {
	const blocks, commands, size = 2000, 160, 1 << 10
	cores := relaytest.Start(b, 1)
	for range blocks {
		cores.Commit(slices.Repeat([][]byte{make([]byte, size)}, commands)...)
	}
	receiver, err := tidewater.StartReceiver(b.Context(), tidewater.ReceiverConfig{
		Credentials: cores.File(identity.Receiver, "depot"), Seeds: cores.Addresses, Listen: "127.0.0.1:0",
	})
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = receiver.Close() }()
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: cores.File(identity.Client, "app"), Addresses: []string{receiver.Addr()},
	})
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = subscriber.Close() }()

	read := func(subscribe func(context.Context, tidewater.Position) iter.Seq2[[]tidewater.Command, error]) func(*testing.B) {
		return func(b *testing.B) {
			b.SetBytes(blocks * commands * size)
			b.ReportAllocs()
			for b.Loop() {
				for batch, err := range subscribe(b.Context(), tidewater.From(1)) {
					if err != nil {
						b.Fatal(err)
					}
					if batch[len(batch)-1].Index == blocks*commands {
						break
					}
				}
			}
		}
	}
	b.Run("embedded", read(receiver.SubscribeBatches))
	b.Run("remote", read(subscriber.SubscribeBatches))
}
