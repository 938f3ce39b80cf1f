package archive_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

// newAgedBed has an archive of 100 s, with a snapshot and a checkpoint every 20 s.
func newAgedBed(t *testing.T) (_ *bed, snapshots []stream.Snapshot) {
	b := newBed(t)
	for i := range 5 {
		b.log.Grow(18, "a")
		snapshots = append(snapshots, b.log.Publish("yard", []byte{byte(i)}))
		b.log.MakeCheckpoint()
		b.log.Grow(2, "a")
		b.write()
	}
	return b, snapshots
}

func TestTheRetentionCutsAtACheckpointEvenIfItIsKilled(t *testing.T) {
	b, snapshots := newAgedBed(t)
	whole := b.store.Objects()
	for nth, killed := int64(1), true; killed; nth++ {
		b.store.SetObjects(whole)
		b.dieAt(nth)
		killed = b.once(retaining(30*time.Second)) != nil
		b.store.Before(nil)
		b.hasAllFrom(b.history().Oldest.NextIndex)

		b.write(retaining(30 * time.Second))
		b.hasAllFrom(2*58 + 1)
		e := b.verify().Epochs[0]
		if e.Checkpoints[0].Block != 58 || !slices.Equal(e.Snapshots, snapshots[2:]) || len(b.names("/blocks/")) != 11 {
			t.Fatalf("after a kill at step %d it has %q", nth, b.names(""))
		}
	}
	b.write() // The cores still have all.
	b.hasAllFrom(2*58 + 1)
}

func TestTheRetentionDoesNotCutAtADamagedCheckpoint(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b, _ := newAgedBed(t)
		b.log.Trim(79)
		b.set(b.verify().Epochs[0].Checkpoints[2].String(), []byte("rot"))
		b.follow(retaining(30 * time.Second))
		time.Sleep(20 * time.Second)
		if _, problem := b.reported(); problem == "" || b.history().Oldest.Block != 0 {
			t.Errorf("it begins after block %d, and the cluster was told %q", b.history().Oldest.Block, problem)
		}
	})
}

func TestAnUndoneHistoryGoesOnlyWhenItIsOld(t *testing.T) {
	for _, restore := range []bool{false, true} {
		b, _ := newAgedBed(t)
		old := b.log
		b.log = old.RollBack(90)
		if restore {
			b.log = old.Restore(90)
		}
		b.log.Grow(15, "b")
		b.write(retaining(30 * time.Second))
		if got, err := b.read(old, 100, archive.Query{From: 150}); got.Next != 201 || err != nil {
			t.Errorf("of the old history it has %v: %v", got, err)
		}
		b.log.MakeCheckpoint()
		b.log.Grow(31, "b")
		b.write()
		whole := b.store.Objects()
		for nth, killed := int64(1), true; killed; nth++ {
			b.store.SetObjects(whole)
			b.dieAt(nth)
			killed = b.once(retaining(30*time.Second)) != nil
			b.store.Before(nil)
			b.write(retaining(30 * time.Second))
			b.hasAllFrom(2*105 + 1)
			if r := b.verify(); len(r.Epochs) != 1 || len(r.Epochs[0].Lines) != 1 || len(b.names("/blocks/")) != 8 {
				t.Fatalf("after a kill at step %d it has %q", nth, b.names(""))
			}
		}
	}
}

// age adds 20 s with a checkpoint, and runs a writer that keeps 30 s.
func (b *bed) age(times int) (err error) {
	for range times {
		b.log.Grow(18, "a")
		b.log.MakeCheckpoint()
		b.log.Grow(2, "a")
		err = b.once(retaining(30 * time.Second))
	}
	return err
}

// canStartFrom reports whether the archive has a snapshot, and the commands after it.
func (b *bed) canStartFrom(s stream.Snapshot) bool {
	_, snapshotErr := b.history().Snapshot(b.Context(), s)
	_, readErr := b.read(b.log, 0, archive.Query{From: s.Index + 1})
	return errors.Join(snapshotErr, readErr) == nil
}

