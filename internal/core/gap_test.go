package core_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

// restartAll gives every core a new segment, and empties gossip's memory.
func (c *cluster) restartAll() {
	c.t.Helper()
	for i := range c.cores {
		c.must(c.cores[i].Close())
	}
	for i := range c.cores {
		c.start(i)
	}
	for i := range c.cores {
		c.awaitReady(i)
	}
}

// spoilCommand damages a command on a core's disk. With headers, it also damages all that follows it in its segment.
func (c *cluster) spoilCommand(i int, index uint64, headers bool) {
	for name, data := range c.disks[i].Snapshot(dataDir) {
		for at, from := 0, bytes.Index(data, []byte(c.committed[index])); from >= 0 && strings.HasSuffix(name, ".log"); at++ {
			if c.disks[i].Spoil(dataDir+"/"+name, from+at); !headers || from+at == len(data)-1 {
				break
			}
		}
	}
}

func TestOnlyWhatAllCoresLackIsCalledLost(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.submitApart(client, 6)
	for i := range c.cores {
		c.await(i, "it has all", func(s *v1.NodeStatus) bool { return s.GetLastIndex() == 9 })
	}
	c.restartAll()
	for i := range c.cores {
		c.spoilCommand(i, 3, i == 0)
	}
	var last uint64
	for command, err := range c.subscriber(c.addresses[0]).Subscribe(c.ctx, tidewater.From(1)) {
		if err == nil {
			last = command.Index
		} else if lost, ok := errors.AsType[*tidewater.LostError](err); !ok || *lost != (tidewater.LostError{Index: 3, Next: 4}) || last != 2 {
			t.Fatalf("after index %d: %v", last, err)
		}
	}
	c.check(0, 4)
}
