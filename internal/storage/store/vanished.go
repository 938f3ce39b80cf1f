package store

// Writes to a file whose name was deleted go on succeeding, so the names must be watched.

import (
	"errors"
	"slices"
	"sort"
	"strings"
)

// Vanished is what CheckFiles found deleted, replaced or cut short.
type Vanished struct {
	// Names are the files. The meta file, the newest checkpoint and the last segment are
	// there again, as far as the log still had them. The others' blocks are holes.
	Names []string
	// Files is how many are there.
	Files int
}

// CheckFiles compares the folder with what the log has found or written. It reports each loss once.
// One goroutine at a time may call it.
func (l *Log) CheckFiles() (v Vanished, _ error) {
	// Before the listing, in which they can only have grown.
	segments, checkpoints := append(l.currentSegments(), l.currentFills()...), l.currentCheckpoints()
	entries, err := l.fs.List(l.dir)
	if ignoreMissing(err) != nil {
		return v, l.explain(err)
	}
	sizeOf := func(name string) int64 {
		i, found := sort.Find(len(entries), func(i int) int { return strings.Compare(name, entries[i].Name) })
		if !found {
			return 0
		}
		return entries[i].Size
	}
	v.Files, err = len(entries), nil
	note := func(name string, harmed bool, failure error) {
		if harmed {
			v.Names = append(v.Names, name)
		}
		err = errors.Join(err, failure)
	}
	if sizeOf(metaName) == 0 { // A listing may also miss a file that is being replaced.
		if err := l.change(l.regainFolder); err != nil {
			return v, err
		}
		mended, err := l.MendMeta()
		note(metaName, mended, err)
	}
	for _, c := range checkpoints {
		if sizeOf(c.name()) < c.bytes {
			damaged, err := l.mendCheckpoint(c)
			note(c.name(), damaged, err)
		}
	}
	for _, s := range segments {
		size := sizeOf(s.name())
		cutShort := s.number > 0 && l.cutShort.CompareAndSwap(s.number, 0)
		if size < s.bytes || cutShort {
			err := l.rescue(s)
			note(s.name(), l.reopen(s), err)
		}
	}
	return v, errors.Join(err, l.leaveHoles())
}

// reopen takes a segment or a fill as it is now, and finds its holes. It returns false for one that was trimmed.
func (l *Log) reopen(s segment) bool {
	var size int64
	if file, err := l.fs.Open(l.path(s.name())); err == nil {
		size, _ = file.Size() // The reads meet any error.
		_ = file.Close()
	}
	l.metaMu.Lock()
	l.mu.Lock()
	next := s.nextBlock
	inSegments, inFills := slices.IndexFunc(l.segments, s.sameFile), slices.IndexFunc(l.fills, s.sameFile)
	if inFills >= 0 {
		l.fills = slices.Clone(l.fills)
		l.fills[inFills].bytes = size
	} else if inSegments >= 0 && inSegments+1 < len(l.segments) {
		l.segments[inSegments].bytes, next = size, l.segments[inSegments+1].firstBlock
	}
	l.mu.Unlock()
	l.metaMu.Unlock()
	l.readers.forget(s)
	l.probe(s.firstBlock, next)
	return inSegments >= 0 || inFills >= 0
}

// regainFolder makes and locks the folder again, if it is gone or another has taken its place.
// A failure ends the log, whose writes would go nowhere.
func (l *Log) regainFolder() error {
	if err := l.fs.MakeDir(l.dir); err != nil {
		return err
	}
	lock, err := l.hold()
	if errors.Is(err, ErrInUse) { // By this log.
		return nil
	} else if err != nil {
		return err
	}
	lock, l.lock = l.lock, lock
	return lock.Close()
}

// rescue gives the segment that is being written its name again, and goes on in another.
// A cleaner may have struck on all cores, so the open file can be the last copy.
func (l *Log) rescue(s segment) error {
	return l.change(func() error {
		if l.w.synced.segment != s.number {
			return nil
		}
		if err := l.copyOpenFile(l.w.file, s.name(), true); err != nil {
			return err
		}
		return l.roll()
	})
}
