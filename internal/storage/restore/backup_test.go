package restore_test

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

// overtaken is a store in which somebody else is first to create each object.
type overtaken struct {
	archive.Store
	other func()
}

func (o overtaken) Create(context.Context, string, []byte) error {
	o.other()
	return nil
}

func TestABackupLeavesAFolderToAnotherThatWasFirst(t *testing.T) {
	for _, early := range []bool{true, false} {
		r := newRig(t)
		r.grow(1)
		other := func() {
			r.grow(1)
			r.backUp("/backup")
		}
		job := restore.Backup{
			FS: r.fs, Dir: "/data", To: overtaken{restoretest.Objects{FS: r.fs, Dir: "/backup"}, other}, Consent: restore.Refuse,
		}
		if early {
			job.Check = func(store.Report) error {
				other()
				return nil
			}
		}
		if _, err := job.Run(t.Context()); !errors.Is(err, store.ErrNotEmpty) {
			t.Errorf("the slower backup ends with %v", err)
		}
		r.restores(1, 6, whole, "/backup")
	}
}
