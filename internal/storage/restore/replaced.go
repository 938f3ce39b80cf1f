package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// ReplacedError says that a restored log lacks a snapshot of its last moment, although its sources are sound.
// Readers may need that snapshot, so it takes consent as any other loss does.
type ReplacedError struct {
	store.MissingSnapshotError
	// unarchived says that one of the sources is an archive.
	unarchived bool
	// oldest is set for a snapshot that was published after that moment, and is where the log begins.
	oldest uint64
}

func (e ReplacedError) Error() string {
	if e.oldest > 0 {
		return fmt.Sprintf("in %s the snapshot at index %d was published later, and is undone. No source has the commands before %d, "+
			"so new depots cannot start until you publish one", metadata.LineName(e.Snapshot.Application), e.Snapshot.Index, e.oldest)
	}
	if e.unarchived {
		return fmt.Sprintf("the snapshot at index %d is not in the archive: no writer copied it while the cores had it",
			e.Snapshot.Index)
	}
	return fmt.Sprintf("the snapshot at index %d was replaced or dropped later, so no source keeps it", e.Snapshot.Index)
}

// explainReplaced rewords those of a new log's errors that its sources are not at fault for.
func (l line) explainReplaced(ctx context.Context, err error) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		var all []error
		for _, each := range joined.Unwrap() {
			all = append(all, l.explainReplaced(ctx, each))
		}
		return errors.Join(all...)
	}
	missing, ok := errors.AsType[store.MissingSnapshotError](err)
	if ok && !slices.ContainsFunc(l.parts, func(p part) bool { return p.shouldHave(ctx, missing.Snapshot) }) {
		return ReplacedError{MissingSnapshotError: missing, unarchived: slices.ContainsFunc(l.parts, part.isArchive)}
	}
	return err
}

// checkUndone returns an error for each application whose snapshots a restore undoes, if it cannot undo the trims that
// those have allowed. The restored log has the metadata state, and the commands from oldest on.
func (l line) checkUndone(state metadata.State, oldest uint64) (err error) {
	if oldest <= max(state.TrimPoint(), 1) {
		return nil
	}
	told := map[string]bool{}
	for _, s := range l.parts[0].Report.Snapshots {
		if len(state.Lines[s.Application]) == 0 && !told[s.Application] {
			told[s.Application] = true
			err = errors.Join(err, ReplacedError{MissingSnapshotError: store.MissingSnapshotError{Snapshot: s.Snapshot}, oldest: oldest})
		}
	}
	return err
}

// shouldHave is true of the snapshots that were ever stored in an archive. A data folder or a backup has only those
// that count at its end.
func (s *Source) shouldHave(ctx context.Context, snapshot stream.Snapshot) bool {
	if s.isArchive() {
		return !s.reader.(archiveReader).history.NeverStored(ctx, snapshot)
	}
	counts := func(own metadata.Snapshot) bool { return own.Snapshot == snapshot }
	return s.Report.Lost != nil || slices.ContainsFunc(s.Report.Snapshots, counts)
}

func (s *Source) isArchive() bool {
	_, archived := s.reader.(archiveReader)
	return archived && !s.Report.Backup
}
