package store_test

import (
	"errors"
	"os"
	"testing"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
	"tidewater.example/tidewater/internal/vfs/faultfs"
)

func TestVouchRefusesACopyOnAnotherMachineUntilItHasRecoveredThere(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(10)
	r.fs.PowerCut()
	r.fs.Replace("/etc", faultfs.Snapshot{"machine-id": []byte("another\n")})
	wantError(t, store.Vouch(r.config), store.ErrElsewhere)
	if r.open().Sure {
		t.Fatal("the copy is sure")
	}
	r.fs.Kill()
	wantError(t, store.Vouch(r.config), store.ErrElsewhere)

	r.open()
	r.must(r.log.Append([]record.Record{record.Sure(true)}))
	r.fs.PowerCut()
	r.must(store.Vouch(r.config))
}

func TestVouchForACopyVoidsTheMarkOfTheOriginal(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(10)
	r.fs.Kill()
	moved := r.config
	moved.Dir, moved.MarkDir = "/copy", "/other marks"
	r.fs.Replace(moved.Dir, r.fs.Snapshot(r.config.Dir))
	r.must(store.Vouch(moved))
	if r.open().Sure {
		t.Error("the original is still sure")
	}
}

func TestVouchRefusesACopyOnAnotherMachineWithTheSameID(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(10)
	r.fs.Kill()
	clone := faultfs.NewMemory(r.rng)
	clone.Replace(r.config.Dir, r.fs.Snapshot(r.config.Dir))
	moved := r.config
	moved.FS = clone
	wantError(t, store.Vouch(moved), store.ErrElsewhere)
}

func TestVouchTakesItsOwnFolderAfterARebootAndNoCopyUntilThatHasRecovered(t *testing.T) {
	r := newDiskRig(t)
	if r.config.FS.Birth(r.config.Dir) == "" {
		t.Skip("this file system records no time of creation")
	}
	r.must(r.log.SetCharter(record.Charter{Stage: record.Founded, Epoch: stream.Epoch{Number: 1, FirstIndex: 1}}))
	r.must(r.log.Append([]record.Record{record.Sure(true)}))
	r.must(r.log.Close())
	original := r.config
	original.FS = rebooted{r.config.FS}
	r.config.FS, r.config.Dir = original.FS, t.TempDir()
	for r.config.FS.Birth(r.config.Dir) == r.config.FS.Birth(original.Dir) { // The kernel's clock is coarse.
		r.config.Dir = t.TempDir()
	}
	r.must(os.CopyFS(r.config.Dir, os.DirFS(original.Dir)))
	wantError(t, store.Vouch(r.config), store.ErrElsewhere)
	r.must(store.Vouch(original))

	r.config.FS = rebooted{r.config.FS}
	r.open()
	r.must(r.log.Append([]record.Record{record.Sure(true)}))
	r.must(r.log.Close())
	r.config.FS = rebooted{r.config.FS}
	r.must(store.Vouch(r.config))
}

type rebooted struct{ vfs.FS }

func (r rebooted) BootID() (string, error) {
	id, err := r.FS.BootID()
	return id + "+", err
}

func TestVouchRefusesAnImageOnAnotherMachineWithTheSameID(t *testing.T) {
	r := newFoundedRig(t)
	r.fill(10)
	r.fs.Kill()
	clone := faultfs.NewMemory(r.rng)
	clone.ImageOf(r.fs)
	clone.Replace(r.config.Dir, r.fs.Snapshot(r.config.Dir))
	moved := r.config
	moved.FS = rebooted{clone}
	var failure error
	if store.Vouch(moved) == nil && r.open().Sure {
		failure = errors.New("both the image and the original are sure")
	}
	knownbug.Always(t, "`vouch` cannot tell a cloned disk from its original", failure)
}
