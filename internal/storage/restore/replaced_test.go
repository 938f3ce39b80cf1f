package restore_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestABackupIsNotCalledDamagedForASnapshotThatWasReplaced(t *testing.T) {
	r := newRig(t)
	r.grow(2)
	first := r.publish()
	r.grow(1)
	r.backUp("/older")
	for range 3 {
		r.grow(1)
		r.publish()
	}
	r.must(r.log.RemoveSnapshot(first))
	r.backUp("/backup")
	until := restore.Until{Index: 8}
	for _, from := range []string{"/backup", "/data"} {
		_, err := r.restore(until, restore.Refuse, from)
		if _, replaced := errors.AsType[restore.ReplacedError](err); !replaced || strings.Contains(err.Error(), "damaged") {
			t.Errorf("from %s, got %v", from, err)
		}
		_, err = r.restore(until, func(store.Report) error { return nil }, from)
		r.must(err)
	}
	r.restores(1, 8, until, "/backup", "/older")

	for _, file := range r.files("/data", ".snapshot") {
		r.must(r.fs.Remove(file))
	}
	r.refuses("damaged: it lacks the snapshot", whole, "/data")
}

func TestAnArchiveIsCalledDamagedOnlyForASnapshotThatItHad(t *testing.T) {
	virtual.Test(t, testAnArchiveIsCalledDamagedOnlyForASnapshotThatItHad)
}

func testAnArchiveIsCalledDamagedOnlyForASnapshotThatItHad(t *testing.T) {
	r := newRig(t)
	r.grow(2)
	r.publish()
	for range 3 {
		r.grow(1)
		r.publish()
	}
	view, err := store.OpenView(r.fs, "/data", store.ViewOptions{})
	r.must(err)
	defer view.Close()
	core := identitytest.New(t, id.Cores).Core(0)
	writer := archive.Writer{Store: restoretest.Objects{FS: r.fs, Dir: "/archive"}, Source: archive.LogSource{
		Log: view, Cluster: core.Cluster(), Cores: id.Cores, Credentials: core, Snapshots: view.GoodSnapshots(),
	}}
	_, err = writer.Once(t.Context())
	r.must(err)
	restoreUntil := func(until restore.Until) error {
		r.fs.Replace("/restored", nil)
		_, err := restoretest.Run(restore.Restore{
			Cluster: core.Cluster(), Until: until, FS: r.fs, Dir: "/restored", ID: id, Consent: restore.Refuse,
		}, "/archive")
		return err
	}
	r.must(restoreUntil(whole))
	err = restoreUntil(restore.Until{Index: 8})
	if _, sound := errors.AsType[restore.ReplacedError](err); !sound || strings.Contains(err.Error(), "damaged") {
		t.Errorf("for one that it never had, got %v", err)
	}

	r.must(r.fs.Remove(r.files("/archive", "snapshot")[0]))
	if err := restoreUntil(whole); err == nil || !strings.Contains(err.Error(), "damaged: it lacks the snapshot") {
		t.Errorf("for one that it has lost, got %v", err)
	}
}

func TestARestoreThatUndoesASnapshotButNotItsTrimTakesConsent(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	r.backUp("/older")
	s, err := r.log.WriteSnapshot(3, strings.NewReader("state"), func(int64) int64 { return 0 }, func(stream.Snapshot) error { return nil })
	r.must(err)
	r.checkpoint()
	r.grow(1)
	r.move(metadata.Publish{Snapshot: metadata.Snapshot{Snapshot: s}, Kept: true})
	r.trim(4)
	r.grow(1)
	r.backUp("/backup")
	for _, from := range []string{"/backup", "/data"} {
		r.refuses("new depots", restore.Until{Index: 5}, from)
		r.restores(4, 8, restore.Until{Index: 8}, from)
		r.restores(1, 5, restore.Until{Index: 5}, from, "/older")
	}
}
