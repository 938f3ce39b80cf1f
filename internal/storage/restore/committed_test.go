package restore_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestARestoreToAnIndexUndoesAMetaChangeInTheSameBlock(t *testing.T) {
	kept := func(sameBlock, checkpointed bool) bool {
		r := newRig(t)
		var proposer metadata.Proposer
		r.must(proposer.Propose(r.seq.Last().Number, metadata.Finalize{Format: stream.Format6}, r.must))
		metaChange := proposer.Take(r.seq.MetaTable())
		if sameBlock {
			r.decide(append(r.batch(), metaChange...), true)
		} else {
			r.grow(1)
			r.decide(metaChange, true)
		}
		if checkpointed {
			r.checkpoint()
		}
		if r.seq.MetaTable().State.Format != stream.Format6 {
			t.Fatal("the metadata change has not passed")
		}
		_, err := r.restore(restore.Until{Index: 3}, restore.Refuse, "/data")
		r.must(err)
		log, state := r.open("/restored")
		defer func() { r.must(log.Close()) }()
		metaTable, err := sequencer.ReadTable(state, log.ReadBlock)
		r.must(err)
		return metaTable.State.Format == stream.Format6
	}
	for _, sameBlock := range []bool{false, true} {
		for _, checkpointed := range []bool{false, true} {
			if kept(sameBlock, checkpointed) {
				t.Errorf("the restore keeps a metadata change after its last command; in its block: %v, with a checkpoint: %v", sameBlock, checkpointed)
			}
		}
	}
}

func TestAnExportAfterAnOrderlyStopHasTheOpenBlockOrFails(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.accept(1)
	r.must(r.log.Close())
	var last uint64
	err := store.Export(r.fs, "/data", 1, func(_ stream.Epoch, block stream.Block) error {
		last = block.NextIndex() - 1
		return nil
	})
	if last < 3 {
		t.Fatalf("the export ends at index %d: %v", last, err)
	}
	if undecided, ok := errors.AsType[*store.UndecidedError](err); last != 3 || !ok || undecided.Blocks[0].NextIndex() != 7 {
		t.Errorf("the export ends at index %d, of 3 that are decided and 3 that are accepted: %v", last, err)
	}
}

func TestABackupYieldsNoAcceptedCommandAsACommittedOne(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.accept(1)
	r.backUp("/backup")
	objects := restoretest.Objects{FS: r.fs, Dir: "/backup"}
	h, err := archive.OpenHistory(t.Context(), objects, 0, nil)
	r.must(err)
	committed, err := restore.OpenCommitted(t.Context(), objects, h)
	r.must(err)
	read := func(q archive.Query) (last uint64, _ error) {
		for block, err := range committed.Read(t.Context(), q) {
			if err != nil {
				return last, err
			}
			last = block.NextIndex() - 1
		}
		return last, nil
	}
	if last, err := read(archive.Query{}); last != 3 || err == nil || !strings.Contains(err.Error(), "4 to 6 were only accepted") {
		t.Errorf("a read of all ends at index %d: %v", last, err)
	}
	if last, err := read(archive.Query{Until: h.End.Time}); last != 3 || err != nil {
		t.Errorf("a read of the time before the accepts ends at index %d: %v", last, err)
	}
}

// exported reads a data folder or a backup, and returns the last index that it calls committed.
func (r *rig) exported(dir string) (last uint64, _ error) {
	if !strings.HasSuffix(dir, "backup") {
		err := store.Export(r.fs, dir, 1, func(_ stream.Epoch, block stream.Block) error {
			last = block.NextIndex() - 1
			return nil
		})
		return last, err
	}
	objects := restoretest.Objects{FS: r.fs, Dir: dir}
	h, err := archive.OpenHistory(r.t.Context(), objects, 0, nil)
	r.must(err)
	committed, err := restore.OpenCommitted(r.t.Context(), objects, h)
	r.must(err)
	for block, err := range committed.Read(r.t.Context(), archive.Query{}) {
		if err != nil {
			return last, err
		}
		last = block.NextIndex() - 1
	}
	return last, nil
}

func TestAnExportTakesNoShortLogForWhole(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	segment := r.lastSegment()
	early := r.fs.Snapshot("/data")[filepath.Base(segment)]
	r.accept(1)
	r.must(r.log.Close())
	files := r.fs.Snapshot("/data")
	files[filepath.Base(segment)] = early
	r.fs.Replace("/data", files)
	_, err := restoretest.BackupIf(r.fs, "/data", "/backup", restoretest.Anyhow)
	r.must(err)
	for _, dir := range []string{"/data", "/backup"} {
		if last, err := r.exported(dir); last != 3 || !errors.Is(err, store.ErrInDoubt) {
			t.Errorf("%s ends at index %d: %v", dir, last, err)
		}
	}
}

func TestExportAndVerifyTellOfVotesPastAGap(t *testing.T) {
	r := withGap(t)
	if last, err := r.exported("/late"); last != 3 || !errors.Is(err, store.ErrGap) {
		t.Errorf("the export ends at index %d: %v", last, err)
	}
	if report, err := store.Verify(r.fs, "/late"); err != nil || !errors.Is(report.Doubt, store.ErrGap) {
		t.Errorf("verify's doubt is %v, and its error %v", report.Doubt, err)
	}
}

func TestABackupWithoutItsNoteYieldsNoAcceptedCommand(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.checkpoint()
	r.accept(1)
	r.backUp("/backup")
	r.must(r.fs.Remove("/backup/" + store.BackupNote))
	last, err := r.exported("/backup")
	if _, undecided := errors.AsType[*store.UndecidedError](err); last != 3 || !undecided || !errors.Is(err, store.ErrDamaged) {
		t.Errorf("it ends at index %d: %v", last, err)
	}
}

// loseLastSegmentOfLastRelease stops the core, and leaves a folder of v0.4.0 that was whole until it lost that file.
func (r *rig) loseLastSegmentOfLastRelease() {
	r.must(r.log.Close())
	for _, file := range r.files("/data", "reached") { // which v0.4.0 does not write
		r.must(r.fs.Remove(file))
	}
	r.must(r.fs.Remove(r.lastSegment()))
}

func TestADiskOfTheLastReleaseWithoutItsLastSegmentTakesConsent(t *testing.T) {
	r := newRig(t)
	r.grow(30)
	r.checkpoint()
	r.loseLastSegmentOfLastRelease()
	_, restoreErr := r.restore(whole, restore.Refuse, "/data")
	_, backupErr := restoretest.Backup(r.fs, "/data", "/backup")
	report, err := store.Verify(r.fs, "/data")
	r.must(err)
	for tool, err := range map[string]error{"restore": restoreErr, "backup": backupErr, "verify": report.Doubt} {
		if err == nil || !strings.Contains(err.Error(), "before its checkpoint") {
			t.Errorf("%s says %v", tool, err)
		}
	}
	_, err = r.restore(whole, func(store.Report) error { return nil }, "/data")
	r.must(err)
}

func TestADiskOfTheLastReleaseWithoutASegmentAfterItsCheckpointTakesConsent(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.checkpoint()
	r.grow(29)
	r.loseLastSegmentOfLastRelease()
	r.refuses("nothing proves where", whole, "/data")
}

func TestADiskThatHasGrownSinceItsNoteTakesConsent(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.must(r.log.Close())
	r.log, _ = r.open("/data") // as a release that writes no note
	r.grow(29)
	r.must(r.log.Close())
	r.must(r.fs.Remove(r.lastSegment()))
	r.refuses("has grown since", whole, "/data")
}
