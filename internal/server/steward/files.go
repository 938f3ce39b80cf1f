package steward

// A core mends what somebody deletes from its folder, as a cleaner of *.log files would.

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// The pause between two listings of the folder is restPerFile for each file, about a hundred
// times what listing it takes, but at most watchFilesAtLeast.
const restPerFile, watchFilesAtLeast = time.Millisecond, 5 * stream.DeliveryDeadline

func (s *Steward) watchFiles(ctx context.Context) {
	var due, rereadDue time.Time
	for failing := false; ctx.Err() == nil; _ = s.Tasks.Sleep(ctx, choresEvery) {
		s.Keeper.CheckFiles()
		if !s.Tasks.Now().Before(rereadDue) {
			rereadDue = s.rereadHoles()
		}
		if !s.Tasks.Now().Before(due) {
			next, err := s.checkFiles(failing)
			due, failing = next, err != nil
		}
	}
}

// checkFiles lists the log's folder, and returns when that is next due.
func (s *Steward) checkFiles(failedBefore bool) (due time.Time, err error) {
	s.listing.Lock()
	vanished, err := s.Log.CheckFiles()
	s.listing.Unlock()
	if len(vanished.Names) > 0 {
		s.Logger.Error("files of the log were deleted or cut short, and are being mended; "+
			"find what did it, and stop that", "files", vanished.Names)
	}
	if err != nil && !failedBefore {
		s.Logger.Error("could not check or mend the files of the log", "error", err)
	}
	return s.Tasks.Now().Add(min(time.Duration(vanished.Files)*restPerFile, watchFilesAtLeast)), err
}
