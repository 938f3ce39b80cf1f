package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

// mute is a network whose server falls silent after the handshake.
type mute struct {
	Network
	server *Endpoint
}

func (m mute) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		if s, err := m.server.Accept(context.Background(), far, []string{"h2"}); err == nil {
			_, _ = io.Copy(io.Discard, s.TLS)
		}
	}()
	return near, nil
}

// Cancelling a call leaves its connection in the pool. Until that is dropped, every
// new call to the node goes into the same silence.
func TestHTTPClientDropsASilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := identitytest.New(t, 1)
		client := HTTPClient(cluster.Credentials(identity.Client, "app"), mute{server: NewEndpoint(cluster.Core(0), nil)}, identity.Core)
		start := time.Now()
		response, err := client.Get("https://core:1/")
		if err == nil {
			t.Fatal("an answer came", response.Body.Close())
		}
		if took := time.Since(start); took < time.Second || took > 5*time.Second {
			t.Errorf("gave up after %v: %v", took, err)
		}
	})
}
