package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

func TestAnArchiveHasAllThatARestoreNeeds(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.hasAllFrom(1)
	h := b.history()
	checkpoint := must(h.Checkpoint(t.Context(), must(h.Checkpoints(t.Context()))(t)[0]))(t)
	if want := must(b.log.ReadCheckpoint(10))(t); checkpoint.Header != want.Header || !bytes.Equal(checkpoint.Table, want.Table) {
		t.Errorf("the checkpoint is %+v", checkpoint)
	}
	state := must(io.ReadAll(must(h.Snapshot(t.Context(), b.log.Source(b.core).Snapshots[0]))(t)))(t)
	if !bytes.Equal(state, bytes.Repeat([]byte("state"), 60_000)) {
		t.Errorf("the snapshot has %d other bytes", len(state))
	}
	if pem := must(must(archive.Open(t.Context(), b.store))(t).Revocations(t.Context()))(t); !bytes.Equal(pem, b.core.Revocations()) {
		t.Errorf("the revocations are %q", pem)
	}
	if reach, _ := b.reported(); reach != b.log.Last() || h.Bootstrap != b.log.Bootstrap() || h.Cluster != b.core.Cluster() {
		t.Errorf("reported %+v of %+v", reach, h.Manifest)
	}
}

// dieAt fails every change of the store from the nth on, as if its writer had been killed.
func (b *bed) dieAt(nth int64) {
	var changes atomic.Int64
	b.store.Before(func(call, _ string) error {
		if (call == "put" || call == "delete") && changes.Add(1) >= nth {
			return errors.New("killed")
		}
		return nil
	})
}

func TestAWriterMayBeKilledAtAnyStep(t *testing.T) {
	for nth, killed := int64(1), true; killed; nth++ {
		b := newFullBed(t)
		b.dieAt(nth)
		killed = b.once() != nil
		b.store.Before(nil)
		if len(b.names("manifest")) > 0 && b.verify().Err() != nil {
			t.Fatalf("a kill at step %d left: %v", nth, b.verify().Err())
		}
		b.write()
		b.hasAllFrom(1)
		if e := b.verify().Epochs[0]; len(e.Snapshots) != 1 || len(e.Checkpoints) != 1 || len(b.names("receipt")) != 4 {
			t.Fatalf("after a kill at step %d it has %q", nth, b.names(""))
		}
	}
}

func TestAFollowerTrailsByAFewSeconds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		b.follow()
		for range 30 {
			b.live(1)
			if lag := b.log.Last().Time.UTC().Sub(b.history().End.Time.UTC()); lag > 5*time.Second {
				t.Fatalf("it trails by %v", lag)
			}
		}
		time.Sleep(9 * time.Second) // The cores have stopped, within a run.
		b.hasAllFrom(1)
	})
}

func TestTwoWritersComeToMakeTheSameObjects(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		b.follow()
		b.live(5)
		b.write() // It ends within a run of the follower's, and the next one begins there.
		b.follow()
		b.live(62)
		b.hasAllFrom(1)
		if runs, alone := len(b.names("/blocks/")), 1+88/4; runs != alone+2 {
			t.Errorf("they made %d runs, and one makes %d", runs, alone)
		}
		for from := uint64(1); from < 176; from += 2 {
			if got, err := b.read(b.log, 0, archive.Query{From: from}); err != nil || got.First != from {
				t.Fatalf("from %d: read %v, %v", from, got, err)
			}
		}
	})
}

func TestAFollowerOutlastsItsStore(t *testing.T) {
	for name, fault := range map[string]func(call, name string) error{
		"away": func(string, string) error { return syscall.ECONNREFUSED },
		"slow": func(string, string) error { time.Sleep(20 * time.Second); return nil },
		"full": func(call, _ string) error { return map[string]error{"put": syscall.ENOSPC}[call] },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			b := newFullBed(t)
			b.follow()
			b.live(10)
			b.store.Before(fault)
			b.live(60)
			if reach, _ := b.reported(); reach.Number > 45 {
				t.Errorf("the cluster was told of block %d", reach.Number)
			}
			b.store.Before(nil)
			time.Sleep(time.Minute)
			b.hasAllFrom(1)
			if reach, problem := b.reported(); reach != b.log.Last() || problem != "" {
				t.Errorf("the cluster was last told of block %d, and %q", reach.Number, problem)
			}
		})
	}
}

