package store

// A batch is stored before anybody can know that it repeats commands. Such bytes must push no command past a limit
// of size. So the writer keeps a tally of what no block has used, and a segment with much of that gets an empty file,
// whose name says how much.

import (
	"fmt"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

const (
	resentSuffix = ".resent"
	// Less than this share of a segment is not worth a file.
	leastResentShare = 32
)

func resentName(segment uint64, bytes int64) string {
	return fmt.Sprintf("%010d-%d%s", segment, bytes, resentSuffix)
}

func parseResent(name string) (segment uint64, bytes int64, ok bool) {
	if n, ok := parseName(name, resentSuffix, 2); ok {
		segment, bytes = n[0], int64(n[1])
	}
	return segment, bytes, segment > 0 && resentName(segment, bytes) == name
}

// tally has the bytes of a segment's batches and bodies, and those of them that no block uses.
type tally struct{ stored, unused int64 }

// unusedBytes returns how much of a batch's item no block has used.
func (b batch) unusedBytes() int64 {
	r := codec.NewReader(b.entries)
	stream.ReadBatchHead(r)
	return int64(b.at.length) * int64(max(r.Len()-b.usedBytes, 0)) / int64(max(r.Len(), 1))
}

// resentBytes returns the share of the writer's segment that is owed to resends, with their votes and frames.
func (l *Log) resentBytes() int64 {
	t := l.w.tally
	bytes := l.w.synced.end * min(t.unused, t.stored) / max(t.stored, 1)
	if bytes < l.segmentBytes/leastResentShare {
		return 0
	}
	return bytes
}

// endTally is for a segment that the writer leaves. The next one's name makes the file's durable.
func (l *Log) endTally() error {
	if l.w.file != nil { // A start has counted them.
		for _, carried := range l.w.batches {
			l.w.tally.unused += carried.unusedBytes()
		}
	}
	segment, bytes := l.w.synced.segment, l.resentBytes()
	if l.w.tally = (tally{}); bytes == 0 {
		return nil
	}
	l.mu.Lock()
	l.resent[segment] = bytes
	l.mu.Unlock()
	file, err := l.fs.Create(l.path(resentName(segment, bytes)))
	if err != nil {
		return err
	}
	return file.Close()
}

// withoutResends returns the segments, with the sizes that they would have had.
func (l *Log) withoutResends(segments []segment) []segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, s := range segments {
		segments[i].bytes -= min(l.resent[s.number], s.bytes)
	}
	return segments
}
