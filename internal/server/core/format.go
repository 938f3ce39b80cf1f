package core

// Every log starts in format 5, and older data may still be in it. Its rules stay only for replay: until the log has a
// block of its first format, a core takes no command, answers no read, and proposes nothing but that format.

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// returnsWithin is how soon a node that runs, or has just been restarted, reports to some core.
const returnsWithin = 3 * stream.DeliveryDeadline

// firstFormat is the earliest format in which a core serves.
type firstFormat struct {
	// made is that of the release which made the log, if that has no commands.
	made stream.Format
	// reached is closed by reach, once the log has a block of that format.
	reached chan struct{}
	reach   func()
	// objection says why the core has not put it in force. Core.mu guards it.
	objection error
}

func newFirstFormat(log *store.Log, seq *sequencer.Sequencer) firstFormat {
	f := firstFormat{made: stream.Oldest, reached: make(chan struct{})}
	f.reach = sync.OnceFunc(func() { close(f.reached) })
	if seq.LastIndex() == 0 {
		f.made = max(f.made, log.Version())
	}
	return f
}

// finalize returns once the log holds a block of the format. So word of it goes out even in an idle cluster.
func (c *Core) finalize(ctx context.Context, format stream.Format) error {
	for _, metaChange := range []metadata.Change{metadata.Finalize{Format: format}, metadata.Barrier{}} {
		err := c.steward.DecideInAnyFormat(ctx, metaChange)
		if err != nil {
			return err
		}
	}
	_, _, err := c.storedMetadata(ctx)
	return err
}

// reachFirstFormat is a job that ends once the core may serve.
func (c *Core) reachFirstFormat(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = c.awaitFirstFormat(ctx) // Another core may get there first.
		cancel()
	}()
	for c.lacksFirstFormat() && ctx.Err() == nil {
		err := c.tryFirstFormat(ctx)
		c.mu.Lock()
		c.first.objection = err
		c.mu.Unlock()
		if err != nil {
			_ = wake.After(ctx, stream.DeliveryDeadline/4) // The loop looks at ctx.
		}
	}
}

func (c *Core) tryFirstFormat(ctx context.Context) error {
	// After a read the core is level. One that was only behind then has nothing to propose.
	_, err := c.readIndexInAnyFormat(ctx)
	if err != nil || !c.lacksFirstFormat() {
		return err
	}
	c.mu.Lock()
	format := c.formatToServe()
	c.mu.Unlock()
	// A format cannot be taken back, so a roll that has skipped a release must halt at its first core.
	if format == stream.Oldest {
		err = c.checkNoneIsTooOld(ctx)
		if err != nil {
			return err
		}
	}
	return c.finalize(ctx, format)
}

// checkNoneIsTooOld takes a node for stopped only if it stays silent. It may be restarting, or have reported to this
// core before that restarted.
func (c *Core) checkNoneIsTooOld(ctx context.Context) error {
	for deadline := time.Now().Add(returnsWithin); ; {
		last := time.Now().After(deadline)
		report := c.surveyCores(ctx, true, c.node.Address())
		err := report.CheckNoneIsTooOld()
		if err != nil || last || report.HasHeardAll() {
			return err
		}
		err = wake.After(ctx, stream.DeliveryDeadline/4)
		if err != nil {
			return err
		}
	}
}

func (c *Core) lacksFirstFormat() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.beforeFirstFormat()
}

// awaitFirstFormat returns nil once the core may serve.
func (c *Core) awaitFirstFormat(ctx context.Context) error {
	if !c.lacksFirstFormat() {
		return nil
	}
	select {
	case <-c.first.reached:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return fmt.Errorf("%s: %w", cmp.Or(c.standing.waiting, "the core is starting"), context.Cause(ctx))
}

// formatToServe lets the founders of a new cluster begin in the format that made their logs, so that it has nothing to finalize.
// A log that has joined later says nothing of the others' release. It needs c.mu, as do all below.
func (c *Core) formatToServe() stream.Format {
	if c.machine.Bootstrap().Founders[c.self] == 0 {
		return stream.Oldest
	}
	return c.first.made
}

func (c *Core) beforeFirstFormat() bool { return c.seq.Last().Format < c.formatToServe() }

// noteFormat is called after each turn.
func (c *Core) noteFormat() {
	if !c.beforeFirstFormat() {
		c.first.reach()
	}
}

func (c *Core) whyNoFirstFormat() string {
	if c.first.objection != nil {
		return fmt.Sprintf("format %d must be in force first, but %v", c.formatToServe(), c.first.objection)
	}
	return fmt.Sprintf("putting format %d in force", c.formatToServe())
}

// waitingBytes returns how much the intake has that may be ordered now.
func (c *Core) waitingBytes() int {
	if c.beforeFirstFormat() {
		return 0
	}
	return c.intake.Waiting()
}
