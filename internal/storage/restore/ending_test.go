package restore_test

import (
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func (r *rig) lastSegment() string { return slices.Max(r.files("/data", ".log")) }

func TestADiskWithoutItsLastSegmentTakesConsentEvenAfterAStart(t *testing.T) {
	r := newRig(t)
	r.grow(30)
	r.must(r.log.NoteReach())
	r.must(r.fs.Remove(r.lastSegment()))
	r.must(r.fs.SyncDir("/data"))
	for range 2 {
		r.fs.PowerCut()
		r.refuses("had the commands up to 90", whole, "/data")
		if report, err := store.Verify(r.fs, "/data"); err != nil || report.Lost == nil {
			t.Fatalf("verify finds %+v, %v", report, err)
		}
		r.start()
	}
}

func TestALastSegmentThatIsCutAnywhereTakesConsent(t *testing.T) {
	r := newRig(t)
	r.grow(3)
	r.must(r.log.NoteReach())
	files, name := r.fs.Snapshot("/data"), path.Base(r.lastSegment())
	for len(files[name]) > 0 {
		files[name] = files[name][:len(files[name])-1]
		r.fs.Replace("/cut", files)
		r.refuses("the end of the log is damaged", whole, "/cut")
	}
}

func TestAnIncompleteLastWriteTakesConsent(t *testing.T) {
	r := newRig(t)
	r.accept(1)
	files, name := r.fs.Snapshot("/data"), path.Base(r.lastSegment())
	files[name] = files[name][:len(files[name])-1]
	r.fs.Replace("/cut", files)
	if _, err := restoretest.Backup(r.fs, "/cut", "/backup"); err == nil {
		t.Fatal("the backup asks nothing")
	}
	_, err := restoretest.BackupIf(r.fs, "/cut", "/backup", restoretest.Anyhow)
	r.must(err)
	r.refuses("the last write is incomplete", whole, "/cut")
	r.refuses("the last write is incomplete", whole, "/backup")
}

func TestASourceThatGoesFurtherDoesNotHideAnothersLostEnd(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.must(r.log.Close())
	r.start()
	r.grow(1)
	r.backUp("/backup")
	r.grow(1)
	files := r.fs.Snapshot("/data")
	clear(files[path.Base(r.lastSegment())])
	r.fs.Replace("/zeroed", files)
	r.refuses("the end of the log is damaged", whole, "/backup", "/zeroed")
	r.restores(1, 3, restore.Until{Index: 3}, "/backup", "/zeroed")
}

func TestARestoreToATimeThatNoSourceReachesTakesConsent(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.refuses("no source goes past", restore.Until{Time: r.log.Last().Time.Add(time.Second)}, "/data")
}

func TestACutBetweenFramesAfterTheLastNoteTakesConsent(t *testing.T) {
	for text, crash := range map[string]func(*faultfs.Memory){
		"ends before its core's last write": (*faultfs.Memory).Kill,
		"its core":                          (*faultfs.Memory).PowerCut,
	} {
		r := newRig(t)
		r.grow(1)
		r.must(r.log.NoteReach())
		name := path.Base(r.lastSegment())
		noted := len(r.fs.Snapshot("/data")[name])
		r.grow(1)
		crash(r.fs)
		files := r.fs.Snapshot("/data")
		files[name] = files[name][:noted]
		r.fs.Replace("/data", files)
		r.refuses(text, whole, "/data")

		r.start()
		r.must(errors.Join(r.log.NoteReach(), r.log.Close()))
		r.refuses("has not recovered since", whole, "/data")
	}
}

func TestAnIntactDiskTakesConsentOnlyFromAPowerCutUntilItsCoreIsRecovered(t *testing.T) {
	r := newRig(t)
	run := func() {
		r.must(r.log.NoteReach())
		r.grow(1)
	}
	run()
	r.fs.Kill()
	r.restores(1, 3, whole, "/data")

	r.start()
	run()
	r.must(r.log.Close())
	r.fs.PowerCut()
	r.restores(1, 6, whole, "/data")

	r.start()
	run()
	r.must(r.log.NoteReach())
	r.fs.PowerCut()
	r.refuses("has not recovered since", whole, "/data")

	r.start()
	run()
	r.must(r.log.Append([]record.Record{record.Recovered(true)}))
	r.fs.Kill()
	r.restores(1, 12, whole, "/data")
}

func TestASourceFromBeforeATrimAtACheckpointIsNoDamage(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.backUp("/backup")
	r.grow(3)
	r.checkpoint()
	r.grow(1)
	r.trim(13)
	r.restores(13, 15, whole, "/backup", "/data")
}

func TestADiskOfFormat6WithoutItsNoteTakesConsent(t *testing.T) {
	r := newRig(t)
	r.move(metadata.Finalize{Format: stream.Format6})
	r.grow(1)
	r.must(r.log.NoteReach())
	r.restores(1, 3, whole, "/data")
	r.must(r.fs.Remove("/data/reached"))
	r.refuses("the file reached", whole, "/data")
}