func (b *bed) failPuts(part string) {
	b.store.Before(func(call, name string) error {
		if call == "put" && strings.Contains(name, part) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestTheRetentionKeepsTheCommandsAfterASnapshotUntilThatIsRetired(t *testing.T) {
	b, snapshots := newAgedBed(t)
	if err := b.age(4); err != nil || !b.canStartFrom(snapshots[4]) || b.history().Oldest.Block != 98 {
		t.Fatalf("it begins after block %d: %v", b.history().Oldest.Block, err)
	}
	b.log.Retire("yard")
	if err := b.age(3); err != nil || len(b.names("yard")) > 0 || b.history().Oldest.Block != 198 {
		t.Errorf("it begins after block %d, and has %q: %v", b.history().Oldest.Block, b.names("yard"), err)
	}
}

func TestTheRetentionKeepsAYoungSnapshotOfAnOldIndex(t *testing.T) {
	for _, sighted := range []bool{true, false} {
		b := newBed(t)
		b.log.Grow(3, "a")
		young := b.log.Publish("yard", []byte("good"))
		b.log.Grow(2, "a")
		b.log.Publish("yard", []byte("wrong"))
		b.log.MakeCheckpoint()
		b.log.Grow(40, "a")
		b.write()
		source := b.log.Source(b.core)
		source.Snapshots = []stream.Snapshot{young}
		b.write(func(w *archive.Writer) { w.Source = source })
		for _, name := range b.names("sightings/") {
			if !sighted { // as in an archive of v0.4.0
				b.set(name, nil)
			}
		}
		b.log.Publish("yard", []byte("later"))
		b.write(retaining(30 * time.Second))
		if !slices.Contains(b.verify().Epochs[0].Snapshots, young) || (sighted && !b.canStartFrom(young)) {
			t.Errorf("it has %q", b.names(""))
		}
	}
}

func TestTheRetentionKeepsTheLastSnapshotWhileLaterOnesCannotBeStored(t *testing.T) {
	for name, restore := range map[string]bool{"in one epoch": false, "after a restore": true} {
		virtual.Run(t, name, func(t *testing.T) {
			b, snapshots := newAgedBed(t)
			if restore {
				b.log = b.log.Restore(100)
			}
			b.log.Grow(5, "a")
			b.log.Publish("yard", []byte("too large"))
			b.log.MakeCheckpoint()
			b.log.Grow(40, "a")
			b.failPuts("/snapshots/")
			b.follow(retaining(30 * time.Second))
			b.live(15)
			if !b.canStartFrom(snapshots[4]) {
				t.Errorf("it has %q", b.names(""))
			}
		})
	}
}

// The retention cuts the earlier epoch, which readers still get, while the restored one has only its first run.
func TestASlowWriterReportsWhatARestoredEpochHasWhileTheEarlierOneIsCut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b, _ := newAgedBed(t)
		b.log = b.log.Restore(100)
		b.log.Grow(45, "a")
		var runs atomic.Int64
		b.store.Before(func(call, name string) error {
			if call == "put" && strings.Contains(name, "/blocks/") && runs.Add(1) == 2 {
				time.Sleep(9 * time.Second)
			}
			return nil
		})
		b.follow(retaining(30 * time.Second))
		time.Sleep(5 * time.Second)
		if reach, _ := b.reported(); reach.Number == 0 || reach.Number >= b.history().Oldest.Block {
			t.Errorf("the cluster was told of block %d, and readers begin after %d", reach.Number, b.history().Oldest.Block)
		}
	})
}

func TestAFullArchiveFreesItself(t *testing.T) {
	for name, follows := range map[string]bool{"once": false, "following": true} {
		virtual.Run(t, name, func(t *testing.T) {
			b, _ := newAgedBed(t)
			room := len(b.names("/blocks/"))
			b.store.Before(func(call, name string) error {
				if call == "put" && strings.Contains(name, "/blocks/") && len(b.names("/blocks/")) >= room {
					return syscall.ENOSPC
				}
				return nil
			})
			b.log.Append(time.Hour)
			b.log.Grow(3, "a")
			if follows {
				b.follow(retaining(10 * time.Minute))
				time.Sleep(20 * time.Second)
			} else {
				b.write(retaining(10*time.Minute), func(w *archive.Writer) { w.Patience = 5 * time.Second })
			}
			b.hasAllFrom(2*98 + 1)
		})
	}
}

func TestLeftoversAreNeitherAnEpochNorABranch(t *testing.T) {
	b, _ := newAgedBed(t)
	b.set(path.Dir(b.names("/snapshots/")[0])+"/.unfinished", []byte{})
	b.log = b.log.Restore(90)
	if err := b.age(4); err != nil {
		t.Fatal(err)
	}
	b.hasAllFrom(2*128 + 1)
	epoch := path.Dir(b.names("manifest")[0])
	b.set(fmt.Sprintf("%s/blocks/%020d-%020d-%020d-%020d/.unfinished", epoch, 300, 0, 171, 341), []byte{})
	if b.hasAllFrom(2*128 + 1); b.history().End.Block != 170 {
		t.Errorf("it ends at block %d", b.history().End.Block)
	}
}

