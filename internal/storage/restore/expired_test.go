package restore_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestARestoreAsksIfTheArchiveBeginsAfterThatMomentsTrimPoint(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(1)
		r.checkpoint()
		r.grow(1)
		r.trim(4)
		r.grow(1)
		view, err := store.OpenView(r.fs, "/data", store.ViewOptions{})
		r.must(err)
		defer view.Close()
		core := identitytest.New(t, id.Cores).Core(0)
		writer := archive.Writer{
			Store:  restoretest.Objects{FS: r.fs, Dir: "/archive"},
			Source: archive.LogSource{Log: view, Cluster: core.Cluster(), Cores: id.Cores, Credentials: core},
		}
		_, err = writer.Once(t.Context())
		r.must(err)
		restoreUntil := func(until restore.Until, consent restore.Consent) error {
			r.fs.Replace("/restored", nil)
			_, err := restoretest.Run(restore.Restore{
				Cluster: core.Cluster(), Until: until, FS: r.fs, Dir: "/restored", ID: id, Consent: consent,
			}, "/archive")
			return err
		}
		r.must(restoreUntil(whole, restore.Refuse))
		err = restoreUntil(restore.Until{Index: 5}, restore.Refuse)
		if _, expired := errors.AsType[restore.ExpiredError](err); !expired {
			t.Errorf("the commands 1 to 3 are lost, and the error is %v", err)
		}
		r.must(restoreUntil(restore.Until{Index: 5}, func(store.Report) error { return nil }))
	})
}
