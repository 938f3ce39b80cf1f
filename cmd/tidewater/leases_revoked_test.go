package main

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

func TestALeaseServiceSaysThatItsCredentialsAreRevoked(t *testing.T) {
	s := serveLeases(newSite(t))
	s.api = s.leaseClient("operator")
	must(s.acquire("ada"))(t)
	succeeds(t, "", "revoke", "--dir", s.Dir, "--authority", s.Dir, devcluster.Client)
	s.until(func() error {
		_, err := s.api.Withdraw(s.ctx, connect.NewRequest(&v1.WithdrawRequest{Name: "dock", Id: "bob"}))
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), tidewater.ErrDenied.Error()) {
			return fmt.Errorf("the service does not say that it is denied: %w", err)
		}
		return nil
	})
}
