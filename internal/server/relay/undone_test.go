package relay_test

import (
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

func TestAnUndoneBlockIsRefusedAlsoAfterALaterBlackout(t *testing.T) {
	virtual.Test(t, testAnUndoneBlockIsRefusedAlsoAfterALaterBlackout)
}

func testAnUndoneBlockIsRefusedAlsoAfterALaterBlackout(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.Lease.Time = 1
	f.commit(1, 5)
	f.Blackout(1, 5)
	f.commit(2, 5)
	f.Blackout(4, 7)
	f.commit(1, 5)
	r := f.receiver()
	f.app(r, tidewater.From(16)).readTo(20, 1)

	// The first blackout has undone this block, which a neighbor that was cut off may still hold.
	core, epoch := f.Core(0), stream.Epoch{Number: 1, FirstIndex: 1}
	undone := stream.Block{
		Header: stream.Header{Number: 2, FirstIndex: 6, Count: 1, LastClient: 1},
		Body:   stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 6, Data: f.data(6, 9)}),
	}
	conn, err := f.neighbor().Dial(f.ctx, r.Addr(), node.Gossip)
	if err != nil {
		t.Fatal(err)
	}
	conn.Send(f.warrantFrame(core))
	conn.Send(relay.BlockFrame(stream.Sign(core.StreamSigner(), epoch, undone)))
	conn.Send(relay.WarrantFrame([]byte("no warrant"))) // which is refused if it is still listened to
	for err == nil {
		_, err = conn.Receive(nil)
	}
	if counters := r.Status().GetCounters(); counters.GetRefusals() > 0 {
		t.Errorf("the receiver took the block: %v", counters)
	}
	f.app(r, tidewater.From(1)).readTo(20, 1)
}
