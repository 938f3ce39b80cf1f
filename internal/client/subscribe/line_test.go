package subscribe_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// line is the way to one node, in memory, so that tests can run on a fake clock.
type line struct {
	transport.Network
	bitsPerSecond int
	arrivals      chan net.Conn
	closing       sync.Once

	mu        sync.Mutex
	hungUntil time.Time
	// latency is added to each packet's time, and refuses says that nothing listens.
	latency time.Duration
	refuses bool
}

func (l *line) Listen(string) (net.Listener, error) { return l, nil }
func (l *line) Addr() net.Addr                      { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

func (l *line) Close() error {
	l.closing.Do(func() { close(l.arrivals) })
	return nil
}

func (l *line) Accept() (net.Conn, error) {
	if conn, ok := <-l.arrivals; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *line) hang(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hungUntil = time.Now().Add(d)
}

// carry moves packets one way, through a queue as deep as a socket's.
func (l *line) carry(to, from net.Conn) {
	packets := make(chan []byte, 1024)
	go func() {
		defer close(packets)
		for {
			packet := make([]byte, 1400)
			n, err := from.Read(packet)
			if err != nil {
				return
			}
			packets <- packet[:n]
		}
	}()
	defer func() { _ = to.Close() }()
	for packet := range packets {
		l.mu.Lock()
		wait := max(time.Until(l.hungUntil), 0) + l.latency + time.Duration(8*len(packet))*time.Second/time.Duration(l.bitsPerSecond)
		l.mu.Unlock()
		time.Sleep(wait)
		if _, err := to.Write(packet); err != nil {
			_ = from.Close()
		}
	}
}

// lines is a caller's network, by address.
type lines map[string]*line

func (lines) Listen(string) (net.Listener, error) { return nil, net.ErrClosed }

func (all lines) Dial(_ context.Context, address string) (net.Conn, error) {
	l := all[address]
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refuses {
		return nil, syscall.ECONNREFUSED
	}
	near, a := net.Pipe()
	b, far := net.Pipe()
	go l.carry(a, b)
	go l.carry(b, a)
	l.arrivals <- far
	return near, nil
}

// paced is a Source with a new block of one command every 20 ms.
type paced struct {
	signer *stream.Signer
	bytes  int
}

func (p paced) Open() (subscribe.Cursor, error) { return p, nil }
func (p paced) Close()                          {}

func (p paced) Block(_ context.Context, at subscribe.Position) (*stream.Signed, error) {
	time.Sleep(20 * time.Millisecond)
	return stream.Sign(p.signer, stream.Epoch{Number: 1}, stream.Block{
		Header: stream.Header{Number: at.Index, FirstIndex: at.Index, Count: 1}, Body: stream.AppendEntry(nil, stream.Entry{Data: make([]byte, p.bytes)}),
	}), nil
}

// overLines subscribes to two nodes, a:1 and b:1, and returns a function that waits for the next command.
func overLines(t *testing.T, bitsPerSecond, commandBytes int) (network lines, next func(within time.Duration)) {
	return overSource(t, bitsPerSecond, func(signer *stream.Signer) subscriptions.Handler {
		return subscriptions.Handler{Source: paced{signer, commandBytes}}
	})
}

func overSource(t *testing.T, bitsPerSecond int, serve func(*stream.Signer) subscriptions.Handler) (network lines, next func(within time.Duration)) {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for what is still on the lines
	cluster, network := identitytest.New(t, 1), lines{}
	core, app := cluster.Core(0), cluster.Credentials(identity.Client, "app")
	remote := &subscribe.Remote{HTTP: transport.HTTPClient(app, network, identity.Core), Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: t.Context()}
	for _, address := range []string{"a:1", "b:1"} {
		network[address] = &line{bitsPerSecond: bitsPerSecond, arrivals: make(chan net.Conn, 16)}
		n, err := node.New(node.Config{Credentials: core, Network: network[address]})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(n.Close)
		handler := serve(core.StreamSigner())
		handler.Progress = progress.NewBoard()
		handler.Mount(n)
		n.Serve()
		remote.URLs = append(remote.URLs, "https://"+address)
	}
	s, err := subscribe.Open(remote, subscribe.Position{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return network, func(within time.Duration) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		if _, err := s.Next(ctx); err != nil {
			t.Fatalf("no command within %v: %v", within, err)
		}
	}
}

func TestTheLargestCommandGetsThroughAThinLineAtTheFirstTry(t *testing.T) {
	for _, bitsPerSecond := range []int{900_000, 256_000, 64_000} {
		synctest.Test(t, func(t *testing.T) {
			_, next := overLines(t, bitsPerSecond, 1<<20)
			for range 3 {
				next(8 << 20 * time.Second / time.Duration(bitsPerSecond) * 11 / 10)
			}
		})
	}
}

func TestEveryHangOfANodeCostsLessThanThePromise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, next := overLines(t, 1e8, 100)
		for _, address := range []string{"a:1", "b:1", "a:1", "b:1"} {
			for range 500 {
				next(stream.DeliveryDeadline * 6 / 10)
			}
			network[address].hang(5 * time.Second)
		}
		next(stream.DeliveryDeadline * 6 / 10)
	})
}

