package restore_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

var whole restore.Until

func (r *rig) refuses(text string, until restore.Until, from ...string) {
	r.t.Helper()
	_, err := r.restore(until, restore.Refuse, from...)
	if err == nil || !strings.Contains(err.Error(), text) || len(r.fs.Snapshot("/restored")) > 0 {
		r.t.Fatalf("got %v and the files %v, want %q", err, r.files("/restored", ""), text)
	}
}

func TestARestoreEndsAtAnyCommandOrTime(t *testing.T) {
	r := newRig(t)
	for range 3 {
		r.grow(2)
		r.checkpoint()
	}
	r.backUp("/backup")
	for _, from := range []string{"/data", "/backup"} {
		for last := uint64(1); last <= 18; last++ {
			if report := r.restores(1, last, restore.Until{Index: last}, from); report.Bootstrap.Epoch.FirstIndex != last+1 {
				t.Fatalf("up to %d, the epoch is %+v", last, report.Bootstrap.Epoch)
			}
		}
		for _, block := range r.blocks[2:] {
			r.restores(1, block.FirstIndex-1, restore.Until{Time: block.Time}, from)
			r.restores(1, block.NextIndex()-1, restore.Until{Time: block.Time + 1}, from)
		}
		r.refuses("whose last command is 18", restore.Until{Index: 19}, from)
		r.refuses("nothing from before", restore.Until{Time: 1}, from)
	}
}

func TestARestoreHasTheSnapshotsAndTheTrimPointOfItsMoment(t *testing.T) {
	r := newRig(t)
	r.grow(2)
	r.publish()
	r.grow(2)
	r.checkpoint()
	r.grow(2)
	r.backUp("/backup")
	r.trim(16)
	r.grow(1)
	for last, snapshots := range map[uint64]int{6: 0, 7: 1, 18: 1} {
		report := r.restores(1, last, restore.Until{Index: last}, "/backup", "/data")
		if len(report.Snapshots) != snapshots || len(r.files("/restored", ".snapshot")) != snapshots {
			t.Errorf("up to %d, it has %v", last, report.Snapshots)
		}
	}
	r.restores(16, 19, restore.Until{Index: 19}, "/backup", "/data")
	if first := r.files("/restored", ".log")[0]; !strings.HasSuffix(first, "-13.log") {
		t.Errorf("it begins with %s, and not at the checkpoint before the trim point", first)
	}
	r.refuses("does not go back to index 12", restore.Until{Index: 12}, "/data")
}

func TestALogThatIsTrimmedToItsEndIsRestored(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.branch = 80
	r.grow(1)
	r.trim(7)
	r.backUp("/backup")
	r.restores(7, 6, whole, "/backup")
}

func TestALogWithOnlyAcceptsIsRestored(t *testing.T) {
	r := newRig(t)
	empty, _ := r.open("/empty")
	r.must(empty.SetBootstrap(r.log.Bootstrap()))
	r.must(empty.NoteReach())
	r.log = empty
	r.must(r.seq.Rebase(stream.Header{}, nil))
	r.decide(sequencer.EncodeBatch([]sequencer.Submitted{opening("outbox")}, 0), false)
	_, err := r.restore(whole, restore.Refuse, "/empty")
	r.must(err)
	if log, _ := r.open("/restored"); log.Bootstrap().Epoch.FirstIndex != 1 {
		t.Errorf("the epoch is %+v", log.Bootstrap().Epoch)
	}
}

func TestSourcesFillEachOthersHoles(t *testing.T) {
	r := newRig(t)
	r.grow(30)
	r.backUp("/backup")
	r.checkpoint()
	r.grow(3)
	r.decide(r.batch(), false)
	r.must(r.fs.Remove(r.files("/data", ".log")[2]))
	r.fs.Spoil(r.files("/backup", "+blocks+")[25], 30)
	r.refuses("cannot be read", whole, "/data")
	r.refuses("cannot be read", whole, "/backup")
	r.refuses("no checkpoint lies between", restore.Until{Index: 90}, "/backup")
	r.restores(1, 72, restore.Until{Index: 72}, "/backup")

	one, other := r.restores(1, 102, whole, "/backup", "/data"), r.restores(1, 102, whole, "/data", "/backup")
	other.Bootstrap.Founders = one.Bootstrap.Founders // Each log has an id of its own.
	if one.Bootstrap.Origin() != other.Bootstrap.Origin() || one.Bootstrap.Epoch.FirstIndex != 100 {
		t.Errorf("the two orders give %+v and %+v", one.Bootstrap, other.Bootstrap)
	}
}

func TestAGapBetweenAnArchiveAndADiskIsALoss(t *testing.T) {
	r := newRig(t)
	r.grow(2)
	r.backUp("/backup")
	r.grow(2)
	r.checkpoint()
	r.grow(1)
	r.must(r.log.Trim(13))
	r.refuses("cannot be read", whole, "/backup", "/data")
	report, err := r.restore(whole, restoretest.Anyhow, "/backup", "/data")
	if want := []stream.Indexes{{First: 7, Next: 13}}; err != nil || !slices.Equal(report.Holes, want) {
		t.Errorf("it lacks %v: %v", report.Holes, err)
	}
}

func TestASourceGivesNothingThatOldCopiesOfTheDisksHaveUndone(t *testing.T) {
	r := newRig(t)
	r.grow(2)
	old := r.fs.Snapshot("/data")
	r.grow(10)
	r.backUp("/undone")
	r.putBack(old, 80)
	r.grow(2)
	r.checkpoint()
	r.grow(1)
	r.restores(1, 15, whole, "/undone", "/data")
	r.must(r.log.Trim(13))
	report, err := r.restore(whole, restoretest.Anyhow, "/undone", "/data")
	if want := []stream.Indexes{{First: 7, Next: 13}}; err != nil || !slices.Equal(report.Holes, want) {
		t.Errorf("it lacks %v: %v", report.Holes, err)
	}
}

