package store

// The log must have every block after Base's Gone, in a segment or in a patch. The blocks of a file that is
// gone or short count as missing until each has been found again, so no mending is forgotten halfway.

import (
	"errors"
	"math/rand/v2"
	"slices"

	"tidewater.example/tidewater/internal/codec"
)

// openingPeekBytes holds an opening up to the end of its position.
const openingPeekBytes = 64

// run is the blocks from first to before end.
type run struct{ first, end uint64 }

// sift drops the blocks at a run's start that the log has, or needs no more.
func (l *Log) sift(r run) run {
	var buffer []byte
	for r.first = max(r.first, l.currentMeta().gone()+1); r.first < r.end; r.first++ {
		if l.patched.has(r.first) {
			continue
		}
		if _, _, err := l.read(r.first, &buffer); err != nil && !errors.Is(err, ErrTrimmed) && !errors.Is(err, ErrNotYet) {
			break
		}
	}
	return r
}

// miss has a run count as missing from the first block that cannot be read, and reports whether there is one.
func (l *Log) miss(r run, v *Vanished) bool {
	if r = l.sift(r); r.first >= r.end {
		return false
	}
	if !slices.Contains(l.missing, r) {
		l.missing = append(l.missing, r)
	}
	v.addBlock(r.first)
	return true
}

// Missing returns a block that still needs Repair, of those that CheckFiles has missed, if there is one.
// It draws any, so that those which no core has hold up no other. Only the caller of CheckFiles may call it.
func (l *Log) Missing() (block uint64, ok bool) {
	for len(l.missing) > 0 {
		i := rand.N(len(l.missing))
		r := l.missing[i]
		from := r.first + rand.Uint64N(2)*rand.Uint64N(r.end-r.first)
		before, rest := run{r.first, from}, l.sift(run{from, r.end})
		if rest.first == from {
			return from, true
		}
		left := slices.DeleteFunc([]run{before, rest}, func(r run) bool { return r.first >= r.end })
		if l.missing = slices.Replace(l.missing, i, i+1, left...); rest.first < rest.end {
			return rest.first, true
		}
	}
	return 0, false
}

// MissingRuns yields the first block and the end of each run that may still have missing blocks. It is for the same caller.
func (l *Log) MissingRuns(yield func(first, end uint64) bool) {
	gone := l.currentMeta().gone()
	for _, r := range l.missing {
		if !yield(max(r.first, gone+1), r.end) {
			return
		}
	}
}

// blocksOf returns the blocks that a segment should hold. It is empty for the last.
func (l *Log) blocksOf(s segment) run {
	segments := l.currentSegments()
	if i := slices.IndexFunc(segments, func(next segment) bool { return next.number > s.number }); i > 0 {
		return run{s.firstBlock, segments[i].firstBlock}
	}
	return run{}
}

// checkJoints misses what was deleted or cut short before the start. Each segment says where the one before it ended.
func (l *Log) checkJoints(segments []segment, v *Vanished) {
	var previous segment
	for _, s := range segments {
		end := l.peekPrevious(s)
		joined := previous.number > 0 && end.segment == previous.number && end.end <= previous.bytes
		if !joined && l.miss(run{previous.firstBlock, s.firstBlock}, v) {
			v.Names = append(v.Names, "before "+s.name())
		}
		previous = s
	}
}

// peekPrevious returns where a segment says that the one before it ended, or else zero. It
// checks no checksum, which would take the whole first frame, with the client table in it.
func (f folder) peekPrevious(s segment) position {
	file, err := f.fs.Open(f.path(s.name()))
	if err != nil {
		return position{}
	}
	head := make([]byte, openingPeekBytes)
	n, _ := file.ReadAt(head, frameHeaderBytes) // Too few bytes fail the reader.
	_ = file.Close()                            // It was only read.
	r := codec.NewReader(head[:n])
	_, _ = r.Uint(), r.Uint() // The item's kind, and the length of its fields.
	if previous := readPosition(r); r.Err() == nil {
		return previous
	}
	return position{}
}
