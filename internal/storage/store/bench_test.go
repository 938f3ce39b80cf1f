package store_test

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const benchBlockBytes = 400 << 10

func newBenchRig(b *testing.B) *rig {
	b.Helper()
	r := newDiskRig(b)
	r.config.SegmentBytes = 0
	r.must(r.log.Close())
	r.open()
	return r
}

// appendBlocks writes as a core does, and returns how long each sync took.
func appendBlocks(log *store.Log, count int) ([]time.Duration, error) {
	entries := make([]byte, benchBlockBytes)
	_, _ = rand.Read(entries)
	var waits []time.Duration
	for n := uint64(1); n <= uint64(count); n++ {
		ids := []record.BatchID{{Seq: n}}
		h := stream.Header{Number: n, FirstIndex: n, Count: 1, LastSlot: n}
		records := []record.Record{
			record.Recovered(true),
			record.Batch{ID: ids[0], Entries: entries},
			record.Accept{Slot: n, Value: record.Value{Batches: ids}},
			record.Block{Header: h, Extents: []record.Extent{{Batch: ids[0], Length: len(entries)}}},
			record.Release{IDs: ids},
		}
		start := time.Now()
		if err := log.Append(records); err != nil {
			return nil, err
		}
		waits = append(waits, time.Since(start))
		if n%(store.DefaultSegmentBytes/benchBlockBytes) == 0 {
			if err := log.AddCheckpoint(record.Checkpoint{Header: h, Table: func() []byte { return entries }}); err != nil {
				return nil, err
			}
		}
	}
	return waits, nil
}

// BenchmarkSevenLogs reports the rate of each of seven logs on one disk.
func BenchmarkSevenLogs(b *testing.B) {
	var rigs []*rig
	for range 7 {
		rigs = append(rigs, newBenchRig(b))
	}
	waits, errs := make([][]time.Duration, 7), make([]error, 7)
	var wg sync.WaitGroup
	b.SetBytes(benchBlockBytes)
	b.ResetTimer()
	for i, r := range rigs {
		wg.Go(func() { waits[i], errs[i] = appendBlocks(r.log, b.N) })
	}
	wg.Wait()
	b.StopTimer()
	for _, err := range errs {
		rigs[0].must(err)
	}
	all := slices.Concat(waits...)
	slices.Sort(all)
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
}

// BenchmarkOpenAndRead opens a log of b.N blocks, and reads them all.
func BenchmarkOpenAndRead(b *testing.B) {
	r := newBenchRig(b)
	_, err := appendBlocks(r.log, b.N)
	r.must(err)
	r.must(r.log.Close())
	start := time.Now()
	r.open()
	opening := time.Since(start)
	b.SetBytes(benchBlockBytes)
	b.ResetTimer()
	for n := range b.N {
		_, err := r.log.ReadBlock(uint64(n + 1))
		r.must(err)
	}
	b.StopTimer()
	b.ReportMetric(opening.Seconds()*1e3, "open-ms")
}
