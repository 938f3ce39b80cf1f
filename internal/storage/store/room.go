package store

import (
	"cmp"

	"tidewater.example/tidewater/internal/agreement/record"
)

const (
	// spareBytes is enough for a trim, which writes the meta file before it frees anything.
	spareBytes = 64 << 10
	// recordBytes is about the most that a record takes beside its commands.
	recordBytes = 256
)

// Fits reports whether the disk has room for some records, and then still for a start and a trim.
// If that cannot be told, the Append will.
func (l *Log) Fits(records []record.Record) bool {
	var bytes int64
	for _, r := range records {
		switch bytes += recordBytes; r := r.(type) {
		case record.Batch:
			bytes += int64(cmp.Or(len(r.Packed), len(r.Entries)))
		case record.Block:
			bytes += int64(len(r.Body))
		case record.Rebase:
			bytes += int64(len(r.Table))
		}
	}
	bytes += min(bytes, maxFrameBytes) // A start writes the last frame again, and the batches in force.
	l.appendMu.Lock()
	for _, b := range l.w.batches {
		bytes += int64(b.at.length)
	}
	l.appendMu.Unlock()
	free, err := l.fs.Free(l.dir)
	return err != nil || free >= bytes+spareBytes
}
