package core

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// maxDamaged bounds the blocks under repair at one time. Others are found
	// again when they are next read.
	maxDamaged = 256
	// A feed waits while a connection holds this much, since a full one drops what it is
	// given. It looks again this often, also for a new block, until the last request is
	// feedPatience old.
	feedQueueBytes = 256 << 10
	feedPollEvery  = stream.Promise / 2000
	feedPatience   = stream.Promise / 4
)

// history is the log as its readers see it: gossip, subscribers and lagging
// cores. A block that turns out damaged is fetched again from the other cores.
type history struct {
	*store.Log
	links  *links
	logger *slog.Logger
	// pacer has old blocks give way to agreement, whether they go to cores or to receivers.
	pacer transport.Pacer
	// now is the machine's clock.
	now func() time.Duration
	// requests holds each core's latest.
	requests [record.MaxCores]atomic.Pointer[paxos.FetchBlocks]
	asked    [record.MaxCores]wake.Signal
	// filled is the block up to which tendBase has found all that the log keeps, but for what is in lacks.
	filled atomic.Uint64
	lacks  atomic.Pointer[lacks]
	// bases has the last block that each other core has trimmed away.
	bases [record.MaxCores]atomic.Uint64
	// wayPast is Core.wayPast.
	wayPast func(ctx context.Context, to record.Core, lost uint64) (record.Rebase, bool)
	// missing says that blocks of a deleted file were still to be fetched when fileWatch last looked,
	// and hoping that another core may have one of those.
	missing, hoping atomic.Bool

	mu      sync.Mutex // guards damaged and latest
	damaged map[uint64]struct{}
	latest  uint64
}

func newHistory(log *store.Log, l *links, logger *slog.Logger, now func() time.Duration) *history {
	h := &history{Log: log, links: l, logger: logger, now: now, damaged: map[uint64]struct{}{}}
	h.lacks.Store(&lacks{})
	for c := range h.asked {
		h.asked[c] = wake.New()
	}
	return h
}

// ReadBlock is the log's, and starts a repair if it meets damage.
func (h *history) ReadBlock(number uint64) (stream.Block, error) {
	block, err := h.Log.ReadBlock(number)
	h.noteDamage(err)
	return block, err
}

// FindBlock is the log's, and starts a repair if it meets damage.
func (h *history) FindBlock(index uint64) (uint64, error) {
	number, err := h.Log.FindBlock(index)
	h.noteDamage(err)
	return number, err
}

func (h *history) noteDamage(err error) {
	if damage, ok := errors.AsType[*store.DamageError](err); ok && !h.enlist(damage.Block) {
		h.logger.Warn("fetching a damaged block from the other cores", "error", err)
		h.askFor(damage.Block)
	}
}

// enlist puts a block under repair, and reports whether it was already.
func (h *history) enlist(block uint64) (known bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, known = h.damaged[block]
	for number := range h.damaged { // Any, or blocks that no core has would keep all others out.
		if known || len(h.damaged) < maxDamaged {
			break
		}
		delete(h.damaged, number)
	}
	h.damaged[block], h.latest = struct{}{}, block
	return known
}

// askForRepair asks the other cores for a damaged block, and returns how many are
// damaged. It picks the latest to be met or else any, so that those which no core has hold up no other.
func (h *history) askForRepair() int {
	base := h.Base().Gone()
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.damaged, func(number uint64, _ struct{}) bool { return number <= base })
	if _, waits := h.damaged[h.latest]; waits && rand.N(2) == 0 {
		h.askFor(h.latest)
	} else if numbers := slices.Collect(maps.Keys(h.damaged)); len(numbers) > 0 {
		h.askFor(numbers[rand.N(len(numbers))])
	}
	if h.missing.Load() { // between the end of one run of repairs and the next
		return max(len(h.damaged), 1)
	}
	return len(h.damaged)
}

// mayHave leaves out the cores that have trimmed a block, which would answer with their whole checkpoints.
func (h *history) mayHave(number uint64) paxos.Set {
	return h.links.others.Where(func(c record.Core) bool { return h.bases[c].Load() < number })
}

func (h *history) askFor(number uint64) {
	h.links.send(paxos.Send{To: h.mayHave(number), Message: paxos.FetchBlocks{Cursor: rand.Uint64(), From: number, WindowBytes: 1}})
}

// repair takes a block from another core, and reports whether it was a damaged one.
// It may answer a request that an earlier process made, before a restore or a rollback.
func (h *history) repair(block paxos.Block) bool {
	if block.Epoch != h.Epoch().Number || block.Contradicts(h.Last()) {
		return false
	}
	h.mu.Lock()
	_, damaged := h.damaged[block.Number]
	h.mu.Unlock()
	if !damaged {
		return false
	}
	if err := h.Repair(block.Block); err != nil {
		h.logger.Error("could not repair a block", "block", block.Number, "error", err)
		return true
	}
	// Damage comes in runs, and the status must not be clean before a run's end.
	_, err := h.Log.ReadBlock(block.Number + 1)
	goesOn := errors.Is(err, store.ErrDamaged)
	h.mu.Lock()
	if delete(h.damaged, block.Number); goesOn {
		h.damaged[block.Number+1], h.latest = struct{}{}, block.Number+1
	}
	h.mu.Unlock()
	if goesOn {
		h.askFor(block.Number + 1)
	} else {
		h.askForRepair()
	}
	return true
}

func (h *history) serve(s paxos.Serve) {
	h.requests[s.To].Store(&s.FetchBlocks)
	h.asked[s.To].Raise()
}

func (h *history) run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { h.scrub(ctx) })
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
	if damage, ok := errors.AsType[*store.DamageError](err); ok {
		if checkpoint, ok := h.wayPast(ctx, to, damage.Block); ok {
			feed.Leap(checkpoint)
			message, err = feed.Next(h, h.now())
		}
	}
	if message != nil {
		h.links.send(paxos.Send{To: paxos.Only(to), Message: message})
		payload, _ := paxos.Payload(message)
		h.pacer.Wait(ctx.Done(), len(payload)) // afterwards, since a wait after its stamp would pass for a queue
	}
	return message != nil, err
}
