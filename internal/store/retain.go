package store

import (
	"sort"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

// With a limit of age, a segment takes commands for this share of it, or for leastSegmentAge.
const (
	segmentsPerAge  = 8
	leastSegmentAge = 5 * stream.Promise
)

// Retention says what to keep. A zero field sets no limit.
type Retention struct {
	// Bytes is how much of the newest log to keep, at least.
	Bytes int64
	// Age is how long to keep a block, at least.
	Age time.Duration
}

// Retain trims the segments that are past either limit, but keeps the index floor,
// unless that is 0. If that held it back, it returns the index before which it would have trimmed.
func (l *Log) Retain(r Retention, now time.Time, floor uint64) (wanted uint64, err error) {
	if r == (Retention{}) {
		return 0, nil
	}
	if s := l.lastSegment(); r.Age > 0 && l.isStale(s, r.Age, now) {
		if err := l.leave(s); err != nil {
			return 0, err
		}
	}
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	segments, kept := l.currentSegments(), int64(0)
	aged, err := l.countAged(segments, r.Age, now)
	if err != nil {
		return 0, err
	}
	for i := len(segments) - 1; i > 0; i-- {
		s := segments[i]
		if kept += s.bytes; r.Bytes > 0 && kept >= r.Bytes || i <= aged {
			if floor == 0 || s.firstIndex <= floor {
				return wanted, l.explain(l.trim(stream.Header{Number: s.firstBlock, FirstIndex: s.firstIndex}))
			}
			if s.firstBlock > l.Oldest().Number {
				wanted = max(wanted, s.firstIndex)
			}
		}
	}
	return wanted, nil
}

// BytesFrom returns the size of the segments that begin at a block or later. A limit of bytes up to that has passed all earlier blocks.
func (l *Log) BytesFrom(block uint64) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if s.firstBlock >= block {
			bytes += s.bytes
		}
	}
	return bytes
}

// isStale reports whether the last segment has taken commands for long enough. Only whole segments
// go, and a quiet stream takes days to fill one. The old commands of a refill end none early.
func (l *Log) isStale(s segment, age time.Duration, now time.Time) bool {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if l.seen != s.number || l.Last().NextIndex() == s.firstIndex {
		l.seen, l.seenAt = s.number, now
	}
	began, ok := l.timeOf(s.firstBlock)
	return ok && now.Sub(l.seenAt) >= leastSegmentAge && now.Sub(began) > age/segmentsPerAge
}

// countAged returns how many of the first segments are past an age. The caller holds metaMu.
// A refill or a restore makes new files of old blocks, and blocks of format 1 have no time, so the earlier of the two counts.
func (l *Log) countAged(segments []segment, age time.Duration, now time.Time) (int, error) {
	if age == 0 {
		return 0, nil
	}
	// Only the last segment changes, and a long log has too many to list at each call.
	if last := segments[len(segments)-1].number; l.listedAt != last {
		files, err := l.list()
		if err != nil {
			return 0, l.explain(err)
		}
		l.modified, l.listedAt = files.modified, last
	}
	return sort.Search(len(segments)-1, func(i int) bool {
		if modified, listed := l.modified[segments[i].number]; listed && now.Sub(modified) > age || segments[i+1].firstBlock <= l.Oldest().Number {
			return false
		}
		ended, ok := l.timeOf(segments[i+1].firstBlock - 1)
		return !ok || now.Sub(ended) <= age
	}), nil
}

func (l *Log) timeOf(number uint64) (time.Time, bool) {
	t := l.TimeOf(number)
	return t.UTC(), t != 0
}

// TimeOf returns a block's time, or 0 if it has none or cannot be read.
func (l *Log) TimeOf(number uint64) stream.Time {
	block, _, err := l.read(number, nil)
	if err != nil {
		return 0
	}
	return block.Time
}
