package core_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func (c *cluster) callTrim(r *v1.TrimRequest) error {
	operator := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Operator, "operator"), c.net, identity.Core)
	_, err := tidewaterv1connect.NewAdminServiceClient(operator, "https://"+c.addresses[0]).Trim(c.ctx, connect.NewRequest(r))
	return err
}

func TestACallOfTrimStrandsNobodyUnlessItIsConfirmed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.startDispatcher(c.readerAs("app", c.startDepot("depot", ""))).stuckAt.Store(3)
		c.submitApart(c.dial(), 5)
		time.Sleep(enrolment)
		refuses := func(before uint64, text string) {
			t.Helper()
			err := c.callTrim(&v1.TrimRequest{BeforeIndex: before})
			if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), text) {
				t.Fatalf("got %v, want %q", err, text)
			}
			c.check(0, 1)
		}
		refuses(2, "no application has published")
		c.must(c.publisher(0)("other", 5, "state"))
		refuses(5, "depot/dispatch")
		c.must(c.callTrim(&v1.TrimRequest{BeforeIndex: 2}))
		c.must(c.callTrim(&v1.TrimRequest{BeforeIndex: 5, Confirmed: true}))
		c.awaitOldest(0, 5)
	})
}
