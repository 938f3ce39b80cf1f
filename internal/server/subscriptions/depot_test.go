package subscriptions_test

import (
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/server/relay/relaytest"
)

// depot is a core and a receiver, in virtual time.
type depot struct {
	*relaytest.Cores
	t        *testing.T
	receiver *receiver.Receiver
	line     *line
}

// line is a receiver's network. It counts the writes to callers.
type line struct {
	transport.Network
	writes atomic.Int64
}

func (l *line) Listen(address string) (net.Listener, error) {
	listener, err := l.Network.Listen(address)
	return port{listener, l}, err
}

type port struct {
	net.Listener
	line *line
}

func (p port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return counted{conn, &p.line.writes}, nil
}

type counted struct {
	net.Conn
	writes *atomic.Int64
}

func (c counted) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func newDepot(t *testing.T) *depot {
	cores := relaytest.Start(t, 1)
	cores.Dates = true
	return &depot{Cores: cores, t: t, line: &line{Network: cores.Network}}
}

// start starts the receiver, and lets it settle.
func (d *depot) start() {
	time.Sleep(20 * time.Second) // so that what is committed is history
	own := node.Config{Credentials: d.Credentials(identity.Receiver, "depot"), Listen: "127.0.0.1:0", Network: d.line}
	r, err := receiver.Start(d.t.Context(), receiver.Config{Node: own, Seeds: d.Addresses})
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { _ = r.Close() })
	d.receiver = r
	time.Sleep(20 * time.Second)
}

// commit adds blocks of commands of 1,000 bytes, with a pause after each.
func (d *depot) commit(blocks, commands int, pause time.Duration) {
	for range blocks {
		d.Commit(slices.Repeat([][]byte{make([]byte, 1000)}, commands)...)
		time.Sleep(pause)
	}
}

func (d *depot) client() *http.Client {
	return transport.HTTPClientUntil(d.t.Context(), d.Credentials(identity.Client, "app"), d.Network, identity.Receiver)
}

// caller has a connection of its own to the receiver.
func (d *depot) caller(options ...connect.ClientOption) tidewaterv1connect.SubscribeServiceClient {
	return tidewaterv1connect.NewSubscribeServiceClient(d.client(), "https://"+d.receiver.Addr(), options...)
}

// read returns the index after a page.
func (d *depot) read(api tidewaterv1connect.SubscribeServiceClient, from uint64, limit uint32) uint64 {
	page, err := api.Read(d.t.Context(), connect.NewRequest(&v1.ReadRequest{FromIndex: from, Limit: limit}))
	if err != nil {
		d.t.Fatal(err)
	}
	return d.follow(from, page.Msg.GetCommands())
}

// follow returns the index after some commands, which must go on from an index.
func (d *depot) follow(from uint64, commands []*v1.Command) uint64 {
	for _, c := range commands {
		if c.GetIndex() != from || c.GetSeq() != from {
			d.t.Errorf("wanted index %d, got %d with seq %d", from, c.GetIndex(), c.GetSeq())
		}
		from++
	}
	return from
}

func (d *depot) subscribe(request *v1.SubscribeRequest, options ...connect.ClientOption) *connect.ServerStreamForClient[v1.SubscribeResponse] {
	call, err := d.caller(options...).Subscribe(d.t.Context(), connect.NewRequest(request))
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { _ = call.Close() })
	return call
}

// fetched returns the bytes of blocks that have crossed the line.
func (d *depot) fetched() uint64 { return d.receiver.Status().GetCounters().GetPayloadBytesIn() }
