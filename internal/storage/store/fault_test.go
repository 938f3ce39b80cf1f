package store_test

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func eachSeed(t *testing.T, seeds uint64, test func(r *rig)) {
	t.Helper()
	for seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { test(newRig(t, seed)) })
	}
}

// dieSoon makes every operation fail, from a random one on.
func (r *rig) dieSoon(within int) {
	left := r.rng.IntN(within)
	r.fs.SetHook(func(faultfs.Op, string) error {
		if left--; left < 0 {
			return faultfs.ErrDead
		}
		return nil
	})
}

// workUntilFailure appends and trims, and returns the first error.
func (r *rig) workUntilFailure() error {
	for {
		if err := r.write(); err != nil {
			return err
		}
		if r.rng.IntN(10) == 0 {
			if err := r.log.Trim(r.rng.Uint64N(r.log.Last().NextIndex() + 2)); err != nil {
				return err
			}
		}
	}
}

// restart opens the log, which must hold all that it reported as stored.
func (r *rig) restart() record.State {
	r.t.Helper()
	r.fs.SetHook(nil)
	r.fs.Kill()
	possible, oldest := r.possible, r.log.Oldest()
	state := r.open()
	if !slices.ContainsFunc(possible, func(m model) bool { return m.matches(state) }) {
		r.t.Fatalf("found %+v (damage: %v), want one of %+v", state, r.log.Damage(), possible)
	}
	if r.log.Oldest().Number < oldest.Number {
		r.t.Fatalf("the oldest block went back from %+v to %+v", oldest, r.log.Oldest())
	}
	return state
}

func TestCrashesLoseNothing(t *testing.T) {
	eachSeed(t, 150, func(r *rig) {
		r.rebases = true
		for range 10 {
			r.dieSoon(80)
			if err := r.workUntilFailure(); !errors.Is(err, faultfs.ErrDead) {
				r.t.Fatal(err)
			}
			rebooted := false
			for again := true; again; again = r.rng.IntN(2) == 0 { // It may die again while opening.
				if r.fs.Kill(); r.rng.IntN(3) == 0 {
					r.fs.PowerCut()
					rebooted = true
				}
				if r.rng.IntN(2) == 0 {
					r.dieSoon(14)
					_, _, _ = store.Open(r.config)
				}
			}
			if state := r.restart(); state.Recovered == rebooted {
				r.t.Fatalf("sure is %v, and rebooted is %v", state.Recovered, rebooted)
			}
			r.checkIntact()
			r.must(r.log.Append([]record.Record{record.Recovered(true)}))
		}
	})
}

func TestFullDiskLosesNothing(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.fs.SetCapacity(9000 + r.rng.Int64N(9000))
		r.checkFullDisk()
	})
}

func TestFullDiskLosesNoCheckpoint(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.fs.SetCapacity(30_000 + r.rng.Int64N(60_000))
		r.checkFullDisk()
		if r.model.checkpoint.Header.Number == 0 {
			r.t.Fatal("no checkpoint had room")
		}
	})
}

// checkFullDisk writes until an append fails, and restarts. A checkpoint that finds no room ends nothing.
func (r *rig) checkFullDisk() {
	r.fewCheckpoints = true
	err := r.write()
	for ; err == nil; err = r.write() {
		stored := r.model.checkpoint
		if r.rng.IntN(5) > 0 {
			continue
		}
		if err := r.checkpointAt(r.model.last); errors.Is(err, syscall.ENOSPC) {
			r.model.checkpoint = stored
			r.possible = []model{r.model.clone()}
		} else {
			r.must(err)
		}
	}
	r.fs.SetCapacity(1 << 30)
	if again := r.log.Append(nil); !errors.Is(err, syscall.ENOSPC) || !errors.Is(again, syscall.ENOSPC) {
		r.t.Fatalf("got %v and then %v, want a full disk both times", err, again)
	}
	if !r.restart().Recovered {
		r.t.Fatal("a full disk made the log unsure")
	}
	r.checkIntact()
}

func TestFailedSyncEndsTrust(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.fs.SetHook(faultfs.FailSync(r.rng.IntN(40), false))
		for r.write() == nil {
		}
		if err := r.log.Append(nil); !errors.Is(err, syscall.EIO) {
			r.t.Fatalf("after a failed sync, Append returned %v", err)
		}
		if r.restart().Recovered {
			r.t.Fatal("sure after a failed sync")
		}
	})
}

