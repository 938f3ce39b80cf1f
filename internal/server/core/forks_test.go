package core_test

// Readers whose epoch the cluster has never heard of.

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// firstIndexFunc returns the index of the first command from a position.
type firstIndexFunc func(tidewater.Position) (uint64, error)

// waysToRead has each kind of reader, at a new depot and at the first core.
func (c *cluster) waysToRead() map[string]firstIndexFunc {
	depot := c.startDepot("depot", "")
	inGo := func(reader tidewater.Reader) firstIndexFunc {
		return func(at tidewater.Position) (uint64, error) {
			command, err := c.first(reader, at)
			return command.Index, err
		}
	}
	return map[string]firstIndexFunc{
		"embedded": inGo(depot.Reader), "at a depot": inGo(c.subscriber(depot.Addr()).Reader), "at a core": inGo(c.subscriber(c.addresses[0]).Reader),
		"JSON": c.readByJSON(depot),
	}
}

func (c *cluster) readByJSON(depot *tidewater.Receiver) firstIndexFunc {
	caller := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "ada"), c.net, identity.Receiver)
	service := tidewaterv1connect.NewSubscribeServiceClient(caller, "https://"+depot.Addr(), connect.WithProtoJSON())
	return func(at tidewater.Position) (uint64, error) {
		for {
			page, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: at.Index, Epoch: at.Epoch, Proof: at.Proof}))
			if err != nil {
				return 0, errors.Join(subscribe.FinalError(err, subscribe.Position(at)), err)
			}
			if commands := page.Msg.GetCommands(); len(commands) > 0 {
				return commands[0].GetIndex(), nil
			}
		}
	}
}

// restoreAndGoOn restores a cluster of one core, and commits some commands.
func (c *cluster) restoreAndGoOn(backup faultfs.Snapshot) {
	c.stop(0)
	c.restore(backup, 0)
	c.completeRestore() // or else the retention waits for that
	c.awaitReady(0)
	for range 5 {
		_, err := c.dial().Submit(c.ctx, []byte("new"))
		c.must(err)
	}
}

func TestAReaderOfBlackoutsAfterTheBackupUndoesOnlyWhatThatLacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		c.advance()
		backup := c.backUp()
		var at tidewater.Position
		for range 3 {
			c.blackout()
			at = c.advance()
		}
		c.restoreAndGoOn(backup)
		for name, read := range c.waysToRead() {
			_, err := read(at)
			undo, told := errors.AsType[*tidewater.EpochError](err)
			if !told || undo.FirstIndex != 3 {
				t.Fatalf("%s: got %v", name, err)
			}
			for _, proof := range []string{undo.KeptProof(), ""} {
				if index, err := read(tidewater.Position{Index: 3, Epoch: undo.KeptEpoch(), Proof: proof}); index != 3 {
					t.Errorf("%s: after the undo, with the proof %q: %v", name, proof, err)
				}
			}
			_, err = read(tidewater.Position{Index: at.Index, Epoch: at.Epoch})
			if !errors.As(err, new(*tidewater.UnknownHistoryError)) || errors.As(err, new(*tidewater.EpochError)) {
				t.Errorf("%s: without a proof: %v", name, err)
			}
		}
	})
}

func TestAReaderFromATimeAfterABlackoutUndoesOnlyWhatTheBackupLacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		backup := c.backUp()
		c.blackout()
		before := c.advance()
		time.Sleep(time.Second)
		c.advance()
		reader := c.subscriber(c.addresses[0]).Reader
		last, err := c.first(reader, before)
		c.must(err)
		at, err := reader.Locate(c.ctx, last.Time)
		c.must(err)
		c.restoreAndGoOn(backup)
		for name, read := range c.waysToRead() {
			_, err := read(at)
			if undo, told := errors.AsType[*tidewater.EpochError](err); !told || undo.FirstIndex != 2 {
				t.Errorf("%s: a reader from %+v got %v", name, at, err)
			}
		}
	})
}

func TestAReaderFromAReadIndexGoesOnWhenALaterCopyIsPutBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.advance()
		early := c.disks[0].Snapshot(dataDir)
		c.advance()
		late := c.disks[0].Snapshot(dataDir)
		c.blackout(early)
		at, err := c.dial().ReadIndex(c.ctx)
		c.must(err)
		c.blackout(late) // The block at the read index is older than the read index.
		for name, read := range c.waysToRead() {
			if index, err := read(at); index != 2 {
				t.Errorf("%s: got index %d and %v", name, index, err)
			}
		}
	})
}

func TestADepotVouchesForWhatItGaveAReaderThatStoresNoProof(t *testing.T) {
	t.Parallel()
	virtual.Run(t, "the same command under a new epoch", func(t *testing.T) {
		c := newCluster(t, 3)
		depot := c.startDepot("depot", "")
		c.submit(c.dial(), 1, 1)
		c.awaitCommand(depot, 1)
		stored, _ := c.rename()
		c.submitApart(c.dial(), 1)
		c.awaitCommand(depot, stored.Index)
		if index, err := c.readByJSON(depot)(tidewater.Position{Index: stored.Index, Epoch: stored.Epoch}); index != stored.Index {
			t.Errorf("got index %d and %v", index, err)
		}
	})
	virtual.Run(t, "another command", func(t *testing.T) {
		c := newCluster(t, 1)
		depot := c.startDepot("depot", "")
		c.advance()
		backup := c.backUp()
		stored := c.advance()
		c.awaitCommand(depot, stored.Index-1)
		c.restoreAndGoOn(backup)
		c.awaitEpoch(depot, c.cores[0].Status().GetEpoch())
		c.awaitCommand(depot, stored.Index)
		_, err := c.readByJSON(depot)(tidewater.Position{Index: stored.Index, Epoch: stored.Epoch})
		if undo, told := errors.AsType[*tidewater.EpochError](err); !told || undo.FirstIndex != 2 {
			t.Errorf("got %v", err)
		}
	})
}

func (c *cluster) awaitCommand(depot *tidewater.Receiver, index uint64) {
	_, err := c.first(depot.Reader, tidewater.From(index))
	c.must(err)
}
