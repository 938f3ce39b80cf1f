package restore_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestARestoreToAnIndexUndoesAMotionInTheSameBlock(t *testing.T) {
	kept := func(sameBlock bool) bool {
		r := newRig(t)
		var proposer facts.Proposer
		r.must(proposer.Propose(r.seq.Last().Number, facts.Finalize{Format: stream.Format6}, r.must))
		motion := proposer.Take(r.seq.Docket())
		if sameBlock {
			r.decide(append(r.batch(), motion...), true)
		} else {
			r.grow(1)
			r.decide(motion, true)
		}
		if r.seq.Docket().State.Format != stream.Format6 {
			t.Fatal("the motion has not passed")
		}
		_, err := r.restore(restore.Until{Index: 3}, restore.Refuse, "/data")
		r.must(err)
		log, state := r.open("/restored")
		defer func() { r.must(log.Close()) }()
		docket, err := sequencer.ReadDocket(state, log.ReadBlock)
		r.must(err)
		return docket.State.Format == stream.Format6
	}
	if kept(false) {
		t.Error("the restore keeps a motion of the next block")
	}
	var failure error
	if kept(true) {
		failure = errors.New("the restore keeps a motion that came after its last command")
	}
	knownbug.Always(t, "`restore --until-index` can keep a change that came just after that command", failure)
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
	var failure error
	if err == nil && last < 6 {
		failure = fmt.Errorf("the export ends at index %d of 6 without an error", last)
	}
	knownbug.Always(t, "`export` of a stopped core can leave out its last commands", failure)
}

// loseLastSegmentOfLastRelease stops the core, and leaves a folder of v0.4.0 that was whole until it lost that file.
func (r *rig) loseLastSegmentOfLastRelease() {
	r.must(r.log.Close())
	for _, file := range r.files("/data", "reached") { // which v0.4.0 does not write
		r.must(r.fs.Remove(file))
	}
	r.restores(1, r.seq.LastIndex(), whole, "/data")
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
	var failure error
	if report, err := r.restore(whole, restore.Refuse, "/data"); err == nil {
		failure = fmt.Errorf("the restore asks nothing, and goes on at index %d after 90 commands", report.Charter.Epoch.FirstIndex)
	}
	knownbug.Always(t, "A disk of v0.4.0 that has lost its last segment can pass for whole", failure)
}
