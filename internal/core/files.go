package core

// A core mends what somebody deletes from its folder, as a cleaner of *.log files would.

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/wake"
)

// The pause between two listings of the folder is restPerFile for each file, about a hundred
// times what listing it takes, but at most watchFilesAtLeast.
const restPerFile, watchFilesAtLeast = time.Millisecond, 5 * stream.Promise

// fileWatch is for one goroutine at a time.
type fileWatch struct {
	core    *Core
	due     time.Time
	failing bool
}

// watchFiles looks once before it returns, so the core never tells others that it has what it lacks. The job goes on looking.
func (c *Core) watchFiles() (job func(context.Context)) {
	w := &fileWatch{core: c}
	w.look()
	return func(ctx context.Context) {
		for wake.After(ctx, houseEvery) == nil {
			w.look()
		}
	}
}

func (w *fileWatch) look() {
	h := w.core.history
	if !time.Now().Before(w.due) {
		w.list(h)
	}
	w.core.keeper.CheckFiles()
	h.tendMissing()
}

// tendMissing has one more of the missing blocks repaired, and notes how the rest stand.
func (h *history) tendMissing() {
	block, missing := h.Missing()
	hoped := h.firstHopedFor()
	h.hoping.Store(hoped > 0)
	if h.missing.Store(missing); missing {
		h.enlist(block)
	}
	if hoped > 0 {
		_, _ = h.ReadBlock(hoped) // which has the others asked about it
	}
}

// firstHopedFor returns a missing block that the other cores have not said they lack, or 0.
func (h *history) firstHopedFor() uint64 {
	lacks := h.lacks.Load()
	for number, end := range h.MissingRuns {
		for ; number < end; number = lacks.after(number) {
			if lacks.after(number) == 0 {
				return number
			}
		}
	}
	return 0
}

func (w *fileWatch) list(h *history) {
	vanished, err := h.CheckFiles()
	w.due = time.Now().Add(min(time.Duration(vanished.Files)*restPerFile, watchFilesAtLeast))
	if len(vanished.Names) > 0 {
		h.logger.Error("files of the log were deleted or cut short, and are being mended; find what did it, and stop that", "files", vanished.Names)
	}
	if err != nil && !w.failing {
		h.logger.Error("could not check or mend the files of the log", "error", err)
	}
	w.failing = err != nil
	for _, number := range vanished.Blocks {
		_, _ = h.ReadBlock(number) // which starts the repair
	}
}
