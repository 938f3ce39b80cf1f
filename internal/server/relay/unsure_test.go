package relay_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestARestoreAfterABlackoutUndoesOnlyWhatItLoses(t *testing.T) {
	virtual.Test(t, testARestoreAfterABlackoutUndoesOnlyWhatItLoses)
}

func testARestoreAfterABlackoutUndoesOnlyWhatItLoses(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(1, 5)
	f.Blackout(1, 5)
	f.epoch = 5
	f.commit(2, 5)
	r := f.receiver()
	within, past := f.app(r, tidewater.From(6)), f.app(r, tidewater.From(6))
	within.readTo(10, 5)
	past.readTo(15, 5)
	failed := make(chan error, 1)
	go func() { // it waits on the receiver while that changes its epoch
		_, err, _ := past.next()
		failed <- err
	}()

	f.RestoreAs(3, 9)
	f.last, f.epoch = 10, 9
	f.commit(1, 5)
	err := <-failed
	if e, ok := errors.AsType[*tidewater.EpochError](err); !ok || e.FirstIndex != 11 {
		t.Errorf("the reader past the backup got %v", err)
	}
	within.readTo(15, 9)
}

func TestOneTickAfterASilenceRefutesNoLaterEpoch(t *testing.T) {
	virtual.Test(t, testOneTickAfterASilenceRefutesNoLaterEpoch)
}

func testOneTickAfterASilenceRefutesNoLaterEpoch(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(1, 5)
	f.SetLive(false) // as a core that is behind the blackout, and cut off
	asker := f.app(f.subscriber(f.Addresses[0]), tidewater.Position{Index: 11, Epoch: 5})
	failed := make(chan error, 1)
	go func() {
		_, err, _ := asker.next()
		failed <- err
	}()
	time.Sleep(2 * stream.DeliveryDeadline)
	f.SetLive(true)
	time.Sleep(stream.DeliveryDeadline / 4)
	f.Blackout(1, 5)
	f.epoch = 5
	f.commit(2, 5)
	if err := <-failed; err != nil {
		t.Errorf("a reader of the cluster's history got %v", err)
	}
}