func TestADisksAcceptsGiveWayToTheBlocksThatWereDecided(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	old := r.fs.Snapshot("/data")
	for range 3 {
		r.decide(r.batch(), false)
	}
	r.fs.Replace("/cut-off", r.fs.Snapshot("/data"))
	r.putBack(old, 0)
	r.grow(1)
	r.restores(1, 6, whole, "/cut-off", "/data")
}

func TestSourcesOfTwoEpochsAreNotJoined(t *testing.T) {
	r := newRig(t)
	r.backUp("/backup")
	bootstrap := r.log.Bootstrap()
	bootstrap.Epoch.Number++
	r.must(r.log.SetBootstrap(bootstrap))
	r.refuses("give only one", whole, "/backup", "/data")
}

func TestARestoredLogMayLoseItsLastSegmentBeforeItsFounding(t *testing.T) {
	r := newRig(t)
	r.grow(3)
	_, err := r.restore(whole, restore.Refuse, "/data")
	r.must(err)
	segments := r.files("/restored", ".log")
	r.must(r.fs.Remove(segments[1]))
	files := r.fs.Snapshot("/restored")
	log, state := r.open("/restored")
	r.must(log.Close())
	if state.Last != r.log.Last() || !state.Voter.Whole {
		t.Errorf("a start finds %+v", state)
	}

	name := strings.TrimPrefix(segments[0], "/restored/")
	files[name] = files[name][:len(files[name])-1]
	r.fs.Replace("/short", files)
	r.fs.PowerCut()
	if _, state := r.open("/short"); state.Voter.Whole {
		t.Errorf("without its last blocks, a start finds %+v", state)
	}
}

func TestALongStretchOfBlocksGetsItsOwnCheckpoints(t *testing.T) {
	r := newRig(t)
	data := make([]byte, stream.MaxCommandBytes)
	const count = store.DefaultSegmentBytes/stream.MaxCommandBytes + 1
	for seq := range uint64(count) {
		r.decide(sequencer.EncodeBatch([]sequencer.Submitted{{Origin: &r.origin, Seq: seq + 1, Data: data}}, 0), true)
	}
	_, err := r.restore(whole, restore.Refuse, "/data")
	r.must(err)
	log, state := r.open("/restored")
	seq, err := sequencer.Replay(sequencer.DefaultLimits, state, log.ReadBlock)
	r.must(err)
	if state.Checkpoint.Number == 0 || seq.Sessions(owner)[0].LastSeq != count {
		t.Errorf("from the checkpoint %+v, the sessions are %+v", state.Checkpoint, seq.Sessions(owner))
	}
}

func TestABackupThatLacksAnyObjectIsRefusedOrRestoresAll(t *testing.T) {
	r := newRig(t)
	r.grow(2)
	r.checkpoint()
	r.publish()
	r.grow(1)
	r.trim(7)
	r.grow(2)
	r.backUp("/backup")
	good := r.fs.Snapshot("/backup")
	for _, path := range r.files("/backup", "") {
		r.fs.Replace("/backup", good)
		r.must(r.fs.Remove(path))
		_, verifyErr := restoretest.Verify(r.fs, "/backup")
		_, err := r.restore(whole, restore.Refuse, "/backup")
		if verifyErr == nil || err == nil {
			t.Log("without", path)
			r.restores(7, 15, whole, "/backup")
		}
	}
}

// hung is a store whose writes never end.
type hung struct {
	archive.Store
	meanwhile func()
}

func (h hung) Put(ctx context.Context, _ string, _ io.Reader, _ int64) error {
	h.meanwhile()
	<-ctx.Done()
	return ctx.Err()
}

func TestABackupEndsBeforeItFillsItsCoresDisk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(30)
		to := hung{restoretest.Objects{FS: r.fs, Dir: "/backup"}, func() {
			r.trim(91)
			r.fs.SetCapacity(1)
		}}
		_, err := restore.Backup{FS: r.fs, Dir: "/data", To: to}.Run(t.Context())
		if !errors.Is(err, restore.ErrOutrun) || len(r.fs.Snapshot("/backup")) > 0 {
			t.Errorf("got %v, and the files %v", err, r.files("/backup", ""))
		}
	})
}

func TestARestoreEndsWithinNoGroup(t *testing.T) {
	r := newRig(t)
	r.move(metadata.Finalize{Format: stream.Format7})
	r.grow(1)
	group := &sequencer.Group{Commands: make([]sequencer.Keyed, 3)}
	r.decide(sequencer.EncodeBatch([]sequencer.Submitted{{Origin: &r.origin, Seq: 4, Group: group}}, 0), true)
	r.backUp("/backup")
	for index := uint64(3); index <= 6; index++ {
		report, err := r.restore(restore.Until{Index: index}, restore.Refuse, "/backup")
		if index == 3 || index == 6 {
			if err != nil || report.Last.NextIndex() != index+1 {
				t.Errorf("until index %d, it ends with %+v: %v", index, report.Last, err)
			}
		} else if err == nil || !strings.Contains(err.Error(), "end at index 3, before the group, or at 6") || len(r.files("/restored", "")) > 0 {
			t.Errorf("until index %d: %v, and the files %v", index, err, r.files("/restored", ""))
		}
	}
}
