package core_test

import (
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestASubscriberGoesOnAtCoresThatItWasNotGiven(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		client := c.dial()
		c.submit(client, 1, 10)
		stopped := false
		for command, err := range c.subscriber(c.addresses[:2]...).Named("app").Subscribe(c.ctx, tidewater.From(1)) {
			c.must(err)
			if string(command.Data) != c.committed[command.Index] {
				t.Fatalf("got %q at index %d", command.Data, command.Index)
			}
			switch {
			case command.Index == 1:
				c.listAddresses()
				c.submit(client, 1, 10)
			case command.Index < uint64(len(c.committed)):
			case !stopped:
				stopped = true
				c.stop(0, 1)
				c.submit(client, 1, 10)
			default:
				return
			}
		}
	})
}
