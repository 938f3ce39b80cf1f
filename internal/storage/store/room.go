package store

import (
	"cmp"

	"tidewater.example/tidewater/internal/consensus/record"
)

const (
	// spareBytes is enough for a trim, which writes the meta file before it frees anything.
	spareBytes = 64 << 10
	// recordBytes is about the most that a record takes beside its commands.
	recordBytes = 256
	// Space is freed by whole segments, and a trim may leave a base that holds mostHeldSpacings of them. So a small disk
	// is cut into twice as many, down to leastSegmentBytes.
	segmentsInRoom    = 2 * mostHeldSpacings
	leastSegmentBytes = 1 << 20
)

// SetRoom says how large the log may grow on its disk. It also counts for the segment that is being written.
func (l *Log) SetRoom(bytes int64) { l.roomShare.Store(max(bytes/segmentsInRoom, leastSegmentBytes)) }

// segmentSize returns about how much a segment takes.
func (l *Log) segmentSize() int64 {
	return min(l.segmentBytes, cmp.Or(l.roomShare.Load(), l.segmentBytes))
}

// rollAt returns the size at which the next segment begins. The caller holds appendMu.
func (l *Log) rollAt() int64 {
	if l.w.openingBytes == 0 {
		return 0
	}
	// What is carried over stays a fraction of what is new. The cores' sizes
	// differ, so that they do not all pay for a roll at the same moment.
	size := l.segmentSize()
	return l.w.openingBytes + max(size, l.w.openingBytes) + size/32*l.w.stagger
}

// Fits reports whether the disk has room for some records, and then still for a start and a trim.
// If that cannot be told, the Append will.
func (l *Log) Fits(records []record.Record) bool {
	var bytes int64
	for _, r := range records {
		switch bytes += recordBytes; r := r.(type) {
		case record.Batch:
			bytes += int64(cmp.Or(len(r.Compressed), len(r.Entries)))
		case record.Block:
			bytes += int64(len(r.Body))
		case record.Park:
			for _, b := range r.Parked.Batches {
				bytes += recordBytes + int64(cmp.Or(len(b.Compressed), len(b.Entries)))
			}
		case record.Rebase:
			bytes += int64(len(r.Table))
		}
	}
	l.appendMu.Lock()
	rolls := int64(1) // Each repeats the batches in force, and that of a start the last frame too.
	if l.w.synced.end+bytes+frameHeaderBytes >= l.rollAt() {
		rolls++
	}
	bytes += min(bytes, maxFrameBytes)
	for _, b := range l.w.batches {
		bytes += rolls * int64(cmp.Or(len(b.compressed), len(b.entries)))
	}
	l.appendMu.Unlock()
	free, err := l.fs.Free(l.dir)
	return err != nil || free >= bytes+spareBytes
}

// mayPutOffRoll reports whether a start's segment would only repeat the last one, which was synced before it got its name.
func (l *Log) mayPutOffRoll(t tail) bool {
	return t.frames == 1 && l.nextSegment == t.segment.number+1 && l.damage == nil && l.meta.version >= formatVersion
}

// putOffRoll leaves this run's first segment to its first record, so that starts alone never use up a disk.
func (l *Log) putOffRoll(last segment) (err error) {
	l.w.frame.reset(l.w.synced.end)
	l.w.openingBytes = 0
	l.w.file, err = l.fs.Open(l.path(last.name()))
	return err
}
