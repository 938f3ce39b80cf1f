package core_test

// A blackout that also costs the disk with the deciding vote.

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func (c *cluster) first(from tidewater.Reader, at tidewater.Position) (tidewater.Command, error) {
	for command, err := range from.Subscribe(c.ctx, at) {
		return command, err
	}
	return tidewater.Command{}, errors.New("the subscription ended without an error")
}

// rename has two cores of three commit a command. A blackout then costs the first its disk, and
// comes before the second has synced the block. It returns the position after the command, and the lost disk.
func (c *cluster) rename(justBefore ...func()) (stored tidewater.Position, lost faultfs.Snapshot) {
	c.t.Helper()
	c.stop(1, 2)
	var (
		mu     sync.Mutex
		copies []faultfs.Snapshot // one for each sync
	)
	disk, config := c.disks[1], c.config(1)
	config.FS = hookedDisk{disk, func() {
		mu.Lock()
		defer mu.Unlock()
		copies = append(copies, disk.Snapshot(dataDir))
	}}
	var err error
	c.cores[1], err = core.Start(c.ctx, config)
	c.must(err)
	c.submit(c.dial(), 1, 1)
	last, err := c.first(c.subscriber(c.addresses[0]).Reader, tidewater.From(uint64(len(c.committed))))
	c.must(err)
	c.backUp()
	for _, step := range justBefore {
		step()
	}
	c.stop(0, 1)
	lost = c.disks[0].Snapshot(dataDir)
	for _, files := range slices.Backward(copies) {
		disk.Replace(dataDir, files)
		disk.Replace("/backup", nil)
		report, err := restoretest.Backup(disk, dataDir, "/backup")
		if c.must(err); report.Last.NextIndex() <= last.Index {
			break
		}
	}
	c.disks[0].Replace(dataDir, nil)
	for i := range c.cores {
		c.disks[i].PowerCut()
		c.start(i)
	}
	for i := range c.cores {
		c.awaitReady(i)
	}
	return last.Next(), lost
}

func TestAStoredPositionOutlastsABlackoutThatCostsADisk(t *testing.T) {
	virtual.Test(t, testAStoredPositionOutlastsABlackoutThatCostsADisk)
}

func testAStoredPositionOutlastsABlackoutThatCostsADisk(t *testing.T) {
	c := newCluster(t, 3)
	stored, _ := c.rename()
	published, err := c.dial().PublishSnapshot(c.ctx, stored, strings.NewReader("state"))
	if c.must(err); c.proofIn(published.Next()).Proof != c.proofIn(stored).Proof || published.Epoch <= stored.Epoch {
		t.Errorf("the snapshot at %+v became %+v", stored, published)
	}
	c.awaitSnapshot(published.Index)
	c.submitApart(c.dial(), 2)

	bare := tidewater.Position{Index: stored.Index, Epoch: stored.Epoch}
	receiver := c.receiver()
	for name, from := range map[string]tidewater.Reader{
		"a core": c.subscriber(c.addresses[0]).Reader, "a receiver": c.subscriber(receiver.Addr()).Reader, "its own receiver": receiver.Reader,
	} {
		if got, err := c.first(from, stored); err != nil || got.Index != stored.Index {
			t.Errorf("%s gave %+v and the error %v", name, got, err)
		}
		if _, err := c.first(from, bare); !errors.As(err, new(*tidewater.EpochError)) {
			t.Errorf("%s gave a bare position the error %v", name, err)
		}
	}

	client := transport.HTTPClient(c.authority.Credentials(identity.Client, "reader"), c.net, identity.Core)
	defer client.CloseIdleConnections()
	for name, option := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "JSON": connect.WithProtoJSON()} {
		service := tidewaterv1connect.NewSubscribeServiceClient(client, "https://"+c.addresses[1], option)
		page, err := service.Read(c.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: stored.Index, Epoch: stored.Epoch, Proof: stored.Proof}))
		c.must(err)
		for _, command := range page.Msg.GetCommands() {
			want, err := c.first(receiver.Reader, tidewater.From(command.GetIndex()))
			if c.must(err); want.Proof == "" || want.Proof != cmp.Or(command.GetProof(), page.Msg.GetProof()) {
				t.Errorf("%s: the page %v lacks the proof of %+v", name, page.Msg, want)
			}
		}
		call, err := service.Subscribe(c.ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: stored.Index, Epoch: stored.Epoch, Proof: stored.Proof}))
		c.must(err)
		for call.Receive() && len(call.Msg().GetCommands()) == 0 {
		}
		if got := call.Msg(); call.Err() != nil || got.GetProof() != cmp.Or(page.Msg.GetCommands()[0].GetProof(), page.Msg.GetProof()) {
			t.Errorf("%s: Subscribe gave %v and the error %v", name, got, call.Err())
		}
		c.must(call.Close())
	}

	other := c.proofIn(published.Next())
	other.Trail++
	_, err = c.dial().PublishSnapshot(c.ctx, tidewater.Position{Index: stored.Index, Epoch: published.Epoch, Proof: other.Text()}, strings.NewReader("state"))
	if !errors.As(err, new(*tidewater.UnknownHistoryError)) {
		t.Errorf("a snapshot of other commands in the same epoch gave %v", err)
	}
	c.wantLeap(c.addresses[0], tidewater.Position{}, published.Next())
}

