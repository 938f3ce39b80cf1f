package core_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

// logEnd has the only core add blocks without commands, and returns its last segment and the size of that.
func (c *cluster) logEnd() (name string, size int) {
	_, err := store.AwaitCurrent(c.ctx, c.disks[0], dataDir) // It leaves blocks that have only a barrier.
	c.must(err)
	for n, data := range c.disks[0].Snapshot(dataDir) {
		if strings.HasSuffix(n, ".log") && n > name {
			name, size = n, len(data)
		}
	}
	return name, size
}

func TestLostBlockWithoutCommandsCostsNone(t *testing.T) {
	t.Parallel()
	for before := range 2 {
		virtual.Run(t, fmt.Sprint(before, " commands before it"), func(t *testing.T) {
			c := newCluster(t, 1)
			client := c.dial()
			c.submit(client, before, 77)
			name, from := c.logEnd()
			_, to := c.logEnd()
			c.submit(client, 1, 77)
			c.logEnd()
			c.restartAll()
			for at := from; at < to; at++ {
				c.disks[0].Spoil(dataDir+"/"+name, at)
			}
			c.checkNode(c.receiver().Addr(), 1)
			c.check(0, 1)
		})
	}
}
