package sequencer_test

import (
	"fmt"
	"testing"
	"time"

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

// BenchmarkKeys is what the memory of keys costs the agreement loop, with its window full. The pause is
// the mean time to end a block with a checkpoint. Encoding that is not the loop's work.
func BenchmarkKeys(b *testing.B) {
	for _, c := range []struct {
		name                string
		keys                uint64
		format7, conditions bool
	}{
		{"format6", 1 << 40, false, false}, {"none", 0, true, false}, {"10000", 10000, true, false},
		{"distinct", 1 << 40, true, false}, {"conditions", 1 << 40, true, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			cores := newCores(b, sequencer.DefaultLimits, 1)
			if c.format7 {
				cores.finalize()
			}
			s, data, entries := cores.applier, make([]byte, 1000), make([]sequencer.Submitted, 64)
			var applying, pausing, encoding time.Duration
			var outcomes []sequencer.Outcome
			checkpoints, tableBytes := 0, 0
			step := func() {
				for i := range entries {
					seq, key := s.LastIndex()+uint64(i)+1, ""
					if c.keys > 0 {
						key = fmt.Sprint("west/depot-0042/route/", seq%c.keys)
					}
					entries[i] = group(1, seq, nil, key)
					if entries[i].Group.Commands[0].Data = data; c.conditions {
						entries[i].Group.Condition = cores.since(s.Last().NextIndex(), "truck/1", "driver/2")
					}
				}
				next, start := batch(entries...), time.Now()
				outcomes = s.Apply(next, outcomes[:0])
				applied := time.Since(start)
				s.Seal(s.Last().LastSlot + 1)
				sealed := time.Since(start)
				applying += sealed
				if checkpoint, due := s.Checkpoint(); due {
					tableBytes, checkpoints = len(checkpoint.Table()), checkpoints+1
					pausing, encoding = pausing+sealed-applied, encoding+time.Since(start)-sealed
				}
			}
			for s.LastIndex() < stream.ConditionWindow {
				step()
			}
			applying, pausing, encoding, checkpoints = 0, 0, 0, 0
			for b.Loop() {
				step()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(applying)/float64(b.N*len(entries)), "ns/command")
			b.ReportMetric(float64(pausing.Microseconds())/float64(max(checkpoints, 1)), "µs/pause")
			b.ReportMetric(float64(encoding.Microseconds())/float64(max(checkpoints, 1)), "µs/encoding")
			b.ReportMetric(float64(tableBytes), "B/table")
		})
	}
}
