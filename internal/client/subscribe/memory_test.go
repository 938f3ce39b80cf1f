package subscribe_test

import (
	"context"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// counted is a paced Source that counts the blocks it has made.
type counted struct {
	paced
	blocks *atomic.Int64
}

func (c counted) Open() (subscribe.Cursor, error) { return c, nil }

func (c counted) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	defer c.blocks.Add(1)
	return c.paced.Block(ctx, at)
}

func TestStalledSubscribersFitInAReceiversMemory(t *testing.T) {
	const receiverBytes = 200 << 20
	cluster := identitytest.New(t, 1)
	core := cluster.Core(0)
	n, err := node.New(node.Config{Credentials: core, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	source := counted{paced{core.StreamSigner(), stream.MaxCommandBytes}, new(atomic.Int64)}
	subscriptions.Handler{Source: source, Stale: func() bool { return false }, Progress: progress.NewBoard()}.Mount(n)
	n.Serve()
	client := transport.HTTPClientUntil(t.Context(), cluster.Credentials(identity.Client, "app"), nil, identity.Core)
	client.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 16 << 10 // so that the memory is the node's
	service := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+n.Address(), connect.WithAcceptCompression("gzip", nil, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var last *connect.ServerStreamForClient[v1.SubscribeResponse]
	for range subscribe.MaxSubscriptions {
		call, err := service.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{SignedBlocks: true}))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { cancel(); _ = call.Close() }()
		last = call
	}
	for source.blocks.Load() < subscribe.MaxSubscriptions && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	if memory.HeapAlloc > receiverBytes {
		t.Errorf("they pin %d MiB", memory.HeapAlloc>>20)
	}
	t.Logf("they pin %d MiB", memory.HeapAlloc>>20)

	for index := uint64(1); index <= 2; index++ { // These come by way of a file.
		if !last.Receive() {
			t.Fatal(last.Err())
		}
		block := stream.ReadSigned(codec.NewReader(last.Msg().GetSignedBlock()))
		if err := core.CheckSigned(block.Signer, block.Verify); err != nil || block.FirstIndex != index {
			t.Errorf("a subscriber that goes on gets %+v for index %d: %v", block.Header, index, err)
		}
	}
}
