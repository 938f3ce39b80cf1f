package core_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/snapshot"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
)

func (c *cluster) remoteAs(role identity.Role) *remote.Cluster {
	return remote.New(c.ctx, c.authority.Credentials(role, "archiver"), c.net, c.addresses)
}

// archiver returns a writer that registers its archive as main.
func (c *cluster) archiver(objects archive.Store) *archive.Writer {
	cores := c.remoteAs(identity.Operator)
	registry := &remote.Registry{Cluster: cores, Location: "s3://history", Name: "main"}
	return &archive.Writer{Store: objects, Source: cores, Registry: registry, Patience: 20 * time.Second}
}

func (c *cluster) archiveOnce(objects archive.Store) {
	c.t.Helper()
	_, err := c.archiver(objects).Once(c.ctx)
	c.must(err)
}

// startArchiving returns a registered archive, which follows the cluster until the test ends.
func (c *cluster) startArchiving() *archivetest.Store {
	objects := new(archivetest.Store)
	c.archiveOnce(objects)
	var running sync.WaitGroup
	writer := c.archiver(objects)
	running.Go(func() {
		if err := writer.Follow(c.ctx); err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(running.Wait)
	return objects
}

// checkArchive requires a sound archive of all that the clients were told, from an index on.
func (c *cluster) checkArchive(objects archive.Store, next uint64) archive.Report {
	c.t.Helper()
	a, err := archive.Open(c.ctx, objects)
	c.must(err)
	h, err := a.History(c.ctx, 0)
	c.must(err)
	for block, err := range h.Read(c.ctx, archive.Query{}) {
		c.must(err)
		for index, command := range block.Commands {
			if index != next || string(command.Data) != c.committed[index] {
				c.t.Fatalf("the archive has %.20q at index %d, want %.20q at %d", command.Data, index, c.committed[next], next)
			}
			next++
		}
	}
	if next != uint64(len(c.committed))+1 {
		c.t.Fatalf("the archive ends at index %d of %d", next-1, len(c.committed))
	}
	report, err := a.Verify(c.ctx, nil)
	c.must(errors.Join(err, report.Err()))
	return report
}

func TestAnArchiveOfATrimmedLogHasAllThatWasAcknowledged(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 3), new(archivetest.Store)
		client, state := c.dial(), strings.Repeat("state", 200_000)
		c.submitApart(client, 5)
		c.publish(client, 4, []byte(state))
		c.must(c.trim(4, false))
		c.stop(0)
		c.submit(client, 300, 1000)
		c.start(0) // The writer asks it first, and it is behind.
		c.archiveOnce(objects)
		report := c.checkArchive(objects, 4)
		h, err := archive.OpenHistory(c.ctx, objects, 0, c.authority.Core(1))
		c.must(err)
		content, err := h.Snapshot(c.ctx, report.Epochs[0].Snapshots[0])
		c.must(err)
		if got, err := io.ReadAll(content); string(got) != state || err != nil {
			t.Errorf("the snapshot has %d bytes: %v", len(got), err)
		}
	})
}

func TestAnArchiveFollowsThroughTheLossOfCores(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		objects, client := c.startArchiving(), c.dial()
		for i := range c.cores {
			c.submit(client, 200, 1000)
			c.stop(i)
			c.submit(client, 200, 1000)
			time.Sleep(9 * time.Second)
			c.checkArchive(objects, 1)
			c.start(i)
			c.awaitReady(i)
		}
		c.submitApart(client, 1)
		c.stop(0, 1) // The last core has no majority, and still gives what it has.
		time.Sleep(9 * time.Second)
		if signers := c.checkArchive(objects, 1).Epochs[0].Signers; len(signers) != 3 {
			t.Errorf("signed by %v", signers)
		}
	})
}

