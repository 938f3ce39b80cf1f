package core_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestATrimFreesRoomOnADiskThatHoldsLessThanASegment(t *testing.T) {
	const reserve, room, commandBytes = 512 << 20, 24 << 20, 1 << 19
	for name, way := range map[string]struct {
		shrinks bool
		keeps   uint64
	}{
		"all of the log":                     {},
		"all but the last commands":          {keeps: 2},
		"after another program has taken it": {shrinks: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 1)
			client := c.dial()
			if !way.shrinks {
				c.disks[0].SetCapacity(reserve + room)
			}
			var last uint64
			for range room/commandBytes + 4 {
				time.Sleep(time.Second)
				index, err := client.Submit(c.ctx, randomState(commandBytes))
				if errors.Is(err, tidewater.ErrRefused) {
					break
				}
				c.must(err)
				last = index
			}
			c.disks[0].SetCapacity(reserve + room)
			c.awaitWaiting(0, "too little disk")
			c.must(c.trim(last+1-way.keeps, true))
			c.awaitReady(0)
			_, err := c.dial().Submit(c.ctx, []byte("close depot 7"))
			c.must(err)
		})
	}
}