func TestAWriterThatRunsOnceNamesTheStoresFailure(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		b.store.Before(func(call, name string) error {
			if call == "put" && strings.Contains(name, "/blocks/") {
				return syscall.ENOSPC
			}
			return nil
		})
		began := time.Now()
		err := b.once(func(w *archive.Writer) { w.Patience = time.Minute })
		if !errors.Is(err, syscall.ENOSPC) || time.Since(began) < time.Minute {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestNothingIsReportedOfAStoreThatWasSwapped(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		b.follow()
		b.live(11)
		time.Sleep(4 * time.Second)
		mounted := b.store.Objects()
		b.store.SetObjects(nil)
		b.live(20)
		if reach, _ := b.reported(); reach.Number != 32 {
			t.Errorf("the cluster was told of block %d", reach.Number)
		}
		b.store.SetObjects(mounted)
		time.Sleep(time.Minute)
		b.hasAllFrom(1)
	})
}

func TestAFollowerReplacesAHarmedObjectOrTellsTheCluster(t *testing.T) {
	for harm, content := range map[string][]byte{"deleted": nil, "damaged": []byte("rot")} {
		virtual.Run(t, harm, func(t *testing.T) {
			b := newFullBed(t)
			b.follow()
			b.live(11)
			for _, kind := range []string{"/blocks/", "manifest", "/snapshots/", "/checkpoints/"} {
				b.set(b.names(kind)[0], content)
			}
			time.Sleep(20 * time.Second)
			b.hasAllFrom(1)

			b.log.Trim(11)
			b.set(b.names("/blocks/")[1], content)
			b.live(20)
			time.Sleep(4 * time.Second)
			if reach, problem := b.reported(); reach != b.log.Last() || !strings.Contains(problem, "the commands 3 to 8") {
				t.Errorf("the cluster was last told of block %d, and %q", reach.Number, problem)
			}

			b.write(acceptingGaps, repairing)
			b.live(20)
			if _, problem := b.reported(); problem != "" {
				t.Errorf("after an operator gave those up: %s", problem)
			}
		})
	}
}

func TestAGapNeedsConsentAndStaysOnRecord(t *testing.T) {
	for name, lose := range map[string]func(*bed){
		"trimmed": func(b *bed) { b.log.Trim(23) },
		"damaged": func(b *bed) { b.log.Damage(22) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newFullBed(t)
			b.write()
			b.log.Grow(1, "a")
			b.log.MakeCheckpoint()
			b.log.Grow(8, "a")
			lose(b)
			if err := b.once(); err == nil || !strings.Contains(err.Error(), "commands 43 to 44") {
				t.Fatal(err)
			}
			b.write(acceptingGaps)
			b.write()
			if r := b.verify(); r.Err() != nil || len(r.Epochs[0].Accepted) != 1 || len(r.Epochs[0].Checkpoints) != 2 {
				t.Errorf("%+v", r)
			}
			if got, err := b.read(b.log, 0, archive.Query{}); got.Next != 43 || !isA[*archive.GapError](err) {
				t.Errorf("read %v, %v", got, err)
			}
			if got, err := b.read(b.log, 0, archive.Query{From: 45}); got != (stream.Indexes{First: 45, Next: 61}) || err != nil {
				t.Errorf("read %v, %v", got, err)
			}
		})
	}
}

func TestAWriterRefusesWhatIsNotItsArchive(t *testing.T) {
	b := newFullBed(t)
	b.set("meta", []byte("a core's"))
	if err := b.once(); !isA[*archive.RefusedError](err) || len(b.names("")) != 1 {
		t.Errorf("in a folder with other files: %v", err)
	}
	b.set("meta", nil)
	b.write()
	unsigned := b.log.Source(b.core)
	unsigned.Credentials = nil
	if err := b.once(func(w *archive.Writer) { w.Source = unsigned }); !isA[*archive.RefusedError](err) {
		t.Errorf("with no signatures: %v", err)
	}
	b.core = identitytest.New(t, 3).Core(0)
	if err := b.once(); !isA[*archive.RefusedError](err) {
		t.Errorf("from another cluster: %v", err)
	}
}

func TestATrimOfBlocksWithoutCommandsNeedsNoConsent(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.log.Append(time.Second)
	b.log.MakeCheckpoint()
	b.log.Trim(23)
	b.log.Grow(3, "a")
	b.write()
	b.hasAllFrom(1)
}

