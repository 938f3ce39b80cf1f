package faultfs_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// halfSynced makes a file with a synced and an unsynced part.
func halfSynced(t *testing.T, fs vfs.FS, name string) {
	t.Helper()
	f, err := fs.Create(name + ".tmp")
	must(t, err)
	must(t, errors.Join(f.WriteAt(0, []byte("syn"), []byte("ced")), f.Sync(), fs.Rename(name+".tmp", name)))
	must(t, errors.Join(f.WriteAt(6, []byte("-later")), f.Close()))
}

func TestMemoryKeepsOnlyWhatIsSyncedForCertain(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		m := faultfs.NewMemory(rand.New(rand.NewPCG(seed, 0)))
		halfSynced(t, m, "/named/f")
		must(t, m.SyncDir("/named"))
		halfSynced(t, m, "/unnamed/f")
		m.PowerCut()
		got := string(m.Snapshot("/named")["f"])
		if !strings.HasPrefix(got, "synced") {
			t.Fatalf("found %q", got)
		}
		seen[got], seen["name lost"] = true, seen["name lost"] || m.Snapshot("/unnamed")["f"] == nil
	}
	for _, want := range []string{"synced", "synced-la", "synced-later", "synced\x00\x00\x00\x00\x00\x00", "name lost"} {
		if !seen[want] {
			t.Errorf("no power cut gave %q", want)
		}
	}
}

func TestFailedSyncsAreReportedOnceAndNeverMadeUpFor(t *testing.T) {
	namesLost := 0
	for seed := range uint64(20) {
		m := faultfs.NewMemory(rand.New(rand.NewPCG(seed, 0)))
		halfSynced(t, m, "/d/f")
		f, err := m.Open("/d/f")
		must(t, err)
		for _, sync := range []func() error{f.Sync, func() error { return m.SyncDir("/d") }} {
			m.SetHook(faultfs.FailSync(0, false))
			if err := sync(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("the sync returned %v", err)
			}
			must(t, sync())
		}
		for _, want := range []string{"synced-later", "synced\x00\x00\x00\x00\x00\x00"} {
			if got := string(m.Snapshot("/d")["f"]); got != want {
				t.Fatalf("found %q, want %q", got, want)
			}
			f.Evict(0, 0)
		}
		if m.Remount(); m.Snapshot("/d")["f"] == nil {
			namesLost++
		}
	}
	if namesLost == 0 {
		t.Error("no remount lost a name whose sync had failed")
	}
}

func TestDiskDropsWhatWasNotSynced(t *testing.T) {
	dir := t.TempDir()
	d := faultfs.NewDisk(dir)
	halfSynced(t, d, filepath.Join(dir, "cut"))
	halfSynced(t, d, filepath.Join(dir, "reopened"))
	f, err := d.Open(filepath.Join(dir, "reopened"))
	must(t, err)
	must(t, errors.Join(f.Sync(), f.Close(), faultfs.PowerCut(dir)))
	for name, want := range map[string]string{"cut": "synced", "reopened": "synced"} {
		if got, err := vfs.ReadFile(d, filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s holds %q, %v; want %q", name, got, err, want)
		}
	}
}
