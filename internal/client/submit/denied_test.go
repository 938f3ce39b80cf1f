package submit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// One address answers in some way, and the other is out of reach.
func TestOnlyACoresRejectionIsToldAsADenial(t *testing.T) {
	for answer, want := range map[error]bool{
		fmt.Errorf("%w: it is a receiver's", identity.ErrUntrusted): false,
		transport.ErrBusy: false,
		fmt.Errorf("%w: it is revoked", transport.ErrRefused):                     true,
		&net.OpError{Op: "remote error", Err: errors.New("tls: bad certificate")}: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			var told atomic.Bool
			client, err := Start(Config{
				Cores:  []string{"answers", "away"},
				Denied: func(err error) { told.Store(errors.Is(err, ErrDenied)) },
				Open: func(_ context.Context, address string) (Stream, error) {
					if address == "away" {
						return nil, syscall.ECONNREFUSED
					}
					return nil, answer
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			if time.Sleep(time.Minute); told.Load() != want {
				t.Errorf("after %q, a denial is told: %t", answer, !want)
			}
		})
	}
}
