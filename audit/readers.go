package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// stretch is how many deliveries a timed reader puts in one Reading. Otherwise all such readers
// would copy their whole records at the same index, and time that.
const stretch = 4096

// source is any way to subscribe.
type source interface {
	Subscribe(context.Context, tidewater.Position) iter.Seq2[tidewater.Command, error]
	Close() error
}

func deliveryOf(c tidewater.Command) history.Delivery {
	return history.Delivery{Index: c.Index, Name: history.Name{Client: c.Client, Seq: c.Seq}, Content: labelled(c.Sender, string(c.Key), c.Data), At: now(),
		Stamp: stampOf(c.Time), LeaseStamp: stampOf(c.LeaseTime), GroupEnd: c.GroupEnd}
}

// isUndone reports whether the record's restore has undone a command.
func (w *workload) isUndone(index, epoch uint64) bool { return epoch <= w.parent && index > w.kept }

// notePageEnd takes the last index of a page, a batch or an update.
func (w *workload) notePageEnd(reader string, index, epoch uint64) {
	if !w.isUndone(index, epoch) {
		w.write(func(h *history.History) {
			if h.PageEnds == nil {
				h.PageEnds = map[uint64]string{}
			}
			h.PageEnds[index] = reader
		})
	}
}

func (w *workload) keep(r history.Reading) {
	r.End = now()
	w.write(func(h *history.History) { h.Readings = append(h.Readings, r) })
}

func (w *workload) subscribe(site string, nodes []string) (*tidewater.Subscriber, error) {
	return tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: w.operator, Addresses: w.addresses(site, nodes), Logger: w.readersLogger(),
	})
}

// only opens a subscriber to one node.
func (w *workload) only(node string) func() (source, error) {
	return func() (source, error) { return w.subscribe(outside, []string{node}) }
}

// subscribeAnyhow reads from any nodes, through any interface.
func (w *workload) subscribeAnyhow(random *rand.Rand) (source, error) {
	nodes := shuffled(random, w.nodes())
	switch way := random.IntN(4); {
	case way == 0:
		return grpcSource{w, nodes, time.Second}, nil
	case way == 1 && w.program != "":
		return tailSource{w, nodes}, nil
	}
	subscriber, err := w.subscribe(pick(random, sites), nodes)
	return w.sometimesSlow(random, subscriber), err
}

// subscribePatiently checks no signature, and waits while a receiver on a thin line looks for its proof.
func (w *workload) subscribePatiently(random *rand.Rand) (source, error) {
	return grpcSource{w, shuffled(random, w.receivers), 10 * time.Second}, nil
}

func (w *workload) startEmbedded(random *rand.Rand) (source, error) {
	config := w.embed
	config.Seeds = w.addresses(embedded, w.cores)
	receiver, err := tidewater.StartReceiver(w.ctx, config)
	return w.sometimesSlow(random, receiver), err
}

// goSource is a Subscriber or a Receiver.
type goSource interface {
	source
	SubscribeBatches(context.Context, tidewater.Position) iter.Seq2[[]tidewater.Command, error]
}

// slowSource reads batches, and now and then sleeps on one that is only lent.
type slowSource struct {
	goSource
	load *workload
}

func (w *workload) sometimesSlow(random *rand.Rand, s goSource) source {
	return pick(random, []source{s, slowSource{s, w}})
}

func (s slowSource) Subscribe(ctx context.Context, at tidewater.Position) iter.Seq2[tidewater.Command, error] {
	return func(yield func(tidewater.Command, error) bool) {
		woke := time.Now()
		for batch, err := range s.SubscribeBatches(ctx, at) {
			if err != nil {
				yield(tidewater.Command{}, err)
				return
			}
			last := batch[len(batch)-1]
			s.load.notePageEnd("a batch in Go", last.Index, last.Epoch)
			if time.Since(woke) > 300*time.Millisecond {
				sleep(ctx, 700*time.Millisecond)
				woke = time.Now()
			}
			for _, c := range batch {
				if !yield(c, nil) {
					return
				}
			}
		}
	}
}

// read adds to r until ctx ends, the order ends, or each returns false. If told that
// an index is trimmed, or that a restore has undone what it got, it keeps r and begins it
// anew where the error says. It reports whether reading is over for good.
func (w *workload) read(ctx context.Context, from source, at tidewater.Position, r *history.Reading, each func(tidewater.Command) bool) bool {
	anew := func(index uint64) bool {
		w.keep(*r)
		*r = history.Reading{Reader: r.Reader, Live: r.Live, From: index}
		return w.read(ctx, from, tidewater.From(index), r, each)
	}
	began := at.Index
	undone := false // whether it has got a command that the restore undoes
	for c, err := range from.Subscribe(ctx, at) {
		if trimmed, ok := errors.AsType[*tidewater.TrimmedError](err); ok {
			r.Oldest = trimmed.Oldest
			return trimmed.Oldest <= began || anew(trimmed.Oldest)
		}
		if changed, ok := errors.AsType[*tidewater.EpochError](err); ok && undone && changed.Epoch > w.parent && changed.FirstIndex == w.kept+1 {
			return anew(changed.FirstIndex)
		}
		// Only a position without a proof may be refused for commands that come again, or one whose last command is trimmed.
		if changed, ok := errors.AsType[*tidewater.EpochError](err); ok && !undone && r.Live == "" && at.Epoch > w.parent && changed.FirstIndex > 1 {
			w.mustBeUnprovable(r.Reader, at)
			w.mustBeRenamed(r.Reader, changed.FirstIndex, at.Epoch)
			apply := each
			each = func(c tidewater.Command) bool { return c.Index < at.Index || apply(c) }
			return anew(changed.FirstIndex)
		}
		if err != nil {
			if ctx.Err() == nil {
				w.trouble("%s: %v", r.Reader, err)
			}
			return ctx.Err() == nil || w.ctx.Err() != nil
		}
		if w.isUndone(c.Index, c.Epoch) {
			undone = true
			w.reached(r, c)
			continue
		}
		if undone {
			w.trouble("%s went on at index %d in another history", r.Reader, c.Index)
			return true
		}
		r.Deliveries = append(r.Deliveries, deliveryOf(c))
		if r.Live != "" && len(r.Deliveries) == stretch {
			w.keep(*r)
			*r = history.Reading{Reader: r.Reader, Live: r.Live, From: c.Index + 1, Deliveries: make([]history.Delivery, 0, stretch)}
		}
		w.noteEpoch(c.Index, c.Epoch)
		at = c.Next()
		w.reached(r, c)
		if last := w.last.Load(); last != 0 && c.Index >= last || !each(c) {
			return true
		}
	}
	w.trouble("the subscription of %s ended without an error", r.Reader)
	return true
}

