package relay_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestAReaderThatHasEveryCommandNeedsNoHistoryForItsProof(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.Proves = true
		r := f.receiver()
		f.commit(1, 1)
		first := f.app(r, tidewater.From(1))
		first.readTo(1, 1)
		for range 40 { // The block leaves all memory.
			f.commit(1, 0)
			time.Sleep(time.Second)
		}
		defer f.HangFirstDisk()()
		f.commit(1, 1)
		request := &v1.ReadRequest{FromIndex: 2, Epoch: 1, Proof: first.at.Proof}
		page, err := f.api(r.Addr(), connect.WithProtoJSON()).Read(f.ctx, connect.NewRequest(request))
		if err != nil || len(page.Msg.GetCommands()) != 1 || first.at.Proof == "" {
			t.Errorf("from %v: got %v and %v", request, page, err)
		}
		f.app(f.subscriber(r.Addr()), first.at).readTo(2, 1)
	})
}
