package core_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/archive/remote"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// newCoreIn returns a cluster of one core, with a format in force.
func newCoreIn(t *testing.T, format stream.Format) *cluster {
	c := newCluster(t, 1)
	c.stop(0)
	c.disks[0].Replace(dataDir, nil)
	c.must(store.FormatIn(format, c.disks[0], dataDir, store.Identity{Cluster: c.authority.Core(0).Cluster(), Cores: 1}, 0))
	c.start(0)
	return c
}

func beforeAndAfterFinalize(t *testing.T, test func(*testing.T, *cluster)) {
	for _, format := range []stream.Format{stream.Format5, stream.Format6} {
		virtual.Run(t, fmt.Sprint("format ", format), func(t *testing.T) { test(t, newCoreIn(t, format)) })
	}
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

func TestNothingThatAnArchiveHasLostIsDeletedBeforeFinalize(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCoreIn(t, stream.Format5), new(archivetest.Store)
		c.archiveOnce(objects)
		earlier := objects.Objects()
		c.submitApart(c.dial(), 6)
		c.archiveOnce(objects)
		whole := objects.Objects()
		objects.SetObjects(earlier)
		if c.trimBeside(objects, 3) == nil || c.trim(3, true) == nil {
			t.Fatal("the cores have trimmed what the registered archive no longer has")
		}
		c.outliveRetention()
		c.must(c.wrongExpiry())

		objects.SetObjects(whole)
		c.must(c.trimBeside(objects, 3))
		c.archiveOnce(objects)
		c.awaitOldest(0, 6)
	})
}

func TestNothingIsDeletedOnTheReportOfAWriterOfTheLastRelease(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format5)
		c.submitApart(c.dial(), 6)
		c.must(c.cores[0].Decide(c.ctx, facts.RegisterArchive{Name: "main", ID: "LOST"}))
		c.must(c.cores[0].Decide(c.ctx, facts.ReportArchive{ID: "LOST", NextIndex: 7, ReadsFormat: stream.Format5, Branch: c.lastBranch()}))
		if c.trim(3, true) == nil {
			failure = errors.New("the cores have trimmed with no look at the archive")
		}
	})
	knownbug.Always(t, "While a core or a writer of v0.4.0 runs, the cores can delete what an archive's store has lost", failure)
}

func (c *cluster) lastBranch() uint64 {
	head, err := c.remoteAs(identity.Operator).Head(c.ctx, true)
	c.must(err)
	return head.Last.Branch.Number
}

func TestNoOldLookAtOneOfTwoArchivesLicensesADeletion(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		near, far := new(archivetest.Store), new(archivetest.Store)
		c.confirmOnlyOneOf(near, far)
		c.await(0, "it says what the retention waits for", func(s *v1.NodeStatus) bool {
			return slices.ContainsFunc(s.GetAgreement().GetRetentionNotes(), func(n string) bool { return strings.Contains(n, "the archive far") })
		})
		whole := near.Objects()
		for range 2 { // The look is a minute old at first, and then only a moment.
			near.SetObjects(nil)
			c.archiveFarBeside(far, near)
			c.must(c.wrongExpiry())
			near.SetObjects(whole)
			c.archiveOnce(near)
		}
	})
}

func TestASlowLookDoesNotReviveAnOldOneAtAnotherArchive(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		near, far := c.startArchiving(), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		c.archiveFar(far)
		time.Sleep(10 * time.Second)
		c.outliveRetention()
		wakesAt := time.Now().Add(facts.LookLife + 5*time.Second)
		near.Before(func(string, string) error { time.Sleep(time.Until(wakesAt)); return nil })
		c.archiveFar(far)
		whole := far.Objects()
		far.SetObjects(nil)
		time.Sleep(time.Until(wakesAt) + 10*time.Second)
		c.must(c.wrongExpiry())

		far.SetObjects(whole)
		c.archiveFar(far)
		c.awaitOldest(0, 6)
	})
}

// clone is a store that has the stamps of another.
type clone struct {
	archive.Store
	original archive.Store
	host     string
}

func (c clone) Stamp(ctx context.Context, name string) (string, error) {
	return c.original.Stamp(ctx, name)
}

func (c clone) Host() (string, error) { return c.host, nil }

// cloneBehindRetention returns that of a registered archive, which lacks all commands that are due for deletion.
func (c *cluster) cloneBehindRetention(host string) clone {
	original := new(archivetest.Store)
	c.archiveOnce(original)
	c.submitApart(c.dial(), 6)
	c.outliveRetention()
	return clone{copyOf(original), original, host}
}

func (c *cluster) archiveAs(operator, register string, objects archive.Store) error {
	writer := c.archiver(objects)
	cores := remote.New(c.ctx, c.authority.Credentials(identity.Operator, operator), c.net, c.addresses)
	writer.Source, writer.Registry = cores, &remote.Registry{Cluster: cores, Location: "s3://history", Name: register}
	_, err := writer.Once(c.ctx)
	return err
}

func TestACloneOfAnArchivesVolumeReleasesNoCommands(t *testing.T) {
	for operator, host := range map[string]string{"other": "", "archiver": "another machine"} {
		virtual.Run(t, operator, func(t *testing.T) {
			c := newCluster(t, 1)
			cloned := c.cloneBehindRetention(host)
			if err := c.archiveAs(operator, "", cloned); err == nil || !strings.Contains(err.Error(), "may be a clone") {
				t.Errorf("the clone's writer: %v", err)
			}
			c.must(c.wrongExpiry())
			c.must(c.archiveAs(operator, "main", cloned))
			if err := c.archiveAs("archiver", "main", cloned.original); err == nil || !strings.Contains(err.Error(), "has moved on") {
				t.Errorf("the original's writer, after a move to the clone: %v", err)
			}
		})
	}
}

func TestNoTrimBesideACloneAnswersForTheOriginal(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, original := newCluster(t, 1), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		c.archiveOnce(original)
		cloned := clone{copyOf(original), original, "another machine"}
		original.SetObjects(nil)
		if c.trimBeside(cloned, 3) == nil {
			t.Error("the cores have trimmed what only the clone has")
		}
	})
}

func TestTwoOperatorsShareAnArchiveOnceEachHasRegisteredIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		objects := c.startArchiving()
		time.Sleep(5 * time.Second)
		c.must(c.archiveAs("other", "main", objects))
		c.must(c.archiveAs("other", "", objects))
		c.must(c.archiveAs("archiver", "", objects))
		c.submitApart(c.dial(), 3)
		time.Sleep(15 * time.Second)
		c.must(c.trim(3, true))
	})
}

func TestACloneOfAWritersWholeMachineReleasesNoCommands(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		_ = c.archiveAs("archiver", "", c.cloneBehindRetention("")) // It may refuse.
		failure = c.wrongExpiry()
	})
	knownbug.Always(t, "A clone of an archive's whole machine passes for the original", failure)
}
