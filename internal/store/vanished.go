package store

// Writes to a file whose name was deleted go on succeeding, so the names must be watched.

import (
	"errors"
	"slices"
)

// Vanished is what CheckFiles found deleted, replaced or cut short.
type Vanished struct {
	// Names are the files. The meta file and the last segment are there again, as far as the log still had them.
	Names []string
	// Blocks has the first block that needs Repair in each segment that has one, and in each run of patches.
	Blocks []uint64
	// Files is how many segments and patches are there.
	Files int
}

func (v *Vanished) addBlock(block uint64) {
	if !slices.Contains(v.Blocks, block) {
		v.Blocks = append(v.Blocks, block)
	}
}

// CheckFiles compares the folder with what the log has written, also before its start. It reports each loss once.
// One goroutine at a time may call it.
func (l *Log) CheckFiles() (v Vanished, _ error) {
	segments, patches := l.currentSegments(), l.patched.clone() // Before the listing, in which they can only have grown.
	files, err := l.list()
	if ignoreMissing(err) != nil {
		return v, l.explain(err)
	}
	if !files.hasMeta { // A listing may also miss a file that is being replaced.
		if err := l.change(l.regainFolder); err != nil {
			return v, err
		}
		var mended bool
		if mended, err = l.MendMeta(); mended {
			v.Names = append(v.Names, metaName)
		}
	}
	l.checkPatches(patches, files.patchSizes, &v)
	sizes := map[string]int64{}
	for _, s := range files.segments {
		sizes[s.name()] = s.bytes
	}
	for i, s := range segments {
		size := sizes[s.name()]
		if known, ok := l.shrunk[s.number]; ok && size >= known || s.number < l.currentMeta().firstSegment {
			continue
		}
		if size >= s.bytes && !l.holed.CompareAndSwap(s.number, 0) {
			continue
		}
		v.Names = append(v.Names, s.name())
		rescued, rescueErr := l.rescue(s)
		if err = errors.Join(err, rescueErr); !rescued {
			l.shrunk[s.number] = min(size, s.bytes)
		}
		// The segment before it has lost its index, and without that a bad frame hides the blocks after it.
		for _, harmed := range segments[max(i-1, 0) : i+1] {
			l.readers.drop(func(_ int, r *reader) bool { return r.segment.number == harmed.number })
			l.miss(l.blocksOf(harmed), &v)
		}
	}
	if !l.checked {
		l.checkJoints(segments, &v)
	}
	l.checked, v.Files = true, len(files.segments)+len(files.patches)
	return v, err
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
func (l *Log) rescue(s segment) (rescued bool, err error) {
	err = l.change(func() error {
		if l.w.synced.segment != s.number {
			return nil
		}
		if _, err := l.copyOpenFile(l.w.file, s.name()); err != nil {
			return err
		}
		rescued = true
		return l.roll(false)
	})
	return rescued, err
}
