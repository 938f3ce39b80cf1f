package relay_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestNobodyIsStrandedInALaterEpochThatHasNoMajority(t *testing.T) {
	virtual.Test(t, testNobodyIsStrandedInALaterEpochThatHasNoMajority)
}

func testNobodyIsStrandedInALaterEpochThatHasNoMajority(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(2, 5)
	f.Restore(1)
	f.last, f.epoch = 5, 2
	f.commit(2, 5)
	receivers := []*tidewater.Receiver{f.receiver(), f.receiver(), f.receiver()}
	var stranded []*app
	for _, r := range receivers {
		a := f.app(r, tidewater.From(6))
		a.readTo(f.last, 2)
		stranded = append(stranded, a)
	}
	stored := stranded[0].at

	f.PutBack(stream.Epoch{Number: 1, FirstIndex: 1})
	f.last, f.epoch = 0, 1
	f.commit(4, 5)
	for _, a := range append(stranded, f.app(f.subscriber(f.Addresses[0]), stored), f.app(f.receiver(), stored)) {
		err := a.failure()
		if e, ok := errors.AsType[*tidewater.UnknownHistoryError](err); !ok || *e != (tidewater.UnknownHistoryError{Was: 2, Epoch: 1}) {
			t.Fatalf("got %v", err)
		}
	}
	for _, r := range receivers {
		f.await("a receiver to follow the cores", func() bool { return r.Status().GetEpoch() == 1 })
		f.app(r, tidewater.From(1)).readTo(f.last, 1)
	}
}