func TestTheCoresKeepWhatARegisteredArchiveLacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		objects, client := c.startArchiving(), c.dial()
		c.retainOnAll(store.Retention{Age: 2 * time.Second})
		c.submitApart(client, 5)
		c.awaitOldest(1, 5)

		objects.Before(func(string, string) error { return syscall.ENOSPC })
		c.submitApart(client, 5)
		for i := range c.cores {
			c.awaitWarning(i, "the archive main is over a minute behind")
			c.check(i, 6)
		}
		if a := c.cores[2].Status().GetAgreement().GetArchives()[0]; a.GetNextIndex() != 6 || a.GetLagSeconds() < 60 {
			t.Errorf("status has %v", a)
		}
		if err := c.trim(9, true); err == nil || !strings.Contains(err.Error(), "archives release main") {
			t.Errorf("a trim past the archive: %v", err)
		}
		for _, reader := range []tidewater.Reader{c.subscriber(c.addresses...).Reader, c.receiver().Reader} {
			_, err := c.first(reader, tidewater.From(1))
			if trimmed, is := errors.AsType[*tidewater.TrimmedError](err); !is || trimmed.Archive != "s3://history" {
				t.Errorf("a reader was told: %v", err)
			}
		}

		c.must(c.remoteAs(identity.Operator).Release(c.ctx, "main"))
		c.await(1, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() >= 10 && len(s.GetWarnings()) == 0 })
	})
}

func TestNoOtherStoreStandsInForARegisteredArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, unmounted, registered := newCluster(t, 1), new(archivetest.Store), new(archivetest.Store)
		c.archiveOnce(registered)
		ofCopy := c.archiver(registered)
		ofCopy.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "/copy"}
		if _, err := ofCopy.Once(c.ctx); err == nil || !strings.Contains(err.Error(), "If it is a copy") {
			t.Errorf("the writer of a copy: %v", err)
		}
		_, err := c.archiver(unmounted).Once(c.ctx)
		if _, refused := errors.AsType[*archive.RefusedError](err); !refused || len(unmounted.Objects()) > 0 {
			t.Errorf("it wrote %d objects: %v", len(unmounted.Objects()), err)
		}
	})
}

func TestOnlyAnOperatorMayArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		err := (&archive.Writer{Store: new(archivetest.Store), Source: c.remoteAs(identity.Client)}).Follow(ctx)
		if err == nil || !strings.Contains(err.Error(), "operator") {
			t.Error(err)
		}
	})
}

func TestAnArchiveFollowsIntoAnotherHistory(t *testing.T) {
	for _, way := range []string{"blackout", "old copies", "restore"} {
		virtual.Run(t, way, func(t *testing.T) {
			c := newCluster(t, 3)
			client := c.dial()
			c.submitApart(client, 3)
			var copies []faultfs.Snapshot
			for i := range c.cores {
				c.awaitStored(i)
				copies = append(copies, c.disks[i].Snapshot(dataDir))
			}
			backup := c.backUp()
			objects := c.startArchiving() // So its registration is undone too.
			c.submitApart(client, 30)
			client.Close()
			time.Sleep(9 * time.Second)
			c.checkArchive(objects, 1)

			for index := uint64(4); index <= 33 && way != "blackout"; index++ {
				delete(c.committed, index)
			}
			switch way {
			case "blackout":
				c.blackout()
			case "old copies":
				c.blackout(copies...)
			default:
				c.stop(0, 1, 2)
				c.restore(backup, 0, 1, 2)
			}
			c.submit(c.dial(), 2, 50)
			time.Sleep(15 * time.Second)
			histories := 0
			for _, e := range c.checkArchive(objects, 1).Epochs {
				histories += len(e.Lines)
			}
			var reach uint64
			for _, registered := range c.cores[0].Status().GetAgreement().GetArchives() {
				reach = registered.GetNextIndex()
			}
			if (histories == 1) != (way == "blackout") || reach != uint64(len(c.committed))+1 {
				t.Errorf("the archive has %d histories, and is said to reach index %d", histories, reach-1)
			}
		})
	}
}

// gatedSyncs is a disk whose new files call a function before each sync. Reads go on while that waits.
type gatedSyncs struct {
	vfs.FS
	gate func()
}

type gatedFile struct {
	vfs.File
	gate func()
}

func (d gatedSyncs) Create(name string) (vfs.File, error) {
	file, err := d.FS.Create(name)
	return gatedFile{file, d.gate}, err
}

func (f gatedFile) Sync() error {
	f.gate()
	return f.File.Sync()
}

func TestAnArchivesWriterLeavesACoreWhoseDiskHangs(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		var hangs atomic.Bool
		release := make(chan struct{})
		defer close(release)
		c.restartOn(0, gatedSyncs{c.disks[0], func() {
			if hangs.Load() {
				<-release
			}
		}})
		objects, client := c.startArchiving(), c.dial()
		c.submitApart(client, 2)
		hangs.Store(true)
		c.submitApart(client, 2)
		time.Sleep(15 * time.Second)
		c.checkArchive(objects, 1)
	})
}

