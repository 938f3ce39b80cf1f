package relay_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

// retentive drops no piece for its age, however slowly a test runs.
type retentive struct{ *spread.Policy }

func (p retentive) Tune(v *gossip.View) gossip.Tuning {
	t := p.Policy.Tune(v)
	t.Retain = time.Hour
	return t
}

func TestAReceiverKeepsItsBlocksThroughPlainBlackouts(t *testing.T) {
	virtual.Test(t, testAReceiverKeepsItsBlocksThroughPlainBlackouts)
}

func testAReceiverKeepsItsBlocksThroughPlainBlackouts(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.commit(2, 5)
	r := f.receiverWith(tidewater.ReceiverConfig{Seeds: f.Addresses}, retentive{spread.New()})
	a := f.app(r, tidewater.From(1))
	a.readTo(10, 1)
	f.Blackout(2, 5)
	f.await("the empty block", func() bool { return r.Status().GetLastBlock() == 3 })
	f.Blackout(3, 7)
	f.commit(1, 5)
	a.readTo(15, 1)
	f.Stop()
	f.app(r, tidewater.From(1)).readTo(15, 1)
}

func TestReceiversLeaveABranchThatIsUndone(t *testing.T) {
	t.Parallel()
	// The cores draw by their clocks, so the branch that replaces number 5 may be below it.
	for _, branch := range []uint64{7, 3} {
		virtual.Run(t, fmt.Sprint(branch), func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(1, 5)
			f.Blackout(1, 5)
			f.epoch = 5
			f.commit(2, 5)
			receivers := []*tidewater.Receiver{f.receiver(), f.receiver(), f.receiver()}
			var undone []*app
			for _, r := range receivers {
				undone = append(undone, f.app(r, tidewater.From(6)))
				undone[len(undone)-1].readTo(15, 5)
			}

			f.Blackout(1, branch)
			f.last, f.epoch = 5, branch
			f.commit(4, 5)
			for i, r := range receivers {
				err := undone[i].failure()
				if e, ok := errors.AsType[*tidewater.UnknownHistoryError](err); !ok || e.Was != 5 { // These blocks have no proofs.
					t.Fatalf("got %v", err)
				}
				f.app(r, tidewater.Position{Index: 6, Epoch: 1}).readTo(f.last, branch)
			}
		})
	}
}

func TestANeighborThatLagsLeadsNobodyBackIntoAnUndoneBranch(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(1, 5)
		f.Blackout(1, 5)
		f.epoch = 5
		f.commit(2, 5)
		r := f.receiver()
		undone := f.app(r, tidewater.From(6))
		undone.readTo(15, 5)
		opener := stream.Header{Number: 2, FirstIndex: 6, LastClient: 1}
		lagging := stream.Tick{
			Epoch: stream.Epoch{Number: 1, FirstIndex: 1}, Branch: stream.Branch{}.Next(5, opener),
			Last: 4, NextIndex: 16, Stamp: uint64(time.Now().UnixNano()),
		}

		f.Blackout(1, 3)
		f.last, f.epoch = 5, 3
		f.commit(4, 5)
		_ = undone.failure()
		reader := f.app(r, tidewater.Position{Index: 6, Epoch: 1})
		reader.readTo(f.last, 3)

		conn, err := f.neighbor().Dial(f.ctx, r.Addr(), node.Gossip)
		if err != nil {
			t.Fatal(err)
		}
		core := f.Core(0)
		conn.Send(f.warrantFrame(core))
		conn.Send(relay.TickFrame(stream.SignTick(core.StreamSigner(), lagging)))
		for err == nil { // until the receiver hangs up
			_, err = conn.Receive(nil)
		}
		if epoch := r.Status().GetEpoch(); epoch != 3 {
			t.Fatalf("the receiver is in epoch %d", epoch)
		}
		f.commit(1, 5)
		reader.readTo(f.last, 3)
	})
}

// tickOfFive is one that a neighbor still has of the branch 5, from so long ago.
func tickOfFive(core *identity.Credentials, age time.Duration) []byte {
	opener := stream.Header{Number: 2, FirstIndex: 6, LastClient: 1}
	return relay.TickFrame(stream.SignTick(core.StreamSigner(), stream.Tick{
		Epoch: stream.Epoch{Number: 1, FirstIndex: 1}, Branch: stream.Branch{}.Next(5, opener),
		Last: 4, NextIndex: 16, Stamp: uint64(time.Now().Add(-age).UnixNano()),
	}))
}

// No core has told this receiver that the branch 5 is undone.
func TestNeighborsThatLagLeadNobodyIntoAnUndoneBranchWithAHigherNumber(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(1, 5)
		f.Blackout(1, 3)
		f.epoch = 3
		f.commit(4, 5)
		r, core := f.receiver(), f.Core(0)
		f.app(r, tidewater.From(6)).readTo(f.last, 3)
		f.Stop()
		for _, age := range []time.Duration{time.Minute, time.Minute / 2, time.Minute / 4} {
			f.tell(r, core, tickOfFive(core, age))
			time.Sleep(2 * stream.DeliveryDeadline)
			if status := r.Status(); status.GetEpoch() == 5 {
				t.Fatalf("after a tick from %v ago, the receiver is in the undone branch", age)
			}
		}
	})
}

func TestAReceiverThatReachesNoCoreFollowsTheBranchThatGoesOn(t *testing.T) {
	t.Parallel()
	for _, own := range []uint64{3, 7} {
		virtual.Run(t, fmt.Sprint(own), func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(1, 5)
			f.Blackout(1, own)
			f.epoch = own
			f.commit(4, 5)
			r, core := f.receiver(), f.Core(0)
			f.app(r, tidewater.From(6)).readTo(f.last, own)
			f.Stop()
			for range 5 {
				f.tell(r, core, tickOfFive(core, time.Hour))
				time.Sleep(time.Second)
			}
			if epoch := r.Status().GetEpoch(); epoch != 5 {
				t.Fatalf("the receiver is in epoch %d", epoch)
			}
		})
	}
}
