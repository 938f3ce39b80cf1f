package core_test

// Programs that follow the manual of v0.4.0.

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/replica"
)

func TestNoUndoneStateIsPastAReadIndexInItsEpoch(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		copied := c.disks[0].Snapshot(dataDir)
		undone := c.advance()
		c.blackout(copied)
		depot := c.startDepot("depot", "")
		caller := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
		overJSON := func(ctx context.Context) (tidewater.Position, error) {
			answer, err := tidewaterv1connect.NewIndexServiceClient(caller, "https://"+depot.Addr(), connect.WithProtoJSON()).
				ReadIndex(ctx, connect.NewRequest(&v1.ReadIndexRequest{}))
			c.must(err)
			return tidewater.Position{Index: answer.Msg.GetIndex() + 1, Epoch: answer.Msg.GetEpoch()}, nil
		}
		for name, read := range map[string]func(context.Context) (tidewater.Position, error){
			"client": c.dial().ReadIndex, "receiver": depot.ReadIndex, "subscriber": c.subscriber(depot.Addr()).ReadIndex, "JSON": overJSON,
		} {
			goal, err := read(c.ctx)
			if c.must(err); undone.Index >= goal.Index && undone.Epoch == goal.Epoch {
				t.Errorf("%s: the undone state at %+v passes for the read index %+v", name, undone, goal)
			}
		}
	})
}

func TestAReadIndexIsAPositionAfterABlackout(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		c.blackout()
		client, depot := c.dial(), c.startDepot("depot", "")
		present, err := client.ReadIndex(c.ctx)
		c.must(err)
		r, err := replica.Start(new(lastCommand), replica.Config{Source: depot, From: present})
		c.must(err)
		defer r.Close()
		c.must(r.Sync(c.ctx))
		c.startDispatcher(depot.Reader)
		c.publishAt(present)
		c.wantAwait(client, tidewater.Arrival{Index: 1, Epoch: present.Epoch, Name: "dispatch", Timeout: enrolment}, "yes at 1")
		c.advance()
		c.blackout()
		for _, reader := range []tidewater.Reader{depot.Reader, c.subscriber(depot.Addr()).Reader, c.subscriber(c.addresses[0]).Reader} {
			if next, err := c.first(reader, present); err != nil || next.Index != 2 {
				t.Errorf("a reader from %+v gets index %d and %v", present, next.Index, err)
			}
		}
	})
}

func TestAReaderFromAReadIndexUndoesOnlyWhatIsUndone(t *testing.T) {
	restore := func(c *cluster, backup faultfs.Snapshot) {
		c.stop(0)
		c.restore(backup, 0)
		c.awaitReady(0)
	}
	rollBack := func(c *cluster, folder faultfs.Snapshot) { c.blackout(folder) }
	folder := func(c *cluster) faultfs.Snapshot { return c.disks[0].Snapshot(dataDir) }
	for name, scene := range map[string]struct {
		copy   func(*cluster) faultfs.Snapshot
		fail   func(*cluster, faultfs.Snapshot)
		undoes bool
	}{
		"another blackout":          {folder, func(c *cluster, _ faultfs.Snapshot) { c.blackout() }, false},
		"a restore of all commands": {(*cluster).backUp, restore, false},
		"a restore of some":         {(*cluster).backUp, restore, true},
		"a rollback of no command":  {folder, rollBack, false},
		"a rollback of one":         {folder, rollBack, true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.advance()
			copied := scene.copy(c)
			if scene.undoes {
				c.advance()
			}
			time.Sleep(time.Second)
			c.blackout()
			at, err := c.dial().ReadIndex(c.ctx)
			c.must(err)
			scene.fail(c, copied)
			if now, err := c.dial().ReadIndex(c.ctx); err != nil || scene.undoes && now.Epoch == at.Epoch {
				t.Errorf("the undone state at %+v passes for the read index %+v: %v", at, now, err)
			}
			_, err = c.dial().Submit(c.ctx, []byte("new"))
			c.must(err)
			depot := c.startDepot("depot", "")
			for _, reader := range []tidewater.Reader{depot.Reader, c.subscriber(depot.Addr()).Reader, c.subscriber(c.addresses[0]).Reader} {
				next, err := c.first(reader, at)
				undo, told := errors.AsType[*tidewater.EpochError](err)
				if scene.undoes && (!told || undo.FirstIndex != 2) || !scene.undoes && (err != nil || next.Index != 2) {
					t.Errorf("a reader from %+v gets index %d and %v", at, next.Index, err)
				}
			}
		})
	}
}

func TestAReaderWithEveryCommandHasTheEpochOfAReadIndexAfterABlackout(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		at := c.advance()
		c.blackout()
		goal, err := c.dial().ReadIndex(c.ctx)
		if c.must(err); goal.Index != at.Index {
			t.Fatalf("the reader is at %+v, and lacks a command before the read index %+v", at, goal)
		}
		if goal.Epoch != at.Epoch {
			err = fmt.Errorf("the reader is at %+v, and the read index is %+v", at, goal)
		}
		knownbug.Always(t, "After a blackout, a current read that compares only epochs waits for a command",
			"the reader is at *, and the read index is *", err)
	})
}

func TestAnIdlePageTellsTheEpochOfAReadIndexAndLeavesTheCallerItsOwn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		at := c.advance()
		c.blackout()
		goal, err := c.dial().ReadIndex(c.ctx)
		c.must(err)
		caller := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Core)
		service := tidewaterv1connect.NewSubscribeServiceClient(caller, "https://"+c.addresses[0])
		for _, proof := range []string{at.Proof, ""} {
			page, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: at.Index, Epoch: at.Epoch, Proof: proof}))
			if c.must(err); page.Msg.GetEpoch() != at.Epoch || page.Msg.GetCurrentEpoch() != goal.Epoch {
				t.Errorf("from %+v the page is %v, and the read index %+v", at, page.Msg, goal)
			}
		}
	})
}

func TestAReaderThatAnswersAnUndoWithFromMixesNoHistories(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		early := c.backUp()
		c.advance()
		late := c.backUp()
		at := c.advance()
		first := func(from tidewater.Position) error {
			_, err := c.first(c.subscriber(c.addresses[0]).Reader, from)
			return err
		}
		for i, backup := range []faultfs.Snapshot{late, early} {
			c.stop(0)
			c.restore(backup, 0)
			c.awaitReady(0)
			for range 3 {
				_, err := c.dial().Submit(c.ctx, []byte("new"))
				c.must(err)
			}
			for reader := range 2 {
				err := first(at)
				if undo, told := errors.AsType[*tidewater.EpochError](err); !told || undo.FirstIndex != uint64(3-i) {
					t.Fatalf("after restore %d, reader %d gets %v", i+1, reader, err)
				}
			}
			at = tidewater.From(uint64(3 - i))
			c.must(first(at)) // It does not apply that command.
		}
		c.must(first(tidewater.From(3))) // Both have been told, so this is a new reader.
	})
}
