package relay_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

func (f *fleet) warrantFrame(core *identity.Credentials) []byte {
	f.t.Helper()
	warrant, err := core.Warrant(core.StreamSigner().ID)
	if err != nil {
		f.t.Fatal(err)
	}
	return relay.WarrantFrame(warrant)
}

// tell has a new neighbor send a receiver what a core's credentials signed.
func (f *fleet) tell(r *tidewater.Receiver, core *identity.Credentials, frame []byte) *transport.Conn {
	f.t.Helper()
	conn, err := f.neighbor().Dial(f.ctx, r.Addr(), node.Gossip)
	if err != nil {
		f.t.Fatal(err)
	}
	conn.Send(f.warrantFrame(core))
	conn.Send(frame)
	return conn
}

func (f *fleet) revoke(name string, knownTo *tidewater.Receiver) {
	f.t.Helper()
	f.Revoke(name)
	f.await("the revocation to arrive", func() bool { return knownTo.Status().GetRevocations() > 0 })
}

var firstEpoch = stream.Epoch{Number: 1, FirstIndex: 1}

func TestARevokedCoreCannotSign(t *testing.T) {
	virtual.Test(t, testARevokedCoreCannotSign)
}

func testARevokedCoreCannotSign(t *testing.T) {
	f := newFleet(t, 3, 8)
	stolen, r := f.Core(0), f.receiver()
	a := f.app(r, tidewater.From(1))
	f.commit(1, 1)
	a.readTo(1, 1)
	f.revoke("core-1", r)

	forged := stream.Sign(stolen.StreamSigner(), firstEpoch, stream.Block{
		Header: stream.Header{Number: 2, FirstIndex: 2, Count: 1, LastClient: 1},
		Body:   stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 2, Data: []byte("forged")}),
	})
	tick := stream.SignTick(stolen.StreamSigner(), stream.Tick{Epoch: firstEpoch, Last: 9, NextIndex: 10, Stamp: 1 << 62})
	for _, frame := range [][]byte{relay.BlockFrame(forged), relay.TickFrame(tick)} {
		conn := f.tell(r, stolen, frame)
		for err := error(nil); err == nil; { // until the receiver hangs up
			_, err = conn.Receive(nil)
		}
	}
	s := r.Status()
	if s.GetLastIndex() != 1 {
		t.Errorf("the stream reaches index %d", s.GetLastIndex())
	}
	// The counter of refusals cannot tell: it rises whenever the revoked core calls again.
	for _, decision := range s.GetDecisions() {
		if strings.HasPrefix(decision.GetText(), "shunned") {
			t.Errorf("a neighbor was blamed: %s", decision.GetText())
		}
	}
	f.commit(2, 1)
	a.readTo(f.last, 1)
}

func TestWhatARevokedCoreSignedIsFetchedAnew(t *testing.T) {
	virtual.Test(t, testWhatARevokedCoreSignedIsFetchedAnew)
}

func testWhatARevokedCoreSignedIsFetchedAnew(t *testing.T) {
	f := newFleet(t, 3, 8)
	r := f.receiver(f.Addresses[0])
	f.commit(20, 1)
	f.app(r, tidewater.From(1)).readTo(f.last, 1)
	for _, name := range []string{"core-1", "core-2"} {
		f.Revoke(name)
	}
	f.await("both revocations", func() bool { return r.Status().GetRevocations() == 2 })

	// Each of these refuses the two cores' signatures.
	f.app(f.subscriber(r.Addr()), tidewater.From(1)).readTo(f.last, 1)
	f.app(f.receiver(r.Addr()), tidewater.From(1)).readTo(f.last, 1)
}

func TestRevokingHonestCoresUnderLoadUpsetsNoReceiver(t *testing.T) {
	virtual.Test(t, testRevokingHonestCoresUnderLoadUpsetsNoReceiver)
}

func testRevokingHonestCoresUnderLoadUpsetsNoReceiver(t *testing.T) {
	f := newFleet(t, 3, 8)
	log := make(logged, 1024)
	r := f.loggingReceiver(f.File(identity.Receiver, "depot"), log)
	a := f.app(r, tidewater.From(1))
	for _, step := range []struct {
		revoke string
		blocks int
	}{{"core-1", 100}, {"core-2", 100}, {"nobody", 400}} {
		for range step.blocks {
			f.commit(1, 1)
			a.readTo(f.last, 1)
			time.Sleep(10 * time.Millisecond)
		}
		f.Revoke(step.revoke)
	}
	for len(log) > 0 {
		if line := <-log; strings.Contains(line, "afresh") {
			t.Error(line)
		}
	}
}

func TestWhatAThiefMadeUpIsForgottenOnceItIsRevoked(t *testing.T) {
	virtual.Test(t, testWhatAThiefMadeUpIsForgottenOnceItIsRevoked)
}

func testWhatAThiefMadeUpIsForgottenOnceItIsRevoked(t *testing.T) {
	f := newFleet(t, 3, 8)
	stolen, r := f.Core(0), f.receiver()
	f.commit(1, 1)
	f.app(r, tidewater.From(1)).readTo(1, 1)
	f.tell(r, stolen, relay.TickFrame(stream.SignTick(stolen.StreamSigner(), stream.Tick{Epoch: firstEpoch, Last: 1 << 40, NextIndex: 1 << 41, Stamp: 1 << 61})))
	f.await("the tick to be believed", func() bool { return r.Status().GetLastBlock() == 1<<40 })

	f.revoke("core-1", r)
	f.commit(1, 1)
	f.await("the true end of the stream", func() bool { return r.Status().GetLastIndex() == f.last })
	f.app(r, tidewater.From(1)).readTo(f.last, 1)
}
