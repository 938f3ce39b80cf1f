package store_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

func TestCopyOfABackupThatLacksItsEndIsRefused(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.must(r.log.SetCharter(record.Charter{Stage: record.Founded, Epoch: stream.Epoch{Number: 70, FirstIndex: 1}}))
		r.fill(30)
		made, err := store.Backup(r.fs, "/data", "/backup")
		r.must(err)
		files := r.fs.Snapshot("/backup")
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasSuffix(name, ".log") })
		if last := slices.Max(names); r.rng.IntN(2) == 0 {
			delete(files, last)
		} else {
			files[last] = files[last][:r.rng.IntN(len(files[last]))]
		}
		r.fs.Replace("/backup", files)
		report, err := store.Verify(r.fs, "/backup")
		r.must(err)
		_, restoreErr := store.Restore(r.fs, "/backup", "/restored", identity)
		if report.Last != made.Last && (!errors.Is(report.Err(), store.ErrDamaged) || !errors.Is(restoreErr, store.ErrDamaged)) {
			r.t.Fatalf("it ended at %+v and now at %+v; verify says %v, and restore %v", made.Last, report.Last, report.Err(), restoreErr)
		}
		err = store.Export(r.fs, "/backup", 1, func(stream.Epoch, stream.Block) error { return nil })
		if report.Last != made.Last && !errors.Is(err, store.ErrDamaged) {
			r.t.Fatalf("it ended at %+v and now at %+v; export says %v", made.Last, report.Last, err)
		}
	})
}

// Version 2 copied the meta file last, so that can tell of a trim past the copy's end.
func TestRestoreKeepsNewCommandsFromATrimThatOvertookTheBackup(t *testing.T) {
	r := newFoundedRig(t)
	r.useOneSegment()
	r.appendBlock("copied", 1)
	files := r.fs.Snapshot("/data")
	r.appendBlock("undone", 2)
	r.must(r.log.Trim(r.appendBlock("undone too", 3).FirstIndex))
	files["meta"] = r.fs.Snapshot("/data")["meta"]
	r.must(r.log.Close())
	r.fs.Replace("/data", files)
	r.config.Dir = "/restored"
	_, err := store.Restore(r.fs, "/data", r.config.Dir, identity)
	r.must(err)
	r.open()
	fresh := r.appendBlock("new", 4)
	if number, err := r.log.FindBlock(fresh.FirstIndex); number != fresh.Number || err != nil {
		t.Fatalf("the first new command is in block %d: %v", number, err)
	}
}

// slowCopy calls meanwhile before each segment that a backup writes.
type slowCopy struct {
	vfs.FS
	meanwhile func()
}

func (f slowCopy) Create(name string) (vfs.File, error) {
	if strings.HasSuffix(name, ".log.tmp") {
		f.meanwhile()
	}
	return f.FS.Create(name)
}

func TestABackupThatARetentionOutrunsEnds(t *testing.T) {
	for outrun, want := range map[int]error{2: nil, 100: store.ErrOutrun} {
		r := newFoundedRig(t)
		grow := func() {
			r.fill(60)
			r.retain(store.Retention{Bytes: 4 * (r.config.SegmentBytes + 8<<10)}, time.Now()) // with their checkpoints
		}
		grow()
		left := outrun
		_, err := store.Backup(slowCopy{r.fs, func() {
			if left--; left >= 0 {
				grow()
			}
		}}, "/data", "/backup")
		if !errors.Is(err, want) {
			t.Errorf("with a retention that is faster for %d segments: got %v, want %v", outrun, err, want)
		}
	}
}
