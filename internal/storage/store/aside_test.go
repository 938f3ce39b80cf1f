package store_test

import (
	"bytes"
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// exportsUpTo requires that the stopped log gives the commands of a run, and then names a gap.
func (r *rig) exportsUpTo(dir string, from, next uint64) {
	r.t.Helper()
	err := r.export(dir, from, func(_ stream.Epoch, b stream.Block) error {
		if want := r.blocks[b.Number]; b.FirstIndex > from || !bytes.Equal(b.Body, want.Body) {
			r.t.Fatalf("at index %d came the block %+v", from, b.Header)
		}
		from = b.NextIndex()
		return nil
	})
	_, gap := errors.AsType[*archive.GapError](err)
	if from != next || (!gap && !errors.Is(err, store.ErrTrimmed)) {
		r.t.Fatalf("the export ended at %d with %v, and the log at %d", from, err, next)
	}
}

func TestALogThatIsSetAsideOutlivesItsCheckpointWhereverThePowerFails(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.must(r.log.SetBootstrap(epoch70))
		r.fill(r.rng.IntN(60))
		r.checkpoint()
		r.must(r.log.Trim(r.rng.Uint64N(r.log.Last().NextIndex())))
		last := r.appendBlock("the last copy", 0).Header
		had := stream.Indexes{First: r.log.Oldest().FirstIndex, Next: last.NextIndex()}
		base := stream.Header{Number: last.Number + 50, FirstIndex: had.Next + 50, Count: 1, LastSlot: last.LastSlot + 50}
		rebase := []record.Record{record.Rebase{Header: base, Keep: true}}
		r.dieSoon(40)
		_ = r.log.Append(rebase)
		r.fs.SetHook(nil)
		r.fs.PowerCut()
		if r.open().Last == last {
			r.must(r.log.Append(rebase))
		}
		r.must(r.log.DropAside(had.Next - 1))
		if aside := r.log.Aside(); aside != had {
			r.t.Fatalf("the log had %+v, and %+v is aside", had, aside)
		}
		r.fs.Kill()
		r.exportsUpTo("/data", had.First, had.Next)
		_, err := restoretest.BackupIf(r.fs, "/data", "/backup", doubting(store.ErrUnproven))
		r.must(err)
		r.exportsUpTo("/backup", had.First, had.Next)
		_, err = restoretest.RestoreIf(r.fs, "/backup", "/restored", identity, doubting(store.ErrUnproven))
		r.must(err)
		r.exportsUpTo("/restored", had.First, had.Next)

		r.open()
		r.must(r.log.DropAside(had.Next))
		for name, data := range r.fs.Snapshot("/data") {
			if bytes.Contains(data, []byte("the last copy")) || r.log.Aside().First > 0 {
				r.t.Fatalf("after the trim, %s or %+v is left", name, r.log.Aside())
			}
		}
	})
}
