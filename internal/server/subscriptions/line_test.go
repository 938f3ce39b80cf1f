package subscriptions_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// expectFetched allows for the blocks' own bytes, and for what is fetched ahead once.
func (d *depot) expectFetched(commands uint64) {
	d.t.Helper()
	const aheadBytes = 3 << 20
	if got := d.fetched(); got > commands*1050+aheadBytes {
		d.t.Errorf("%d kB were needed, and %d kB crossed the line", commands, got/1000)
	}
}

func TestAPollerOfABacklogCostsItsLineWhatItReads(t *testing.T) {
	for name, poller := range map[string]struct {
		limit uint32
		pause time.Duration
	}{
		"small pages": {100, 2500 * time.Millisecond}, "full pages": {0, 4 * time.Second}, "long pauses": {10, 25 * time.Second},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			d := newDepot(t)
			d.commit(100, 200, 0)
			d.start()
			api, next := d.caller(), uint64(1)
			for range 10 {
				next = d.read(api, next, poller.limit)
				time.Sleep(poller.pause)
			}
			d.expectFetched(next)
		})
	}
}

func TestAPollerFetchesLittleAheadThoughTheStreamIsFast(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := newDepot(t)
		d.commit(100, 200, 0)
		d.start()
		const blocks, commands = 200, 200
		d.commit(blocks/2, commands, 10*time.Millisecond)
		next := d.read(d.caller(), 1, 100)
		d.commit(blocks/2, commands, 10*time.Millisecond)
		time.Sleep(5 * time.Second)
		d.expectFetched(blocks*commands + next)
	})
}

func TestAPollerThatPausesKeepsUpAndFetchesNothingTwice(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := newDepot(t)
		d.start()
		api, next := d.caller(), uint64(1)
		d.commit(1, 1, 0)
		for range 10 {
			next = d.read(api, next, 0)
			d.commit(100, 10, 50*time.Millisecond)
		}
		if next < 9000 {
			t.Errorf("of 9,001 commands it has %d", next-1)
		}
		d.expectFetched(10_000)
	})
}

func TestASubscriberThatPausesFetchesNothingTwice(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := newDepot(t)
		d.commit(100, 200, 0)
		d.start()
		s, err := subscribe.Open(d.receiver, subscribe.Position{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		for range 10 {
			if _, err := s.Next(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
		}
		d.expectFetched(s.At().Index)
	})
}

// locators are the ways to locate a time at the receiver.
func (d *depot) locators(end uint64) map[string]func(time.Time) (uint64, error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), 10*time.Minute)
	d.t.Cleanup(cancel)
	remote := &subscribe.Remote{
		HTTP: d.client(), URLs: subscribe.URLsOf([]string{d.receiver.Addr()}), Credentials: d.Credentials(identity.Client, "app"),
		Logger: slog.New(slog.DiscardHandler), Life: ctx,
	}
	return map[string]func(time.Time) (uint64, error){
		"a Receiver":   func(since time.Time) (uint64, error) { return subscribe.Locate(ctx, d.receiver, since, end) },
		"a Subscriber": func(since time.Time) (uint64, error) { return subscribe.Locate(ctx, remote, since, end) },
		"a call": func(since time.Time) (uint64, error) {
			found, err := d.caller().Locate(ctx, connect.NewRequest(&v1.LocateRequest{Since: timestamppb.New(since)}))
			if err != nil {
				return 0, err
			}
			return found.Msg.GetIndex(), nil
		},
	}
}

// expectToLocate takes a log of 100 blocks of 200 commands, a second apart.
func (d *depot) expectToLocate(began time.Time) {
	for name, locate := range d.locators(20_001) {
		for _, block := range []uint64{0, 37, 99, 100} {
			if index, err := locate(began.Add(time.Duration(block) * time.Second)); index != 200*block+1 {
				d.t.Errorf("%s finds %d and %v for the time of index %d", name, index, err, 200*block+1)
			}
		}
	}
}

func TestLocateFetchesNoBlock(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d, began := newDepot(t), time.Now().Truncate(time.Millisecond)
		d.commit(100, 200, time.Second)
		d.start()
		wire := func() uint64 { return d.receiver.Status().GetCounters().GetWireBytesIn() }
		before := wire()
		d.expectToLocate(began)
		if d.fetched() > 0 || wire()-before > 1<<20 {
			t.Errorf("twelve searches took %d bytes of blocks, and %d in all", d.fetched(), wire()-before)
		}
	})
}

func TestLocateGoesOnByGossipIfNoCoreTellsOfHeads(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d, began := newDepot(t), time.Now().Truncate(time.Millisecond)
		d.commit(100, 200, time.Second)
		d.start()
		own := transport.HTTPClientUntil(t.Context(), d.Credentials(identity.Receiver, "depot"), d.Network, identity.Core)
		for range subscribe.MaxSubscriptions { // These take all of the receiver's places at the core.
			call, err := tidewaterv1connect.NewSubscribeServiceClient(own, "https://"+d.Addresses[0]).
				Subscribe(t.Context(), connect.NewRequest(&v1.SubscribeRequest{FromIndex: 20_001}))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = call.Close() })
		}
		d.expectToLocate(began)
		if d.fetched() == 0 {
			t.Error("it fetched no block")
		}
	})
}