func TestAnArchiveThatIsTooFullForAWriterToBeginFreesItself(t *testing.T) {
	for name, restore := range map[string]bool{"of v0.4.0": false, "after a restore": true} {
		virtual.Run(t, name, func(t *testing.T) {
			b, _ := newAgedBed(t)
			if restore {
				b.log = b.log.Restore(100)
				b.log.Trim(99)
			} else {
				b.set(b.names("places/")[0], nil)
			}
			room := len(b.names("/blocks/"))
			b.store.Before(func(call, name string) error { // A start is an empty file in a folder that exists.
				if call == "put" && !strings.Contains(name, "100/starts/") && len(b.names("/blocks/")) >= room {
					return syscall.ENOSPC
				}
				return nil
			})
			b.log.Append(time.Hour)
			b.log.MakeCheckpoint() // A restored Log has no snapshots, and only this tells the archive so.
			b.log.Grow(3, "a")
			b.write(retaining(10*time.Minute), func(w *archive.Writer) { w.Patience = 5 * time.Second })
			if b.hasAllFrom(2*98 + 1); len(b.names("places/")) != 1 {
				t.Error("its place is not marked")
			}
		})
	}
}

// newStrandedBed also returns an option by which a writer meets a snapshot whose commands the retention has cut.
func newStrandedBed(t *testing.T) (*bed, func(*archive.Writer)) {
	b := newBed(t)
	b.log.Grow(2, "a")
	late := b.log.Publish("yard", []byte("state"))
	b.log.Retire("yard")
	if err := b.age(4); err != nil {
		t.Fatal(err)
	}
	source := b.log.Source(b.core)
	source.Snapshots = []stream.Snapshot{late}
	return b, func(w *archive.Writer) { w.Source = source }
}

func TestAWriterTellsOfASnapshotWhoseCommandsAreAlreadyCut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b, publishing := newStrandedBed(t)
		b.failPuts("/blocks/")
		err := b.once(publishing)
		b.follow(publishing)
		time.Sleep(5 * time.Second)
		if _, problem := b.reported(); err == nil || !strings.Contains(problem, "needs the commands from 5 on") {
			t.Errorf("one run ended with %v, and the cluster was told %q", err, problem)
		}
	})
}

func TestAWriterWithoutARetentionNeedsNoDeletes(t *testing.T) {
	b := newFullBed(t)
	b.store.Before(func(call, _ string) error { return map[string]error{"delete": syscall.EACCES}[call] })
	for range 2 {
		b.log.Grow(1, "a")
		b.write()
	}
	b.hasAllFrom(1)
}

func TestARepairFetchesTheCommandsThatASnapshotNeedsAgain(t *testing.T) {
	for nth, killed := int64(1), true; killed; nth++ {
		b, publishing := newStrandedBed(t)
		b.dieAt(nth)
		killed = b.once(publishing, repairing) != nil
		b.store.Before(nil)
		b.hasAllFrom(b.history().Oldest.NextIndex)
		for range 2 {
			b.write(publishing, retaining(30*time.Second))
			b.hasAllFrom(1)
		}
		if err := b.age(3); err != nil || b.history().Oldest.NextIndex == 1 {
			t.Fatalf("the retention does not cut again once that snapshot is gone: %v", err)
		}
	}
}

func TestAWritersRetentionHoldsBesideAShorterOne(t *testing.T) {
	for name, keep := range map[string]func(*bed){
		"following":       func(b *bed) { b.follow(retaining(time.Hour)) },
		"once":            func(b *bed) { b.write(retaining(time.Hour)) },
		"without a limit": func(b *bed) { b.follow() },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			b, _ := newAgedBed(t)
			keep(b)
			time.Sleep(5 * time.Second)
			b.log.Grow(1, "a")
			if err := b.once(retaining(30 * time.Second)); err == nil || !strings.Contains(err.Error(), "--shorten-retention") {
				t.Errorf("the shorter one ended with %v", err)
			}
			b.hasAllFrom(1)
			b.write(retaining(30*time.Second), func(w *archive.Writer) { w.Shorten = true })
			b.hasAllFrom(2*58 + 1)
		})
	}
}
