package store_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/storage/restore/restoretest"
)

func TestOthersFilesAreLeftAlone(t *testing.T) {
	names := []string{
		"2027-01-07.log", "1-2-3.log.tmp", "007.patch", "notes.unsynced", "depot.snapshot", "depot.snapshot.tmp", "2027.snapshot.tmp",
		"5-" + strings.Repeat("ab", 32) + ".snapshot",
	}
	r := newFoundedRig(t)
	r.fill(60)
	r.must(r.log.Close())
	for _, dir := range []string{"/data", "/restored"} {
		r.must(r.fs.MakeDir(dir))
		files := r.fs.Snapshot(dir)
		for _, name := range names {
			files[name] = []byte(name)
		}
		r.fs.Replace(dir, files)
	}
	r.restart()
	r.must(r.log.Trim(r.log.Last().FirstIndex))
	_, err := restoretest.Restore(r.fs, "/data", "/restored", identity)
	r.must(err)
	for _, dir := range []string{"/data", "/restored"} {
		for _, name := range names {
			if got := r.fs.Snapshot(dir)[name]; string(got) != name {
				t.Errorf("%s/%s now holds %q", dir, name, got)
			}
		}
	}
}
