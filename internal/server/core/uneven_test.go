package core_test

// Up to format 4 each core trimmed by itself, so the logs of an upgraded cluster may begin apart.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// uneven returns the cluster of inSegments, in which some cores have deleted the first six commands by themselves.
func uneven(t *testing.T, short ...int) *cluster {
	c := inSegments(t)
	c.stop(0, 1, 2)
	for i := range c.cores {
		if slices.Contains(short, i) {
			c.trimAlone(i, 7)
		}
		c.start(i)
	}
	for i := range c.cores {
		c.awaitReady(i)
	}
	time.Sleep(stream.DeliveryDeadline) // The leader puts on record where the logs begin.
	return c
}

// exported returns the indexes that a stopped core's folder gives from one on.
func (c *cluster) exported(i int, from uint64) (indexes []uint64, err error) {
	err = store.Export(c.disks[i], dataDir, from, func(_ stream.Epoch, b stream.Block) error {
		for index := b.FirstIndex; index < b.NextIndex(); index++ {
			indexes = append(indexes, index)
		}
		return nil
	})
	return indexes, err
}

// wantOldest requires that a reader of index 1 is told the oldest index left.
func (c *cluster) wantOldest(from tidewater.Reader, oldest uint64) {
	c.t.Helper()
	_, err := c.first(from, tidewater.From(1))
	if trimmed, ok := errors.AsType[*tidewater.TrimmedError](err); !ok || trimmed.Oldest != oldest {
		c.t.Errorf("a reader of index 1 got %v, and the oldest left is %d", err, oldest)
	}
}

// readFirstAcrossRestart has a subscriber read index 1. Then another and a receiver do, while
// the cores that keep it stop and the first of those starts again. It returns what each has got.
func (c *cluster) readFirstAcrossRestart(keepers ...int) []error {
	results := make(chan error, 3)
	read := func(from tidewater.Reader) {
		_, err := c.first(from, tidewater.From(1))
		results <- err
	}
	read(c.subscriber(c.addresses...).Reader)
	c.stop(keepers...)
	go read(c.subscriber(c.addresses...).Reader)
	go read(c.receiver().Reader)
	time.Sleep(2 * stream.DeliveryDeadline) // A wrong answer would come within this.
	c.start(keepers[0])
	return []error{<-results, <-results, <-results}
}

func TestNoIndexIsCalledTrimmedWhileMostCoresKeepIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 0)
		c.must(errors.Join(c.readFirstAcrossRestart(2, 1)...))
	})
}

func TestAShortCoreNamesTheOldestIndexOfTheCluster(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 1)
		c.must(c.trim(3, false))
		c.await(2, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 3 })
		c.wantOldest(c.subscriber(c.addresses[1]).Reader, 3)
		c.wantOldest(c.receiver().Reader, 3)
	})
}

func TestNoBackupLacksTheLogAfterASnapshotWhileAnotherCoreHasIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 2)
		c.must(c.publisher(2)("locks", 3, "state"))
		c.awaitWarning(2, "back up another core")
		patience, cancel := context.WithTimeout(c.ctx, 2*stream.DeliveryDeadline) // A wrong answer would come within this.
		defer cancel()
		if _, err := store.AwaitCurrent(patience, c.disks[2], dataDir); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a backup of the core that lacks commands 4 to 6 got %v", err)
		}
		c.awaitStored(0)
		c.must(c.publisher(0)("locks", 8, "a newer state"))
		c.awaitStored(2)
	})
}

func TestARefillIsNotShortWhileAnotherCoreHasTheWholeLog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 0)
		c.stop(1, 2)
		c.disks[2].Replace(dataDir, nil)
		c.start(2)
		time.Sleep(2 * stream.DeliveryDeadline) // It hears only the short core.
		c.start(1)
		c.awaitReady(2)
		c.check(2, 1)
	})
}

func TestALeftoverStaysUntilTheOperatorLetsItGo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 0, 1)
		for _, address := range c.addresses {
			c.wantOldest(c.subscriber(address).Reader, 7)
		}
		c.stop(1)
		c.disks[1].Replace(dataDir, nil)
		c.start(1)
		c.awaitReady(1)
		c.wantOldest(c.subscriber(c.addresses[1]).Reader, 7)

		c.stop(2)
		if indexes, err := c.exported(2, 1); err != nil || len(indexes) != 8 {
			t.Fatalf("its folder gives %v, and %v", indexes, err)
		}
		time.Sleep(6 * stream.DeliveryDeadline)
		if err := c.cores[0].MayRemove(2); err == nil || !strings.Contains(err.Error(), "the commands 1 to 6") {
			t.Errorf("its removal got %v", err)
		}

		c.start(2)
		c.must(c.trim(7, false))
		c.await(0, "the core may be removed", func(*v1.NodeStatus) bool { return c.cores[0].MayRemove(2) == nil })
		c.awaitStored(2)
		time.Sleep(stream.DeliveryDeadline)
		c.stop(2)
		if _, err := c.exported(2, 6); !errors.Is(err, store.ErrTrimmed) {
			t.Errorf("after the trim, an export got %v", err)
		}
	})
}

