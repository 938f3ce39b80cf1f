package store_test

import (
	"maps"
	"testing"

	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestFilesThatArePutBackOverARestoreAreRefused(t *testing.T) {
	for _, starts := range []struct{ before, after int }{{0, 3}, {5, 1}} {
		r := newFoundedRig(t)
		r.fill(3)
		_, err := restoretest.Backup(r.fs, "/data", "/backup")
		r.must(err)
		r.fill(1)
		for range starts.before {
			r.restart()
		}
		r.fs.Kill()
		old := r.fs.Snapshot("/data")
		r.fs.Replace("/data", nil)
		_, err = restoretest.Restore(r.fs, "/backup", "/data", identity)
		r.must(err)
		for range starts.after {
			log, _, err := store.Open(r.config)
			r.must(err)
			r.must(log.Close())
		}
		mixed := r.fs.Snapshot("/data")
		maps.Copy(mixed, old)
		r.fs.Replace("/data", mixed)
		wantError(t, openError(r.config), store.ErrMixed)
		_, err = store.Verify(r.fs, "/data")
		wantError(t, err, store.ErrMixed)

		r.fs.Replace("/data", old)
		r.open()
		r.checkIntact()
	}
}
