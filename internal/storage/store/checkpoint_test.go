package store_test

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func noRest() error { return nil }

func TestASegmentKeepsItsFirstCheckpointAndTheLogItsNewestTwo(t *testing.T) {
	r := newRig(t, 1)
	for range 3 {
		r.useOneSegment()
		for range 5 {
			r.appendBlock("block", 0)
			r.checkpoint()
		}
	}
	r.must(r.log.Trim(9))
	if got := r.log.Checkpoints(); !slices.Equal(got, []uint64{6, 11, 14, 15}) || len(r.files(".checkpoint")) != len(got) {
		t.Fatalf("the checkpoints are %v, in %v", got, r.files(".checkpoint"))
	}
	if base, err := r.log.CheckpointFrom(1); err != nil || base.Gone() != 6 || r.log.First().Number != 7 {
		t.Fatalf("the log begins at %+v, and a refill at %+v: %v", r.log.First(), base, err)
	}
}

func TestLostCheckpointsCostNoBlock(t *testing.T) {
	eachSeed(t, 300, func(r *rig) {
		r.fill(r.rng.IntN(60))
		r.checkpoint()
		r.must(r.log.Trim(r.rng.Uint64N(r.log.Last().NextIndex())))
		end, first, share := r.log.Last(), r.log.Oldest(), 1+r.rng.IntN(3)
		for _, name := range r.files(".checkpoint") {
			if r.rng.IntN(share) == 0 {
				r.must(r.fs.Remove("/data/" + name))
			} else {
				r.fs.Spoil("/data/"+name, r.rng.IntN(8<<10))
				r.fs.Spoil("/data/"+name, r.rng.IntN(8<<10))
			}
		}
		if running := r.rng.IntN(2) == 0; running {
			r.mendMissing(0)
			_, err := r.log.MendCheckpoints(noRest)
			r.must(err)
			r.checkSound()
			return
		}
		r.fs.Kill()
		if state := r.open(); state.Last != end {
			if state.Voter.Whole || state.Last.Number > 0 {
				r.t.Fatalf("without a checkpoint, a start finds %+v", state)
			}
			r.must(r.log.Append([]record.Record{record.Rebase{Header: end, Oldest: r.log.First()}}))
		}
		r.fs.PowerCut()
		if state := r.open(); state.Last != end || r.log.Oldest().Number > first.Number {
			r.t.Fatalf("the log was from %+v to %+v, and is from %+v to %+v", first, end, r.log.Oldest(), state.Last)
		}
		r.checkIntact()
	})
}

func TestOneBadHalfOfACheckpointIsReportedAndMended(t *testing.T) {
	r := newRig(t, 1)
	r.fill(30)
	r.must(r.log.Close())
	name := r.files(".checkpoint")[0]
	good := r.fs.Snapshot("/data")[name]
	r.fs.Spoil("/data/"+name, 10)
	report, err := store.Verify(r.fs, "/data")
	r.must(err)
	wantError(t, report.Err(), store.ErrDamaged)
	r.open()
	names, err := r.log.MendCheckpoints(noRest)
	if err != nil || !slices.Equal(names, []string{name}) || !bytes.Equal(r.fs.Snapshot("/data")[name], good) {
		t.Fatalf("it has mended %v, want %s as it was: %v", names, name, err)
	}
}

func TestACheckpointThatFindsTheDiskFullEndsNoLog(t *testing.T) {
	r := newRig(t, 1)
	last := r.appendBlock("block", 0).Header
	r.fs.SetCapacity(12_000)
	wantError(t, r.log.AddCheckpoint(record.Checkpoint{Header: last, Table: r.bytes}), syscall.ENOSPC)
	r.appendBlock("the next", 0)
	r.fs.SetCapacity(1 << 30)
	r.checkpoint()
	r.checkSound()
}

func TestARefillIsOneHoleHoweverLong(t *testing.T) {
	r := newRig(t, 1)
	block := func(n uint64) stream.Block {
		return stream.Block{Header: stream.Header{Number: n, FirstIndex: n, Count: 1, LastSlot: n}}
	}
	r.must(r.log.Append([]record.Record{record.Rebase{Header: block(1e12).Header, Oldest: block(100).Header}}))
	r.must(r.log.Fill(block(100), block(101), block(1e9)))
	want := record.Holes{
		record.HoleBetween(block(102).Header, block(1e9).Header),
		record.HoleBetween(block(1e9+1).Header, block(1e12+1).Header),
	}
	for range 2 {
		if got := r.log.Holes(); !slices.Equal(got, want) {
			t.Fatalf("the holes are %+v, want %+v", got, want)
		}
		r.fs.PowerCut()
		r.open()
	}
}

// The log's syncs wait behind whatever the disk has been given.
func TestALargeCheckpointIsSyncedInABoundedNumberOfSteps(t *testing.T) {
	for tableBytes, want := range map[int]int{1000: 1, 1_000_000: 8, 11_000_000: 20} {
		r, table, syncs := newRig(t, 1), bytes.Repeat([]byte("table"), tableBytes/5), 0
		header := r.appendBlock("block", 0).Header
		r.fs.SetHook(func(op faultfs.Op, name string) error {
			if op == faultfs.OpSync && strings.Contains(name, ".checkpoint") {
				syncs++
			}
			return nil
		})
		r.must(r.log.AddCheckpoint(record.Checkpoint{Header: header, Table: func() []byte { return table }}))
		if got, err := r.log.ReadCheckpoint(header.Number); err != nil || !bytes.Equal(got.Table, table) || syncs != want {
			t.Errorf("a table of %d bytes took %d syncs, and %d bytes come back: %v", tableBytes, syncs, len(got.Table), err)
		}
	}
}
