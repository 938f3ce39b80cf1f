package core_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// newCoreIn returns a cluster of one core, with a format in force.
func newCoreIn(t *testing.T, format stream.Format) *cluster { return newClusterIn(t, 1, format) }

func newClusterIn(t *testing.T, cores int, format stream.Format) *cluster {
	c := newCluster(t, cores)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // Writers run minutes apart.
	t.Cleanup(cancel)
	c.ctx = ctx
	for i := range cores {
		c.stop(i)
	}
	for i := range cores {
		c.disks[i].Replace(dataDir, nil)
		c.must(store.FormatIn(format, c.disks[i], dataDir, store.Identity{Cluster: c.authority.Core(0).Cluster(), Cores: cores, Core: record.Core(i)}, 0))
		c.founding = true
		c.start(i)
	}
	return c
}

// wrongExpiry is for a cluster whose registered archive lacks its first command.
func (c *cluster) wrongExpiry() error {
	time.Sleep(5 * time.Second)
	if c.cores[0].Status().GetOldestIndex() > 1 {
		return errors.New("the retention has deleted what a registered archive lacks")
	}
	return nil
}

// outliveRetention leaves all commands due for deletion.
func (c *cluster) outliveRetention() {
	c.retainOnAll(store.Retention{Age: 2 * time.Second})
	time.Sleep(30 * time.Second)
}

func beforeAndAfterFinalize(t *testing.T, test func(*testing.T, *cluster)) {
	for _, format := range []stream.Format{stream.Format6, stream.Format7} {
		virtual.Run(t, fmt.Sprint("format ", format), func(t *testing.T) { test(t, newCoreIn(t, format)) })
	}
}

// wishToTrim puts a trim on record, while no writer answers.
func (c *cluster) wishToTrim(before uint64, pastSnapshot bool) {
	c.t.Helper()
	if err := c.trim(before, pastSnapshot); err == nil || !strings.Contains(err.Error(), "waits for the archive's writer") {
		c.t.Fatalf("the trim says %v", err)
	}
}

func (c *cluster) trimByWriter(objects archive.Store, before uint64) {
	c.t.Helper()
	c.wishToTrim(before, true)
	c.archiveOnce(objects)
	c.awaitOldest(0, before)
}

// archiveSix returns a registered archive with six new commands, and its objects from before those.
func (c *cluster) archiveSix() (objects *archivetest.Store, earlier map[string][]byte) {
	objects = new(archivetest.Store)
	c.archiveOnce(objects)
	earlier = objects.Objects()
	c.submitApart(c.dial(), 6)
	c.archiveOnce(objects)
	return objects, earlier
}

func (c *cluster) waitingTrim() uint64 {
	time.Sleep(time.Second)
	return c.cores[0].Status().GetAgreement().GetArchives()[0].GetTrimBeforeIndex()
}

func TestATrimWaitsInTheLogUntilTheWriterMakesIt(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		objects, _ := c.archiveSix()
		c.wishToTrim(3, true)
		c.wishToTrim(7, true)
		c.wishToTrim(2, true)
		c.stop(0)
		c.start(0)
		time.Sleep(time.Minute)
		c.must(c.wrongExpiry())
		if got := c.waitingTrim(); got != 6 {
			t.Errorf("status has a trim before %d", got)
		}
		c.archiveOnce(objects)
		c.awaitOldest(0, 6)
		if got := c.waitingTrim(); got != 0 {
			t.Errorf("status still has a trim before %d", got)
		}
		c.checkArchive(objects, 1)
	})
}

func TestAWaitingTrimOutlastsFinalize(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format6)
		objects, _ := c.archiveSix()
		c.wishToTrim(4, true)
		c.must(c.cores[0].Decide(c.ctx, metadata.Finalize{Format: stream.Format7}))
		c.must(c.wrongExpiry())
		c.archiveOnce(objects)
		c.awaitOldest(0, 4)
	})
}

func TestAWaitingTrimIsCalledOff(t *testing.T) {
	for name, callOff := range map[string]func(*cluster){
		"by its operator": func(c *cluster) {
			for _, want := range []uint64{4, 0} {
				if got, err := c.remoteAs(identity.Operator).CancelTrim(c.ctx); got != want || err != nil {
					c.t.Errorf("the trim before %d was called off, want %d: %v", got, want, err)
				}
			}
		},
		"with the registration": func(c *cluster) { c.must(c.remoteAs(identity.Operator).Release(c.ctx, "main")) },
		"by a restore": func(c *cluster) {
			backup := c.backUp()
			c.stop(0)
			c.restore(backup, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
				objects, _ := c.archiveSix()
				c.wishToTrim(4, true)
				callOff(c)
				if name == "by a restore" {
					c.choose(objects)
				}
				c.archiveOnce(objects)
				c.must(c.wrongExpiry())
				c.trimByWriter(objects, 3)
				time.Sleep(5 * time.Second)
				c.check(0, 3)
			})
		})
	}
}

