package spool_test

import (
	"bytes"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/server/relay/spool"
)

// fast is a stream of 4 MiB a second, and slow one of 32 KiB.
const fast, slow = time.Second / 128, time.Second

// offer has so many blocks come, at a pace. With applied, a worker applies each at once.
func (r *rig) offer(count int, pace time.Duration, applied bool) {
	for range count {
		r.last++
		r.pinned.Add(1)
		r.Offer(spool.Entry{Piece: pieceOf(r.last), Release: func() { r.pinned.Add(-1) }})
		if applied {
			r.slowest.Store(r.last + 1)
		}
		time.Sleep(pace)
	}
}

// outrun has a stream come that is too fast to be written for nobody, and drops its beginning.
func (r *rig) outrun() {
	r.offer(500, fast, true)
	r.Trim(r.last - 200)
}

// keptFrom returns the index after the blocks that can be read from one on, without a gap.
func (r *rig) keptFrom(index uint64) uint64 {
	r.t.Helper()
	time.Sleep(2 * time.Second)
	synctest.Wait()
	for r.Keeps(index) {
		for _, pieces := range r.ReadBlocks(index) {
			p, want := pieces[0], pieceOf(index)
			if len(pieces) != 1 || !bytes.Equal(p.Body, want.Body) || !bytes.Equal(p.AppendHead(nil), want.AppendHead(nil)) {
				r.t.Fatalf("read block %d in place of %d, or other bytes", p.Number, index)
			}
			index++
		}
	}
	return index
}

func (r *rig) keepsAllFrom(index uint64) {
	r.t.Helper()
	if next := r.keptFrom(index); next != r.last+1 {
		r.t.Fatalf("from %d on it lacks %d; the last is %d", index, next, r.last)
	}
}

func (r *rig) restart(bytes int64) {
	r.Close()
	r.start(bytes)
}

// files returns their paths, oldest first, and their size in all.
func (r *rig) files() (paths []string, bytes int64) {
	synctest.Wait()
	entries, _ := r.List(r.dir)
	for _, e := range entries {
		paths, bytes = append(paths, filepath.Join(r.dir, e.Name)), bytes+e.Size
	}
	return paths, bytes
}

func TestASlowStreamIsKeptAcrossRestartsForAnybody(t *testing.T) {
	withSpool(t, 64*mib, func(t *testing.T, r *rig) {
		for range 3 {
			r.offer(40, slow, false)
			r.offer(3, 0, false) // just before the end
			r.restart(64 * mib)
			r.keepsAllFrom(1)
			if last := r.Inherited(); last == nil || last.Number != r.last {
				t.Fatalf("it has inherited %v; want block %d", last, r.last)
			}
		}
	})
}

func TestAFastStreamIsWrittenOnlyForAWorkerThatIsBehind(t *testing.T) {
	withSpool(t, 64*mib, func(t *testing.T, r *rig) {
		r.outrun()
		before := r.used.Load()
		if r.offer(1000, fast, true); r.used.Load() > before || r.pinned.Load() > 130 {
			t.Fatalf("it wrote %d bytes, and pins %d blocks", r.used.Load()-before, r.pinned.Load())
		}
		applied := r.last
		r.offer(500, fast, false)
		r.keepsAllFrom(applied - 10)
	})
}

func TestAWorkerThatKeepsUpCausesNoWriteAtAnyRate(t *testing.T) {
	for _, mibPerSecond := range []time.Duration{40, 160} {
		withSpool(t, 128*mib, func(t *testing.T, r *rig) {
			r.outrun()
			before, pace := r.used.Load(), time.Second*pieceBytes/mib/mibPerSecond
			for range 30 {
				reported := r.last + 1
				r.offer(int(80*time.Millisecond/pace), pace, false)
				r.slowest.Store(reported)
			}
			if r.used.Load() > before {
				t.Errorf("at %d MiB/s it wrote %d bytes", mibPerSecond, r.used.Load()-before)
			}
			applied := r.slowest.Load()
			r.offer(1200, pace, false)
			r.keepsAllFrom(applied - 1)
		})
	}
}

