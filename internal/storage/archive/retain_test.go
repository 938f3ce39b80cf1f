package archive_test

import (
	"slices"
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
