package store

import (
	"errors"
	"fmt"
)

// ErrMixed refuses a folder into which another log's files were copied, as when those from before a restore are put back.
var ErrMixed = errors.New("the folder has files of two logs; move them all away, and put back only those of one")

// checkOneLog keeps one history's segments from passing under another's epoch. A log numbers its segments
// in a row, and writes the last itself, also after a restore. So another's either share a number, or come last.
func (l *Log) checkOneLog(segments []segment, t tail) error {
	for i := 1; i < len(segments); i++ {
		if before, s := segments[i-1], segments[i]; before.number == s.number && s.number >= l.meta.firstSegment {
			return fmt.Errorf("%w: %s and %s have one number", ErrMixed, before.name(), s.name())
		}
	}
	// If later ones are damaged, the tail may have come with a backup.
	if t.logID != 0 && t.logID != l.meta.logID && t.segment == segments[len(segments)-1] {
		return fmt.Errorf("%w: %s does not belong to the file %s", ErrMixed, t.segment.name(), metaName)
	}
	return nil
}
