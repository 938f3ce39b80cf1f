package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestMarkFolderThatOthersControlIsRefused(t *testing.T) {
	victim := filepath.Join(t.TempDir(), "victim")
	for name, spoil := range map[string]func(dir string) error{
		"open to all": func(dir string) error { return os.Chmod(dir, 0o777) }, //nolint:gosec // that is the fault
		"a link": func(dir string) error {
			_ = os.Remove(dir)
			return os.Symlink(t.TempDir(), dir)
		},
		"holds a link": func(dir string) error {
			return os.Symlink(victim, store.MarkFile(dir, identity.Cluster, identity.Core)+".tmp")
		},
		"another user's": func(dir string) error { return os.Chown(dir, os.Geteuid()+1, -1) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newDiskRig(t)
			r.must(r.log.Close())
			r.config.MarkDir = t.TempDir()
			if err := spoil(r.config.MarkDir); err != nil {
				t.Skip(err) // only root can give a folder away
			}
			_, _, err := store.Open(r.config)
			wantError(t, err, vfs.ErrNotPrivate)
			if _, err := os.Stat(victim); err == nil {
				t.Fatal("the link was followed")
			}
		})
	}
}

func TestReadErrorAtTheStartIsDamage(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.fill(20)
		before, files := r.model, r.fs.Snapshot("/data")
		names := append(r.files(".log"), "meta")
		name := names[len(names)-1-r.rng.IntN(min(3, len(names)))] // meta, or one of the last segments
		worn := &faultfs.Worn{FS: r.fs}
		worn.Break("/data/"+name, r.rng.Int64N(int64(len(files[name]))))
		if r.fs.Kill(); r.rng.IntN(2) == 0 {
			r.fs.PowerCut()
		}
		r.config.FS = worn
		if state := r.open(); !before.matches(state) && (state.Recovered || state.Voter.Whole) {
			r.t.Fatalf("found %+v, want %+v or a log that is not whole", state, before)
		}
		for _, n := range r.checkBlocks() {
			r.must(r.log.Fill(r.blocks[n]))
		}
		r.fill(5)
		r.restart()
		r.checkIntact()
	})
}

func TestOneBadHalfOfMetaIsReportedAndMended(t *testing.T) {
	for _, fromEnd := range []int{100, 5000} {
		r := newRig(t, 1)
		r.must(r.log.Close())
		files := r.fs.Snapshot("/data")
		good := bytes.Clone(files["meta"])
		files["meta"][len(good)-fromEnd]++
		r.fs.Replace("/data", files)
		report, err := store.Verify(r.fs, "/data")
		r.must(err)
		wantError(t, report.Err(), store.ErrDamaged)
		r.open()
		for _, want := range []bool{true, false} {
			if mended, err := r.log.MendMeta(); mended != want || err != nil {
				t.Fatalf("mended is %v, want %v: %v", mended, want, err)
			}
		}
		if !bytes.Equal(r.fs.Snapshot("/data")["meta"], good) {
			t.Fatal("meta is not as it was")
		}
	}
}

func TestARestoredLogIsCheckedFromTheDisk(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(5)
	r.appendBlock("the new disk spoils this", 0)
	_, err := restoretest.Restore(r.fs, "/data", "/good", identity)
	r.must(err)
	const name = "0000000001-1-1.log"
	worn := &faultfs.Worn{FS: r.fs}
	worn.Rot("/restored/"+name+".tmp", int64(len(r.fs.Snapshot("/good")[name])-12))
	_, err = restoretest.RestoreIf(worn, "/data", "/restored", identity, consent)
	wantError(t, err, store.ErrDamaged)
}

func TestMarkLeftInAnotherFolderProvesNothing(t *testing.T) {
	for runs := 1; runs <= 3; runs++ {
		r := newRig(t, 1)
		r.config.SegmentBytes = 1 << 20
		r.restart()
		first := r.config.MarkDir
		r.config.MarkDir = "/elsewhere"
		for range runs {
			r.restart()
			r.fill(1)
		}
		r.config.MarkDir = first
		if state := r.restart(); state.Recovered || !state.Voter.Whole {
			t.Fatalf("after %d runs elsewhere: %+v", runs, state)
		}
	}
}

func TestDamageHidesOnlyItsOwnIndexes(t *testing.T) {
	eachSeed(t, 200, func(r *rig) {
		r.fill(60)
		for name, data := range r.fs.Snapshot("/data") {
			if strings.HasSuffix(name, ".log") && r.rng.IntN(2) == 0 {
				for range 10 {
					r.fs.Spoil("/data/"+name, r.rng.IntN(len(data)))
				}
			}
		}
		for n := r.log.Oldest().Number; n <= r.log.Last().Number; n++ {
			want := r.blocks[n].Header
			if want.Count == 0 {
				continue
			}
			_, _ = r.log.ReadBlock(n)
			hole, damaged := r.log.Holes().At(n)
			if lost := hole.Indexes; damaged && (lost.First > want.FirstIndex || lost.Next < want.NextIndex()) {
				r.t.Fatalf("block %+v takes %+v with it", want, lost)
			} else if got, err := r.log.FindBlock(want.FirstIndex); got != n && (!damaged || err == nil) {
				r.t.Fatalf("the index of block %+v is found in %d: %v", want, got, err)
			}
		}
	})
}
