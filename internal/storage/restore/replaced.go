package restore

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// ReplacedError says that a restored log lacks a snapshot of its last moment, although its sources are sound.
// Readers may need that snapshot, so it takes consent as any other loss does.
type ReplacedError struct{ store.MissingSnapshotError }

func (e ReplacedError) Error() string {
	return fmt.Sprintf("the snapshot at index %d was replaced or dropped later, so no source keeps it", e.Snapshot.Index)
}

// explainReplaced rewords those of a new log's errors that its sources are not at fault for.
func (l line) explainReplaced(err error) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		var all []error
		for _, each := range joined.Unwrap() {
			all = append(all, l.explainReplaced(each))
		}
		return errors.Join(all...)
	}
	missing, ok := errors.AsType[store.MissingSnapshotError](err)
	if ok && !slices.ContainsFunc(l.parts, func(p part) bool { return p.shouldHave(missing.Snapshot) }) {
		return ReplacedError{missing}
	}
	return err
}

// shouldHave is true of any snapshot in an archive. A data folder or a backup has only those that count at its end.
func (s *Source) shouldHave(snapshot stream.Snapshot) bool {
	if _, archived := s.reader.(archiveReader); archived && !s.Report.Backup {
		return true
	}
	counts := func(own facts.Snapshot) bool { return own.Snapshot == snapshot }
	return s.Report.Lost != nil || slices.ContainsFunc(s.Report.Snapshots, counts)
}
