package core

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A feed waits while a connection holds this much, since a full one drops what it is
	// given. It looks again this often, also for a new block, until the last request is
	// feedPatience old.
	feedQueueBytes = 256 << 10
	feedPollEvery  = stream.DeliveryDeadline / 2000
	feedPatience   = stream.DeliveryDeadline / 4
)

// history is the log as its readers see it: gossip, subscribers and other cores.
type history struct {
	*store.Log
	links *links
	// pacer has old blocks give way to agreement, whether they go to cores or to receivers.
	pacer transport.Pacer
	// now is the machine's clock.
	now func() time.Duration
	// requests holds each core's latest.
	requests [record.MaxCores]atomic.Pointer[paxos.FetchBlocks]
	asked    [record.MaxCores]wake.Signal
}

func newHistory(log *store.Log, l *links, now func() time.Duration) *history {
	h := &history{Log: log, links: l, now: now}
	for c := range h.asked {
		h.asked[c] = wake.New()
	}
	return h
}

func (h *history) serve(s paxos.Serve) {
	h.requests[s.To].Store(&s.FetchBlocks)
	h.asked[s.To].Raise()
}

func (h *history) run(ctx context.Context) {
	var group sync.WaitGroup
	for c := range h.links.others.All() {
		group.Go(func() { h.feed(ctx, c) })
	}
	group.Wait()
}

// feed serves one core's cursor.
func (h *history) feed(ctx context.Context, to record.Core) {
	var feed paxos.Feed
	var askedAt time.Time
	for ctx.Err() == nil {
		if request := h.requests[to].Swap(nil); request != nil {
			feed.Move(*request)
			askedAt = time.Now()
		}
		var again <-chan time.Time
		if feed.Open() && time.Since(askedAt) < feedPatience {
			sent, err := h.sendNext(ctx, &feed, to)
			if sent {
				continue
			}
			if err == nil { // otherwise the core's next request tries again
				again = time.After(feedPollEvery)
			}
		}
		select {
		case <-ctx.Done():
		case <-h.asked[to]:
		case <-again:
		}
	}
}

func (h *history) sendNext(ctx context.Context, feed *paxos.Feed, to record.Core) (sent bool, err error) {
	if queued, open := h.links.peers[to].backlog(); !open || queued >= feedQueueBytes {
		return false, nil
	}
	message, err := feed.Next(h, h.now())
	if message != nil {
		h.links.send(paxos.Send{To: paxos.Only(to), Message: message})
		payload, _ := paxos.Payload(message)
		h.pacer.Wait(ctx.Done(), len(payload)) // afterwards, since a wait after its stamp would pass for a queue
	}
	return message != nil, err
}