func TestAnArchivesRetentionHoldsInAQuietStream(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		client, writer := c.dial(), c.archiver(objects)
		writer.Retain = 5 * time.Second
		for range 4 {
			time.Sleep(10 * time.Second)
			c.submit(client, 1, 10)
			_, err := writer.Once(c.ctx)
			c.must(err)
		}
		c.checkArchive(objects, 4)
	})
}

func copyOf(objects *archivetest.Store) *archivetest.Store {
	copied := new(archivetest.Store)
	copied.SetObjects(objects.Objects())
	return copied
}

func TestOnlyTheRegisteredPlaceOfAnArchiveReleasesCommands(t *testing.T) {
	for _, location := range []string{"s3://history", "s3://elsewhere"} {
		virtual.Run(t, location, func(t *testing.T) {
			c := newCluster(t, 1)
			old, client := c.startArchiving(), c.dial()
			c.submitApart(client, 2)
			moved := copyOf(old)
			write := func(name string) error {
				w := c.archiver(moved)
				w.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: location, Name: name}
				_, err := w.Once(c.ctx)
				return err
			}
			if err := write(""); err == nil || !strings.Contains(err.Error(), "If it is a copy") {
				t.Errorf("the writer of a copy: %v", err)
			}
			c.must(write("main"))
			c.submitApart(client, 5)
			time.Sleep(10 * time.Second)
			c.checkArchive(old, 1)
			if err := c.trim(6, true); err == nil {
				t.Error("the writer that was left behind has released commands")
			}
			if _, err := c.archiver(old).Once(c.ctx); err == nil || !strings.Contains(err.Error(), "has moved on") {
				t.Errorf("that writer, restarted: %v", err)
			}
			c.must(write("main"))
			c.checkArchive(moved, 1)
			c.trimByWriter(moved, 6)
		})
	}
}

func TestARestoreDoesNotUndoTheMoveOfAnArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, old := newCluster(t, 3), new(archivetest.Store)
		client := c.dial()
		c.submitApart(client, 2)
		client.Close()
		c.archiveOnce(old)
		time.Sleep(5 * time.Second)
		backup, moved := c.backUp(), copyOf(old)
		c.archiveOnce(moved)
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		c.submitApart(c.dial(), 3)
		unnamed := c.archiver(moved)
		unnamed.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "s3://history"}
		if _, err := unnamed.Once(c.ctx); err == nil || !strings.Contains(err.Error(), "--register main") {
			t.Errorf("a writer that the cores do not hear ended with %v", err)
		}
		c.archiveOnce(moved)
		c.checkArchive(moved, 1)
		c.choose(moved)
		c.trimByWriter(moved, 5)
	})
}

func TestTheCoresTellThatAnArchiveWasPutBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		cores := c.remoteAs(identity.Operator)
		c.archiveOnce(objects)
		earlier := objects.Objects()
		c.submitApart(c.dial(), 3)
		c.archiveOnce(objects)
		c.must(cores.CheckReach(c.ctx, objects))
		objects.SetObjects(earlier)
		if err := cores.CheckReach(c.ctx, objects); err == nil || !strings.Contains(err.Error(), "had the commands up to 3") {
			t.Error(err)
		}
	})
}

// restoreUnasked returns nil if an archive gives all commands and snapshots, with no question.
func (c *cluster) restoreUnasked(objects archive.Store) error {
	h, err := archive.OpenHistory(c.ctx, objects, 0, nil)
	if err != nil {
		return err
	}
	source, err := restore.OpenArchive(c.ctx, objects, h)
	if err != nil {
		return err
	}
	report, err := restore.Restore{
		From: []*restore.Source{source}, Cluster: h.Cluster, FS: faultfs.NewMemory(rand.New(rand.NewPCG(1, 1))), Dir: dataDir,
		ID: source.Report.Identity, Consent: restore.Refuse,
	}.Run(c.ctx)
	if err == nil && report.Last.NextIndex() != uint64(len(c.committed))+1 {
		c.t.Errorf("a restore ends at index %d of %d, unasked", report.Last.NextIndex()-1, len(c.committed))
	}
	return err
}

