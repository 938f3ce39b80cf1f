package core

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/base/wake"
)

// motions is the core's part in deciding facts. Core.mu guards all but asked.
type motions struct {
	proposer facts.Proposer
	asked    wake.Signal
	// changed is closed and replaced when the docket's count is no longer count.
	changed chan struct{}
	count   uint64
}

func newMotions() motions { return motions{asked: wake.New(), changed: make(chan struct{})} }

// decide has the cores judge a motion, once, and returns when this core's facts show it. A
// refusal is a *facts.RefusedError. After any other error the motion may be granted or not.
// It waits for a majority as long as ctx lasts, and works while submits are refused.
func (c *Core) decide(ctx context.Context, m facts.Motion) error {
	id, verdict := rand.Uint64()|1, make(chan error, 1)
	c.mu.Lock()
	err := c.motions.proposer.Propose(id, m, func(err error) { verdict <- err })
	c.mu.Unlock()
	if err != nil {
		return err
	}
	c.motions.asked.Raise()
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-c.ctx.Done():
		err = context.Cause(c.ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.motions.proposer.Abandon(id)
	return err
}

// facts returns those as of the core's last block, which its log may not have synced yet,
// and a channel that is closed when they may have changed.
func (c *Core) facts() (facts.State, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seq.Docket().State, c.motions.changed
}

// storedFacts is facts, once the log holds them.
func (c *Core) storedFacts(ctx context.Context) (_ facts.Docket, _ <-chan struct{}, err error) {
	c.mu.Lock()
	docket, changed, block := c.seq.Docket(), c.motions.changed, c.seq.Last().Number
	c.mu.Unlock()
	for err = ctx.Err(); err == nil && c.log.Last().Number < block; {
		err = cmp.Or(c.ctx.Err(), wake.After(ctx, unhurriedFor/2))
	}
	return docket, changed, err
}

// submitMotions hands the machine those that it has room for. The caller holds mu.
func (c *Core) submitMotions(now time.Duration) {
	p := &c.motions.proposer
	for p.Waiting() {
		// Motions are too few to wait for company, so each counts as a full batch.
		if room, _ := c.machine.Room(now, sequencer.MaxSlotBytes); room == 0 {
			return
		}
		c.machine.Submit(now, p.Take(c.seq.Docket()))
	}
}

// settleMotions tells of what a turn has decided. The caller holds mu.
func (c *Core) settleMotions(abandoned bool) {
	m, docket := &c.motions, c.seq.Docket()
	if m.proposer.Settle(docket, abandoned); docket.Count != m.count {
		close(m.changed)
		m.changed, m.count = make(chan struct{}), docket.Count
	}
}
