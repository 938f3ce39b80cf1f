package core_test

import (
	"context"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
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
func withBacklog(t *testing.T, megabytes int, meanwhile func(*cluster)) *cluster {
	t.Cleanup(func() { time.Sleep(time.Second) }) // The lines empty.
	c := newClusterOn(t, 3, func(int) transport.Network { return thinToThird{virtual.Network(t)} })
	client := c.dial()
	c.submit(client, 1, 1)
	c.awaitStored(2)
	c.stop(2)
	meanwhile(c)
	c.submit(client, 20*megabytes, 50_000)
	time.Sleep(stream.DeliveryDeadline / 2)
	c.start(2)
	return c
}

func nothing(*cluster) {}

// withHole returns three cores. The third has lost the commands that before has committed, and fills no hole until fill is called.
func withHole(t *testing.T, before func(*cluster)) (c *cluster, fill func()) {
	c = newCluster(t, 3)
	before(c)
	c.awaitStored(2)
	c.restartAll()
	c.must(c.cores[2].Checkpoint(c.ctx))
	c.stop(2)
	c.deleteFiles(2, isFirstSegment)
	c.failWrites(2, ".fill")
	c.start(2)
	c.awaitWarning(2, "damaged")
	c.awaitReady(2)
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

func TestARepeatWaitsForABlockThatAnotherCoreHas(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var first *v1.SubmitResponse
		submit := func(c *cluster, i int) *v1.SubmitResponse {
			client := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Client, "client"), c.net, identity.Core)
			request := &v1.SubmitRequest{Data: []byte("once"), Client: first.GetClient(), Seq: first.GetSeq()}
			answer, err := tidewaterv1connect.NewSubmitServiceClient(client, "https://"+c.addresses[i]).Submit(c.ctx, connect.NewRequest(request))
			c.must(err)
			return answer.Msg
		}
		c, fill := withHole(t, func(c *cluster) { first = submit(c, 1) })
		time.AfterFunc(20*stream.DeliveryDeadline, fill)
		if again := submit(c, 2); again.GetIndex() != first.GetIndex() {
			t.Errorf("a repeat of command %d got the index %d", first.GetIndex(), again.GetIndex())
		}
	})
}

func TestACoreThatIsRemovedWhileItRefillsSaysSo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := withBacklog(t, 10, func(c *cluster) { c.disks[2].Replace(dataDir, nil) })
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

func TestACoreIsNotCountedAsVotingWhileItCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := withBacklog(t, 40, nothing)
		votes := func(s *v1.NodeStatus) bool { return health.Votes(s.GetAgreement()) }
		time.Sleep(stream.DeliveryDeadline / 2)
		if votes(c.cores[2].Status()) {
			t.Error("it counts while the others commit")
		}
		last := c.cores[0].Status().GetLastIndex()
		c.stop(1)
		c.await(2, "it is level", func(s *v1.NodeStatus) bool {
			if s.GetLastIndex() < last && (votes(s) || isReady(s)) {
				t.Fatalf("at index %d of %d it votes (%v), or is ready (%v)", s.GetLastIndex(), last, votes(s), isReady(s))
			}
			return s.GetLastIndex() >= last
		})
		c.await(2, "it votes", votes)
	})
}

func TestNothingHoldsBackTheBacklogOfACoreThatCommitsWaitFor(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.submit(client, 1, 1)
		c.awaitStored(2)
		c.stop(2)
		c.submit(client, 400, 50_000)
		time.Sleep(stream.DeliveryDeadline / 2)
		c.stop(1)
		c.stop(0) // It would else send slots from its memory, which no limit holds back.
		c.start(0)
		c.start(2)
		began := time.Now()
		if c.submit(c.dial(), 1, 1); time.Since(began) > stream.DeliveryDeadline {
			t.Errorf("on a wide link, 20 MB held up a commit for %v", time.Since(began))
		}
	})
}

func TestACoreThatCommitsWaitForHoldsBackNoSnapshotOnAnotherLine(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		state := dispatch.Noise(1, 10_000_000)
		c := withBacklog(t, 40, func(c *cluster) { c.publish(c.dial(), 1, state) })
		c.stop(1)
		time.Sleep(stream.DeliveryDeadline)
		began := time.Now()
		if c.wantSnapshot(c.addresses[0], 1, state); time.Since(began) > stream.DeliveryDeadline {
			t.Errorf("on a wide link, 10 MB took %v", time.Since(began))
		}
		if c.cores[2].Status().GetLastIndex() == c.cores[0].Status().GetLastIndex() {
			t.Error("the core had caught up before")
		}
	})
}

func TestAPublicationWaitsForACoreThatIsCatchingUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := withBacklog(t, 40, nothing)
		c.failWrites(1, ".snapshot")
		p := publish.Publisher{Credentials: c.authority.Credentials(identity.Client, "publisher"), Cores: c.addresses[:1], Network: c.net}
		once := io.MultiReader(strings.NewReader("state")) // as from a pipe, so the publisher cannot try again
		_, err := p.Publish(c.ctx, "", subscribe.Position(c.after(1)), once)
		c.must(err)
		c.awaitSnapshotFile(2, 1)
	})
}

func TestAnArchiveGivesUpNoCommandThatAnotherCoreHas(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, fill := withHole(t, func(c *cluster) { c.submitApart(c.dial(), 3) })
		source := remote.New(c.ctx, c.authority.Credentials(identity.Operator, "archiver"), onlyToThird{c.net}, c.addresses[2:])
		writer := archive.Writer{Store: new(archivetest.Store), Source: source, Patience: time.Minute}
		writer.AcceptGap = func(gap archive.Gap, why *archive.LackError) error {
			t.Errorf("it gives up %+v, since %v", gap, why)
			return nil
		}
		time.AfterFunc(2*stream.DeliveryDeadline, fill)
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