func TestVerifyPassesOnlyAnArchiveThatCanBeRestored(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		client := c.dial()
		c.submitApart(client, 5)
		c.publish(client, 4, []byte("state"))
		c.must(c.trim(4, false))
		c.archiveOnce(objects)
		c.submitApart(client, 3)
		c.publish(client, 7, []byte("later state")) // No checkpoint names this one.
		c.archiveOnce(objects)
		c.checkArchive(objects, 4)
		c.must(c.restoreUnasked(objects))
		c.stop(0)

		whole, parts := objects.Objects(), map[string]bool{}
		for name := range whole {
			for ; name != "."; name = path.Dir(name) {
				parts[name] = true
			}
		}
		for harm, spoil := range map[string]func([]byte) []byte{
			"missing": func([]byte) []byte { return nil },
			"cut":     func(object []byte) []byte { return object[:len(object)/2] },
			"damaged": func(object []byte) []byte { return make([]byte, len(object)) },
		} {
			for part := range parts {
				harmed := map[string][]byte{}
				for name, object := range whole {
					if strings.HasPrefix(name+"/", part+"/") {
						object = spoil(object)
					}
					if object != nil {
						harmed[name] = object
					}
				}
				objects.SetObjects(harmed)
				var report archive.Report
				a, err := archive.Open(c.ctx, objects)
				if err == nil {
					report, err = a.Verify(c.ctx, nil)
				}
				if restoreErr := c.restoreUnasked(objects); restoreErr != nil && errors.Join(err, report.Err()) == nil {
					t.Errorf("with %s %s, verify passes, and a restore says: %v", part, harm, restoreErr)
				}
			}
		}
	})
}

func TestAWriterThatRefusesAnOldCopyHasTheCoresKeepAll(t *testing.T) {
	for _, way := range []string{"once", "without a name", "following"} {
		virtual.Run(t, way, func(t *testing.T) {
			c, first := newCluster(t, 1), new(archivetest.Store)
			c.archiveOnce(first)
			objects := copyOf(first)
			c.archiveOnce(objects)
			sameID := copyOf(objects)
			c.submitApart(c.dial(), 5)
			writer := c.archiver(objects)
			_, err := writer.Once(c.ctx)
			c.must(err)
			switch way {
			case "once":
				writer = c.archiver(first)
			case "without a name":
				writer = c.archiver(sameID)
				writer.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "s3://history"}
			default:
				time.AfterFunc(5*time.Second, func() { objects.SetObjects(first.Objects()) })
			}
			ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
			defer cancel()
			if err := writer.Follow(ctx); (err == nil) != (way == "following") {
				t.Errorf("the writer ended with %v", err)
			}
			if err := c.trim(5, true); err == nil {
				t.Error("the cores have trimmed what the archive lacks")
			}
		})
	}
}

func TestAWriterReportsAfterABlackoutThoughAnotherKnowsItsPlaceByAnotherName(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		other := c.archiver(c.startArchiving())
		time.Sleep(5 * time.Second)
		other.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "/mnt", Name: "main"}
		_, err := other.Once(c.ctx)
		c.must(err)
		time.Sleep(15 * time.Second)
		c.blackout()
		c.submitApart(c.dial(), 3)
		time.Sleep(15 * time.Second)
		c.must(c.trim(3, true))
	})
}

func TestACopyFromBeforeTheUpgradeReleasesNoCommands(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, original := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(original)
		copied := copyOf(original)
		deleteObjects(copied, "places/")
		c.submitApart(c.dial(), 3)
		writer := c.archiver(copied)
		writer.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "s3://history"}
		_ = c.trim(3, true) // It waits, or is refused.
		if _, err := writer.Once(c.ctx); err == nil || c.wrongExpiry() != nil {
			t.Errorf("the copy has passed for the original: %v", err)
		}
	})
}

// deleteObjects deletes those that have a part in their names.
func deleteObjects(objects *archivetest.Store, part string) {
	left := objects.Objects()
	maps.DeleteFunc(left, func(name string, _ []byte) bool { return strings.Contains(name, part) })
	objects.SetObjects(left)
}

