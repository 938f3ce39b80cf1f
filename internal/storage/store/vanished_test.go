package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestFilesThatVanishUnderTheLogAreMended(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"halved": func(path string) error {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			return os.Truncate(path, info.Size()/2)
		},
		"rotated": func(path string) error {
			if err := os.Rename(path, path+".1"); err != nil {
				return err
			}
			return os.WriteFile(path, nil, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDiskRig(t)
			r.fill(20)
			r.must(r.log.Close())
			r.config.SegmentBytes = 1 << 20
			r.open()
			r.must(r.log.Append([]record.Record{record.Recovered(true)}))
			old := r.log.Last().Number
			r.fill(10)
			check := func() store.Vanished {
				vanished, err := r.log.CheckFiles()
				r.must(err)
				return vanished
			}
			if vanished := check(); vanished.Names != nil {
				t.Fatalf("before any harm: %+v", vanished)
			}
			paths, err := filepath.Glob(r.config.Dir + "/*.log")
			r.must(err)
			for _, path := range paths {
				r.must(harm(path))
			}
			r.must(os.Remove(r.config.Dir + "/meta"))
			r.fill(3)
			vanished, holes, damaged := check(), r.log.Holes(), r.checkBlocks()
			if len(vanished.Names) != len(paths)+1 || len(holes) == 0 || holes.Blocks() != uint64(len(damaged)) {
				t.Fatalf("found %+v, with %d segments harmed and the blocks %v damaged", vanished, len(paths), damaged)
			}
			if name != "emptied" && name != "halved" && slices.Max(damaged) > old {
				t.Fatalf("block %d, which the open segment had, is lost", slices.Max(damaged))
			}
			r.repairAll()
			if vanished := check(); vanished.Names != nil {
				t.Fatalf("found again: %+v", vanished)
			}
			before := r.model
			r.must(r.log.SetBootstrap(epoch70))
			_, err = restoretest.Backup(r.config.FS, r.config.Dir, t.TempDir())
			r.must(err)
			r.must(r.log.Close())
			if state := r.open(); !before.matches(state) || !state.Recovered {
				t.Fatalf("a start found %+v, want %+v: %v", state, before, r.log.Damage())
			}
			r.checkIntact()
		})
	}
}

func TestFolderThatVanishesUnderTheLogIsMadeAgainOrEndsIt(t *testing.T) {
	r := newDiskRig(t)
	r.must(r.log.Close())
	r.config.SegmentBytes = 1 << 20
	r.open()
	r.fill(10)
	r.checkpoint() // It must come back with the folder.
	r.fewCheckpoints = true
	r.must(os.RemoveAll(r.config.Dir))
	r.fill(10)
	wantError(t, r.log.AddCheckpoint(record.Checkpoint{Header: r.log.Last(), Table: r.bytes}), os.ErrNotExist)
	_, err := r.log.CheckFiles()
	r.must(err)
	wantError(t, openError(r.config), store.ErrInUse)
	before := r.model
	r.must(r.log.Close())
	if state := r.open(); !before.matches(state) {
		t.Fatalf("a start found %+v, want %+v: %v", state, before, r.log.Damage())
	}
	r.checkIntact()

	r.must(os.RemoveAll(r.config.Dir))
	r.must(os.Symlink("nowhere", r.config.Dir))
	if _, err := r.log.CheckFiles(); err == nil || r.write() == nil {
		t.Fatalf("the log takes writes that are in no folder; the check said %v", err)
	}
}

func TestSegmentThatVanishesWithAnIndexHidesNoBlock(t *testing.T) {
	r := newRig(t, 1)
	r.useOneSegment()
	r.appendBlock("repaired", 1)
	r.appendBlock("good", 2)
	r.spoilBlock("repaired", 0)
	r.repairAll()
	indexing := slices.Max(r.files(".log"))
	r.appendBlock("deleted", 3)
	r.must(r.log.Close())
	r.open()
	r.checkIntact()
	r.must(r.fs.Remove("/data/" + indexing))
	r.mendMissing(0)
	r.checkSound()
}

// repairedRig returns a log whose oldest segment was deleted and mended, and the blocks of that.
func repairedRig(t *testing.T) (r *rig, filled []uint64) {
	r = newRig(t, 1)
	r.fill(60)
	r.must(r.fs.Remove("/data/" + slices.Min(r.files(".log"))))
	for len(filled) < 2 {
		_, err := r.log.CheckFiles()
		r.must(err)
		if filled = r.checkBlocks(); len(filled) < 2 {
			r.must(r.fs.Remove("/data/" + slices.Min(r.files(".log"))))
		}
	}
	r.repairAll()
	return r, filled
}

func TestFillsThatVanishAreReportedOnce(t *testing.T) {
	r, filled := repairedRig(t)
	for range 2 {
		for _, name := range r.files(".fill") {
			r.must(r.fs.Remove("/data/" + name))
		}
		for _, want := range []int{len(filled), 0} {
			vanished, err := r.log.CheckFiles()
			if err != nil || len(vanished.Names) != want || r.log.Holes().Blocks() != uint64(len(filled)) {
				t.Fatalf("found %+v and %+v, %v; want %d files, and the blocks %v", vanished, r.log.Holes(), err, want, filled)
			}
		}
		r.repairAll()
	}
}
