package tunnel_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/tunnel"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

const (
	core, deadCore, printer = "10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:631"
	mostTunnels             = 8
)

// closed is a network whose firewall rejects every call.
type closed struct{ transport.Network }

func (closed) Dial(context.Context, string) (net.Conn, error) { return nil, errors.New("rejected") }

type firm struct {
	*identitytest.Cluster
	t       *testing.T
	network transport.Network
	// opened counts the handshakes with carriers, and printed the calls that the printer got.
	opened, printed atomic.Int32
}

// newFirm has a core that echoes, and a printer.
func newFirm(t *testing.T) *firm {
	f := &firm{Cluster: identitytest.New(t, 1), t: t, network: virtual.Network(t)}
	f.serve(core, func(conn net.Conn) { _, _ = io.Copy(conn, conn) })
	f.serve(printer, func(net.Conn) { f.printed.Add(1) })
	return f
}

func (f *firm) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *firm) serve(address string, handle func(net.Conn)) {
	listener, err := f.network.Listen(address)
	f.check(err)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				handle(conn)
				_ = conn.Close()
			}()
		}
	}()
}

// dialer returns a client's, which reaches only the carriers unless direct does more.
func (f *firm) dialer(name string, direct transport.Network, carriers ...string) *tunnel.Dialer {
	credentials := f.Credentials(identity.Client, name)
	return &tunnel.Dialer{
		Network: direct, Carriers: func() []string { return carriers },
		Open: func(ctx context.Context, carrier string) (*transport.Conn, error) {
			f.opened.Add(1)
			return node.Dial(ctx, credentials, f.network, carrier, node.Tunnel)
		},
	}
}

func (f *firm) receiver(name string, handler func(*transport.Conn)) string {
	n, err := node.New(node.Config{Credentials: f.Credentials(identity.Receiver, name), Listen: "127.0.0.1:0", Network: f.network})
	f.check(err)
	f.t.Cleanup(n.Close)
	n.Handle(node.Tunnel, handler)
	n.Serve()
	return n.Address()
}

func (f *firm) carrier(name string, dialer *tunnel.Dialer) string {
	standing := func(address string) tunnel.Standing {
		return map[string]tunnel.Standing{core: tunnel.Named, deadCore: tunnel.Named}[address]
	}
	return f.receiver(name, tunnel.NewCarrier(dialer, standing, mostTunnels).Serve)
}

func (f *firm) hub(name string) string { return f.carrier(name, f.dialer(name+"-own", f.network)) }

// echoes checks a megabyte each way.
func (f *firm) echoes(d *tunnel.Dialer) {
	f.t.Helper()
	conn, err := d.Dial(f.t.Context(), core)
	f.check(err)
	sent, got := make([]byte, 1<<20), make([]byte, 1<<20)
	_, _ = rand.Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	_, err = io.ReadFull(conn, got)
	f.check(errors.Join(err, conn.Close()))
	if !bytes.Equal(sent, got) {
		f.t.Fatal("the bytes have changed on the way")
	}
}

func TestACarrierReachesCoresAndNothingElse(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFirm(t)
		d := f.dialer("app", closed{}, f.hub("hub"))
		f.echoes(d)
		_, err := d.Dial(t.Context(), printer)
		time.Sleep(time.Second)
		if err == nil || !strings.Contains(err.Error(), "knows of no core") || f.printed.Load() > 0 {
			t.Errorf("the printer got %d calls, and the dial gave %v", f.printed.Load(), err)
		}
	})
}

func TestAnOpenNetworkAsksNoCarrier(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFirm(t)
		f.echoes(f.dialer("app", f.network, f.hub("hub")))
		if f.opened.Load() > 0 {
			t.Error("a carrier was asked")
		}
	})
}

func TestAReceiverBehindAFirewallCarriesByWayOfItsHub(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFirm(t)
		own := f.dialer("depot-own", closed{}, f.hub("hub"))
		f.echoes(own) // as its reports do
		f.echoes(f.dialer("app", closed{}, f.carrier("depot", own)))
	})
}

func TestASilentAndADeadCarrierOnlyCostTime(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFirm(t)
		silent := f.receiver("silent", func(conn *transport.Conn) { <-conn.Done() })
		d := f.dialer("app", closed{}, silent, "10.0.0.9:7400", f.hub("hub"))
		for range 10 {
			began := time.Now()
			f.echoes(d)
			if took := time.Since(began); took > time.Second {
				t.Errorf("it took %v", took)
			}
		}
	})
}

// dropping is a network whose firewall says nothing.
type dropping struct{ transport.Network }

func (dropping) Dial(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestADialThatHangsGoesOnAskingCarriers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFirm(t)
		began := time.Now()
		standing := func(string) tunnel.Standing {
			if time.Since(began) <= time.Second { // as a hub that has just started
				return tunnel.Unknown
			}
			return tunnel.Named
		}
		f.echoes(f.dialer("app", dropping{}, f.receiver("hub", tunnel.NewCarrier(f.dialer("own", f.network), standing, mostTunnels).Serve)))
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestOneHolderCannotTakeAllOfACarriersTunnels(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFirm(t)
		hub := f.hub("hub")
		greedy := f.dialer("greedy", closed{}, hub)
		var held []net.Conn
		for range mostTunnels / 2 {
			conn, err := greedy.Dial(t.Context(), core)
			f.check(err)
			held = append(held, conn)
		}
		_, err := greedy.Dial(t.Context(), core)
		if err == nil || !strings.Contains(err.Error(), "over the limit") {
			t.Errorf("one more gave %v", err)
		}
		f.echoes(f.dialer("modest", closed{}, hub))
		for _, conn := range held {
			f.check(conn.Close())
		}
		time.Sleep(time.Second)
		f.echoes(greedy)
	})
}

func TestACoreThatIsDownCausesFewHandshakes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFirm(t)
		far := f.hub("far")
		d := f.dialer("app", closed{}, f.carrier("near", f.dialer("near-own", f.network, far)), far)
		for range 600 {
			_, err := d.Dial(t.Context(), deadCore)
			if err == nil {
				t.Fatal("it was reached")
			}
			time.Sleep(100 * time.Millisecond)
		}
		// Two for the first dial, seven while the pause grows, and then one in 4 s at most.
		if opened := f.opened.Load(); opened > 2+7+15 {
			t.Errorf("a minute of dials made %d handshakes", opened)
		}
		f.echoes(d)
	})
}
