package tidewater

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// BenchmarkFillBatch reads small commands of 256 uneven clients, in more blocks than a processor can learn the branches of.
func BenchmarkFillBatch(b *testing.B) {
	const count = 400
	clients := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 255)
	runs := make([]subscribe.Run, 100)
	for i := range runs {
		block := stream.Block{Header: stream.Header{Format: stream.Latest, Number: 1, FirstIndex: 1, Count: count}}
		var last uint64
		for range count {
			client := 1 + clients.Uint64()
			if client != last {
				block.Body = stream.AppendSender(block.Body, stream.ClientID(1<<50+client), "dispatch", nil)
			}
			block.Body, last = stream.AppendCommand(block.Body, 1_000_000/client, nil, make([]byte, 128)), client
		}
		runs[i] = subscribe.Run{Signed: &stream.Signed{Block: block}, From: 1}
	}
	var batch []Command
	var senders subscribe.Senders
	for i := 0; b.Loop(); i++ {
		batch = fillBatch(batch, runs[i%len(runs)], &senders)
	}
	if len(batch) != count {
		b.Fatalf("read %d commands of %d", len(batch), count)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/command")
}
