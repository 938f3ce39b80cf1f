package tidewater_test

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// depot is a cluster with a receiver, and every way to read there.
type depot struct {
	*coretest.Cluster
	readers map[string]tidewater.Reader
	json    tidewaterv1connect.SubscribeServiceClient
}

func startDepot(t *testing.T) depot {
	c := coretest.Start(t)
	receiver, err := tidewater.StartReceiver(t.Context(), c.ReceiverConfig("depot"), coretest.ReceiverOn(c.Network))
	noError(t, err)
	t.Cleanup(func() { noError(t, receiver.Close()) })
	config := tidewater.SubscriberConfig{Credentials: c.File(identity.Client, "app"), Addresses: []string{receiver.Addr()}}
	subscriber, err := tidewater.NewSubscriber(config, coretest.SubscriberOn(c.Network))
	noError(t, err)
	t.Cleanup(func() { noError(t, subscriber.Close()) })
	caller := transport.HTTPClientUntil(t.Context(), c.Credentials(identity.Client, "app"), c.Network, identity.Receiver)
	return depot{
		c, map[string]tidewater.Reader{"embedded": receiver.Reader, "remote": subscriber.Reader, "core": c.Subscriber().Reader},
		tidewaterv1connect.NewSubscribeServiceClient(caller, "https://"+receiver.Addr(), connect.WithProtoJSON()),
	}
}

func TestReadersOfSomeKeysGetThoseAndMoveOnAcrossTheRest(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const last = 300
		d, keys := startDepot(t), []string{"depot/7/", "depot/8/"}
		client := d.Client()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for index := 1; index <= last; index++ {
			key := fmt.Sprintf("depot/%d/gate", index%100)
			if index > 280 {
				key = ""
			}
			noError(t, client.SendKeyed(ctx, key, make([]byte, 1000), nil))
			if index%10 == 0 {
				noError(t, client.Flush(ctx))
				time.Sleep(100 * time.Millisecond)
			}
		}
		var got []uint64
		check := func(name string) {
			if want := []uint64{7, 8, 107, 108, 207, 208}; !slices.Equal(got, want) {
				t.Errorf("%s: got %v, want %v", name, got, want)
			}
			got = nil
		}
		note := func(commands []*v1.Command) {
			for _, c := range commands {
				if c.GetSender() == "client" && c.GetKey() == fmt.Sprintf("depot/%d/gate", c.GetIndex()%100) {
					got = append(got, c.GetIndex())
				}
			}
		}

		for name, reader := range d.readers {
			for update, err := range reader.Keys(keys...).SubscribeUpdates(ctx, tidewater.From(1)) {
				noError(t, err)
				for _, c := range update.Commands {
					got = append(got, c.Index)
				}
				if update.Next.Index > last {
					break
				}
			}
			check(name)
		}

		for request := (&v1.ReadRequest{Keys: keys, Limit: 1}); request.FromIndex <= last; {
			page, err := d.json.Read(ctx, connect.NewRequest(request))
			noError(t, err)
			note(page.Msg.GetCommands())
			request.FromIndex, request.Epoch, request.Proof = page.Msg.GetNextIndex(), page.Msg.GetEpoch(), page.Msg.GetProof()
		}
		check("Read")

		call, err := d.json.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{Keys: keys}))
		noError(t, err)
		defer func() { cancel(); _ = call.Close() }()
		for call.Msg().GetNextIndex() <= last && call.Receive() {
			note(call.Msg().GetCommands())
		}
		noError(t, call.Err())
		check("Subscribe")
	})
}

func TestAReaderOfSomeKeysGetsThemAsSoonAsAnyReader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const last = 40
		d := startDepot(t)
		var arrived [2][last + 1]time.Time
		var readers sync.WaitGroup
		for i, prefix := range []string{"", "0"} {
			readers.Go(func() {
				for c, err := range d.readers["remote"].Keys(prefix).Subscribe(t.Context(), tidewater.From(1)) {
					arrived[i][c.Index] = time.Now()
					if err != nil || len(c.Data) != 60_000 || c.Index == last {
						return
					}
				}
			})
		}
		client := d.Client()
		time.Sleep(2 * time.Second)
		for index := 1; index <= last; index++ {
			noError(t, client.SendKeyed(t.Context(), fmt.Sprint(index%4), make([]byte, 60_000), nil))
			time.Sleep(10 * time.Millisecond)
		}
		readers.Wait()
		for index := 4; index <= last; index += 4 {
			if later := arrived[1][index].Sub(arrived[0][index]); later.Abs() > time.Millisecond {
				t.Errorf("index %d came %v later", index, later)
			}
		}
	})
}

// Word of skipped commands is gathered, but not while a current read waits for it.
func TestAReaderOfSomeKeysReachesAReadIndexAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := startDepot(t)
		time.Sleep(time.Second) // In the first half second of a core, a read can take longer.
		client := d.Client()
		for name, reader := range d.readers {
			next, stop := iter.Pull2(reader.Keys("mine/").SubscribeUpdates(t.Context(), tidewater.From(1)))
			for round := range 10 {
				_, err := client.SubmitKeyed(t.Context(), "other/", nil)
				noError(t, err)
				time.Sleep(time.Duration(round%2) * 20 * time.Millisecond) // so that the command comes first, or the call
				began := time.Now()
				want, err := reader.ReadIndex(t.Context())
				noError(t, err)
				for update := (tidewater.Update{}); update.Next.Index < want.Index; {
					update, err, _ = next()
					noError(t, err)
				}
				if took := time.Since(began); round > 0 && took > 15*time.Millisecond {
					t.Errorf("%s: round %d took %v", name, round, took)
				}
			}
			stop()
		}
	})
}

func TestReadTellsPromptlyOfWhatItHasSkipped(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := startDepot(t)
		_, err := d.Client().SubmitKeyed(t.Context(), "other/", nil)
		noError(t, err)
		for _, err := range d.readers["embedded"].Subscribe(t.Context(), tidewater.From(1)) {
			noError(t, err)
			break
		}
		began := time.Now()
		page, err := d.json.Read(t.Context(), connect.NewRequest(&v1.ReadRequest{Keys: []string{"mine/"}}))
		noError(t, err)
		if took := time.Since(began); page.Msg.GetNextIndex() != 2 || took > 150*time.Millisecond {
			t.Errorf("got %v after %v", page.Msg, took)
		}
	})
}
