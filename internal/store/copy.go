package store

// A copy of a running core's log is of the moment at which it began, as long as it keeps ahead of the trims.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/stream"
)

// ErrOvertaken is the cause of a failure to copy a log that an operator has trimmed meanwhile.
var ErrOvertaken = errors.New("the log was trimmed while it was copied")

// ErrOutrun is the failure to copy a log whose retention deletes faster than that.
var ErrOutrun = errors.New("the core's retention deletes its log faster than it is copied; back up to a faster disk, under less load, or from a core that keeps more")

// mostOvertakings is how often a copy begins anew. The first times may be chance, and each leaves its segments on the disk.
const mostOvertakings = 8

// copyFrom copies the segments that it has not copied whole already, and the patches. It takes the meta file
// that goes with them or, if a trim has removed one of them first, the one that says so.
func (l *Log) copyFrom(from folder) error {
	have, err := l.list()
	if err != nil {
		return err
	}
	files, err := from.list()
	if err != nil {
		return err
	}
	if l.meta, err = from.readMeta(); err != nil {
		return err
	}
	var names []string
	needed := map[string]bool{}
	for i, s := range files.segments {
		switch last := i == len(files.segments)-1; {
		case slices.Contains(have.segments, s):
		case last: // It comes first, before it has grown by a later trim's decision.
			names, needed[s.name()] = slices.Insert(names, 0, s.name()), true
		default:
			names, needed[s.name()] = append(names, s.name()), s.number >= l.meta.firstSegment && s.firstBlock < files.segments[i+1].firstBlock
		}
	}
	for _, block := range files.patches {
		names, needed[patchName(block)] = append(names, patchName(block)), block > l.meta.gone()
	}
	overtaken := false
	for _, name := range names {
		if err := l.copyFile(from, name); errors.Is(err, fs.ErrNotExist) {
			overtaken = overtaken || needed[name]
		} else if err != nil {
			return err
		}
	}
	if overtaken {
		l.meta, err = from.readMeta()
	}
	return err
}

// checkNotOvertaken refuses a copy that began with the oldest block first, if an operator's trim has taken
// commands from it since: it may have been made to keep just those. What a retention deletes, nobody meant to keep.
func (l *Log) checkNotOvertaken(first stream.Header, state facts.State) error {
	if oldest := l.meta.oldest.FirstIndex; oldest > first.FirstIndex && oldest <= state.TrimmedBefore {
		return fmt.Errorf("%w, and the copy lacks the commands %d to %d; let a backup end before you trim", ErrOvertaken, first.FirstIndex, oldest-1)
	}
	return nil
}

// lostEnd says why the end of a log that was loaded is not all there, if it is not.
func (l *Log) lostEnd() error {
	if end := l.meta.content.last; l.meta.isBounded() && l.last != end {
		return cmp.Or(l.damage, fmt.Errorf("the backup was made with the commands before %d, in %d blocks, and this copy of it has those before %d, in %d",
			end.NextIndex(), end.Number, l.last.NextIndex(), l.last.Number))
	}
	return l.damage
}

// isBounded reports whether the folder is a backup that records its end.
func (m meta) isBounded() bool { return m.backup && m.version >= 3 }
