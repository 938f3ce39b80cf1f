package core

import (
	"context"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// finalize returns once the log holds a block of the format. So word of it goes out even in an idle cluster.
func (c *Core) finalize(ctx context.Context, format stream.Format) error {
	for _, motion := range []facts.Motion{facts.Finalize{Format: format}, facts.Barrier{}} {
		if err := c.decide(ctx, motion); err != nil {
			return err
		}
	}
	_, _, err := c.storedFacts(ctx)
	return err
}

// Every log starts in format 5. One that a later release has formatted takes no command until that release's format
// is in force, so a new cluster has nothing to finalize, and no reader meets the rules of an earlier format.

// firstFormat returns the format that a log must reach before its first command, or 0 if it has one.
func firstFormat(log *store.Log, seq *sequencer.Sequencer) stream.Format {
	if seq.LastIndex() > 0 || log.Version() <= max(seq.Last().Format, stream.Format5) {
		return 0
	}
	return log.Version()
}

func (c *Core) reachFirstFormat(ctx context.Context) {
	for reached := c.firstFormat == 0; !reached && ctx.Err() == nil; {
		reached = c.finalize(ctx, c.firstFormat) == nil
	}
}

// waitingBytes returns how much the intake has that may be ordered now. The caller holds c.mu.
func (c *Core) waitingBytes() int {
	if c.seq.Format() < c.firstFormat {
		return 0
	}
	return c.intake.Waiting()
}