// outage is a paced Source whose blocks come only from some time on.
type outage struct {
	paced
	until time.Time
}

func (o outage) Open() (subscribe.Cursor, error) { return o, nil }
func (o outage) stale() bool                     { return time.Now().Before(o.until) }

func (o outage) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if err := wake.After(ctx, time.Until(o.until)); err != nil {
		return nil, err
	}
	return o.paced.Block(ctx, at)
}

func TestADeadNodeDoesNotDelayTheEndOfAnOutage(t *testing.T) {
	for lasts := 20 * time.Second; lasts < 35*time.Second; lasts += 1700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			network, next := overSource(t, 1e8, func(signer *stream.Signer) subscriptions.Handler {
				source := outage{paced{signer, 1}, time.Now().Add(lasts)}
				return subscriptions.Handler{Source: source, Stale: source.stale}
			})
			network["b:1"].hang(time.Minute)
			next(lasts + stream.DeliveryDeadline)
		})
	}
}

func TestAStoppedStandbyDoesNotKeepAReaderFromASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, next := overLines(t, 1e8, 1)
		slow, stopped := network["a:1"], network["b:1"]
		slow.mu.Lock()
		stopped.mu.Lock()
		slow.latency, stopped.refuses = 750*time.Millisecond, true
		stopped.mu.Unlock()
		slow.mu.Unlock()
		next(time.Minute)
	})
}

// taker is a PublishService that only counts.
type taker struct {
	tidewaterv1connect.UnimplementedPublishServiceHandler
	bytes atomic.Int64
}

func (*taker) Check(context.Context, *connect.Request[v1.CheckRequest]) (*connect.Response[v1.CheckResponse], error) {
	return connect.NewResponse(new(v1.CheckResponse)), nil
}

func (k *taker) Publish(_ context.Context, call *connect.ClientStream[v1.PublishRequest]) (*connect.Response[v1.PublishResponse], error) {
	for call.Receive() {
		k.bytes.Add(int64(len(call.Msg().GetData())))
	}
	return connect.NewResponse(new(v1.PublishResponse)), call.Err()
}

// This runs on the real clock, since a fake one stands still while a goroutine waits for a writer's mutex.
func TestASnapshotGetsThroughAThinUplinkAtTheFirstTry(t *testing.T) {
	const size = stream.ChunkBytes
	cluster, uplink, core := identitytest.New(t, 1), &line{bitsPerSecond: 400_000, arrivals: make(chan net.Conn, 16)}, new(taker)
	n, err := node.New(node.Config{Credentials: cluster.Core(0), Network: uplink})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	path, handler := tidewaterv1connect.NewPublishServiceHandler(core)
	n.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Client}})
	n.Serve()
	publisher := publish.Publisher{Credentials: cluster.Credentials(identity.Client, "app"), Cores: []string{"a:1"}, Network: lines{"a:1": uplink}}
	once := io.MultiReader(bytes.NewReader(make([]byte, size))) // it cannot seek
	if _, err = publisher.Publish(t.Context(), "app", subscribe.Position{Index: 2, Epoch: 1}, once); err != nil || core.bytes.Load() != size {
		t.Errorf("after %d bytes: %v", core.bytes.Load(), err)
	}
}
