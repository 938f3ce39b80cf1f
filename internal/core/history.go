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
	"tidewater.example/tidewater/internal/wake"
)

const (
	// maxDamaged bounds the blocks under repair at one time. Others are found
	// again when they are next read.
	maxDamaged = 256
	// A transfer adds to a lane only while that holds less than this, so that
	// live batches never wait long behind it. It looks again this often.
	transferQueueBytes = 64 << 10
	transferPollEvery  = stream.Promise / 2000
	// laneWait is how long an answer waits for its first block, and for a lane to open.
	laneWait = stream.Promise / 4
)

// history is the log as its readers see it: gossip, subscribers and lagging
// cores. A block that turns out damaged is fetched again from the other cores.
type history struct {
	*store.Log
	links  *links
	logger *slog.Logger
	// requests holds each core's latest, which replaces any that is being served.
	requests [record.MaxCores]atomic.Pointer[paxos.FetchBlocks]
	asked    [record.MaxCores]wake.Signal

	mu      sync.Mutex // guards damaged
	damaged map[uint64]struct{}
}

func newHistory(log *store.Log, l *links, logger *slog.Logger) *history {
	h := &history{Log: log, links: l, logger: logger, damaged: map[uint64]struct{}{}}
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
	damage, ok := errors.AsType[*store.DamageError](err)
	if !ok {
		return
	}
	h.mu.Lock()
	_, known := h.damaged[damage.Block]
	fresh := !known && len(h.damaged) < maxDamaged
	if fresh {
		h.damaged[damage.Block] = struct{}{}
	}
	h.mu.Unlock()
	if fresh {
		h.logger.Warn("fetching a damaged block from the other cores", "error", err)
		h.askForRepair()
	}
}

// askForRepair asks all other cores for a damaged block, and returns how many are
// damaged. It picks any, so that one which no core has holds up no other.
func (h *history) askForRepair() int {
	base := h.Base().Header.Number
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.damaged, func(number uint64, _ struct{}) bool { return number <= base })
	if numbers := slices.Collect(maps.Keys(h.damaged)); len(numbers) > 0 {
		h.links.send(paxos.Send{To: h.links.others, Message: paxos.FetchBlocks{From: numbers[rand.N(len(numbers))], Bytes: 1}})
	}
	return len(h.damaged)
}

// repair takes a block from another core, and reports whether it was a damaged one.
// It may answer a request that an earlier process made, before a restore.
func (h *history) repair(block paxos.Block) bool {
	if block.Epoch != h.Epoch().Number {
		return false
	}
	h.mu.Lock()
	_, damaged := h.damaged[block.Number]
	delete(h.damaged, block.Number)
	h.mu.Unlock()
	if damaged {
		if err := h.Repair(block.Block); err != nil {
			h.logger.Error("could not repair a block", "block", block.Number, "error", err)
		}
		h.askForRepair()
	}
	return damaged
}

func (h *history) serve(s paxos.Serve) {
	h.requests[s.To].Store(&s.FetchBlocks)
	h.asked[s.To].Raise()
}

func (h *history) run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { h.scrub(ctx) })
	for c := range h.links.others.All() {
		group.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-h.asked[c]:
					h.links.peers[c].served.Store(true)
					h.answer(ctx, c)
					h.links.peers[c].served.Store(false)
				}
			}
		})
	}
	group.Wait()
}

func (h *history) answer(ctx context.Context, to record.Core) {
	request, began := h.requests[to].Load(), time.Now()
	// Statuses tell of a block before the log has it.
	for h.Last().Number < request.From && time.Since(began) < laneWait && ctx.Err() == nil && h.requests[to].Load() == request {
		time.Sleep(transferPollEvery)
	}
	for message, err := range paxos.Answer(h, *request) {
		if err != nil {
			return // the asker turns to another core
		}
		send := paxos.Send{To: paxos.Only(to), Message: message}
		for {
			// A request may come while the payload lanes are still being dialed.
			conn := h.links.peers[to].laneFor(send).conn.Load()
			if conn == nil && time.Since(began) > laneWait || ctx.Err() != nil || h.requests[to].Load() != request {
				return
			}
			if conn != nil && conn.Queued() < transferQueueBytes {
				break
			}
			time.Sleep(transferPollEvery)
		}
		h.links.send(send)
	}
}
