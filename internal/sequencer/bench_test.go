package sequencer_test

import (
	"testing"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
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
	var next record.Batch
	for ; b.Loop(); slot++ {
		b.StopTimer()
		var entries []sequencer.Submitted
		for i := range uint64(clients * perClient) {
			origin := &sequencer.Origin{Client: stream.ClientID(1 + i/perClient), Name: "dispatch"}
			entries = append(entries, sequencer.Submitted{Origin: origin, Seq: slot*perClient + i%perClient + 1, Data: data})
		}
		next.Entries = append(next.Entries[:0], batch(entries...).Entries...)
		b.StartTimer()
		s.Apply(next, nil)
		s.Seal(slot + 1)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(s.LastIndex()), "ns/command")
}
