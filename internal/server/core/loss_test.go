package core_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestHistoryThatNoCoreHasIsAnError(t *testing.T) {
	virtual.Test(t, testHistoryThatNoCoreHasIsAnError)
}

func testHistoryThatNoCoreHasIsAnError(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submitApart(client, 2)
	c.submit(client, 1, 77)
	c.check(0, 3) // It is in a block before the next.
	c.submitApart(client, 2)
	c.publish(client, 4, []byte("state"))
	for i := range c.cores {
		c.must(c.cores[i].Close()) // so that gossip's memory does not have the command
	}
	for i := range c.cores {
		c.start(i)
	}
	for i := range c.cores {
		c.awaitReady(i)
	}
	for _, disk := range c.disks {
		for name, data := range disk.Snapshot(dataDir) {
			if at := bytes.Index(data, c.findable(3)); at >= 0 && strings.HasSuffix(name, ".log") {
				disk.Spoil(dataDir+"/"+name, at)
			}
		}
	}
	receiver := c.receiver()
	for _, address := range []string{receiver.Addr(), c.addresses[1]} {
		var last uint64
		for command, err := range c.subscriber(address).Subscribe(c.ctx, tidewater.From(1)) {
			if err == nil {
				last = command.Index
			} else if lost, ok := errors.AsType[*tidewater.LostError](err); !ok || *lost != (tidewater.LostError{Index: 3, Next: 4}) || last != 2 {
				t.Fatalf("after index %d: %v", last, err)
			}
		}
		if state, first, err := c.firstCommand(address, tidewater.From(3), tidewater.Reader.SnapshotIfTrimmed); string(state) != "state" || first != 5 || err != nil {
			t.Fatalf("a reader that takes snapshots got %q, index %d, %v", state, first, err)
		}
	}
	embedded := receiver.SnapshotIfTrimmed(func(tidewater.Snapshot, io.Reader) error { return nil })
	if command, err := c.first(embedded, tidewater.From(3)); command.Index != 5 || err != nil {
		t.Fatalf("after the snapshot, a reader in the receiver got index %d, %v", command.Index, err)
	}
	c.check(0, 4)
}
