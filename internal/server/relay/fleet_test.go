package relay_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/server/relay/relaytest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fleet is some cores whose every command can be told from its index and epoch.
type fleet struct {
	*relaytest.Cores
	t *testing.T
	// ctx ends a test that would hang.
	ctx         context.Context
	size        int // of each command
	last, epoch uint64
	receivers   int
}

func newFleet(t *testing.T, cores, commandBytes int) *fleet {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return &fleet{Cores: relaytest.Start(t, cores), t: t, ctx: ctx, size: commandBytes, epoch: 1}
}

func (f *fleet) data(index, epoch uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, epoch<<56|index), f.size/8)
}

func (f *fleet) commit(blocks, commands int) {
	for range blocks {
		block := make([][]byte, commands)
		for i := range block {
			block[i] = f.data(f.last+1+uint64(i), f.epoch)
		}
		f.last = f.Commit(block...)
	}
}

func (f *fleet) name() string {
	f.receivers++
	return fmt.Sprint("receiver-", f.receivers)
}

// receiver starts a receiver, whose seeds are the cores unless others are given.
func (f *fleet) receiver(seeds ...string) *tidewater.Receiver {
	f.t.Helper()
	if seeds == nil {
		seeds = f.Addresses
	}
	return f.receiverWith(tidewater.ReceiverConfig{Seeds: seeds}, nil)
}

// receiverWith starts a receiver that has a policy, or the default one.
func (f *fleet) receiverWith(config tidewater.ReceiverConfig, policy gossip.Policy, options ...tidewater.ReceiverOption) *tidewater.Receiver {
	f.t.Helper()
	config.Credentials, config.Listen = f.File(identity.Receiver, f.name()), "127.0.0.1:0"
	usual := []tidewater.ReceiverOption{coretest.ReceiverOn(f.Network), func(c *receiver.Config) { c.Policy = policy }}
	r, err := tidewater.StartReceiver(f.ctx, config, append(usual, options...)...)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = r.Close() })
	return r
}

func (f *fleet) subscriber(addresses ...string) *tidewater.Subscriber {
	f.t.Helper()
	s, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: f.File(identity.Client, "app"), Addresses: addresses}, coretest.SubscriberOn(f.Network))
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = s.Close() })
	return s
}

func (f *fleet) await(what string, holds func() bool) {
	f.t.Helper()
	for !holds() {
		if f.ctx.Err() != nil {
			f.t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

type subscribable interface {
	Subscribe(context.Context, tidewater.Position) iter.Seq2[tidewater.Command, error]
}

// app is a subscription that the test steps through.
type app struct {
	*fleet
	next func() (tidewater.Command, error, bool)
	at   tidewater.Position
}

func (f *fleet) app(s subscribable, from tidewater.Position) *app {
	next, stop := iter.Pull2(s.Subscribe(f.ctx, from))
	f.t.Cleanup(stop)
	return &app{fleet: f, next: next, at: from}
}

// readTo expects the commands up to an index, as committed in an epoch.
func (a *app) readTo(last, committedIn uint64) {
	a.t.Helper()
	for a.at.Index <= last {
		c, err, _ := a.next()
		if err != nil || c.Index != a.at.Index || c.Seq != c.Index || c.Client != 1 || !bytes.Equal(c.Data, a.data(c.Index, committedIn)) {
			a.t.Fatalf("wanted index %d of epoch %d, got index %d, seq %d, data %.8x, error %v", a.at.Index, committedIn, c.Index, c.Seq, c.Data, err)
		}
		a.at = c.Next()
	}
}

// failure expects the subscription to end with an error, and returns it.
func (a *app) failure() error {
	a.t.Helper()
	c, err, _ := a.next()
	if _, _, more := a.next(); err == nil || more {
		a.t.Fatalf("wanted one last error, got index %d, error %v, more: %v", c.Index, err, more)
	}
	return err
}
