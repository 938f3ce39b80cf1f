package core_test

// The operator's command that signs a history, and the receivers that follow it.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// authorityFolder returns a folder that recalls nothing but the authority, like a copy from the day of init.
func (c *cluster) authorityFolder() *admin.Folder {
	dir := c.t.TempDir()
	secrets, err := c.authority.Marshal()
	c.must(err)
	c.must(vfs.WriteFile(filepath.Join(dir, "authority.pem"), secrets))
	folder, err := admin.OpenFolder(dir)
	c.must(err)
	return folder
}

func (c *cluster) operator() admin.Client {
	return admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
}

func refuse(serving, silent []string) error {
	return fmt.Errorf("no consent for %v", slices.Concat(serving, silent))
}

func (c *cluster) found(addresses ...string) admin.Founded {
	c.t.Helper()
	founded, err := c.operator().Found(c.ctx, c.authorityFolder(), addresses, 20*time.Second, func(_, _ []string) error { return nil })
	c.must(err)
	return founded
}

func (c *cluster) startReceiverIn(dataDir string, seeds ...string) *tidewater.Receiver {
	receiver, err := tidewater.StartReceiver(c.ctx, tidewater.ReceiverConfig{
		Credentials: c.authority.File(identity.Receiver, "depot"), Seeds: seeds, Listen: "127.0.0.1:0", DataDir: dataDir,
	}, coretest.ReceiverOn(c.net))
	c.must(err)
	c.t.Cleanup(func() { c.must(receiver.Close()) })
	return receiver
}

// awaitEpoch returns once a receiver delivers the first command as one of an epoch.
func (c *cluster) awaitEpoch(receiver *tidewater.Receiver, epoch uint64) {
	c.t.Helper()
	for ; ; time.Sleep(10 * time.Millisecond) {
		command, err := c.first(receiver.Reader, tidewater.From(1))
		if err == nil && command.Epoch == epoch {
			return
		}
		c.must(c.ctx.Err())
	}
}

func TestRestoredCoresWaitForTheAuthorityAndGetItsRevocations(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.submit(c.dial(), 10, 10)
		backup, stolen, folder := c.backUp(), c.authority.File(identity.Client, "stolen"), c.authorityFolder()
		time.Sleep(time.Second)
		_, err := folder.Revoke(c.operator().Credentials, []string{"stolen"}, false)
		c.must(err)
		c.stop(0, 1, 2)
		for i := range c.cores {
			c.draftFrom(backup, i)
			c.start(i)
		}
		time.Sleep(5 * stream.DeliveryDeadline)
		for i := range c.cores {
			c.awaitWaiting(i, "tidewater found")
			c.refusesReads(i)
		}

		founded, err := c.operator().Found(c.ctx, folder, c.addresses[:1], time.Minute, refuse)
		if c.must(err); !founded.Signed || founded.Epoch.FirstIndex != 11 {
			t.Errorf("it came to %+v", founded)
		}
		if _, err := tidewater.Dial(c.ctx, stolen, c.addresses, coretest.ClientOn(c.net)); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("a client that was revoked after the backup got %v", err)
		}
		c.submit(c.dial(), 10, 10)
		if again := c.found(c.addresses...); again.Signed || again.Epoch != founded.Epoch {
			t.Errorf("a second run came to %+v", again)
		}
		c.check(2, 1)
	})
}

func TestNothingIsSignedForTwoBackupsOrSaidToBeFoundedWithoutACore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.submit(c.dial(), 1, 10)
		earlier := c.backUp()
		c.submit(c.dial(), 1, 10)
		later := c.backUp()
		c.stop(0, 1, 2)
		c.draftFrom(later, 0)
		c.draftFrom(earlier, 1)
		c.start(0)
		c.start(1)
		expect := func(text string) {
			t.Helper()
			if _, err := c.operator().Found(c.ctx, c.authorityFolder(), c.addresses, 5*time.Second, refuse); err == nil || !strings.Contains(err.Error(), text) {
				t.Fatalf("got %v, want %q", err, text)
			}
		}
		expect("core-1 and core-2 were not restored from the same backup")
		c.stop(1)
		c.draftFrom(later, 1)
		c.start(1)
		expect("start or reconnect core-3")
		c.disks[2].Replace(dataDir, nil)
		c.start(2)
		c.found(c.addresses...)
		c.awaitReady(2)
		c.check(2, 1)
	})
}