func TestAWaitingTrimSparesWhatASnapshotHasSinceComeToNeed(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		objects, _ := c.archiveSix()
		c.wishToTrim(6, false)
		c.publish(c.dial(), 2, []byte("state"))
		c.archiveOnce(objects)
		time.Sleep(5 * time.Second)
		c.check(0, 3)
	})
}

// deafToLosses is a Registry whose writer cannot take its claim back.
type deafToLosses struct{ archive.Registry }

func (deafToLosses) Report(context.Context, string, uint64, stream.Header, string) error { return nil }

func TestTheCoresDeleteNothingThatAnArchiveHasLostSinceItsReport(t *testing.T) {
	type objects = map[string][]byte
	for name, lose := range map[string]func(s *archivetest.Store, earlier objects){
		"put back": (*archivetest.Store).SetObjects,
		"emptied":  func(s *archivetest.Store, _ objects) { s.SetObjects(nil) },
		"without its id": func(s *archivetest.Store, earlier objects) {
			delete(earlier, "archive")
			s.SetObjects(earlier)
		},
		"with a hole": func(s *archivetest.Store, earlier objects) {
			for name := range earlier {
				if strings.Contains(name, "/blocks/") {
					deleteObjects(s, name)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
				objects, earlier := c.archiveSix()
				writer := c.archiver(objects)
				writer.Registry = deafToLosses{writer.Registry}
				stop := c.follow(writer)
				time.Sleep(5 * time.Second)
				whole := objects.Objects()
				objects.Before(refusePuts) // so that the writer cannot mend it
				lose(objects, earlier)
				if c.trim(3, true) == nil {
					t.Fatal("the cores have trimmed what the archive no longer has")
				}
				c.outliveRetention()
				c.must(c.wrongExpiry())

				stop()
				objects.Before(nil)
				objects.SetObjects(whole)
				c.archiveOnce(objects)
				c.awaitOldest(0, 6)
			})
		})
	}
}

func refusePuts(call, _ string) error {
	if call == "put" {
		return errors.New("read-only")
	}
	return nil
}

// follow runs a writer until it is stopped.
func (c *cluster) follow(w *archive.Writer) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	ended := make(chan error, 1)
	go func() { ended <- w.Follow(ctx) }()
	return func() {
		cancel()
		c.must(<-ended)
	}
}

func TestAWritersAnswerServesNoLaterDeletion(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		objects, _ := c.archiveSix()
		c.trimByWriter(objects, 2)
		objects.SetObjects(nil)
		c.wishToTrim(4, true)
		c.outliveRetention()
		c.check(0, 2)
	})
}

func TestUndoneCommandsInAnArchiveDoNotPassForThoseInTheirPlace(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		objects, client := new(archivetest.Store), c.dial()
		c.submitApart(client, 1)
		c.archiveOnce(objects)
		c.awaitStored(0)
		disk := c.disks[0].Snapshot(dataDir)
		c.submitApart(client, 6)
		client.Close()
		c.archiveOnce(objects)
		undone := objects.Objects()
		maps.DeleteFunc(c.committed, func(index uint64, _ string) bool { return index > 1 })
		c.blackout(disk)
		c.submitApart(c.dial(), 4)
		c.archiveOnce(objects)
		writer := c.archiver(objects)
		writer.Registry = deafToLosses{writer.Registry}
		defer c.follow(writer)()
		time.Sleep(5 * time.Second)
		objects.Before(refusePuts)
		objects.SetObjects(undone)
		if c.trim(4, true) == nil {
			t.Error("the cores have trimmed what the archive has only in an undone history")
		}
		c.must(c.wrongExpiry())
	})
}

func TestATrimOutlastsAWriterWhoseStoreIsSlow(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		c.submitApart(c.dial(), 3)
		objects := c.startArchiving()
		time.Sleep(time.Second)
		objects.Before(func(string, string) error { time.Sleep(5 * time.Second); return nil })
		defer objects.Before(nil)
		c.wishToTrim(3, true)
		time.Sleep(3 * time.Minute)
		c.awaitOldest(0, 3)
	})
}

func TestAFollowerMakesATrimWithinTheCall(t *testing.T) {
	for _, format := range []stream.Format{stream.Format6, stream.Format7} {
		virtual.Run(t, fmt.Sprint("format ", format), func(t *testing.T) {
			c := newClusterIn(t, 3, format)
			c.submitApart(c.dial(), 6)
			c.startArchiving()
			for _, before := range []uint64{2, 4, 7} {
				c.must(c.trim(before, true))
			}
			c.awaitOldest(2, 6)
		})
	}
}

