package node

import (
	"crypto/rand"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
)

// Connect reads a message that is over its limit to the end, before it refuses it.
func TestAnOverlongRequestIsRefusedBeforeItsEnd(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)})
	client := transport.HTTPClient(cluster.Credentials(identity.Monitor, "monitor"), nil, identity.Core)
	defer client.CloseIdleConnections()
	response, err := client.Post("https://"+n.Address()+"/tidewater.v1.StatusService/Status", "application/json", io.LimitReader(rand.Reader, 1<<30))
	check(t, err)
	text, err := io.ReadAll(response.Body)
	check(t, err)
	check(t, response.Body.Close())
	if read := n.endpoint.Meter.In.Load(); read > 8*rpc.MaxBodyBytes || response.StatusCode != http.StatusTooManyRequests || !strings.Contains(string(text), "1024") {
		t.Errorf("after %d bytes: %s", read, text)
	}
}

// Connect also inflates a message to its end, before it refuses it.
func TestACompressedRequestIsCutOffEarly(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)})
	client := transport.HTTPClient(cluster.Credentials(identity.Operator, "operator"), nil, identity.Core)
	defer client.CloseIdleConnections()
	for _, protocol := range []connect.ClientOption{connect.WithClientOptions(), connect.WithGRPC()} {
		admin := tidewaterv1connect.NewAdminServiceClient(client, "https://"+n.Address(), protocol, connect.WithSendGzip())
		_, err := admin.Revoke(t.Context(), connect.NewRequest(&v1.RevokeRequest{Revocations: make([]byte, 1<<10)}))
		check(t, err)
		_, err = admin.Revoke(t.Context(), connect.NewRequest(&v1.RevokeRequest{Revocations: make([]byte, 16<<20)}))
		wantError(t, err, "exceeded 4096 byte")
	}
}
