package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/apps/gateway"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/storage/store"
)

// line is one machine's network, which can stand still in either direction.
type line struct {
	transport.Network
	in, out virtual.Gate
	// only, unless empty, has the addresses that can be dialed.
	only []string
	// dialed counts the open connections that the machine has made.
	dialed atomic.Int32
}

func (l *line) hang()   { l.in.Shut(); l.out.Shut() }
func (l *line) resume() { l.in.Open(); l.out.Open() }

func (l *line) Dial(ctx context.Context, address string) (net.Conn, error) {
	if len(l.only) > 0 && !slices.Contains(l.only, address) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	l.dialed.Add(1)
	return l.carry(conn, func() { l.dialed.Add(-1) }), nil
}

func (l *line) Listen(address string) (net.Listener, error) {
	listener, err := l.Network.Listen(address)
	return port{listener, l}, err
}

// carry returns a connection that can be closed while the line stands still.
func (l *line) carry(far net.Conn, closed func()) net.Conn {
	listener, _ := l.Network.Listen("127.0.0.9:0") // a failure shows at once
	defer func() { _ = listener.Close() }()
	near, _ := l.Network.Dial(context.Background(), listener.Addr().String())
	middle, _ := listener.Accept()
	end := sync.OnceFunc(func() { _, _ = far.Close(), middle.Close(); closed() })
	pass := func(to, from net.Conn, gate *virtual.Gate) {
		defer end()
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			if gate.Pass(); err != nil {
				return
			}
			_, _ = to.Write(buffer[:n]) // its reader fails too
		}
	}
	go pass(far, middle, &l.out)
	go pass(middle, far, &l.in)
	return addressed{near, far}
}

type addressed struct {
	net.Conn
	as net.Conn
}

func (a addressed) RemoteAddr() net.Addr { return a.as.RemoteAddr() }

type port struct {
	net.Listener
	line *line
}

func (p port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return p.line.carry(conn, func() {}), nil
}

// cluster is three cores in virtual time.
type cluster struct {
	*identitytest.Cluster
	t         *testing.T
	cores     []*core.Core
	lines     []*line
	addresses []string
	disks     []*faultfs.Memory
	// apart is the round trip between two cores.
	apart time.Duration
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T) *cluster { return startApart(t, 0) }

func startApart(t *testing.T, apart time.Duration) *cluster {
	c := &cluster{Cluster: identitytest.New(t, 3), t: t, apart: apart, addresses: []string{"127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"}}
	c.begin()
	return c
}

// begin starts the cores with empty logs, in place of any that run.
func (c *cluster) begin() {
	t := c.t
	for _, running := range c.cores {
		check(t, running.Close())
	}
	c.cores, c.lines, c.disks = nil, nil, nil
	for i, address := range c.addresses {
		l := c.line()
		if c.apart > 0 {
			l.Network = &slow{Network: l.Network, delay: c.apart}
		}
		disk := faultfs.NewMemory(rand.New(rand.NewPCG(1, uint64(i))))
		config := core.Config{
			Node: node.Config{Credentials: c.Core(i), Network: l, Listen: address, DataDir: t.TempDir()}, Cores: c.addresses,
			DataDir: "/data", MarkDir: "/marks", FS: disk,
		}
		check(t, store.Format(disk, config.DataDir, store.Identity{Cluster: c.Core(i).Cluster(), Core: record.Core(i), Cores: 3}))
		running, err := core.Start(t.Context(), config)
		check(t, err)
		t.Cleanup(func() { l.resume(); check(t, running.Close()) })
		c.cores, c.lines, c.disks = append(c.cores, running), append(c.lines, l), append(c.disks, disk)
	}
	check(t, coretest.Found(c.Cluster, c.cores...))
	time.Sleep(3 * time.Second)
}

func (c *cluster) line(only ...string) *line {
	l := &line{Network: virtual.Network(c.t), only: only}
	c.t.Cleanup(l.resume)
	return l
}

// file issues a client's credentials, which are limited to some keys if any are given.
func (c *cluster) file(name string, allow ...string) string {
	pem, err := c.Issue(identity.Request{Role: identity.Client, Name: name, Allow: allow})
	check(c.t, err)
	path := filepath.Join(c.t.TempDir(), name+".pem")
	check(c.t, vfs.WriteFile(path, pem))
	return path
}

type depot struct {
	*receiver.Receiver
	stop func()
}