func TestSingleRunsMoveTheRetention(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		objects := new(archivetest.Store)
		c.archiveOnce(objects)
		c.outliveRetention()
		for oldest := uint64(3); oldest < 10; oldest += 3 {
			c.submitApart(c.dial(), 3)
			time.Sleep(time.Minute)
			c.archiveOnce(objects)
			c.awaitOldest(0, oldest)
		}
	})
}

func TestAWishOfTheRetentionSparesAWorkerThatHasComeSince(t *testing.T) {
	for _, format := range []stream.Format{stream.Format6, stream.Format7} {
		virtual.Run(t, fmt.Sprint("format ", format), func(t *testing.T) {
			c := newClusterIn(t, 3, format)
			objects, _ := c.archiveSix()
			c.outliveRetention()
			c.startDispatcher(c.readerAs("app", c.startDepot("depot", ""))).stuckAt.Store(3)
			time.Sleep(enrolment)
			c.archiveOnce(objects)
			c.awaitOldest(0, 3)
			time.Sleep(5 * time.Second)
			c.check(0, 3)

			c.disks[1].SetCapacity(900 << 20) // The writer calls another core, whose disk is not tight.
			time.Sleep(15 * time.Second)
			c.archiveOnce(objects)
			c.awaitOldest(0, 6)
		})
	}
}

func TestAWishOfATightDiskPassesAWorkerOnlyWhileThatIsTight(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		objects, _ := c.archiveSix()
		c.startDispatcher(c.readerAs("app", c.startDepot("depot", ""))).stuckAt.Store(3)
		time.Sleep(enrolment)
		c.outliveRetention()
		c.disks[0].SetCapacity(900 << 20)
		time.Sleep(15 * time.Second)
		c.disks[0].SetCapacity(100 << 30)
		time.Sleep(45 * time.Second)
		c.archiveOnce(objects)
		time.Sleep(5 * time.Second)
		c.check(0, 3)

		c.disks[0].SetCapacity(900 << 20)
		time.Sleep(90 * time.Second)
		c.archiveOnce(objects)
		c.awaitOldest(0, 6)
	})
}

func (c *cluster) archiveAt(name string, replace bool, objects archive.Store) error {
	w := c.archiver(objects)
	w.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "/" + name, Name: name, Replace: replace}
	_, err := w.Once(c.ctx)
	return err
}

func TestAClusterRegistersOneArchive(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		second := new(archivetest.Store)
		c.archiveSix()
		if err := c.archiveAt("far", false, second); !isRefusal(err) || len(second.Objects()) > 0 {
			t.Errorf("the second writer has stored %d objects, and says %v", len(second.Objects()), err)
		}
	})
}

func TestTheHoldDoesNotLapseWhileAnArchiveIsReplaced(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		lost, fresh := new(archivetest.Store), new(archivetest.Store)
		c.archiveOnce(lost)
		c.submitApart(c.dial(), 6)
		c.outliveRetention()
		if err := c.archiveAt("main", false, fresh); !isRefusal(err) || !strings.Contains(err.Error(), "--replace") {
			t.Errorf("the writer says %v", err)
		}
		c.must(c.archiveAt("main", true, fresh))
		time.Sleep(5 * time.Second)
		c.must(c.archiveAt("main", false, fresh))
		c.awaitOldest(0, 6)
		c.checkArchive(fresh, 1)
	})
}

func TestATrimGoesByNoAnswerToAnEarlierWish(t *testing.T) {
	for name, wish := range map[string]func(*cluster){
		"a trim that is called off": func(c *cluster) {
			c.wishToTrim(4, true)
			_, err := c.remoteAs(identity.Operator).CancelTrim(c.ctx)
			c.must(err)
		},
		"the retention's": func(c *cluster) { c.must(c.cores[0].Decide(c.ctx, metadata.Expire{Before: 4})) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCoreIn(t, stream.Format6)
			objects, earlier := c.archiveSix()
			wish(c)
			c.archiveOnce(objects)
			objects.SetObjects(earlier)
			c.wishToTrim(6, true)
			c.must(c.wrongExpiry())
		})
	}
}

func TestNoTrimIsMadeOnceItIsSaidToBeCalledOff(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newClusterIn(t, 3, stream.Format6), new(archivetest.Store)
		c.submitApart(c.dial(), 22)
		c.archiveOnce(objects)
		operator := c.remoteAs(identity.Operator)
		for before := uint64(2); before < 22; before++ {
			c.wishToTrim(before, true)
			c.archiveOnce(objects)
			time.Sleep(time.Duration(before-2) * stream.DeliveryDeadline / 160) // This sweeps one round of the cores' chores.
			calledOff, err := operator.CancelTrim(c.ctx)
			c.must(err)
			time.Sleep(5 * time.Second)
			if made := c.cores[0].Status().GetOldestIndex() >= before; made == (calledOff > 0) {
				t.Fatalf("the trim before %d: called off before %d, and made: %v", before, calledOff, made)
			}
		}
	})
}
