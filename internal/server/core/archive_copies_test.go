package core_test

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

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
	knownbug.Limit(t, failure)
}

func TestACloneBetweenTwoMachinesOfOneArchiveReleasesNoCommands(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, original := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(original)
		c.must(c.archiveAs("other", "main", clone{original, original, "another machine"}))
		c.submitApart(c.dial(), 6)
		c.outliveRetention()
		_ = c.archiveAs("other", "", clone{copyOf(original), original, "another machine"}) // It may refuse.
		failure = c.wrongExpiry()
	})
	knownbug.Limit(t, failure)
}

func TestARefusedFirstWriterLetsNoHalfCopyPassForANewArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCoreIn(t, stream.Format6), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		var isLate atomic.Bool
		objects.Before(func(call, name string) error {
			if call == "put" && name == ".new" && !isLate.Swap(true) {
				time.Sleep(15 * time.Second)
			}
			return nil
		})
		followed := make(chan error, 1)
		follower := c.archiver(objects)
		time.AfterFunc(5*time.Second, func() { followed <- follower.Follow(c.ctx) })
		t.Cleanup(func() {
			if err := <-followed; err != nil {
				t.Error(err)
			}
		})
		if err := c.archiveAs("archiver", "other", objects); !isRefusal(err) {
			t.Fatalf("the late writer says %v", err)
		}
		c.submitApart(c.dial(), 1)
		time.Sleep(15 * time.Second)
		c.must(c.trim(3, true))

		writeHalfCopy := func(name string) error {
			rest, half := objects.Objects(), new(archivetest.Store)
			maps.DeleteFunc(rest, func(object string, _ []byte) bool { return object == "archive" || strings.HasPrefix(object, "0") })
			half.SetObjects(rest)
			w := c.archiver(half)
			w.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: name}
			_, err := w.Once(c.ctx)
			return err
		}
		if err := writeHalfCopy("early"); err == nil {
			t.Error("a copy without the epoch and the id passes for a new archive")
		} else if !strings.Contains(err.Error(), "lacks the commands 1 to 2") {
			t.Error(err)
		}
		c.archiveOnce(objects)
		if err := writeHalfCopy("late"); err == nil || !strings.Contains(err.Error(), "lacks the commands 1 to 2") {
			t.Errorf("after another run, the writer of such a copy says %v", err)
		}
	})
}

func isRefusal(err error) bool {
	_, is := errors.AsType[*archive.RefusedError](err)
	return is
}
