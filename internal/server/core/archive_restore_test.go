package core_test

// A restore takes the archive's token back, so the cores delete nothing until an operator says which store is the archive.

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const operatorsWord = "--register main --replace"

// choose is a run with operatorsWord.
func (c *cluster) choose(objects archive.Store) {
	c.t.Helper()
	writer := c.archiver(objects)
	writer.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "s3://history", Name: "main", Replace: true}
	_, err := writer.Once(c.ctx)
	c.must(err)
}

func (c *cluster) asksForTheWord() bool {
	time.Sleep(2 * time.Second)
	return slices.ContainsFunc(c.cores[0].Status().GetWarnings(), func(w string) bool { return strings.Contains(w, operatorsWord) })
}

// restoreAndSubmit is for a backup that has every command.
func (c *cluster) restoreAndSubmit(backup faultfs.Snapshot) {
	c.stop(0)
	c.restore(backup, 0)
	c.awaitReady(0)
	c.submitApart(c.dial(), 5)
}

// restoreBesideClone returns an archive, and a clone that is as new as the backup and was outdated after that.
func (c *cluster) restoreBesideClone(host string) (*archivetest.Store, clone) {
	original := new(archivetest.Store)
	c.archiveOnce(original)
	cloned := clone{copyOf(original), original, host}
	c.submitApart(c.dial(), 3)
	backup := c.backUp()
	c.archiveOnce(original)
	c.restoreAndSubmit(backup)
	return original, cloned
}

func TestACloneThatWasOutdatedBeforeARestoreReleasesNoCommands(t *testing.T) {
	for name, way := range map[string]struct {
		host, register string
		follows        bool
	}{
		"one run":                       {},
		"one run with --register":       {register: "main"},
		"a follower":                    {follows: true},
		"a follower on another machine": {host: "another machine", follows: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 1)
			original, cloned := c.restoreBesideClone(way.host)
			c.outliveRetention()
			if way.follows {
				c.followAside(cloned, make(chan error, 1)) // It may be refused in the end.
				time.Sleep(15 * time.Second)
			} else {
				c.must(c.archiveAs("archiver", way.register, cloned))
			}
			c.must(c.wrongExpiry())

			c.retainOnAll(store.Retention{}) // That calls off the retention's wish, which the original would grant.
			c.must(c.wrongExpiry())
			c.choose(original)
			c.wishToTrim(4, true)
			if err := c.archiveAs("archiver", "main", cloned); !isRefusal(err) {
				t.Errorf("once the original is chosen, the clone's writer says %v", err)
			}
			c.must(c.wrongExpiry())
			c.archiveOnce(original)
			c.awaitOldest(0, 4)
			c.checkArchive(original, 1)
		})
	}
}

func TestACloneThatWasOutdatedBeforeARestoreReleasesNoCommandsInFormat6(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format6)
		_, cloned := c.restoreBesideClone("")
		c.outliveRetention()
		_ = c.archiveAs("archiver", "", cloned) // It may refuse.
		failure = c.wrongExpiry()
	})
	knownbug.Always(t, "After a restore in format 6, an outdated clone of an archive can take its original's place", failure)
}

func TestAfterEachRestoreAFollowerCopiesAndReleasesNothingUntilTheOperatorsWord(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		objects := c.startArchiving()
		for _, before := range []uint64{3, 7} {
			oldest := c.cores[0].Status().GetOldestIndex()
			c.restoreAndSubmit(c.backUp())
			time.Sleep(15 * time.Second)
			c.wishToTrim(before, true)
			c.blackout()
			time.Sleep(15 * time.Second)
			c.checkArchive(objects, 1)
			if now := c.cores[0].Status().GetOldestIndex(); now != oldest || !c.asksForTheWord() {
				t.Fatalf("the log begins at %d, and status warns %q", now, c.cores[0].Status().GetWarnings())
			}
			c.choose(objects)
			c.awaitOldest(0, before)
			c.must(c.trim(before+1, true)) // The follower makes that one.
			if c.asksForTheWord() {
				t.Error("status still asks for the word")
			}
		}
	})
}

// Neither copy outdates the other meanwhile, or the original's writer would advise to go on with the clone.
func TestAfterARestoreTheWriterAtEachCopyNamesTheOperatorsWord(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		original, cloned := c.restoreBesideClone("")
		for _, objects := range []archive.Store{cloned, original, cloned} {
			var logged bytes.Buffer
			writer := c.archiver(objects)
			writer.Logger = slog.New(slog.NewTextHandler(&logged, nil))
			if _, err := writer.Once(c.ctx); err != nil || strings.Count(logged.String(), operatorsWord) != 1 {
				t.Errorf("it ends with %v, and logs %q", err, &logged)
			}
		}
	})
}

// A blackout under a fast clock has given the undone history a higher number than the restored one gets.
func TestTheChosenStoreOutdatesACloneWithATokenOfAHigherEpoch(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		original, cloned := c.restoreBesideClone("")
		c.must(cloned.Put(c.ctx, "tokens/00009000000000000000-00000000000000000002_OLD-0", strings.NewReader(""), 0))
		c.must(original.Put(c.ctx, "tokens/00009000000000000000-00000000000000000003_NEW-0", strings.NewReader(""), 0))
		c.choose(original)
		if err := c.archiveAs("archiver", "", cloned); !isOutdated(err) {
			t.Errorf("the clone's writer says %v", err)
		}
	})
}

func TestReplacedSnapshotsWaitForTheOperatorsWordAfterARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(objects)
		c.restoreAndSubmit(c.backUp())
		for index := range uint64(5) {
			c.publish(c.dial(), index+1, []byte{byte(index)})
		}
		c.archiveOnce(objects)
		time.Sleep(30 * time.Second)
		c.wantSnapshotFilesSoon(5)
		c.choose(objects)
		c.wantSnapshotFilesSoon(2)
	})
}

func TestAnEarlierRestoreAsksForNoWord(t *testing.T) {
	virtual.Run(t, "than the registration", func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.restoreAndSubmit(c.backUp())
		c.archiveOnce(objects)
		c.trimByWriter(objects, 3)
	})
	virtual.Run(t, "than finalize", func(t *testing.T) {
		c := newCoreIn(t, stream.Format6)
		original, _ := c.restoreBesideClone("")
		c.archiveOnce(original)
		c.must(c.cores[0].Decide(c.ctx, metadata.Finalize{Format: stream.Format7}))
		c.trimByWriter(original, 3)
	})
}