func TestTheBlockThatAWorkersProofNamesIsKeptHoweverOld(t *testing.T) {
	withSpool(t, 64*mib, func(_ *testing.T, r *rig) {
		r.outrun()
		applied := r.last
		time.Sleep(2 * time.Second)
		r.offer(200, fast, false)
		r.keepsAllFrom(applied)
	})
}

func TestAFullSpoolKeepsWhatItsSlowestWorkerNeedsFirst(t *testing.T) {
	const limit = 16 * mib
	withSpool(t, limit, func(t *testing.T, r *rig) {
		r.outrun()
		applied := r.last
		for range 3 {
			r.offer(600, fast, false)
			r.offer(600, slow, false)
			next := r.keptFrom(applied)
			if _, bytes := r.files(); bytes > limit || (next-applied)*pieceBytes < limit*5/8 {
				t.Fatalf("it takes %d bytes, and has %d blocks for the worker", bytes, next-applied)
			}
			r.keepsAllFrom(r.last - 40)
			r.slowest.Store(math.MaxUint64) // It has not been seen since the restart.
			r.unknown.Store(true)
			r.restart(limit)
		}
		r.unknown.Store(false) // It is retired.
		r.offer(600, slow, false)
		r.keepsAllFrom(r.last - 400)
	})
}

func TestTheLaneAndTheBlocksShareOneLimit(t *testing.T) {
	const limit = 8 * mib
	withSpool(t, limit, func(t *testing.T, r *rig) {
		r.slowest.Store(1)
		for range 600 {
			r.offer(1, fast, false)
			r.last--
			r.append()
			if _, bytes := r.files(); bytes > limit {
				t.Fatalf("it takes %d bytes", bytes)
			}
		}
		if next := r.keptFrom(1); next < 60 {
			t.Errorf("it has only %d blocks for the worker", next-1)
		}
		r.holds(300, r.last-8)
	})
}

func TestBlocksAreSyncedSoonAndTheLaneNever(t *testing.T) {
	withSpool(t, 64*mib, func(t *testing.T, r *rig) {
		r.add(20)
		if time.Sleep(time.Minute); r.syncs.Load() > 0 {
			t.Fatal("it has synced the lane")
		}
		if r.offer(1, 3*time.Second, false); r.syncs.Load() != 1 {
			t.Errorf("%d syncs for a block", r.syncs.Load())
		}
		if r.offer(200, time.Second/10, false); r.syncs.Load() > 14 {
			t.Errorf("%d syncs in 20 s", r.syncs.Load())
		}
	})
}

func TestALowerLimitHoldsAtOnce(t *testing.T) {
	withSpool(t, 16*mib, func(t *testing.T, r *rig) {
		r.offer(400, slow, false)
		r.restart(4 * mib)
		if _, bytes := r.files(); bytes > 4*mib {
			t.Errorf("it takes %d bytes", bytes)
		}
		r.keepsAllFrom(r.last - 60)
	})
}

func TestRestartsLeaveFewFiles(t *testing.T) {
	withSpool(t, 1024*mib, func(t *testing.T, r *rig) {
		for range 140 {
			r.offer(1, 0, false)
			r.restart(1024 * mib)
		}
		if paths, _ := r.files(); len(paths) > 128 {
			t.Errorf("it has %d files", len(paths))
		}
		r.keepsAllFrom(r.last - 100)
	})
}

