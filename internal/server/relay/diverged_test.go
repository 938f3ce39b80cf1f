package relay_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestStatusShowsAnApplicationWhoseCommandsWereUndone(t *testing.T) {
	virtual.Test(t, testStatusShowsAnApplicationWhoseCommandsWereUndone)
}

func testStatusShowsAnApplicationWhoseCommandsWereUndone(t *testing.T) {
	f := newFleet(t, 1, 8)
	r := f.receiver()
	readers := map[string]tidewater.Reader{"inside": r.Named("inside"), "outside": f.subscriber(r.Addr()).Named("outside")}
	isSound := func(p *v1.Progress) bool { return p.GetEpoch() != 0 && p.GetUndoneFrom() == 0 }
	f.commit(4, 5)
	f.app(r.Named("early"), tidewater.Position{Index: 6, Epoch: 1}).readTo(6, 1)
	f.app(r.Reader, tidewater.From(1)).readTo(20, 1)
	f.Restore(2)
	f.last, f.epoch = 10, 2
	f.commit(1, 3)

	for name, reader := range readers {
		err := f.app(reader, tidewater.Position{Index: 21, Epoch: 1}).failure()
		if _, is := errors.AsType[*tidewater.EpochError](err); !is {
			t.Fatalf("%s got %v", name, err)
		}
		f.awaitProgress(r, name, "behind from the restore on", func(p *v1.Progress) bool {
			return p.GetEpoch() == 1 && p.GetUndoneFrom() == 11 && p.GetLagCommands() == 3 && p.GetCause() == "history"
		})
	}
	f.await("the state to say so", func() bool { return r.Status().GetState() == "diverged" })
	f.awaitProgress(r, "early", "in the part that was kept", isSound)

	for name, reader := range readers {
		f.app(reader, tidewater.Position{Index: 11, Epoch: 1}).readTo(13, 2)
		f.awaitProgress(r, name, "mended", isSound)
	}
}
