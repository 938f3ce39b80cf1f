package core

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// scrubEvery is the pause between two passes over the log.
	scrubEvery = 24 * time.Hour
	// scrubRestRatio is how many times as long as it has read a pass rests, so it
	// takes a hundredth of any disk's time, and yields to a busy one.
	scrubRestRatio = 100
)

// scrub reads the blocks that nobody asks for, so that damage is repaired while
// other cores still have good copies.
func (h *history) scrub(ctx context.Context) {
	for h.scrubOnce(ctx) && wake.After(ctx, scrubEvery) == nil {
	}
}

// scrubOnce reads all from the disk itself. It returns false if the context ended first.
func (h *history) scrubOnce(ctx context.Context) bool {
	if mended, err := h.MendMeta(); err != nil {
		h.logger.Error("could not check or repair the file meta", "error", err)
	} else if mended {
		h.logger.Warn("the file meta was damaged, and has been written again; check the disk")
	}
	base := h.Base().Header.Number
	count := max(h.Last().Number, base) - base
	// Starting anywhere covers a log whose pass takes longer than the process lives.
	start := rand.Uint64N(count + 1)
	var owed time.Duration
	var coldFrom, coldTo uint64
	for i := range count {
		began, number := time.Now(), base+1+(start+i)%count
		if number < coldFrom || number > coldTo {
			coldFrom, coldTo = h.Uncache(number)
		}
		_, err := h.ReadBlock(number)
		owed += scrubRestRatio * time.Since(began)
		if errors.Is(err, store.ErrDamaged) {
			owed += houseEvery // so that repairs keep up
		}
		if owed >= houseEvery {
			if wake.After(ctx, owed) != nil {
				return false
			}
			owed = 0
		}
	}
	return true
}
