package core_test

import (
	"bytes"
	"context"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestASnapshotFromBeforeABlackoutComesThroughAReceiverInOneCall(t *testing.T) {
	virtual.Test(t, testASnapshotFromBeforeABlackoutComesThroughAReceiverInOneCall)
}

func testASnapshotFromBeforeABlackoutComesThroughAReceiverInOneCall(t *testing.T) {
	c := newCluster(t, 1)
	next := c.advance()
	published, err := c.dial().PublishSnapshot(c.ctx, next, bytes.NewReader(randomState(3*stream.ChunkBytes)))
	c.must(err)
	c.blackout()
	c.advance()
	receiver := c.receiver()
	c.checkNode(receiver.Addr(), 1)

	client := transport.HTTPClient(c.authority.Credentials(identity.Client, "reader"), c.net, identity.Receiver)
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	first := stream.Snapshot{Index: published.Index, Size: published.Size, Hash: published.Hash}.ChunkHeader(0).Number
	call, err := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+receiver.Addr()).
		Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: first, SignedBlocks: true}))
	c.must(err)
	for chunks := 0; chunks < 3; {
		if !call.Receive() {
			t.Fatalf("after %d chunks: %v", chunks, call.Err())
		}
		if len(call.Msg().GetSignedBlock()) > 0 {
			chunks++
		}
	}
}
