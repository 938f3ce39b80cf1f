package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// inboxMessages is short, so that a flood backs up in the peers' queues.
	inboxMessages = 128
	// publishBlocks is how many blocks may wait to be assembled. Gossip reads
	// any that did not fit from the log.
	publishBlocks = 512
)

type received struct {
	from record.Core
	// since is 0 unless the sender is a spare.
	ticket, since uint64
	message       paxos.Message
}

// receive runs on the goroutine of the connection that brought the message.
func (c *Core) receive(from identity.Peer, message paxos.Message) {
	select {
	case c.inbox <- received{from.Core, from.Ticket, from.Spare.Since, message}:
		c.offerTurn()
	case <-c.ctx.Done():
	}
}

// answer also runs on the goroutine of a connection.
func (c *Core) answer(s paxos.Seating) (paxos.Seating, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.Answer(s)
}

// turn feeds the machine. held says that entries are left waiting in the intake.
func (c *Core) turn(arrived []received, synced int) (effects paxos.Effects, held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	c.tracer.beforeTurn(arrived)
	c.machine.Synced(now, synced)
	for _, r := range arrived {
		if _, seating := r.message.(paxos.Seating); seating || c.machine.Admits(r.from, r.ticket, r.since) {
			c.machine.Receive(now, r.from, r.message)
		}
	}
	c.steward.BeforePoll(now)
	compressedBytes := 0
	for waiting := c.waitingBytes(); waiting > 0 && compressedBytes < compressedPerTurn; waiting = c.waitingBytes() {
		room, _ := c.machine.Room(now, waiting)
		if room == 0 {
			break
		}
		c.intake.SetClientFloor(c.machine.ClientFloor(stream.TimeOf(c.config.Clock())))
		entries := c.intake.Take(room)
		if entries == nil {
			break
		}
		c.seq.Format().Recode(entries)
		compressed := c.compressors.compressBatch(entries)
		if compressed != nil {
			compressedBytes += len(entries)
			now = c.now() // or the time would pass for a queue on the way
		}
		c.machine.SubmitCompressed(now, entries, compressed)
	}
	// The process may have been paused since, and have taken in what came after that.
	now = c.now()
	c.machine.SetClock(stream.TimeOf(c.config.Clock()))
	effects = c.machine.Poll(now)
	if effects.Err = cmp.Or(c.seq.MetaTable().Err(), effects.Err); effects.Err != nil {
		return effects, false
	}
	c.tracer.afterTurn(c.machine.View().Me(), &effects)
	if farBehind(c.machine.View()) { // Nobody waits for its blocks, so they are not worth signing and holding.
		effects.Blocks = nil
	}
	c.machine.SetHistoryBytes(c.history.pacer.SetRate(effects.HistoryRate))
	c.steward.AfterPoll(&effects)
	c.endReads(effects.Read)
	if waiting := c.waitingBytes(); waiting > 0 {
		_, retryAt := c.machine.Room(now, waiting)
		effects.WakeAt, held = min(effects.WakeAt, retryAt), true
	}
	c.followSeats()
	c.announceGap()
	c.review()
	return effects, held
}

func farBehind(v *paxos.View) bool {
	parent := v.Me().Opinion.Parent
	return parent != 0 && v.Peers[parent.First()].LastBlock > v.Me().LastBlock+publishBlocks
}

func (c *Core) carryOut(effects paxos.Effects) {
	tooOld := errors.Is(effects.Err, metadata.ErrLaterVersion) || errors.Is(effects.Err, stream.ErrLaterFormat)
	if tooOld || errors.Is(effects.Err, paxos.ErrReplaced) {
		c.stop(effects.Err)
		return
	}
	if effects.Err != nil {
		c.stop(fmt.Errorf("another core's history contradicts this one's: %w", effects.Err))
		return
	}
	if effects.Bootstrap != nil {
		c.tellHistory(*effects.Bootstrap)
	}
	c.handToWriter(effects)
	if effects.Unpark.Slot > 0 {
		c.unparks <- effects.Unpark
	}
	if n := effects.Nominated; n.Reason != "" {
		c.announce(slog.LevelInfo, fmt.Sprintf("asking %s to lead, since %s", c.name(n.Successor), n.Reason))
	}
	for _, send := range effects.Sends {
		c.links.send(send)
	}
	for _, cut := range effects.Blocks {
		select {
		case c.blocks <- cut:
		default:
		}
	}
	for _, serve := range effects.Serves {
		c.history.serve(serve)
	}
	c.intake.Resolve(effects.Outcomes, effects.Abandoned)
}

func (c *Core) publish(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case cut := <-c.blocks:
			block := cut.Block()
			c.intake.NoteBlock(len(block.Body))
			c.relay.Publish(block)
		}
	}
}
