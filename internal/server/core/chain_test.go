package core_test

import (
	"log/slog"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestALiveBlockWithKeysVouchesForTheOneBefore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		previous := new(stream.Signed)
		vouched := 0
		for i := range 20 {
			index, err := client.SubmitKeyed(c.ctx, "west", nil)
			c.must(err)
			block := c.outlineAt(i%len(c.cores), index)
			if block.Vouches(previous) {
				vouched++
			} else if i > 0 && block.Number == previous.Number+1 { // An empty block ends a chain.
				t.Errorf("block %d does not vouch for another core's", block.Number)
			}
			previous = block
		}
		if vouched == 0 {
			t.Error("no block vouches for another")
		}
	})
}

func (c *cluster) outlineAt(core int, index uint64) *stream.Signed {
	time.Sleep(stream.DeliveryDeadline / 100) // A block that is asked for before it is signed may come from the log.
	app := c.authority.Credentials(identity.Client, "app")
	remote := &subscribe.Remote{
		HTTP: transport.HTTPClientUntil(c.ctx, app, c.net, identity.Core), URLs: subscribe.URLsOf(c.addresses[core:][:1]),
		Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: c.ctx,
	}
	cursor, err := remote.Open()
	c.must(err)
	defer cursor.Close()
	cursor.(subscribe.Skipper).Skip(stream.Prefixes{"east"})
	for {
		block, err := cursor.Block(c.ctx, subscribe.Position{Index: index})
		c.must(err)
		if block.Count > 0 {
			return block
		}
	}
}
