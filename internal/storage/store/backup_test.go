package store_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// lastRun returns the file of a backup that has its last block.
func lastRun(files faultfs.Snapshot) (last string) {
	for name := range files {
		if strings.Contains(name, "+blocks+") {
			last = max(last, name)
		}
	}
	return last
}

func (r *rig) archived(dir string) *archive.History {
	history, err := archive.OpenHistory(r.t.Context(), restoretest.Objects{FS: r.fs, Dir: dir}, 0, nil)
	r.must(err)
	return history
}

// export is store.Export, also for the backup.
func (r *rig) export(dir string, from uint64, visit func(stream.Epoch, stream.Block) error) error {
	if dir != "/backup" {
		return store.Export(r.fs, dir, from, visit)
	}
	for block, err := range r.archived(dir).Read(r.t.Context(), archive.Query{From: from}) {
		if err != nil {
			return err
		}
		r.must(visit(stream.Epoch{}, block))
	}
	return nil
}

func TestCopyOfABackupThatLacksItsEndIsRefused(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.must(r.log.SetBootstrap(epoch70))
		r.fill(30)
		made, err := restoretest.Backup(r.fs, "/data", "/backup")
		r.must(err)
		files := r.fs.Snapshot("/backup")
		if last := lastRun(files); r.rng.IntN(2) == 0 {
			delete(files, last)
		} else {
			files[last] = files[last][:r.rng.IntN(len(files[last]))]
		}
		r.fs.Replace("/backup", files)
		_, verifyErr := restoretest.Verify(r.fs, "/backup")
		_, restoreErr := restoretest.Restore(r.fs, "/backup", "/restored", identity)
		if !errors.Is(verifyErr, store.ErrDamaged) || !errors.Is(restoreErr, store.ErrDamaged) {
			r.t.Fatalf("it ended at %+v; verify says %v, and restore %v", made.Last, verifyErr, restoreErr)
		}
		if r.export("/backup", 1, func(stream.Epoch, stream.Block) error { return nil }) == nil {
			r.t.Fatalf("it ended at %+v, and export finds nothing wrong", made.Last)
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
	_, err := restoretest.Restore(r.fs, "/data", r.config.Dir, identity)
	r.must(err)
	r.open()
	fresh := r.appendBlock("new", 4)
	if number, err := r.log.FindBlock(fresh.FirstIndex); number != fresh.Number || err != nil {
		t.Fatalf("the first new command is in block %d: %v", number, err)
	}
}