// The old side runs on, and does not know where the restored core is. Its receiver knows no other address.
func TestAReceiverOfTheOldSideFollowsToTheRestoredCores(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0)
		g.moveAway(0)
		receiver := g.startReceiverIn("", g.addresses[1:]...)
		g.awaitEpoch(receiver, g.cores[1].Status().GetEpoch())
		undone, err := g.first(receiver.Reader, tidewater.From(2))
		g.must(err)

		g.startFounder(func(*faultfs.Memory, store.Identity) error {
			g.draftFrom(g.backup, 0)
			return nil
		})
		g.awaitReady(1)
		g.awaitReady(2)
		_, err = g.operator().Found(g.ctx, g.authorityFolder(), g.addresses, time.Minute, refuse)
		if fmt.Sprint(err) != "no consent for [added-1 added-2]" {
			t.Fatalf("beside cores that serve, it came to %v", err)
		}
		time.Sleep(2 * stream.DeliveryDeadline)
		g.submit(g.dial(), 1, 10)

		founded := g.found(g.addresses...)
		if !slices.Equal(founded.Ended, []string{"added-1", "added-2"}) {
			t.Errorf("it came to %+v", founded)
		}
		g.awaitEpoch(receiver, founded.Epoch.Number)
		_, err = g.first(receiver.Reader, undone.Next())
		if undo, is := errors.AsType[*tidewater.EpochError](err); !is || undo.FirstIndex != 2 {
			t.Errorf("a reader of an undone command got %v", err)
		}
	})
}

func TestNothingIsSignedUnaskedWhileSilentCoresCouldBeAMajority(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.startFounder(func(*faultfs.Memory, store.Identity) error {
			g.draftFrom(g.backup, 0)
			return nil
		})
		_, err := g.operator().Found(g.ctx, g.authorityFolder(), g.addresses, 5*stream.DeliveryDeadline, refuse)
		if want := refuse(nil, g.addresses[1:]); fmt.Sprint(err) != want.Error() {
			t.Fatalf("got %v, want %v", err, want)
		}
		g.awaitWaiting(0, "tidewater found")
	})
}

func TestNothingIsSignedUnaskedBesideCoresThatWaitAfterABlackout(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.startFounder(func(disk *faultfs.Memory, id store.Identity) error { return store.Format(disk, dataDir, id) })
		for i := 1; i < 3; i++ {
			g.disks[i].PowerCut()
			g.cores[i] = g.startAdded(i)
		}
		time.Sleep(stream.DeliveryDeadline)
		_, err := g.operator().Found(g.ctx, g.authorityFolder(), g.addresses, 5*stream.DeliveryDeadline, refuse)
		if fmt.Sprint(err) != "no consent for [added-1 added-2]" {
			t.Errorf("it came to %v", err)
		}
	})
}

// Each core takes its bootstrap record while the others are down, and its disk is copied then.
func TestCopiesOfPledgesDoNotServeTwoHistoriesInOneEpoch(t *testing.T) {
	for _, restored := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("restored ", restored), func(t *testing.T) {
			c := newCluster(t, 3)
			c.submit(c.dial(), 1, 10)
			backup := c.backUp()
			c.stop(0, 1, 2)
			var offers []record.Offer
			for i, disk := range c.disks {
				if restored {
					c.draftFrom(backup, i)
				} else {
					disk.Replace(dataDir, nil)
					c.must(store.Format(disk, dataDir, store.Identity{Cluster: c.authority.Cluster(), Core: record.Core(i), Cores: 3}))
				}
				c.start(i)
				offers = append(offers, c.cores[i].Offer())
				c.stop(i)
			}
			bootstrap, err := c.authority.Bootstrap(offers...)
			c.must(err)
			var copies []faultfs.Snapshot
			for i, disk := range c.disks {
				c.start(i)
				c.must(c.cores[i].Pledge(bootstrap))
				time.Sleep(stream.DeliveryDeadline)
				c.stop(i)
				copies = append(copies, disk.Snapshot(dataDir))
			}
			for i := range c.cores {
				c.start(i)
			}
			serve := func(text string) tidewater.Command {
				c.blackout(copies...)
				index, err := c.dial().Submit(c.ctx, []byte(text))
				c.must(err)
				command, err := c.first(c.subscriber(c.addresses...).Reader, tidewater.From(index))
				c.must(err)
				return command
			}
			if lost, other := serve("lost"), serve("other"); lost.Epoch == other.Epoch {
				t.Errorf("in epoch %d, index %d is %q and index %d is %q", lost.Epoch, lost.Index, lost.Data, other.Index, other.Data)
			}
		})
	}
}

func TestCoresThatNeverHearOfARestoreDoNotGoOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.stop(0, 1, 2)
		g.moveAway(0) // or a client would learn of the restore, and pass that on
		g.startFounder(g.restored)
		g.awaitReady(0)
		g.stop(0)
		var failure error
		if !g.startBothAdded() {
			failure = errors.New("a core of the undone history is ready")
		}
		knownbug.Always(t, "Cores that never hear of a restore go on with the old history", "a core of the undone history is ready", failure)
	})
}

// moveAway gives a core that is down an address that nobody knows.
func (c *cluster) moveAway(i int) {
	listener, err := c.net.Listen("127.251.0.1:0")
	c.must(err)
	c.addresses = slices.Clone(c.addresses)
	c.addresses[i] = listener.Addr().String()
	c.must(listener.Close())
}

func TestFoundFailsIfAllCoresAreEmpty(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := grown{cluster: newCluster(t, 1)}
		g.stop(0)
		g.startFounder(emptied)
		_, err := g.operator().Found(g.ctx, g.authorityFolder(), g.addresses, stream.DeliveryDeadline, refuse)
		if err == nil || !strings.Contains(err.Error(), "none serves") {
			t.Errorf("got %v", err)
		}
	})
}
