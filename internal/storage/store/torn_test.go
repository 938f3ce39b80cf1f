package store_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestDamageUpToTheEndOfTheLastDiskIsNotTakenForATornWrite(t *testing.T) {
	const frameHeaderBytes = 24
	r := newFoundedRig(t)
	r.useOneSegment()
	name := slices.Max(r.files(".log"))
	var starts []int
	for range 3 {
		starts = append(starts, len(r.fs.Snapshot("/data")[name]))
		r.appendBlock("acknowledged", 0)
	}
	files := r.fs.Snapshot("/data")
	for from := len(files[name]) - 1; from >= starts[0]; from-- {
		files[name][from] ^= 0xff
		r.fs.PowerCut()
		r.fs.Replace("/data", files)
		r.fs.Replace("/backup", nil)
		r.fs.Replace("/restored", nil)
		_, err := restoretest.Backup(r.fs, "/data", "/backup")
		wantError(t, err, store.ErrDamaged)
		_, err = restoretest.Restore(r.fs, "/data", "/restored", identity)
		wantError(t, err, store.ErrDamaged)

		// Only a good header shows that a second write had begun, and so that the first was synced.
		headless := slices.ContainsFunc(starts, func(at int) bool { return at <= from && from < at+frameHeaderBytes })
		if whole := r.open().Voter.Whole; whole != (headless || from >= starts[2]) {
			t.Fatalf("with frames at %v and damage from byte %d on, whole is %v", starts, from, whole)
		}
	}
}