// A start may find what only the page cache has. The core will vote and answer from it.
func TestWhatAStartFindsAfterAFailedSyncLasts(t *testing.T) {
	eachSeed(t, 600, func(r *rig) {
		r.rebases = true
		for range 3 {
			r.fs.SetHook(faultfs.FailSync(r.rng.IntN(40), r.rng.IntN(2) == 0))
			if err := r.workUntilFailure(); !errors.Is(err, syscall.EIO) {
				r.t.Fatal(err)
			}
			for r.rng.IntN(2) == 0 { // The same may happen to a start.
				r.fs.Kill()
				r.fs.SetHook(faultfs.FailSync(r.rng.IntN(6), r.rng.IntN(2) == 0))
				_, _, _ = store.Open(r.config)
				if r.rng.IntN(3) == 0 {
					r.fs.DropCaches()
				}
			}
			r.restart()
			r.must(r.log.Append([]record.Record{record.Recovered(true)}))
			r.fill(r.rng.IntN(3))
			r.fs.DropCaches()
			r.checkIntact()
			[]func(){r.fs.Remount, r.fs.PowerCut}[r.rng.IntN(2)]()
			r.restart()
			r.checkIntact()
			r.must(r.log.Append([]record.Record{record.Recovered(true)}))
		}
	})
}

func TestFilesThatAStartFindsAfterAFailedSyncLast(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.fill(30)
		files := r.fs.Snapshot("/data")
		delete(files, slices.Sorted(maps.Keys(files))[1])
		r.fs.Kill()
		r.fs.Replace("/data", files)
		r.open()
		r.fs.SetHook(faultfs.FailSync(r.rng.IntN(10), r.rng.IntN(2) == 0))
		var err error
		for _, n := range r.checkBlocks() {
			err = cmp.Or(err, r.log.Fill(r.blocks[n]))
		}
		for i := uint64(1); err == nil; i++ {
			err = r.log.SetBootstrap(record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: i}})
		}
		r.restart()
		epoch, damaged := r.log.Epoch(), r.checkBlocks()
		r.fs.Remount()
		if r.restart(); r.log.Epoch() != epoch || !slices.Equal(r.checkBlocks(), damaged) {
			r.t.Fatalf("a start found %+v and damage in %v, and the next %+v and %v", epoch, damaged, r.log.Epoch(), r.checkBlocks())
		}
	})
}

func TestASnapshotThatAStartFindsAfterAFailedSyncLasts(t *testing.T) {
	eachSeed(t, 20, func(r *rig) {
		r.fs.SetHook(faultfs.FailSync(1, true))
		_, err := r.log.WriteSnapshot(1, strings.NewReader(strings.Repeat("state", 20_000)),
			func(int64) int64 { return 0 }, func(stream.Snapshot) error { return nil })
		wantError(r.t, err, syscall.EIO)
		r.fs.SetCapacity(150_000) // There is no room for a second copy, and the core must start.
		r.restart()
		r.fs.SetCapacity(1 << 30)
		r.restart()
		r.fs.Remount()
		if r.restart(); len(r.log.FoundSnapshots()) != 1 {
			r.t.Fatal("the snapshot is gone")
		}
	})
}

// It may have covered the name of a new segment, whose own sync would then succeed.
func TestFailedSyncOfTheFolderStopsTheLog(t *testing.T) {
	r := newRig(t, 1)
	r.fill(20)
	r.fs.SetHook(faultfs.FailSync(1, false))
	wantError(t, r.log.Trim(r.log.Last().NextIndex()), syscall.EIO)
	wantError(t, r.write(), syscall.EIO)
}

func TestOldCopyIsNeverRecovered(t *testing.T) {
	eachSeed(t, 100, func(r *rig) {
		r.fill(r.rng.IntN(20))
		old := r.fs.Snapshot("/data")
		r.fill(r.rng.IntN(5))
		r.must(r.log.Append([]record.Record{r.block()}))
		newer := r.fs.Snapshot("/data")
		r.fs.Kill()
		r.fs.Replace("/data", old)
		if state := r.open(); state.Recovered || state.Voter.Whole || r.log.Damage() == nil {
			r.t.Fatalf("an old copy opened as %+v", state)
		}
		// Once the old copy has recovered, the longer one is of another history.
		r.must(r.log.Append([]record.Record{record.Voter{Whole: true}, record.Recovered(true)}))
		r.fs.Kill()
		r.fs.Replace("/data", newer)
		if r.open().Recovered {
			r.t.Fatal("a copy of another history is sure")
		}
	})
}

