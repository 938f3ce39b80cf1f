package transport_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http/httpproxy"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

const proxyAddress = "127.0.0.1:3128"

// logged notes the addresses that it dials.
type logged struct {
	transport.Network
	dialed []string
}

func (l *logged) Dial(ctx context.Context, addr string) (net.Conn, error) {
	l.dialed = append(l.dialed, addr)
	return l.Network.Dial(ctx, addr)
}

// serveProxy takes one password, and echoes what is sent to port 443. It says nothing about port 9.
func serveProxy(t *testing.T, network transport.Network) {
	listener, err := network.Listen(proxyAddress)
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Proxy-Authorization") != "Basic ZGVwb3Q6c0BjcmV0": // depot:s@cret
			w.WriteHeader(http.StatusProxyAuthRequired)
		case strings.HasSuffix(r.Host, ":9"):
			<-r.Context().Done()
		case r.Method != http.MethodConnect || !strings.HasSuffix(r.Host, ":443"):
			w.WriteHeader(http.StatusForbidden)
		default:
			conn, _, _ := http.NewResponseController(w).Hijack()
			_, _ = io.WriteString(conn, "HTTP/1.1 200 Connection established\r\n\r\n")
			_, _ = io.Copy(conn, conn)
		}
	})}
	go func() { _ = server.Serve(listener) }()
}

func TestDialsGoByTheProxysSettings(t *testing.T) {
	const good = "http://depot:s%40cret@" + proxyAddress
	for name, c := range map[string]struct{ proxy, exempt, address, dials, says string }{
		"allowed":          {good, "", "east-1:443", proxyAddress, ""},
		"no scheme":        {good[len("http://"):], "", "[2001:db8::1]:443", proxyAddress, ""},
		"other port":       {good, "", "east-1:7400", proxyAddress, `the proxy 127.0.0.1:3128, which HTTPS_PROXY names, does not connect to east-1:7400: it answers "403 Forbidden"`},
		"wrong password":   {"http://depot:guess@" + proxyAddress, "", "east-1:443", proxyAddress, `"407 Proxy Authentication Required"; give a USER:PASSWORD@`},
		"# in a password":  {"http://depot:123#guess@" + proxyAddress, "", "east-1:443", "", "percent-encoded"},
		"? in a password":  {"http://depot:123?guess@" + proxyAddress, "", "east-1:443", "", "percent-encoded"},
		"silent":           {good, "", "east-1:9", proxyAddress, "the proxy 127.0.0.1:3128"},
		"proxy is down":    {"http://depot:guess@127.0.0.2", "", "east-1:443", "127.0.0.2:80", "cannot reach the proxy 127.0.0.2:80"},
		"socks":            {"socks5://" + proxyAddress, "", "east-1:443", "", "HTTPS_PROXY must look like"},
		"unreadable":       {"http://depot:guess@proxy:port", "", "east-1:443", "", "HTTPS_PROXY must look like"},
		"no proxy":         {"", "", "10.0.0.1:443", "10.0.0.1:443", "refused"},
		"exempt network":   {good, "west-1, 10.0.0.0/8", "10.0.0.1:443", "10.0.0.1:443", "refused"},
		"exempt domain":    {good, ".firm.example", "east-1.firm.example:443", "east-1.firm.example:443", "no such host"},
		"loopback":         {good, "", "127.0.0.5:443", "127.0.0.5:443", "refused"},
		"localhost":        {good, "", "localhost:443", "localhost:443", "no such host"},
		"no host":          {good, "", ":443", ":443", "refused"},
		"bad but not used": {"socks5://" + proxyAddress, "", "[::1]:443", "[::1]:443", "refused"},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			network := &logged{Network: virtual.Network(t)}
			serveProxy(t, network)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			conn, err := transport.Proxied{Network: network, Settings: httpproxy.Config{HTTPSProxy: c.proxy, NoProxy: c.exempt}}.Dial(ctx, c.address)
			if !slices.Equal(network.dialed, strings.Fields(c.dials)) {
				t.Errorf("it dialed %v, want %s", network.dialed, c.dials)
			}
			if c.says != "" {
				if err == nil || !strings.Contains(err.Error(), c.says) || strings.Contains(err.Error(), "guess") || strings.Contains(err.Error(), "cret") {
					t.Errorf("it says %v; want %q, and no password", err, c.says)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute) // the connection outlives the dial's context
			echo := make([]byte, 2)
			_, unsent := io.WriteString(conn, "hi")
			_, err = io.ReadFull(conn, echo)
			if string(echo) != "hi" {
				t.Errorf("got %q: %v", echo, errors.Join(unsent, err))
			}
		})
	}
}

func TestTheDefaultNetworkFollowsTheEnvironment(t *testing.T) {
	t.Setenv("HTTPS_PROXY", proxyAddress)
	t.Setenv("NO_PROXY", "west-1")
	network, _ := transport.NewEndpoint(nil, nil).Network.(transport.Proxied)
	if got := network.Settings; got.HTTPSProxy != proxyAddress || got.NoProxy != "west-1" {
		t.Errorf("it has the proxy %q, but for %q", got.HTTPSProxy, got.NoProxy)
	}
}

// With MTU probing, each end takes about 3 s to find that its large packets vanish.
func TestAHandshakeOutlastsTheSearchForThePathsMTU(t *testing.T) {
	for name, c := range map[string]struct {
		stall time.Duration
		says  string
	}{"probing": {7 * time.Second, ""}, "no probing": {time.Minute, "MTU"}} {
		virtual.Run(t, name, func(t *testing.T) {
			cluster, network := identitytest.New(t, 1), virtual.Network(t)
			listener, err := network.Listen("127.0.0.1:7400")
			if err != nil {
				t.Fatal(err)
			}
			core := transport.NewEndpoint(cluster.Core(0), network)
			go func() {
				plain, _ := listener.Accept()
				time.Sleep(c.stall)
				_, _ = core.Accept(context.Background(), plain, []string{"h2"})
			}()
			depot := transport.NewEndpoint(cluster.Credentials(identity.Receiver, "depot"), network)
			_, err = depot.Dial(transport.ReachWithin(t.Context(), time.Second), "127.0.0.1:7400", "h2", identity.Roles())
			if (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
				t.Errorf("the dial gave %v, want %q", err, c.says)
			}
		})
	}
}
