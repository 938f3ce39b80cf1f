package sequencer_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// BenchmarkApply is what a fresh command of 1 KB costs each core's agreement loop.
func BenchmarkApply(b *testing.B) {
	const clients, perClient = 4, 16
	s, err := sequencer.Replay(sequencer.DefaultLimits, record.State{}, nil)
	if err != nil {
		b.Fatal(err)
	}
	s.Apply(batch(commands(0, 1, 2, 3, 4)...), nil)
	data, slot := make([]byte, 1000), uint64(0)
	head := make([]byte, clients*18) // origins that are all zero
	var next record.Batch
	for ; b.Loop(); slot++ {
		b.StopTimer()
		next.Entries = stream.AppendBatchHead(next.Entries[:0], head)
		for client := range stream.ClientID(clients) {
			next.Entries = stream.AppendSender(next.Entries, client+1, "dispatch", nil)
			for i := range uint64(perClient) {
				next.Entries = stream.AppendCommand(next.Entries, slot*perClient+i+1, nil, data)
			}
		}
		b.StartTimer()
		s.Apply(next, nil)
		s.Seal(slot + 1)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(s.LastIndex()), "ns/command")
}