func TestMarkFollowsRecovered(t *testing.T) {
	r := newRig(t, 1)
	for _, want := range []bool{true, false, true} {
		r.must(r.log.Append([]record.Record{record.Recovered(want)}))
		r.fill(10)
		for range 2 {
			if got := r.restart().Recovered; got != want {
				t.Fatalf("sure is %v, want %v", got, want)
			}
		}
	}
}

// spoil flips a bit in one segment, or cuts it short, or removes it.
func spoil(rng *rand.Rand, s faultfs.Snapshot) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	name := names[max(rng.IntN(len(names)), len(names)-1-rng.IntN(8))]
	switch at := rng.IntN(len(s[name])); rng.IntN(6) {
	case 0:
		delete(s, name)
	case 1:
		s[name] = s[name][:at]
	default:
		s[name][at] ^= 1 << rng.IntN(8)
	}
}

func TestDamageIsNeverSilent(t *testing.T) {
	eachSeed(t, 400, func(r *rig) {
		r.fill(40)
		r.must(r.log.Trim(r.rng.Uint64N(r.log.Last().NextIndex())))
		before, files := r.model, r.fs.Snapshot("/data")
		spoil(r.rng, files)
		r.fs.Kill()
		r.fs.Replace("/data", files)
		report, err := store.Verify(r.fs, "/data")
		r.must(err)
		state := r.open()
		if !before.matches(state) && (state.Recovered || state.Voter.Whole) {
			r.t.Fatalf("found %+v, want %+v or a log that is not whole", state, before)
		}
		damaged := r.checkBlocks()
		if len(damaged) > 0 && report.Err() == nil || state.Recovered && uint64(len(damaged)) != report.DamagedBlocks {
			r.t.Fatalf("blocks %v are damaged, and Verify said %+v", damaged, report)
		}
		for _, n := range damaged {
			if n > state.Checkpoint.Number {
				r.t.Fatalf("block %d, which a restart replays, is damaged", n)
			}
			r.must(r.log.Fill(r.blocks[n]))
		}
		r.fill(20)
		r.fs.PowerCut()
		r.restart()
		r.checkIntact()
	})
}

func TestDamageThatAStartHasFoundIsNotFoundAgain(t *testing.T) {
	eachSeed(t, 400, func(r *rig) {
		r.config.SegmentBytes = 1 << 20
		r.restart()
		r.fill(10)
		r.restart()
		// The second fault strikes the segment with which the first was mended.
		for _, back := range []int{2, 1} {
			files := r.fs.Snapshot("/data")
			names := r.files(".log")
			name := names[len(names)-back]
			files[name] = files[name][:r.rng.IntN(len(files[name]))]
			r.fs.PowerCut()
			r.fs.Replace("/data", files)
			r.open()
		}
		last := r.log.Last()
		r.fs.PowerCut()
		if r.open(); r.log.Damage() != nil || r.log.Last() != last {
			r.t.Fatalf("the log ended at %+v, and now at %+v: %v", last, r.log.Last(), r.log.Damage())
		}
	})
}

func TestDamageIsToldFromATornTailWithoutTheMark(t *testing.T) {
	r := newRig(t, 1)
	r.config.SegmentBytes = 1 << 20
	r.restart()
	r.fill(5)
	files := r.fs.Snapshot("/data")
	name := slices.Max(r.files(".log"))
	lastFrame := len(files[name])
	r.must(r.log.Append([]record.Record{r.block()}))
	files = r.fs.Snapshot("/data")
	for at := range files[name] {
		files[name][at]++
		r.fs.PowerCut()
		r.fs.Replace("/data", files)
		files[name][at]--
		if state := r.open(); state.Recovered || state.Voter.Whole != (at >= lastFrame) {
			t.Fatalf("byte %d spoiled, last frame at %d: %+v", at, lastFrame, state)
		}
	}
}
