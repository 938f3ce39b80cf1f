package core_test

// Await, where workers give no instance, or die before a report has told of them.

import (
	"context"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// manner is how a worker calls its receiver.
type manner struct {
	instance         uint64
	worker           string
	streams, redials bool
}

var manners = map[string]manner{
	"Read": {}, "curl": {redials: true}, "Subscribe": {streams: true},
	"a copied instance": {instance: 73915}, "Subscribe under a copied instance": {instance: 73915, streams: true},
}

func (c *cluster) startWorker(depot *tidewater.Receiver, m manner) *dispatcher {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	d := &dispatcher{stop: func() { cancel(); running.Wait() }}
	c.t.Cleanup(d.stop)
	credentials := c.authority.Credentials(identity.Client, "ada")
	dial := func() tidewaterv1connect.SubscribeServiceClient {
		http := transport.HTTPClientUntil(ctx, credentials, c.net, identity.Receiver)
		return tidewaterv1connect.NewSubscribeServiceClient(http, "https://"+depot.Addr())
	}
	service, who, next := dial(), &v1.Subscriber{Name: "dispatch", Instance: m.instance, Worker: m.worker}, uint64(1)
	apply := func(commands []*v1.Command) {
		for _, command := range commands {
			if command.GetIndex() == next && next != d.stuckAt.Load() {
				next++
			}
		}
	}
	if m.streams {
		call, err := service.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: next, Subscriber: who}))
		c.must(err)
		running.Go(func() {
			for call.Receive() {
				if d.hangs.Load() {
					continue
				}
				apply(call.Msg().GetCommands())
				_, _ = service.Report(ctx, connect.NewRequest(&v1.ReportRequest{Subscriber: who, NextIndex: next}))
			}
			_ = call.Close()
		})
		return d
	}
	running.Go(func() {
		for {
			page, err := service.Read(ctx, connect.NewRequest(&v1.ReadRequest{FromIndex: next, Subscriber: who}))
			if err != nil {
				return
			}
			apply(page.Msg.GetCommands())
			if next == d.stuckAt.Load() {
				_ = wake.After(ctx, 4*time.Second)
			}
			if m.redials {
				service = dial()
			}
		}
	})
	return d
}

func TestAwaitTellsALoneWorkerFromTwoThatLookAlike(t *testing.T) {
	for name, m := range manners {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t, 1)
				client, depot := c.dial(), c.startDepot("depot", "")
				c.startWorker(depot, m)
				time.Sleep(enrolment)
				c.submit(client, 1, 10)
				soon := arrival(1, "")
				if !m.redials { // Without an instance, each connection may be another process's.
					soon.Timeout = 250 * time.Millisecond
				}
				c.wantAwait(client, soon, "yes at 1")

				second := c.startWorker(depot, m)
				second.stuckAt.Store(2)
				time.Sleep(enrolment)
				c.submit(client, 1, 10)
				patient := tidewater.Arrival{Index: 2, Name: "dispatch", Timeout: 15 * time.Second}
				c.wantAwait(client, patient, "[{depot shared")
				second.stop()
				time.Sleep(2 * enrolment)
				c.wantAwait(client, patient, "[{depot shared 2}]")
			})
		})
	}
}

func TestAwaitMissesAWorkerThatHasOnlyWaitedBesideAnother(t *testing.T) {
	for name, streams := range map[string]bool{"Read": false, "Subscribe": true} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 1)
			client, depot := c.dial(), c.startDepot("depot", "")
			time.Sleep(enrolment)
			first := c.startWorker(depot, manner{instance: 1, streams: streams})
			c.startWorker(depot, manner{instance: 2, streams: streams})
			time.Sleep(2 * enrolment)
			first.stop()
			c.submit(client, 1, 10)
			c.wantAwait(client, arrival(1, ""), "[{depot shared")
		})
	}
}

func TestAwaitMissesAFirstWorkerWhoseReceiverRestartsAtOnce(t *testing.T) {
	loseANewWorkerWithItsReceiver(t, 1, "[{depot unattended 0}]")
}

func TestAwaitMissesASecondWorkerWhoseReceiverRestartsAtOnce(t *testing.T) {
	loseANewWorkerWithItsReceiver(t, 2, "[{depot shared 1}]")
}

func loseANewWorkerWithItsReceiver(t *testing.T, workers int, want string) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client, depot := c.dial(), c.startDepot("depot", "")
		time.Sleep(enrolment)
		c.startDispatcher(c.startDepot("steady", "").Reader) // The roster rests after this change.
		time.Sleep(200 * time.Millisecond)
		for range workers {
			c.startDispatcher(depot.Reader)
		}
		time.Sleep(10 * time.Millisecond)
		c.must(depot.Close())
		depot = c.startDepot("depot", "")
		for range workers - 1 {
			c.startDispatcher(depot.Reader)
		}
		time.Sleep(10 * time.Millisecond)
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(1, ""), want)
		c.wantAwait(client, arrival(1, ""), want)
	})
}

func TestAwaitMissesAStuckWorkerWhileItIsDeclaredAnew(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		c.startWorker(c.startDepot("depot", ""), manner{instance: 7}).stuckAt.Store(1)
		c.submit(client, 1, 10)
		time.Sleep(enrolment)
		for range 4 { // each at another point of the worker's pause
			c.retire("depot/dispatch")
			c.wantAwait(client, tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: 13 * time.Second}, "[{depot behind 0}]")
		}
	})
}
