package relay_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/stream"
)

func TestANodeThatIsCutOffGivesNoVerdict(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(10, 5)
		f.Restore(5)
		r := f.receiver()
		undone := tidewater.Position{Index: 40, Epoch: 1}
		readers := []subscribable{r, f.subscriber(r.Addr()), f.subscriber(f.Addresses[0])}
		for _, live := range []bool{true, false, true} {
			f.SetLive(live)
			time.Sleep(2 * stream.DeliveryDeadline)
			for i, s := range readers {
				ctx, cancel := context.WithTimeout(f.ctx, 5*stream.DeliveryDeadline)
				for _, err := range s.Subscribe(ctx, undone) {
					if _, told := errors.AsType[*tidewater.EpochError](err); told != live {
						t.Errorf("in touch: %v, and reader %d gets %v", live, i, err)
					}
				}
				cancel()
			}
		}
	})
}

func TestANodeThatHearsTheCoresAgainTellsOfAnUndoAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(10, 5)
		f.Restore(5)
		r := f.receiver()
		time.Sleep(2 * stream.DeliveryDeadline)
		f.SetLive(false)
		time.Sleep(2 * stream.DeliveryDeadline)
		f.SetLive(true)
		for r.Status().GetWaitingFor() != "" {
			time.Sleep(10 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(f.ctx, stream.DeliveryDeadline)
		defer cancel()
		for _, err := range r.Subscribe(ctx, tidewater.Position{Index: 40, Epoch: 1}) {
			if _, told := errors.AsType[*tidewater.EpochError](err); !told {
				t.Errorf("the reader gets %v", err)
			}
		}
	})
}

func TestAReceiverThatWakesToAnOldTickTellsNobodyToUndo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(10, 5)
		f.Restore(5)
		line := &stickyNetwork{Network: f.Network}
		r := f.receiverWith(tidewater.ReceiverConfig{Seeds: f.Addresses}, nil, coretest.ReceiverOn(slowDials{f.Network, line}))
		time.Sleep(3 * stream.DeliveryDeadline)
		line.stuck.Shut()
		time.Sleep(3 * stream.DeliveryDeadline / 4) // One more tick is sent.
		f.SetLive(false)                            // Another restore may now bring the reader's commands back.
		time.Sleep(stream.DeliveryDeadline)
		time.AfterFunc(stream.DeliveryDeadline/10, line.stuck.Open)

		undone := tidewater.Position{Index: 40, Epoch: 1}
		for _, live := range []bool{false, true} {
			f.SetLive(live)
			ctx, cancel := context.WithTimeout(f.ctx, 5*stream.DeliveryDeadline)
			for _, err := range r.Subscribe(ctx, undone) {
				if _, told := errors.AsType[*tidewater.EpochError](err); told != live {
					t.Errorf("in touch: %v, and the reader gets %v", live, err)
				}
			}
			cancel()
		}
	})
}

func TestAReceiverThatHasJustStartedTakesNoOldTickForAVerdict(t *testing.T) {
	for _, beside := range []string{"a receiver", "a core"} {
		for name, from := range map[string]tidewater.Position{"trimmed": {Index: 1}, "undone": {Index: 40, Epoch: 1}} {
			virtual.Run(t, name+" beside "+beside, func(t *testing.T) {
				f := newFleet(t, 1, 8)
				f.commit(10, 5)
				f.Restore(5)
				f.Trim(3)
				f.TellOfTrim(16)
				seed := f.Addresses[0]
				if beside == "a receiver" {
					seed = f.receiver().Addr()
				}
				verdict := func(r *tidewater.Receiver, patience time.Duration) error {
					ctx, cancel := context.WithTimeout(f.ctx, patience)
					defer cancel()
					for _, err := range r.Subscribe(ctx, from) {
						if subscribe.IsVerdict(err) {
							return err
						}
					}
					return nil
				}
				time.Sleep(2 * stream.DeliveryDeadline)
				if verdict(f.receiver(), stream.DeliveryDeadline/2) == nil {
					t.Error("the word of a core in touch gives no verdict")
				}
				f.SetLive(false)
				time.Sleep(5 * stream.DeliveryDeadline)
				r := f.receiver(seed)
				if err := verdict(r, 5*stream.DeliveryDeadline); err != nil {
					t.Errorf("with no core in touch, the reader gets %v", err)
				}
				f.SetLive(true)
				if verdict(r, 5*stream.DeliveryDeadline) == nil {
					t.Error("no verdict comes once the core is back")
				}
			})
		}
	}
}

func TestAnOldTickDoesNotMakeANewReceiverCallTheStreamIdle(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		f.commit(1, 1)
		time.Sleep(stream.DeliveryDeadline)
		f.SetLive(false)
		time.Sleep(5 * stream.DeliveryDeadline)
		slow := &stickyNetwork{Network: f.Network}
		slow.stuck.Shut()
		r := f.receiverWith(tidewater.ReceiverConfig{Seeds: f.Addresses}, nil, coretest.ReceiverOn(slowDials{f.Network, slow}))
		time.AfterFunc(stream.DeliveryDeadline/4, slow.stuck.Open)
		caller := transport.HTTPClientUntil(f.ctx, f.Credentials(identity.Client, "app"), f.Network, identity.Receiver)
		page, err := tidewaterv1connect.NewSubscribeServiceClient(caller, "https://"+r.Addr()).Read(f.ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: 2}))
		if err != nil || !page.Msg.GetStale() {
			t.Errorf("with no core in touch, the page is %v, and the error %v", page, err)
		}
	})
}

// slowDials listens on one network, and dials on another.
type slowDials struct {
	transport.Network
	slow transport.Network
}

func (n slowDials) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.slow.Dial(ctx, addr)
}

func TestAnOldTickDoesNotMakeANewReceiverReady(t *testing.T) {
	for _, beside := range []string{"a receiver", "a core"} {
		virtual.Run(t, "beside "+beside, func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(1, 1)
			seed := f.Addresses[0]
			if beside == "a receiver" {
				seed = f.receiver().Addr()
			}
			time.Sleep(stream.DeliveryDeadline)
			readyWithin := func(r *tidewater.Receiver, patience time.Duration) bool {
				for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(stream.DeliveryDeadline / 100) {
					if r.Status().GetWaitingFor() == "" {
						return true
					}
				}
				return false
			}
			f.SetLive(false)
			time.Sleep(5 * stream.DeliveryDeadline)
			r := f.receiver(seed)
			if readyWithin(r, 5*stream.DeliveryDeadline) {
				t.Error("it is ready with no core in touch")
			}
			f.SetLive(true)
			if !readyWithin(r, 5*stream.DeliveryDeadline) {
				t.Error("it is not ready once the core is back")
			}
		})
	}
}
