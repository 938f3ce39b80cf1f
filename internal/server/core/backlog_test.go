package core_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/paxos"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/archive/remote"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/storage/vfs/faultfs"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/tune/agree"
)

// thinToThird carries 1 MB a second on each connection to the third core.
type thinToThird struct{ transport.Network }

func (n thinToThird) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || !strings.Contains(address, ".3:") {
		return conn, err
	}
	return holdUp(conn, 32, func(bytes int) { time.Sleep(time.Duration(bytes) * time.Microsecond) }), nil
}

// withBacklog returns three cores, of which the third is just back, and has missed what happens meanwhile and some megabytes after that.
func withBacklog(t *testing.T, policy paxos.Policy, megabytes int, meanwhile func(*cluster)) *cluster {
	t.Cleanup(func() { time.Sleep(time.Second) }) // The lines empty.
	c := newClusterOn(t, 3, func(int) transport.Network { return thinToThird{virtual.Network(t)} })
	client := c.dial()
	c.submit(client, 1, 1)
	c.awaitStored(2)
	c.stop(2)
	meanwhile(c)
	c.submit(client, 20*megabytes, 50_000)
	time.Sleep(stream.Promise / 2)
	config := c.config(2)
	config.Node.Listen, config.Policy = c.addresses[2], policy
	var err error
	c.cores[2], err = core.Start(c.ctx, config)
	c.must(err)
	return c
}

// hasty skips every backlog that it may.
type hasty struct{ *agree.Tuner }

func (h hasty) Plan(v *paxos.View) paxos.Plan {
	plan := h.Tuner.Plan(v)
	plan.Skip = true
	return plan
}

func nothing(*cluster) {}

// withSkip stops the first core of withBacklog, and requires a commit in time. The third fills no hole until fill is called.
func withSkip(t *testing.T, meanwhile func(*cluster)) (c *cluster, fill func()) {
	c = withBacklog(t, hasty{agree.New()}, 10, meanwhile)
	c.failWrites(2, ".fill")
	client := c.dial()
	time.Sleep(stream.Promise / 4)
	c.stop(0)
	began := time.Now()
	c.submit(client, 1, 1)
	if took := time.Since(began); took > stream.Promise {
		t.Fatalf("the commit took %v", took)
	}
	c.awaitWarning(2, "skipped")
	return c, func() { c.disks[2].SetHook(nil) }
}

func (c *cluster) failWrites(i int, suffix string) {
	c.disks[i].SetHook(func(op faultfs.Op, name string) error {
		if op == faultfs.OpWrite && strings.Contains(name, suffix) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestCommitsDoNotWaitForTheBacklogOfACoreThatTheyNeed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, fill := withSkip(t, nothing)
		c.never(2, "speaks of damage", func(s *v1.NodeStatus) bool { return warns(s, "damaged") })
		for _, i := range []int{2, 1} {
			c.stop(i)
			c.start(i)
			c.submit(c.dial(), 1, 1)
			time.Sleep(stream.Promise)
		}
		for c.leader() != 2 { // A core that stops hands over.
			c.stop(1)
			c.start(1)
			time.Sleep(stream.Promise)
		}
		c.submit(c.dial(), 1, 1)
		fill()
		c.check(2, 1)
	})
}

func TestASkippedBacklogIsNeitherLostNorLeftOutInSilence(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, fill := withSkip(t, nothing)
		c.stop(1)
		copied := faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
		copied.Replace(dataDir, c.disks[2].Snapshot(dataDir))
		_, backupErr := restoretest.Backup(copied, dataDir, "/backup")
		_, restoreErr := restoretest.Restore(copied, dataDir, "/restored", store.Identity{Cluster: c.authority.Cluster(), Cores: 3})
		exportErr := store.Export(copied, dataDir, 1, func(stream.Epoch, stream.Block) error { return nil })
		for what, err := range map[string]error{"backup": backupErr, "restore": restoreErr, "export": exportErr} {
			if !errors.Is(err, store.ErrDamaged) {
				t.Errorf("its %s got %v", what, err)
			}
		}

		patience, cancel := context.WithTimeout(c.ctx, 8*stream.Promise) // The others are given up for silent in that time.
		defer cancel()
		for _, err := range c.subscriber(c.addresses[2]).Subscribe(patience, tidewater.From(1)) {
			if err != nil && patience.Err() == nil {
				t.Fatalf("while the cores that have the backlog are down, a reader got %v", err)
			}
		}
		fill()
		c.start(1)
		c.check(2, 1)
	})
}

