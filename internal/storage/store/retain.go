package store

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// A limit of age moves in steps of this share of it, or of leastAgeStep, so that trims are few.
	stepsPerAge  = 32
	leastAgeStep = time.Second
	// A segment takes commands for this share of it, or for leastSegmentAge.
	segmentsPerAge  = 8
	leastSegmentAge = 5 * stream.DeliveryDeadline
)

// Retention says what to keep. A zero field sets no limit.
type Retention struct {
	// Bytes is how much of the newest log to keep, at least.
	Bytes int64
	// Age is how long to keep a block, at least.
	Age time.Duration
}

// Passed returns the index before which all is past either limit, or 0. It deletes nothing.
func (l *Log) Passed(r Retention, now time.Time) (before uint64, err error) {
	return l.passedIn(l.withoutResends(l.currentSegments()), r, now)
}

// PassedOnDisk is Passed, with resends counted in the size.
func (l *Log) PassedOnDisk(r Retention, now time.Time) (before uint64, err error) {
	return l.passedIn(l.currentSegments(), r, now)
}

func (l *Log) passedIn(segments []segment, r Retention, now time.Time) (before uint64, err error) {
	if r.Age > 0 {
		before, err = l.olderThan(now.Add(-r.Age).Truncate(max(r.Age/stepsPerAge, leastAgeStep)))
	}
	if r.Bytes > 0 {
		before = max(before, l.beyond(segments, r.Bytes))
	}
	return before, err
}

// beyond returns the first index of the fewest of the newest files that have so many bytes with their checkpoints,
// or 0 if that takes all. Fills may repeat a segment or stand in for many, so the larger of the two counts.
func (l *Log) beyond(segments []segment, bytes int64) uint64 {
	earlier := l.currentCheckpoints()
	fills := slices.SortedFunc(slices.Values(l.currentFills()), byFirstBlock)
	counted := uint64(math.MaxUint64) // The blocks from here on are counted.
	countCheckpoints := func(from uint64) {
		var own []checkpointFile
		earlier, own = splitCheckpoints(earlier, from)
		for _, c := range own {
			bytes -= c.bytes
		}
	}
	for i := len(segments) - 1; i > 0 || len(fills) > 0; i-- {
		var s segment // The fills of a refill lie before the first.
		if i >= 0 {
			s = segments[i]
		}
		var filled int64
		for len(fills) > 0 && fills[len(fills)-1].firstBlock >= s.firstBlock {
			fill := fills[len(fills)-1]
			fills = fills[:len(fills)-1]
			if fill.nextBlock <= counted {
				filled, counted = filled+fill.bytes, fill.firstBlock
			}
			countCheckpoints(fill.firstBlock)
			if filled >= bytes {
				return max(s.firstIndex, l.cutAt(fill, fills))
			}
		}
		countCheckpoints(s.firstBlock)
		bytes, counted = bytes-max(s.bytes, filled), s.firstBlock
		if bytes <= 0 {
			return s.firstIndex
		}
	}
	return 0
}

// cutAt returns a fill's first index. It returns 0 if that cannot be read, or
// if the fills before it are less than a segment, so that trims are few.
func (l *Log) cutAt(fill segment, before []segment) uint64 {
	if bytesOf(before) < l.segmentBytes {
		return 0
	}
	block, _, _ := l.read(fill.firstBlock, nil) // A later call comes to another fill.
	return block.FirstIndex
}

func bytesOf(files []segment) (bytes int64) {
	for _, s := range files {
		bytes += s.bytes
	}
	return bytes
}

// EndStaleSegment begins another segment if the last has taken commands for its share of a limit of age.
func (l *Log) EndStaleSegment(age time.Duration, now time.Time) error {
	s := l.lastSegment()
	if age == 0 || !l.isStale(s, age, now) || !l.Fits(nil) {
		return nil
	}
	return l.leave(s)
}

// isStale reports whether the last segment has taken commands for long enough. Only whole segments
// go, and a quiet stream takes days to fill one. The old commands of a refill end none early.
func (l *Log) isStale(s segment, age time.Duration, now time.Time) bool {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if l.seen != s.number || l.Last().NextIndex() == s.firstIndex {
		l.seen, l.seenAt = s.number, now
	}
	first, _, err := l.read(s.firstBlock, nil)
	return err == nil && now.Sub(l.seenAt) >= leastSegmentAge && now.Sub(first.Time.UTC()) > age/segmentsPerAge
}

// olderThan returns the index after the last block that is older than a time, or 0.
// Its steps are powers of two, so that one search after another reads the same few segments.
func (l *Log) olderThan(cutoff time.Time) (before uint64, _ error) {
	older, last := l.Oldest().Number-1, l.Last().Number
	for step := uint64(1) << bits.Len64(last-min(older, last)); step > 0; step /= 2 {
		if older+step > last {
			continue
		}
		block, _, err := l.read(older+step, nil)
		if damage, ok := errors.AsType[*DamageError](err); ok { // The block after a hole stands in for it.
			block, _, err = l.read(damage.Hole.Next, nil)
		}
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotYet) {
			continue
		}
		if errors.Is(err, ErrTrimmed) {
			return 0, nil // by a trim that came meanwhile
		} else if err != nil {
			return 0, err
		}
		made, known, err := l.timeOf(block.Header)
		if err != nil {
			return 0, err
		}
		if known && made.Before(cutoff) {
			older, before = block.Number, block.NextIndex()
		}
	}
	return before, nil
}

// timeOf returns a block's time. A block of format 1 has none, and is as old as its file, once that is complete.
func (l *Log) timeOf(block stream.Header) (_ time.Time, known bool, _ error) {
	if block.Time != 0 {
		return block.Time.UTC(), true, nil
	}
	p, err := l.locate(block.Number)
	if err != nil || p.next.number == 0 {
		return time.Time{}, false, nil //nolint:nilerr // a block that is not there has no time
	}
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	// Only the last segment changes, and a long log has too many to list at each call.
	if last := l.lastSegment().number; l.listedAt != last {
		entries, err := l.fs.List(l.dir)
		if err != nil {
			return time.Time{}, false, l.explain(err)
		}
		l.modified, l.listedAt = map[uint64]time.Time{}, last
		for _, e := range entries {
			if s, ok := parseSegment(e.Name); ok {
				l.modified[s.number] = e.Modified
			}
		}
	}
	modified, known := l.modified[p.segment.number]
	return modified, known, nil
}

// Growth returns by how many bytes a second the log has grown, or 0 if its blocks span too little time to tell.
func (l *Log) Growth() float64 {
	const leastSpan = 15 * stream.DeliveryDeadline
	first, _, err := l.read(l.currentMeta().gone()+1, nil)
	span := l.Last().Time.UTC().Sub(first.Time.UTC())
	if err != nil || first.Time == 0 || span < leastSpan {
		return 0
	}
	return float64(bytesOf(l.currentSegments())+bytesOf(l.currentFills())) / span.Seconds()
}
