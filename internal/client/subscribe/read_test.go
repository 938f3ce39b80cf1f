package subscribe_test

import (
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// serveThin serves a depot that knows of nine commands, and notices a stall as late as a relay can.
func serveThin(t *testing.T, depot *thinDepot) tidewaterv1connect.SubscribeServiceClient {
	began := time.Now()
	return serve(t, subscriptions.Handler{
		Source: depot, End: func() uint64 { return 10 },
		Stalled: func(uint64) bool { return time.Since(began) > stream.DeliveryDeadline*5/4 },
	})
}

func readPage(t *testing.T, api tidewaterv1connect.SubscribeServiceClient, request *v1.ReadRequest) *v1.ReadResponse {
	t.Helper()
	page, err := api.Read(t.Context(), connect.NewRequest(request))
	if err != nil {
		t.Fatal(err)
	}
	return page.Msg
}

func TestNoPageCallsTheStreamIdleWhileCommandsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page := readPage(t, serveThin(t, &thinDepot{fetch: time.Minute}), &v1.ReadRequest{FromIndex: 1})
		if !page.GetStale() || !page.GetStalled() {
			t.Errorf("got %v", page)
		}
	})
}

func TestAPollerThatPausesGetsABlockThatOutlastsItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depot := &thinDepot{fetch: 8 * time.Second}
		api := serveThin(t, depot)
		request := &v1.ReadRequest{FromIndex: 5, Epoch: 20, Proof: history.Proof{Proof: numbered(4).Proof()}.Text()}
		var commands []*v1.Command
		for calls := 0; calls < 4 && commands == nil; calls++ {
			began := time.Now()
			if commands = readPage(t, api, request).GetCommands(); time.Since(began) > 2*stream.DeliveryDeadline {
				t.Errorf("a call got no answer for %v", time.Since(began))
			}
			time.Sleep(5 * time.Second)
		}
		if len(commands) != 1 || string(commands[0].GetData()) != "order 5" {
			t.Errorf("got %v", commands)
		}

		readPage(t, api, request)
		if time.Sleep(subscriptions.PollerPause + time.Second); depot.open.Load() != 0 {
			t.Errorf("a poller that has left keeps %d cursors", depot.open.Load())
		}
	})
}

func TestAPollerThatTellsItsAgeGoesOnWithOneSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depot := &thinDepot{fetch: 8 * time.Second}
		api, began := serveThin(t, depot), time.Now()
		for range 4 {
			who := &v1.Subscriber{Name: "gates", Worker: "north", Instance: 7, AgeMs: uint64(time.Since(began).Milliseconds()) + 1}
			request := &v1.ReadRequest{FromIndex: 5, Epoch: 20, Proof: history.Proof{Proof: numbered(4).Proof()}.Text(), Subscriber: who}
			if len(readPage(t, api, request).GetCommands()) > 0 {
				return
			}
			time.Sleep(5 * time.Second)
		}
		t.Error("it gets no command")
	})
}

func TestAnEmptyPageMovesAPositionIntoARestoredEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &rewritten{checks: true, now: 9}
		source.set(past{0, []uint64{1, 2, 3}})
		for _, block := range source.blocks {
			block.Epoch = stream.Epoch{Number: 70, Parent: 20, FirstIndex: 4}
		}
		api := serve(t, subscriptions.Handler{Source: source, End: func() uint64 { return 4 }})
		proof := history.Proof{Proof: source.blocks[2].Proof()}.Text()
		page := readPage(t, api, &v1.ReadRequest{FromIndex: 4, Epoch: 20, Proof: proof})
		if page.GetEpoch() != 70 || page.GetProof() != proof || page.GetStale() {
			t.Errorf("got %v", page)
		}
		// A second restore of the same backup would not know epoch 70, and only a proof could get past that.
		source.oldest = 4
		for _, useless := range []string{"", proof} {
			page := readPage(t, api, &v1.ReadRequest{FromIndex: 4, Epoch: 20, Proof: useless})
			if page.GetEpoch() != 20 || page.GetCurrentEpoch() != 70 {
				t.Errorf("with the proof %q of a trimmed command: got %v", useless, page)
			}
		}
	})
}

func TestAnEmptyPageGivesAnEpochToAPositionThatHasNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &rewritten{checks: true, now: 9}
		source.set(past{0, []uint64{1, 2, 3}})
		api := serve(t, subscriptions.Handler{Source: source, End: func() uint64 { return 4 }})
		if page := readPage(t, api, &v1.ReadRequest{FromIndex: 4}); page.GetEpoch() != 20 {
			t.Errorf("got %v", page)
		}
	})
}

func TestAPageWaitsForTheCommandsThatExistedAtTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page := readPage(t, serveThin(t, &thinDepot{fetch: 30 * time.Millisecond}), &v1.ReadRequest{FromIndex: 1})
		if got := len(page.GetCommands()); got != 9 {
			t.Errorf("it has %d of 9 commands", got)
		}
	})
}
