package main

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// source is a Subscriber or a Receiver.
type source interface {
	Subscribe(context.Context, tidewater.Position) iter.Seq2[tidewater.Command, error]
	Close() error
}

func deliveryOf(index, client, seq uint64, data []byte) history.Delivery {
	return history.Delivery{Index: index, Name: history.Name{Client: client, Seq: seq}, Content: history.ContentOf(data), At: now()}
}

func (w *workload) keep(r history.Reading) {
	r.End = now()
	w.write(func(h *history.History) { h.Readings = append(h.Readings, r) })
}

func (w *workload) subscribe(site string, nodes []string) (source, error) {
	return tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: w.operator, Addresses: w.addresses(site, nodes)})
}

func (w *workload) subscribeAnywhere(random *rand.Rand) (source, error) {
	return w.subscribe(pick(random, sites), shuffled(random, w.nodes()))
}

func (w *workload) startEmbedded(*rand.Rand) (source, error) {
	config := w.embed
	config.Seeds = w.addresses(embedded, w.cores)
	return tidewater.StartReceiver(w.ctx, config)
}

// read adds to r until ctx ends, the order ends, or each returns false. If told that
// an index is trimmed, it keeps r and begins it anew at the oldest. It reports
// whether reading is over for good.
func (w *workload) read(ctx context.Context, from source, at tidewater.Position, r *history.Reading, each func(tidewater.Command) bool) bool {
	for c, err := range from.Subscribe(ctx, at) {
		if trimmed, ok := errors.AsType[*tidewater.TrimmedError](err); ok {
			r.Oldest = trimmed.Oldest
			w.keep(*r)
			*r = history.Reading{Reader: r.Reader, Live: r.Live, From: trimmed.Oldest}
			return trimmed.Oldest <= at.Index || w.read(ctx, from, tidewater.From(r.From), r, each)
		}
		if err != nil {
			if ctx.Err() == nil {
				w.trouble("%s: %v", r.Reader, err)
			}
			return ctx.Err() == nil || w.ctx.Err() != nil
		}
		r.Deliveries = append(r.Deliveries, deliveryOf(c.Index, c.Client, c.Seq, c.Data))
		if last := w.last.Load(); last != 0 && c.Index >= last || !each(c) {
			return true
		}
	}
	w.trouble("the subscription of %s ended without an error", r.Reader)
	return true
}

// follow reads one node from the start to the end.
func (w *workload) follow(r history.Reading, node string) {
	from, err := w.subscribe(outside, []string{node})
	if err != nil {
		w.trouble("%s: %v", r.Reader, err)
		return
	}
	r.From = 1
	w.read(w.ctx, from, tidewater.From(1), &r, func(tidewater.Command) bool { return true })
	w.keep(r)
	_ = from.Close()
}

// runApplication stores its position with its effects now and then. At each crash
// it loses the effects since, stays down a while, and resumes from a new source.
func (w *workload) runApplication(random *rand.Rand, name string, open func(*rand.Rand) (source, error)) {
	effects := history.Reading{Reader: name, From: 1}
	defer func() { w.keep(effects) }()
	stored, kept := tidewater.Position{}, 0
	for {
		from, err := open(random)
		if err != nil {
			w.trouble("%s: %v", name, err)
			return
		}
		life, crash := context.WithCancel(w.ctx)
		if w.offering.Err() == nil {
			time.AfterFunc(upTo(random, 4*time.Second), crash)
		}
		start := effects.From
		over := w.read(life, from, stored, &effects, func(c tidewater.Command) bool {
			if random.IntN(50) == 0 {
				stored, kept, start = c.Next(), len(effects.Deliveries), effects.From
			}
			return true
		})
		crash()
		_ = from.Close()
		if over {
			return
		}
		if effects.From != start { // trimmed since it last stored
			stored, kept = tidewater.From(effects.From), 0
		}
		w.keep(history.Reading{Reader: name, From: max(1, stored.Index), Deliveries: slices.Clone(effects.Deliveries[kept:])})
		effects.Deliveries = effects.Deliveries[:kept]
		sleep(w.offering, upTo(random, time.Second))
	}
}

// readPages asks any node for a few commands of any age.
func (w *workload) readPages(random *rand.Rand) {
	for sleep(w.offering, 50*time.Millisecond) {
		w.readPage(random, pick(random, w.nodes()))
	}
}

// readPage asks in JSON. No run restores a backup, so the epoch must stay the first.
func (w *workload) readPage(random *rand.Rand, node string) {
	r := history.Reading{Reader: "a page of " + node, From: w.applied() + 1}
	r.From -= random.Uint64N(min(r.From, 1<<random.IntN(16)))
	var page struct {
		Epoch    uint64 `json:",string"`
		Commands []jsonCommand
	}
	request := map[string]uint64{"fromIndex": r.From, "epoch": 1, "limit": 20}
	switch code := w.api.call(w.offering, 500*time.Millisecond, node, "SubscribeService/Read", request, &page); {
	case code == "out_of_range":
		r.Oldest = r.From + 1 // at least
	case code == "failed_precondition" || code == "" && page.Epoch != 1:
		w.trouble("%s is of another epoch", r.Reader)
	case code != "":
		return
	}
	for _, c := range page.Commands {
		r.Deliveries = append(r.Deliveries, deliveryOf(c.Index, c.Client, c.Seq, c.Data))
	}
	w.keep(r)
}