// depot starts a receiver without a disk. With a file, it submits as that. Its seeds are the cores unless others are given.
func (c *cluster) depot(name, file string, network transport.Network, seeds ...string) depot {
	if len(seeds) == 0 {
		seeds = c.addresses
	}
	config := receiver.Config{Node: node.Config{Credentials: c.Credentials(identity.Receiver, name), Network: network, Listen: "127.0.0.1:0"}, Seeds: seeds}
	server := gateway.New(file)
	if file != "" {
		config.Services = []receiver.Service{server}
	}
	r, err := receiver.Start(c.t.Context(), config)
	check(c.t, err)
	stop := sync.OnceFunc(func() { check(c.t, r.Close()); server.Close() })
	c.t.Cleanup(stop)
	time.Sleep(3 * time.Second)
	return depot{r, stop}
}

func (c *cluster) http(file string) *http.Client {
	credentials, err := identity.Load(file)
	check(c.t, err)
	return transport.HTTPClientUntil(c.t.Context(), credentials, virtual.Network(c.t), identity.Core, identity.Receiver)
}

// app is an application at one node.
type app struct {
	tidewaterv1connect.SubmitServiceClient
	t *testing.T
}

func (c *cluster) app(file, address string, options ...connect.ClientOption) app {
	return app{tidewaterv1connect.NewSubmitServiceClient(c.http(file), "https://"+address, options...), c.t}
}

func call[In, Out any](
	t *testing.T, method func(context.Context, *connect.Request[In]) (*connect.Response[Out], error), request *In,
) (*Out, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func (a app) try(r *v1.SubmitRequest) error {
	_, err := call(a.t, a.Submit, r)
	return err
}

func (a app) submit(r *v1.SubmitRequest) uint64 {
	a.t.Helper()
	response, err := call(a.t, a.Submit, r)
	check(a.t, err)
	return response.GetIndex()
}

func (a app) register() uint64 {
	a.t.Helper()
	response, err := call(a.t, a.Register, &v1.RegisterRequest{})
	check(a.t, err)
	return response.GetClient()
}

func (a app) open(session string, id uint64) (*v1.OpenResponse, error) {
	prepared, err := call(a.t, a.Prepare, &v1.OpenRequest{Session: session, Client: id})
	if err != nil {
		return nil, err
	}
	return call(a.t, a.Open, prepared)
}

// delivered returns each command of the log, as "sender: data".
func (c *cluster) delivered() (all []string) {
	c.t.Helper()
	time.Sleep(3 * time.Second)
	service := tidewaterv1connect.NewSubscribeServiceClient(c.http(c.file("reader")), "https://"+c.addresses[0])
	for uint64(len(all)) < c.cores[0].Status().GetLastIndex() {
		page, err := call(c.t, service.Read, &v1.ReadRequest{FromIndex: uint64(len(all) + 1)})
		check(c.t, err)
		for _, command := range page.GetCommands() {
			all = append(all, fmt.Sprintf("%s: %s", command.GetSender(), command.GetData()))
		}
	}
	return all
}

func (c *cluster) wantDelivered(want ...string) {
	c.t.Helper()
	if got := c.delivered(); !slices.Equal(got, want) {
		c.t.Errorf("the log has %q, want %q", got, want)
	}
}

// wantCode fails unless a node has sent an error with a code.
func wantCode(t *testing.T, err error, want connect.Code) {
	t.Helper()
	if connect.CodeOf(err) != want || !connect.IsWireError(err) {
		t.Errorf("got %v, want the code %v", err, want)
	}
}

// wantRefusal also demands the detail Refused.
func wantRefusal(t *testing.T, err error, want connect.Code) {
	t.Helper()
	wantCode(t, err, want)
	if e, ok := errors.AsType[*connect.Error](err); ok && len(e.Details()) == 0 {
		t.Errorf("%v lacks the detail Refused", err)
	}
}

// hangEach hangs each core in turn, and fails if a step that is made again and again then takes longer than a limit.
func (c *cluster) hangEach(limit time.Duration, step func()) {
	c.t.Helper()
	for i, l := range c.lines {
		for range 20 {
			step()
			time.Sleep(100 * time.Millisecond)
		}
		l.hang()
		for range 5 {
			began := time.Now()
			step()
			if took := time.Since(began); took > limit {
				c.t.Errorf("with core %d hung, a call took %v", i+1, took)
			} else if took > 20*time.Millisecond {
				c.t.Logf("with core %d hung, a call took %v", i+1, took)
			}
		}
		l.resume()
		time.Sleep(5 * time.Second)
	}
}
