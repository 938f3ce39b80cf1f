package submit

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

// One core shows a certificate, and the other is out of reach.
func TestACoresLapsedCertificateDeniesNoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := identitytest.New(t, 1)
		short, err := cluster.Issue(identity.Request{Role: identity.Receiver, Name: "old", Validity: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Hour)
		check := cluster.Credentials(identity.Client, "app").ClientTLS([]identity.Role{identity.Core}).VerifyConnection
		for want, pem := range map[error][]byte{context.DeadlineExceeded: short, ErrDenied: identitytest.New(t, 1).PEM(identity.Receiver, "stranger")} {
			shown, err := tls.X509KeyPair(pem, pem)
			if err != nil {
				t.Fatal(err)
			}
			client, err := Start(Config{Cores: []string{"shows", "away"}, Open: func(_ context.Context, address string) (Stream, error) {
				if address == "away" {
					return nil, syscall.ECONNREFUSED
				}
				return nil, check(tls.ConnectionState{PeerCertificates: []*x509.Certificate{shown.Leaf}})
			}})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			if err := client.Ready(ctx); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
			cancel()
			client.Close()
		}
	})
}