func (w *workload) reached(r *history.Reading, c tidewater.Command) {
	if _, follows := w.followed.Load(r.Reader); follows {
		w.followed.Store(r.Reader, c.Next())
	}
}

// awaitFollowers waits until each follower has got an index, in an epoch or a later one.
func (w *workload) awaitFollowers(epoch, index uint64) {
	w.eventually(fmt.Sprint("the delivery of index ", index), func() (err error) {
		for reader, got := range w.followed.Range {
			if next := got.(tidewater.Position); index > 0 && (next.Epoch < epoch || next.Index <= index) {
				err = fmt.Errorf("%s is at %+v", reader, next)
			}
		}
		return err
	})
}

// follow reads from the start to the end.
func (w *workload) follow(r history.Reading, open func() (source, error)) {
	r.From = 1
	w.readOnce(w.ctx, r, open)
}

func (w *workload) readOnce(ctx context.Context, r history.Reading, open func() (source, error)) {
	from, err := open()
	if err != nil {
		w.trouble("%s: %v", r.Reader, err)
		return
	}
	w.read(ctx, from, tidewater.From(r.From), &r, func(tidewater.Command) bool { return true })
	w.keep(r)
	_ = from.Close()
}

// dip reads for a moment from an index of any age, or from one that is yet to come.
func (w *workload) dip(random *rand.Rand) {
	for sleep(w.offering, 500*time.Millisecond) {
		r := history.Reading{Reader: "a short reader", From: w.highest.Load() + 200}
		r.From -= random.Uint64N(min(r.From, 1<<(6+random.IntN(10))))
		ctx, cancel := context.WithTimeout(w.offering, upTo(random, time.Second))
		w.readOnce(ctx, r, func() (source, error) { return w.subscribeAnyhow(random) })
		cancel()
	}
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
				stored.Proof = pick(random, []string{"", c.Proof, c.Proof}) // a program may store only the numbers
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

// followPages reads at the head in JSON, from any node, with nothing but its position between two calls.
func (w *workload) followPages(random *rand.Rand) {
	for at := (tidewater.Position{}); sleep(w.offering, 10*time.Millisecond); {
		var page struct {
			Epoch    uint64 `json:",string"`
			Proof    string
			Commands []jsonCommand
		}
		node := pick(random, w.nodes())
		request := map[string]any{"fromIndex": cmp.Or(at.Index, w.applied()+1), "epoch": at.Epoch, "proof": at.Proof}
		switch code := w.api.call(w.offering, 300*time.Millisecond, node, "SubscribeService/Read", request, &page); {
		case code == "failed_precondition" && at.Epoch > w.parent:
			w.mustBeUnprovable("a JSON reader at "+node, at)
			fallthrough
		case code == "failed_precondition" || code == "out_of_range":
			at = tidewater.Position{}
		case code == "" && len(page.Commands) > 0:
			at = tidewater.Position{Index: page.Commands[len(page.Commands)-1].Index + 1, Epoch: page.Epoch, Proof: page.Proof}
		}
	}
}

// readPage asks in JSON.
func (w *workload) readPage(random *rand.Rand, node string) {
	from := w.applied() + 1
	w.readPageAt(node, from-random.Uint64N(min(from, 1<<random.IntN(16))), 20)
}

// readPageAt begins earlier if no reader has got so far.
func (w *workload) readPageAt(node string, from, limit uint64) {
	before, epoch := w.epochs.upTo(from - 1)
	r := history.Reading{Reader: "a page of " + node, From: before + 1}
	epoch = max(epoch, w.epoch.Load())
	var page struct {
		Epoch    uint64 `json:",string"`
		Commands []jsonCommand
	}
	request := map[string]uint64{"fromIndex": r.From, "epoch": epoch, "limit": limit}
	switch code := w.api.call(w.offering, 500*time.Millisecond, node, "SubscribeService/Read", request, &page); {
	case code == "out_of_range":
		r.Oldest = r.From + 1 // at least
	case code == "failed_precondition":
		w.mustBeRenamed(r.Reader, before, epoch)
		return
	case code == "" && page.Epoch < epoch:
		w.trouble("%s, from index %d in epoch %d, has %d commands of epoch %d, and the code %q", r.Reader, r.From, epoch, len(page.Commands), page.Epoch, code)
	case code != "":
		return
	}
	for _, c := range page.Commands {
		w.noteEpoch(c.Index, page.Epoch)
		r.Deliveries = append(r.Deliveries, c.delivery())
	}
	if n := len(page.Commands); n > 0 {
		w.notePageEnd(r.Reader, page.Commands[n-1].Index, page.Epoch)
	}
	w.keep(r)
}
