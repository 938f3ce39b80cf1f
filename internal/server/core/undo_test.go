package core_test

// Positions whose commands the cluster still has, although a restore or a crash has come between.

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// amidBlock returns a command that has another after it in its block.
func (c *cluster) amidBlock() (before tidewater.Command) {
	c.submit(c.dial(), 100, 1)
	for command, err := range c.subscriber(c.addresses[0]).Subscribe(c.ctx, tidewater.Position{}) {
		if c.must(err); command.Proof == before.Proof {
			break
		}
		before = command
	}
	return before
}

func TestASnapshotIsTakenWhereARestoreHasCutItsBlock(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		last := c.amidBlock()
		c.backUp()
		c.stop(0)
		c.disks[0].Replace(dataDir, nil)
		id := store.Identity{Cluster: c.authority.Cluster(), Cores: 1}
		_, err := restoretest.Run(restore.Restore{
			Cluster: id.Cluster, FS: c.disks[0], Dir: dataDir, ID: id, Consent: restore.Refuse, Until: restore.Until{Index: last.Index},
		}, "/backup")
		c.must(err)
		c.founding = true
		c.start(0)
		c.awaitReady(0)

		published, err := c.dial().PublishSnapshot(c.ctx, last.Next(), strings.NewReader("state"))
		c.must(err)
		_, err = c.dial().Submit(c.ctx, []byte("new"))
		c.must(err)
		c.wantLeap(c.addresses[0], tidewater.Position{}, published.Next())

		cutOff := tidewater.Position{Index: last.Index + 2, Epoch: last.Epoch, Proof: last.Proof}
		_, err = c.dial().PublishSnapshot(c.ctx, cutOff, strings.NewReader("undone"))
		if undo, told := errors.AsType[*tidewater.EpochError](err); !told || undo.FirstIndex != last.Index+1 {
			t.Errorf("a snapshot of the command after the cut gave %v", err)
		}
	})
}

func TestARestoreToBeforeFinalizeTakesNoLeadOfFormat7(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format6)
		c.submitApart(c.dial(), 2)
		c.must(c.cores[0].Decide(c.ctx, metadata.Finalize{Format: stream.Format7}))
		c.submitApart(c.dial(), 1)
		c.restoreAndGoOn(c.backUp())
		c.backUp()
		id := store.Identity{Cluster: c.authority.Cluster(), Cores: 1}
		report, err := restoretest.Run(restore.Restore{
			Cluster: id.Cluster, FS: c.disks[0], Dir: "/back", ID: id, Consent: restore.Refuse, Until: restore.Until{Index: 1},
		}, "/backup")
		c.must(err)
		if lead := report.Bootstrap.ClientLead(); lead >= 1<<52 {
			t.Errorf("the draft has the lead %d", lead)
		}
	})
}

func TestAnUndoOfLeaseTimeKeepsTheProofForASecondRestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		early := c.backUp()
		c.blackout()
		at := c.advance()
		late := c.backUp()
		time.Sleep(time.Minute)

		var undo *tidewater.EpochError
		restored := false
		for _, err := range c.subscriber(c.addresses[0]).SubscribeUpdates(c.ctx, at) {
			if !errors.As(err, &undo) {
				c.must(err)
			}
			if !restored {
				c.restoreAndGoOn(late)
				restored = true
			}
		}
		if undo.FirstIndex != at.Index {
			t.Fatalf("the reader at %+v got %v", at, undo)
		}
		c.restoreAndGoOn(early)
		for name, read := range c.waysToRead() {
			_, err := read(tidewater.Position{Index: undo.FirstIndex, Epoch: undo.KeptEpoch(), Proof: undo.KeptProof()})
			if second, told := errors.AsType[*tidewater.EpochError](err); !told || second.FirstIndex != 2 {
				t.Errorf("%s: got %v", name, err)
			}
		}
	})
}

func TestNoCommandThatComesBackUnderANewEpochIsCalledUndone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.advance()
		stored, _ := c.rename()
		c.submitApart(c.dial(), 1)
		reader := c.subscriber(c.addresses[0]).Reader
		_, err := c.first(reader, stored)
		c.must(err) // so the cluster has the very same commands

		var needless error
		for name, read := range c.waysToRead() {
			_, err = read(tidewater.Position{Index: stored.Index, Epoch: stored.Epoch})
			undo, told := errors.AsType[*tidewater.EpochError](err)
			switch {
			case told && undo.FirstIndex == stored.Index-1 && !undo.Gone && strings.Contains(err.Error(), "cannot tell"):
				needless = fmt.Errorf("%s, without a proof: %w", name, err)
			case err != nil && !errors.As(err, new(*tidewater.UnknownHistoryError)):
				t.Errorf("%s, without a proof: %v", name, err)
			}
		}
		knownbug.Limit(t, needless)
	})
}

func TestNoReadIndexOfCommandsThatComeBackUnderANewEpochIsCalledUndone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.advance()
		var at tidewater.Position
		c.rename(func() {
			var err error
			at, err = c.dial().ReadIndex(c.ctx)
			c.must(err)
		})
		c.submitApart(c.dial(), 1)
		_, err := c.first(c.subscriber(c.addresses[0]).Reader, at)
		c.must(err)
	})
}

func TestAwaitSaysThatACommandIsGoneWhichARestoreHasUndone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		backup := c.backUp()
		at := c.advance()
		c.restoreAndGoOn(backup)
		_, err := c.dial().Await(c.ctx, tidewater.Arrival{Index: at.Index - 1, Epoch: at.Epoch, Name: "dispatch"})
		if undo, told := errors.AsType[*tidewater.EpochError](err); !told || !undo.Gone || strings.Contains(err.Error(), "cannot tell") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAwaitCallsNoCommandUndoneThatComesBackUnderANewEpoch(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.advance()
		stored, _ := c.rename()
		c.submitApart(c.dial(), 1)
		_, err := c.dial().Await(c.ctx, tidewater.Arrival{Index: stored.Index - 1, Epoch: stored.Epoch, Name: "dispatch"})
		if !errors.As(err, new(*tidewater.UnknownHistoryError)) {
			t.Errorf("got %v", err)
		}
	})
}
