package restore

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/storage/store"
)

// ExpiredError says that a restored log begins after the trim point of its last moment, since an archive keeps less than
// the cores did. No snapshot stands in for those commands, so it takes consent as any other loss does.
type ExpiredError struct{ first, next uint64 }

func (e ExpiredError) Error() string {
	return fmt.Sprintf("the commands %d to %d, which the cores kept at that moment, are not in the archive", e.first, e.next-1)
}

// Is reports whether target is store.ErrDamaged, which stands for every loss.
func (ExpiredError) Is(target error) bool { return target == store.ErrDamaged }

// checkExpired is for a log that has the commands from oldest on.
func (j *job) checkExpired(oldest uint64) error {
	bridges := func(s metadata.Snapshot) bool { return s.Index+1 >= oldest }
	if slices.ContainsFunc(j.metadata.Snapshots(), bridges) || bridges(j.legacy()) {
		return nil
	}
	if kept := max(j.metadata.TrimPoint(), 1); kept < oldest && slices.ContainsFunc(j.parts, part.isArchive) {
		return ExpiredError{kept, oldest}
	}
	return nil
}
