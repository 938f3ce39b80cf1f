package restore_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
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
