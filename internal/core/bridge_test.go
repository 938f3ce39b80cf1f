package core_test

// The log after the newest snapshot may be on some cores only.

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/virtual"
)

func (c *cluster) awaitWarning(i int, text string) {
	c.t.Helper()
	c.await(i, "it warns: "+text, func(s *v1.NodeStatus) bool { return strings.Contains(strings.Join(s.GetWarnings(), ""), text) })
}

// shortenThird has the last core of inSegments delete all commands, by a plain retention.
func (c *cluster) shortenThird() {
	c.t.Helper()
	c.retainOn(2, store.Retention{Bytes: 1})
	c.await(2, "it has deleted all", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 9 })
	c.awaitReady(2)
}

func TestNoBackupLacksTheLogAfterASnapshotWhileAnotherCoreHasIt(t *testing.T) {
	virtual.Test(t, testNoBackupLacksTheLogAfterASnapshotWhileAnotherCoreHasIt)
}

func testNoBackupLacksTheLogAfterASnapshotWhileAnotherCoreHasIt(t *testing.T) {
	c := inSegments(t)
	c.shortenThird()
	c.must(c.publisher(0)("locks", 3, "state"))
	c.awaitWarning(2, "back up another core")
	patience, cancel := context.WithTimeout(c.ctx, 2*stream.Promise) // A wrong answer would come within this.
	defer cancel()
	if _, err := store.AwaitCurrent(patience, c.disks[2], dataDir); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a backup of the core that lacks commands 4 to 8 got %v", err)
	}
	_, err := store.AwaitCurrent(c.ctx, c.disks[0], dataDir)
	c.must(err)

	c.must(c.publisher(0)("locks", 8, "a newer state"))
	_, err = store.AwaitCurrent(c.ctx, c.disks[2], dataDir)
	c.must(err)
}

func TestNoReaderHearsOfATrimWhileTheKeeperOfASnapshotsLogRestarts(t *testing.T) {
	virtual.Test(t, testNoReaderHearsOfATrimWhileTheKeeperOfASnapshotsLogRestarts)
}

func testNoReaderHearsOfATrimWhileTheKeeperOfASnapshotsLogRestarts(t *testing.T) {
	c := inSegments(t)
	c.publish(c.dial(), 2, []byte("state"))
	c.retainOn(2, store.Retention{Bytes: 1})
	c.awaitReady(2)
	for i := range 2 {
		c.retainPastSnapshots(i)
	}
	c.check(2, 3)
	c.stop(2)
	reader, result := c.receiver().Reader, make(chan error, 1)
	go func() {
		_, err := c.first(reader, tidewater.From(3))
		result <- err
	}()
	time.Sleep(2 * stream.Promise) // A wrong answer would come within this.
	c.start(2)
	c.must(<-result)
}

func TestALinesFirstSnapshotIsTakenIfLongRetentionsKeepTheLogAfterIt(t *testing.T) {
	virtual.Test(t, testALinesFirstSnapshotIsTakenIfLongRetentionsKeepTheLogAfterIt)
}

func testALinesFirstSnapshotIsTakenIfLongRetentionsKeepTheLogAfterIt(t *testing.T) {
	c := inSegments(t)
	for i := range 2 {
		c.retainOn(i, store.Retention{Bytes: 1 << 40})
		c.awaitReady(i)
	}
	c.shortenThird()
	err := c.publisher(0)("locks", 3, "state")
	if _, trimmed := errors.AsType[*tidewater.TrimmedError](err); !trimmed {
		c.must(err)
	}
	knownbug.Always(t, "One short retention can have a line's first snapshot refused", err)
}