func TestAnIdleFollowerRepeatsAClaimThatAnotherWriterHasTakenBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submitApart(c.dial(), 3)
		objects := c.startArchiving()
		time.Sleep(10 * time.Second)
		ofCopy := c.archiver(copyOf(objects))
		ofCopy.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "s3://history"}
		if _, err := ofCopy.Once(c.ctx); err == nil {
			t.Error("the copy has passed for the original")
		}
		time.Sleep(15 * time.Second)
		c.must(c.trim(3, true))
	})
}

// publishPastAnArchive registers one, and then replaces three snapshots while no writer runs.
func (c *cluster) publishPastAnArchive() *archivetest.Store {
	objects, client := new(archivetest.Store), c.dial()
	c.submitApart(client, 5)
	c.archiveOnce(objects)
	for index := range uint64(5) {
		c.publish(client, index+1, []byte{byte(index)})
	}
	return objects
}

func (c *cluster) wantSnapshotFilesSoon(want int) {
	c.t.Helper()
	time.Sleep(snapshot.LingerFor + 5*time.Second)
	if got := c.snapshotFiles(0); got != want {
		c.t.Errorf("the core keeps %d snapshots, want %d", got, want)
	}
}

func TestARegisteredArchiveGetsASnapshotThatIsReplacedWhileNoWriterRuns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		objects := c.publishPastAnArchive()
		c.stop(0)
		c.start(0)
		c.wantSnapshotFilesSoon(5)
		c.archiveOnce(objects)
		if stored := c.checkArchive(objects, 1).Epochs[0].Snapshots; len(stored) != 5 {
			t.Errorf("the archive has %d snapshots of 5", len(stored))
		}
		c.wantSnapshotFilesSoon(2)
	})
}

func TestSnapshotsStopWaitingForAnArchive(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"released": func(c *cluster) { c.must(c.remoteAs(identity.Operator).Release(c.ctx, "main")) },
		"low disk": func(c *cluster) { c.disks[0].SetCapacity(100 << 20) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 1)
			objects := c.publishPastAnArchive()
			end(c)
			c.wantSnapshotFilesSoon(2)
			c.archiveOnce(objects)
			c.checkArchive(objects, 1)
		})
	}
}

func TestTheCoresTellThatAnArchiveWasPutBackToBeforeARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 3), new(archivetest.Store)
		client, cores := c.dial(), c.remoteAs(identity.Operator)
		c.submitApart(client, 2)
		c.archiveOnce(objects)
		time.Sleep(5 * time.Second)
		backup := c.backUp()
		c.submitApart(client, 9)
		client.Close()
		c.archiveOnce(objects)
		undone := objects.Objects()
		maps.DeleteFunc(c.committed, func(index uint64, _ string) bool { return index > 2 })
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		c.submitApart(c.dial(), 3)
		c.must(cores.CheckReach(c.ctx, objects))
		c.archiveOnce(objects)
		c.must(cores.CheckReach(c.ctx, objects))
		objects.SetObjects(undone)
		if err := cores.CheckReach(c.ctx, objects); err == nil || c.trim(4, true) == nil {
			t.Errorf("undone commands have passed for the live ones: %v", err)
		}
	})
}

func TestAnArchivesWriterLearnsTheListOfCores(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		all := c.addresses
		c.addresses = all[:1]
		objects := c.startArchiving()
		c.addresses = all
		c.listAddresses()
		time.Sleep(5 * time.Second)
		c.stop(0)
		c.submit(c.dial(), 2, 10)
		time.Sleep(15 * time.Second)
		c.checkArchive(objects, 1)
	})
}

func TestAWriterFindsReplacedSnapshotsThatItsOwnCoreLacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		objects := c.publishPastAnArchive()
		c.stop(0)
		c.disks[0].Replace(dataDir, nil)
		c.start(0)
		c.awaitReady(0)
		c.archiveOnce(objects)
		if stored := c.checkArchive(objects, 1).Epochs[0].Snapshots; len(stored) != 5 {
			t.Errorf("the archive has %d snapshots of 5", len(stored))
		}
	})
}

func TestARefusedWriterDoesNotPassForThatOfTheRegisteredArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		stranger := c.archiver(new(archivetest.Store))
		c.awaitReady(0)
		_, err := stranger.Registry.Admit(c.ctx, "UNMOUNTED", archive.Unmarked)
		c.must(err)
		_, refusal := stranger.Once(c.ctx)
		registered, err := c.remoteAs(identity.Operator).Archives(c.ctx)
		c.must(err)
		if a := registered[0]; refusal == nil || a.GetProblem() == "" || a.GetReadsFormat() != 0 {
			t.Errorf("the writer ended with %v, and the cores have %v", refusal, a)
		}
	})
}