func TestWhatWasDecidedInASkippedBacklogStands(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var first *v1.SubmitResponse
		submit := func(c *cluster, i int) *v1.SubmitResponse {
			client := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "client"), c.net, identity.Core)
			request := &v1.SubmitRequest{Data: []byte("once"), Client: first.GetClient(), Seq: first.GetSeq()}
			answer, err := tidewaterv1connect.NewSubmitServiceClient(client, "https://"+c.addresses[i]).Submit(c.ctx, connect.NewRequest(request))
			c.must(err)
			return answer.Msg
		}
		c, fill := withSkip(t, func(c *cluster) {
			client := c.dial()
			c.submit(client, 80, 50_000)
			first = submit(c, 1)
			c.committed[first.GetIndex()] = "once"
			c.publish(client, first.GetIndex(), []byte("state"))
			c.must(c.cores[0].Decide(c.ctx, facts.Trim{Before: 70}))
		})
		c.awaitSnapshotFile(2, first.GetIndex())
		time.Sleep(stream.Promise) // It takes submits by then.
		time.AfterFunc(20*stream.Promise, fill)
		if again := submit(c, 2); again.GetIndex() != first.GetIndex() {
			t.Errorf("a repeat of command %d got the index %d", first.GetIndex(), again.GetIndex())
		}
		c.awaitOldest(2, max(c.cores[1].Status().GetOldestIndex(), 2))
		c.check(2, 70)
	})
}

func TestACoreThatIsRemovedWhileItRefillsSaysSo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := withBacklog(t, agree.New(), 10, func(c *cluster) { c.disks[2].Replace(dataDir, nil) })
		changer, err := c.operator().NewChanger(c.ctx, c.addresses[:2])
		c.must(err)
		c.must(changer.Remove(c.ctx, c.authorityFolder(), "core-3", false))
		if c.cores[2].Status().GetAgreement().GetVoting() {
			t.Fatal("it had refilled before")
		}
		c.await(2, "it says that it is removed", func(s *v1.NodeStatus) bool {
			return strings.Contains(s.GetWaitingFor(), "removed") || strings.Contains(s.GetWaitingFor(), "revoked")
		})
	})
}

func TestAPublicationWaitsForACoreThatIsCatchingUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := withBacklog(t, agree.New(), 40, nothing)
		c.failWrites(1, ".snapshot")
		p := publish.Publisher{Credentials: c.authority.Credentials(identity.Client, "publisher"), Cores: c.addresses[:1], Network: c.net}
		once := io.MultiReader(strings.NewReader("state")) // as from a pipe, so the publisher cannot try again
		_, err := p.Publish(c.ctx, "", subscribe.Position(c.after(1)), once)
		c.must(err)
		c.awaitSnapshotFile(2, 1)
	})
}

func TestAnArchiveGivesUpNoSkippedCommand(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, fill := withSkip(t, nothing)
		source := remote.New(c.ctx, c.authority.Credentials(identity.Operator, "archiver"), onlyToThird{c.net}, c.addresses[2:])
		writer := archive.Writer{Store: new(archivetest.Store), Source: source, Patience: time.Minute}
		writer.AcceptGap = func(gap archive.Gap, why *archive.LackError) error {
			t.Errorf("it gives up %+v, since %v", gap, why)
			return nil
		}
		time.AfterFunc(2*stream.Promise, fill)
		_, err := writer.Once(c.ctx)
		c.must(err)
	})
}

type onlyToThird struct{ transport.Network }

func (n onlyToThird) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !strings.Contains(address, ".3:") {
		return nil, syscall.EHOSTUNREACH
	}
	return n.Network.Dial(ctx, address)
}
