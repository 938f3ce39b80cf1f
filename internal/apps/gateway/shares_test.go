package gateway_test

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestOneCallerAtManyReceiversLeavesRoomForOthersSessions(t *testing.T) {
	long.Test(t)
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		file := c.file("careless")
		for depot := range 16 {
			d := c.depot(fmt.Sprint("depot-", depot), c.file(fmt.Sprint("file-", depot)), virtual.Network(t))
			a := c.app(file, d.Addr())
			var callers sync.WaitGroup
			for caller := range 128 {
				callers.Go(func() {
					for i := range 4096 / 128 {
						_, err := call(t, a.Open, &v1.OpenRequest{Session: fmt.Sprint(caller, "-", i), Replaces: new(uint64(0))})
						if err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
							t.Error(err)
						}
					}
				})
			}
			callers.Wait()
			d.stop()
		}
		_, err := c.app(c.file("billing"), c.addresses[0]).open("outbox", 0)
		knownbug.Always(t, "One caller at 16 receivers can fill the table of sessions", err)
	})
}
