package subscribe_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// thinDepot is a Source of one command a block, each of which takes its cursor a while to fetch. The memory
// of a block that is given back goes to another at once.
type thinDepot struct {
	fetch time.Duration
	open  atomic.Int32
}

type thinCursor struct {
	*thinDepot
	due  time.Time
	lent []byte
}

func (d *thinDepot) Open() (subscribe.Cursor, error) {
	d.open.Add(1)
	return &thinCursor{thinDepot: d}, nil
}

func numbered(index uint64) *stream.Signed {
	return &stream.Signed{Epoch: stream.Epoch{Number: 20, FirstIndex: 1}, Block: stream.Block{
		Header: stream.Header{Number: index, FirstIndex: index, Count: 1, Lease: stream.LeaseClock{Trail: index}},
		Body:   stream.AppendEntry(nil, stream.Entry{Data: fmt.Append(nil, "order ", index)}),
	}}
}

func (c *thinCursor) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if c.Release(); c.due.IsZero() {
		c.due = time.Now().Add(c.fetch)
	}
	if err := wake.After(ctx, time.Until(c.due)); err != nil {
		return nil, err
	}
	block := numbered(at.Index)
	c.due, c.lent = time.Time{}, block.Body
	return block, nil
}

func (c *thinCursor) Release() { copy(c.lent, numbered(0).Body) }

func (c *thinCursor) Close() {
	c.Release()
	c.open.Add(-1)
}

// serve returns a JSON caller of a handler, which checks no signature.
func serve(t *testing.T, handler subscriptions.Handler) tidewaterv1connect.SubscribeServiceClient {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for what is still on the line
	cluster, way := identitytest.New(t, 1), &line{bitsPerSecond: 1e9, arrivals: make(chan net.Conn, 16)}
	n, err := node.New(node.Config{Credentials: cluster.Core(0), Network: way})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	handler.Progress, handler.Stale = progress.NewBoard(), func() bool { return false }
	handler.Mount(n)
	n.Serve()
	client := transport.HTTPClient(cluster.Credentials(identity.Client, "app"), lines{"a:1": way}, identity.Core)
	return tidewaterv1connect.NewSubscribeServiceClient(client, "https://a:1", connect.WithProtoJSON())
}

func TestAStreamThatResumesWithAProofGetsItsOwnCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := serve(t, subscriptions.Handler{Source: &thinDepot{fetch: 3 * time.Second}}) // Keepalives go out during the search.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		from := &v1.SubscribeRequest{FromIndex: 5, Epoch: 20, Proof: history.Proof{Proof: numbered(4).Proof()}.Text()}
		call, err := api.Subscribe(ctx, connect.NewRequest(from))
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for len(got) < 2 && call.Receive() {
			for _, c := range call.Msg().GetCommands() {
				got = append(got, fmt.Sprintf("%d: %s", c.GetIndex(), c.GetData()))
			}
		}
		if want := []string{"5: order 5", "6: order 6"}; !slices.Equal(got, want) {
			t.Errorf("got %q and %v, want %q", got, call.Err(), want)
		}
	})
}