func TestALeftoverGoesOnceEveryRetentionHasPassedIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 0, 1)
		c.retainOnAll(store.Retention{Age: time.Minute})
		if c.cores[0].MayRemove(2) == nil {
			t.Error("the only core with commands that are within its retention may be removed")
		}
		c.await(0, "the core may be removed", func(*v1.NodeStatus) bool { return c.cores[0].MayRemove(2) == nil })
	})
}

// goOn has the first two cores go on to index 14.
func (c *cluster) goOn(client *tidewater.Client) {
	c.t.Helper()
	for len(c.committed) < 14 { // Each start begins a segment.
		c.submit(client, 2, 1)
		for i := range 2 {
			c.must(c.cores[i].Checkpoint(c.ctx))
			c.retainOn(i, store.Retention{})
			c.awaitReady(i)
		}
	}
}

// goOnAndTrimAlone also has them delete by themselves all before 13.
func (c *cluster) goOnAndTrimAlone(client *tidewater.Client) {
	c.t.Helper()
	c.goOn(client)
	c.stop(0, 1)
	for i := range 2 {
		c.trimAlone(i, 13)
		c.start(i)
	}
}

func TestACheckpointDeletesNoCommandThatNobodyGaveUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := inSegments(t)
		c.stop(2)
		c.goOnAndTrimAlone(c.dial())
		for range 2 {
			c.start(2)
			c.awaitReady(2)
			c.check(2, 13)
			c.awaitNote(0, "core-3 has the commands 1 to 8")
			c.stop(2)
			indexes, err := c.exported(2, 1)
			if len(indexes) != 8 || !errors.Is(err, store.ErrTrimmed) || !strings.Contains(err.Error(), "the oldest left is 13") {
				t.Fatalf("its folder gives %v, and %v", indexes, err)
			}
		}
		c.start(2)
		c.must(c.trim(9, false))
		c.await(2, "the leftover is gone", func(*v1.NodeStatus) bool { return !c.hasStored(2, 1) })
		c.check(2, 13)
	})
}

func TestAShortCoreSaysSo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		uneven(t, 1).awaitNote(1, "core-2 lacks the commands 1 to 6")
	})
}

func TestDamageCostsALeftoverNoOtherCommand(t *testing.T) {
	for name, damaged := range map[string]uint64{"its first command": 1, "a later one": 3} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.dial()
			for index := range 4 {
				c.submit(client, 1, 77+index)
				c.check(2, uint64(index+1))
			}
			c.awaitStored(2)
			c.stop(2)
			c.goOnAndTrimAlone(client)
			c.spoilCommand(2, damaged, false)
			c.start(2)
			c.awaitReady(2)
			c.check(2, 13)
			c.awaitNote(0, "core-3 has the commands 1 to 4 ")
			time.Sleep(stream.DeliveryDeadline) // A trim would come within this.
			if warnings := c.cores[2].Status().GetWarnings(); len(warnings) > 0 {
				t.Errorf("it warns %q", warnings)
			}
			c.stop(2)
			if indexes, err := c.exported(2, 4); !slices.Contains(indexes, 4) {
				t.Errorf("from index 4, its folder gives %v, and %v", indexes, err)
			}
		})
	}
}

func TestACoreThatComesToBeShortTakesNoCommandFromReaders(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := uneven(t, 0)
		c.stop(2)
		c.trimAlone(2, 7) // as after a checkpoint from the short core, while the third was silent
		c.start(2)
		c.awaitWarning(2, "core-3 lacks the commands 1 to 6")
		c.keepsAll(1)
		if err := c.cores[0].MayRemove(1); err == nil || !strings.Contains(err.Error(), "the last copy of the commands 1 to 6") {
			t.Errorf("the removal of the only core that has them got %v", err)
		}

		// Once that disk is lost too, readers are told.
		c.stop(1)
		c.trimAlone(1, 7)
		c.start(1)
		c.awaitReady(1)
		time.Sleep(stream.DeliveryDeadline) // The leader puts that on record.
		c.wantOldest(c.receiver().Reader, 7)
	})
}

func TestACoreThatStartsLateAfterAnUpgradeStillServesAll(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := inSegments(t)
		c.stop(2)
		c.goOn(c.dial())
		c.stop(0, 1)
		c.trimAlone(0, 13)
		c.start(0)
		c.start(2)
		c.awaitWarning(2, "core-3 lacks the commands 1 to 12")
		time.Sleep(stream.DeliveryDeadline) // The leader puts on record where the logs began.
		c.start(1)
		c.awaitReady(1)
		c.keepsAll(1)
	})
}

func TestABackupTellsOfAShortLogAndOfALeftover(t *testing.T) {
	for name, want := range map[string]struct {
		short     []int
		trimPoint uint64
		leftover  bool
	}{"short": {short: []int{0}, trimPoint: 1}, "leftover": {short: []int{1, 2}, trimPoint: 7, leftover: true}} {
		virtual.Run(t, name, func(t *testing.T) {
			c := uneven(t, want.short...)
			c.awaitStored(0)
			report, err := restoretest.Backup(c.disks[0], dataDir, "/backup")
			if err != nil || report.TrimPoint != want.trimPoint || report.Leftover != want.leftover {
				t.Errorf("got %+v, and %v", report, err)
			}
		})
	}
}
