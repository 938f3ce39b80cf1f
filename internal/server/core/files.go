package core

// A core mends what somebody deletes from its folder, as a cleaner of *.log files would.

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/stream"
)

// The pause between two listings of the folder is restPerFile for each file, about a hundred
// times what listing it takes, but at most watchFilesAtLeast.
const restPerFile, watchFilesAtLeast = time.Millisecond, 5 * stream.Promise

func (c *Core) watchFiles(ctx context.Context) {
	var due time.Time
	for failing := false; ctx.Err() == nil; _ = wake.After(ctx, houseEvery) {
		c.keeper.CheckFiles()
		if time.Now().Before(due) {
			continue
		}
		vanished, err := c.log.CheckFiles()
		due = time.Now().Add(min(time.Duration(vanished.Files)*restPerFile, watchFilesAtLeast))
		if len(vanished.Names) > 0 {
			c.node.Logger().Error("files of the log were deleted or cut short, and are being mended; "+
				"find what did it, and stop that", "files", vanished.Names)
		}
		if err != nil && !failing {
			c.node.Logger().Error("could not check or mend the files of the log", "error", err)
		}
		failing = err != nil
	}
}
