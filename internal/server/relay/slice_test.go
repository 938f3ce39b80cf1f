package relay_test

import (
	"testing"

	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

func TestSlicesThatMakeNoSignedPieceAreRefused(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		r, core := f.receiver(), f.Core(0)
		altered := stream.Sign(core.StreamSigner(), stream.Epoch{Number: 1, FirstIndex: 1}, stream.Block{
			Header: stream.Header{Number: 1, FirstIndex: 1, Count: 1, LastClient: 1},
			Body:   stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 1, Data: f.data(1, 1)}),
		})
		altered.Body[len(altered.Body)-1]++
		large := relay.SliceFrame(make([]byte, stream.MaxPieceBytes), false)
		for i, frames := range [][][]byte{
			{relay.SliceFrame((&stream.Piece{Signed: *altered}).AppendHead(nil), false), relay.SliceFrame(altered.Body, true)},
			{relay.SliceFrame(nil, true)},
			{large, large},
		} {
			conn, err := f.neighbor().Dial(f.ctx, r.Addr(), node.Gossip)
			if err != nil {
				t.Fatal(err)
			}
			conn.Send(f.warrantFrame(core))
			for _, frame := range frames {
				conn.Send(frame)
			}
			for err == nil { // until the receiver hangs up
				_, err = conn.Receive(nil)
			}
			f.await("the refusal to be counted", func() bool { return r.Status().GetCounters().GetRefusals() == uint64(i+1) })
		}
	})
}