func TestWhatTheCoresStillHaveOfAHoleIsSaved(t *testing.T) {
	b := newFullBed(t)
	b.write()
	b.set(b.names("/blocks/")[3], nil) // blocks 9 to 12
	b.log.Trim(11)
	if err := b.once(); err == nil || !strings.Contains(err.Error(), "commands 17 to 20") {
		t.Error(err)
	}
	if got, err := b.read(b.log, 0, archive.Query{From: 21}); got.Next != 43 || err != nil {
		t.Errorf("read %v, %v", got, err)
	}
}

func TestTheLossOfAWholeEpochIsNotTakenForANewOne(t *testing.T) {
	b := newFullBed(t)
	b.write()
	for _, name := range b.names("100/") {
		b.set(name, nil)
	}
	b.log.Trim(11)
	if b.verify().Err() == nil {
		t.Error("verify passes")
	}
	if err := b.once(); err == nil || !strings.Contains(err.Error(), "commands 1 to 20") {
		t.Error(err)
	}
}

// shifting is a source whose log is replaced while a call waits for blocks of the old one.
type shifting struct {
	archive.Source
	now atomic.Pointer[archive.LogSource]
}

func (s *shifting) Head(ctx context.Context, current bool) (archive.Head, error) {
	return s.now.Load().Head(ctx, current)
}

func (s *shifting) Runs(ctx context.Context, r archive.Range, take func(archive.Signed, uint64) error) error {
	return s.now.Load().Runs(ctx, r, take)
}

func TestAFollowerDoesNotWaitForBlocksOfAnUndoneHistory(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		source := &shifting{Source: b.log.Source(b.core)}
		source.now.Store(new(b.log.Source(b.core)))
		b.follow(func(w *archive.Writer) { w.Source = source })
		time.Sleep(20 * time.Second)
		b.log = b.log.RollBack(12)
		b.log.Grow(2, "b")
		source.now.Store(new(b.log.Source(b.core)))
		time.Sleep(20 * time.Second)
		b.hasAllFrom(1)
	})
}

func TestAWriterThatWasOvertakenReportsNoLoss(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b := newFullBed(t)
		resumed, source := make(chan struct{}), b.log.Source(b.core)
		await := source.Await
		source.Await = func(ctx context.Context) error {
			<-resumed
			return await(ctx)
		}
		b.follow(func(w *archive.Writer) { w.Source = source })
		b.live(10)
		b.log.MakeCheckpoint()
		b.write()
		b.log.Trim(32)
		close(resumed)
		b.live(5)
		time.Sleep(10 * time.Second)
		b.hasAllFrom(1)
	})
}

// barring is a source that proves itself current with a new block, as running cores do.
type barring struct {
	archive.Source
	log *archivetest.Log
}

func (s barring) Head(ctx context.Context, current bool) (archive.Head, error) {
	s.log.Append(time.Second)
	return s.Source.Head(ctx, current)
}

func TestAWritersOwnBlocksDoNotRenewItsPatience(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b, _ := newAgedBed(t)
		b.store.Before(func(call, _ string) error { return map[string]error{"delete": syscall.EACCES}[call] })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		w := b.writer(retaining(30 * time.Second))
		w.Source, w.Patience = barring{w.Source, b.log}, 3*time.Second
		if _, err := w.Once(ctx); !errors.Is(err, syscall.EACCES) || ctx.Err() != nil {
			t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
		}
	})
}

func TestAWriterTakesBackItsWordForWhatTheStoreHasLost(t *testing.T) {
	for name, follows := range map[string]bool{"once": false, "following": true} {
		virtual.Run(t, name, func(t *testing.T) {
			b := newFullBed(t)
			b.write()
			earlier := b.store.Objects()
			b.log.Grow(11, "a")
			b.write()
			if follows {
				b.follow()
				time.Sleep(time.Second)
			}
			b.failPuts(b.names("/blocks/")[7]) // blocks 22 to 24
			b.store.SetObjects(earlier)
			b.live(7)
			if !follows && b.once() == nil {
				t.Fatal("it has stored all")
			}
			if reach, problem := b.reported(); reach.Number > 21 || problem == "" {
				t.Errorf("the cluster was last told of block %d, and %q", reach.Number, problem)
			}
			b.store.Before(nil)
			if !follows {
				b.write()
			}
			time.Sleep(20 * time.Second)
			b.hasAllFrom(1)
			if reach, problem := b.reported(); reach != b.log.Last() || problem != "" {
				t.Errorf("in the end the cluster was told of block %d, and %q", reach.Number, problem)
			}
		})
	}
}