func TestDamagedFilesGiveNoOtherBytesAndMakeWay(t *testing.T) {
	for seed := range uint64(40) {
		withSpool(t, 4*mib, func(t *testing.T, r *rig) {
			r.offer(30, slow, false)
			r.Close()
			random := rand.New(rand.NewPCG(seed, 0))
			paths, _ := r.files()
			path := paths[random.IntN(len(paths))]
			data, _ := os.ReadFile(path)
			switch at := random.IntN(len(data)); seed % 4 {
			case 0:
				data = data[:at]
			case 1:
				data[at] ^= 1
			case 2:
				data[at%100] ^= 1 // a head
			case 3:
				data = append(data[:at:at], data[random.IntN(len(data)):]...)
			}
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
			r.start(4 * mib)
			kept := 0
			for index := uint64(1); index <= 30; index++ {
				if r.keptFrom(index) > index {
					kept++
				}
			}
			if kept < 20 {
				t.Errorf("seed %d: one damaged file has left %d of 30 blocks", seed, kept)
			}
			r.last = 0
			r.offer(30, slow, false)
			r.restart(4 * mib)
			r.offer(1, slow, false)
			r.keepsAllFrom(31)
		})
	}
}

func TestAnotherClustersFilesAreDeleted(t *testing.T) {
	withSpool(t, 8*mib, func(t *testing.T, r *rig) {
		r.offer(30, slow, false)
		r.stranger = true
		r.restart(8 * mib)
		if paths, _ := r.files(); len(paths) > 0 || r.Keeps(1) {
			t.Errorf("it has the files %v", paths)
		}
	})
}

func TestClearedBlocksDoNotComeBackBesideLaterOnes(t *testing.T) {
	withSpool(t, 8*mib, func(t *testing.T, r *rig) {
		r.offer(30, slow, false)
		r.sticky.Store(true)
		r.Clear()
		r.offer(30, slow, false)
		r.restart(8 * mib)
		r.sticky.Store(false)
		if r.keepsAllFrom(31); r.Keeps(30) {
			t.Error("it has a block from before")
		}
	})
}

func TestASecondSpoolLeavesTheFolderAloneUntilTheFirstHasEnded(t *testing.T) {
	withSpool(t, 8*mib, func(t *testing.T, r *rig) {
		r.offer(10, slow, false)
		first := r.Spool
		r.start(8 * mib)
		if r.offer(10, slow, false); r.Keeps(1) || r.Keeps(15) {
			t.Error("both use the folder")
		}
		r.warnedOnce("locked")
		first.Close()
		if r.offer(10, slow, false); r.keptFrom(1) != 11 {
			t.Error("it lacks the first one's blocks")
		}
		r.keepsAllFrom(21)
	})
}

func TestADiskThatHangsPinsBoundedBlocks(t *testing.T) {
	withSpool(t, 1024*mib, func(t *testing.T, r *rig) {
		r.hung = make(chan struct{})
		r.slowest.Store(1)
		if r.offer(5000, fast, false); r.pinned.Load()*pieceBytes > 72*mib {
			t.Errorf("it pins %d blocks", r.pinned.Load())
		}
		r.Close()
		close(r.hung)
	})
}

// Gossip holds many of the newest anyway. Older ones would add to a receiver's memory.
func TestADiskThatHangsPinsTheNewestBlocks(t *testing.T) {
	withSpool(t, 1024*mib, func(t *testing.T, r *rig) {
		r.hung = make(chan struct{})
		r.slowest.Store(1)
		r.offer(5000, fast, false)
		close(r.hung)
		r.keepsAllFrom(r.last - 56*mib/pieceBytes)
	})
}

// BenchmarkOffer times what a piece of a fast stream costs while the workers keep up.
func BenchmarkOffer(b *testing.B) {
	s := spool.Start(spool.Config{
		FS: vfs.OS{}, Dir: b.TempDir(), Bytes: mib, Logger: slog.New(slog.DiscardHandler), Changed: func() {}, Loaded: func() {},
		Workers: func() (uint64, bool) { return math.MaxUint64, false }, Warrants: new(rig),
	})
	defer s.Close()
	piece := pieceOf(0)
	for number := uint64(1); b.Loop(); number++ {
		p := *piece
		p.Number, p.FirstIndex = number, number
		s.Offer(spool.Entry{Piece: &p, Release: func() {}})
		if number%256 == 0 {
			runtime.Gosched() // or most would find no room
		}
	}
}
