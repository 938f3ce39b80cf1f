package core

import (
	"context"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// answerBackups proves the log current while a backup asks for that. A barrier is
// ordered after all that any core has acknowledged before it.
// There is no proof of a log that lacks what a snapshot needs, while another core has that.
func (c *Core) answerBackups(ctx context.Context) {
	for failing := false; ; {
		asked, err := c.log.AskedIfCurrent()
		if asked && c.storeBarrier(ctx) == nil && c.keeper.FollowsEveryLine() {
			err = c.log.AnswerCurrent()
		}
		if err != nil && !failing {
			c.node.Logger().Warn("cannot answer backups", "error", err)
		}
		if failing = err != nil; wake.After(ctx, houseEvery) != nil {
			return
		}
	}
}

func (c *Core) storeBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*stream.DeliveryDeadline)
	defer cancel()
	if err := c.decide(ctx, metadata.Barrier{}); err != nil {
		return err
	}
	_, _, err := c.storedMetadata(ctx)
	return err
}
