package gateway_test

import (
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestARenewedFileCountsForCallsWithAnID(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		west := c.file("west", "old/")
		a := c.app(c.file("app"), c.depot("depot", west, c.line()).Addr())
		id := a.register()
		a.submit(&v1.SubmitRequest{Key: "old/1", Client: id, Seq: 1})
		check(t, os.Rename(c.file("west", "old/", "new/"), west))
		a.submit(&v1.SubmitRequest{Key: "new/1", Client: id, Seq: 2})
		a.submit(&v1.SubmitRequest{Key: "new/1"})
		wantRefusal(t, a.try(&v1.SubmitRequest{Key: "other/1", Client: id, Seq: 3}), connect.CodePermissionDenied)
	})
}

func (c *cluster) revoke(name string) {
	c.t.Helper()
	revocation, err := c.Revoke(name, time.Now())
	check(c.t, err)
	operator := admin.Client{Credentials: c.Credentials(identity.Operator, "admin"), Network: virtual.Network(c.t)}
	check(c.t, operator.Revoke(c.t.Context(), c.addresses[:1], revocation)[0].Err)
	time.Sleep(15 * time.Second)
}

func TestARevokedFileOrCallerSubmitsNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		west := c.file("west")
		d := c.depot("depot", west, c.line())
		a, thief := c.app(c.file("app"), d.Addr()), c.app(c.file("thief"), d.Addr())
		id, stolen := a.register(), thief.register()
		a.submit(&v1.SubmitRequest{Data: []byte("before")})
		wantRefusal(t, c.app(c.File(identity.Reader, "analyst"), d.Addr()).try(&v1.SubmitRequest{}), connect.CodePermissionDenied)
		c.revoke("thief")
		for _, request := range []*v1.SubmitRequest{{}, {Client: stolen, Seq: 1}} {
			if thief.try(request) == nil {
				t.Errorf("a revoked caller has submitted %v", request)
			}
		}
		c.revoke("west")
		wantRefusal(t, a.try(&v1.SubmitRequest{}), connect.CodePermissionDenied)
		wantRefusal(t, a.try(&v1.SubmitRequest{Client: id, Seq: 1}), connect.CodePermissionDenied)
		check(t, os.Rename(c.file("west"), west))
		time.Sleep(15 * time.Second)
		a.submit(&v1.SubmitRequest{Data: []byte("renewed")})
		a.submit(&v1.SubmitRequest{Data: []byte("with its id"), Client: id, Seq: 1})
		c.wantDelivered("west: before", "west: renewed", "west: with its id")
	})
}
