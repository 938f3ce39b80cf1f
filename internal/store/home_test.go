package store_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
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
	var failure error
	if store.Vouch(moved) == nil && r.open().Sure {
		failure = errors.New("both the copy and the original are sure")
	}
	knownbug.Always(t, "`vouch` cannot tell two machines with one id apart.", failure)
}