func TestReplacedSnapshotsOutlastARefillOfEveryCore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		objects := c.publishPastAnArchive()
		for i := range c.cores {
			c.stop(i)
			c.disks[i].Replace(dataDir, nil)
			c.start(i)
			c.awaitReady(i)
			c.await(i, "it has them all", func(s *v1.NodeStatus) bool { return !strings.Contains(s.String(), "replaced snapshots") })
		}
		c.archiveOnce(objects)
		if stored := c.checkArchive(objects, 1).Epochs[0].Snapshots; len(stored) != 5 {
			t.Errorf("the archive has %d snapshots of 5", len(stored))
		}
	})
}

func TestARegisteredArchiveGetsSnapshotsThatAreTakenAwayWhileNoWriterRuns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		objects := c.publishPastAnArchive()
		application := c.cores[0].Status().GetSnapshotLines()[0].GetApplication()
		c.must(c.cores[0].Decide(c.ctx, metadata.Withdraw{Application: application, Index: 5}))
		c.must(c.cores[0].Decide(c.ctx, metadata.Retire{Application: application}))
		c.wantSnapshotFilesSoon(5)
		c.archiveOnce(objects)
		if stored := c.checkArchive(objects, 1).Epochs[0].Snapshots; len(stored) != 5 {
			t.Errorf("the archive has %d snapshots of 5", len(stored))
		}
	})
}

func TestAWriterDoesNotBeginAHalfCopiedArchiveAnew(t *testing.T) {
	for _, way := range []string{"in place", "moved", "following", "given up"} {
		virtual.Run(t, way, func(t *testing.T) {
			c, objects := newCluster(t, 1), new(archivetest.Store)
			if way == "following" {
				objects = c.startArchiving()
			}
			client := c.dial()
			c.submitApart(client, 5)
			c.archiveOnce(objects)
			_ = c.trim(4, true) // It waits, unless a writer follows.
			c.archiveOnce(objects)
			c.awaitOldest(0, 4)
			whole := objects.Objects()
			if way == "moved" {
				objects = copyOf(objects)
			}
			half := maps.Clone(whole)
			maps.DeleteFunc(half, func(name string, _ []byte) bool { return name[0] <= '9' }) // the epochs
			objects.SetObjects(half)
			c.submitApart(client, 1)
			writer := c.archiver(objects)
			for range 2 { // The first takes the claim back.
				if _, err := c.archiver(objects).Once(c.ctx); err == nil {
					t.Fatal("a writer has taken it for a new archive")
				}
			}
			first := uint64(1)
			if way == "given up" {
				first, writer.AcceptGap = 4, func(archive.Gap, *archive.LackError) error { return nil }
			} else {
				maps.Copy(whole, objects.Objects())
				objects.SetObjects(whole)
			}
			_, err := writer.Once(c.ctx)
			c.must(err)
			c.checkArchive(objects, first)
		})
	}
}

func TestAFollowerHasAQuietArchiveSignedAnewAfterARevocation(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) // A run without commands ends with a minute.
		c := newCluster(t, 3)
		objects := c.startArchiving()
		time.Sleep(5 * time.Second)
		stolen := identity.EffectiveAt(time.Now())
		time.Sleep(5 * time.Second)
		c.submitApart(c.dial(), 2)
		time.Sleep(10 * time.Second)
		before := copyOf(objects)
		revocation, err := c.authority.Revoke("core-1", stolen)
		c.must(err)
		operator := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
		_, err = operator.Credentials.AddRevocations(revocation)
		c.must(errors.Join(err, operator.Revoke(c.ctx, c.addresses[1:], revocation)[0].Err))
		c.stop(0)
		time.Sleep(15 * time.Second)
		if _, err := archive.OpenHistory(c.ctx, before, 0, operator.Credentials); err == nil {
			t.Error("the revoked core had not signed the archive's end")
		}
		_, err = archive.OpenHistory(c.ctx, objects, 0, operator.Credentials)
		c.must(err)
		c.submit(c.dial(), 2, 10)
		time.Sleep(10 * time.Second)
		c.checkArchive(objects, 1)
	})
}