func (c *cluster) proofIn(at tidewater.Position) history.Proof {
	proof, err := history.Position(at).ReadProof()
	c.must(err)
	return proof
}

func TestACoreStopsIfItsLostDiskReturnsAfterARenaming(t *testing.T) {
	t.Parallel()
	for name, blackouts := range map[string]int{"at once": 0, "after another blackout": 1} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			stored, lost := c.rename()
			for range blackouts {
				c.advance()
				c.blackout()
			}
			c.advance()
			c.stop(0)
			c.disks[0].Replace(dataDir, lost)
			c.start(0)
			stopped := make(chan error, 1)
			go func() { stopped <- c.cores[0].Wait() }()
			for len(stopped) == 0 {
				if s := c.cores[0].Status(); s.GetAgreement().GetVoting() {
					theirs, _ := c.first(c.subscriber(c.addresses[1]).Reader, tidewater.From(stored.Index-1))
					own, _ := c.first(c.subscriber(c.addresses[0]).Reader, tidewater.From(stored.Index-1))
					t.Fatalf("it votes, and gives a command the epoch %d, where another core gives it %d", own.Epoch, theirs.Epoch)
				}
				c.must(c.ctx.Err())
				time.Sleep(time.Millisecond)
			}
			if err := <-stopped; err == nil || !strings.Contains(err.Error(), "empty its data folder") {
				t.Fatalf("it stopped with %v", err)
			}
			c.disks[0].Replace(dataDir, nil)
			c.start(0)
			c.advance()
			c.check(0, 1)
		})
	}
}

func TestStatusNamesTheCoreThatTheFirstLeaderAfterABlackoutLacks(t *testing.T) {
	virtual.Test(t, testStatusNamesTheCoreThatTheFirstLeaderAfterABlackoutLacks)
}

func testStatusNamesTheCoreThatTheFirstLeaderAfterABlackoutLacks(t *testing.T) {
	c := newCluster(t, 3)
	c.advance()
	c.stop(0, 1, 2)
	for i := range 3 { // as if they had stopped right after their recovery, with a proposal undecided
		id := store.Identity{Cluster: c.authority.Core(i).Cluster(), Core: record.Core(i), Cores: 3}
		log, state, err := store.Open(store.Config{FS: c.disks[i], Dir: dataDir, MarkDir: markDir, Identity: id})
		c.must(err)
		undecided := record.Accept{Slot: state.Last.LastSlot + 10, Ballot: state.Voter.Promised, Value: record.Value{Seal: true}}
		state.Voter.Branch = stream.DrawAbove(log.Epoch().Number, 1)
		c.must(errors.Join(log.Append([]record.Record{undecided, state.Voter}), log.Close()))
	}
	c.start(0)
	c.start(1)
	for i := range 2 {
		c.awaitWaiting(i, "the first leader after a blackout must hear from all cores; start or reconnect core-3. For one that cannot return, run 'tidewater cores declare-lost")
	}
	c.start(2)
	c.advance()
}
