package check

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// A marked payload has markMagic and a token that names the command. The
// checker finds it in whatever a core writes, without knowing the log's format. In a
// part of a write that is compressed, it counts only if all of that part decompresses.
const (
	markMagic = "\xf7lab\x9dmk\xc3"
	markBytes = len(markMagic) + 8
	markEvery = 32
	// A token is the client's ID below the count of its marks.
	markIDBits = 20
)

func markToken(id scenario.ID, sent uint64) uint64 { return sent/markEvery<<markIDBits | uint64(id) }

const (
	tagWrote  tag = iota // file | count | tokens
	tagSynced            // file | nanoseconds that it took
)

// diskLog records when marked commands were written and synced. Every record is
// flushed at once, so that it outlives a kill as the write itself does.
type diskLog struct {
	mu  sync.Mutex // guards out
	out *recorder
}

// rooms holds buffers to decompress into.
var rooms = sync.Pool{New: func() any { return new([]byte) }}

// wrote must come before the write, and reports whether it holds any mark.
func (d *diskLog) wrote(file uint32, parts ...[]byte) bool {
	room := rooms.Get().(*[]byte)
	defer rooms.Put(room)
	var tokens []uint64
	for _, rest := range parts {
		if plain, err := compress.Decompress((*room)[:0], rest, stream.MaxBodyBytes); err == nil {
			rest, *room = plain, plain
		}
		for found := true; found; {
			if _, rest, found = bytes.Cut(rest, []byte(markMagic)); found && len(rest) >= 8 {
				tokens = append(tokens, binary.LittleEndian.Uint64(rest))
			}
		}
	}
	if tokens != nil {
		d.record(tagWrote, time.Time{}, file, uint64(len(tokens)), tokens)
	}
	return tokens != nil
}

// synced must come after the sync.
func (d *diskLog) synced(file uint32, at time.Time, took time.Duration) {
	d.record(tagSynced, at, file, uint64(took), nil)
}

func (d *diskLog) record(t tag, at time.Time, file uint32, figure uint64, tokens []uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.out.add(t, at)
	d.out.word(file)
	d.out.more(figure)
	d.out.more(tokens...)
	_ = d.out.flush() // close reports the error
}

func (d *diskLog) close() error {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.out.close()
}

// syncs is when one core first had each marked command on its disk.
type syncs struct {
	first map[uint64]time.Duration
	// unsynced carries over a restart, which may sync what it finds.
	unsynced map[uint32][]uint64
}

func newSyncs() *syncs {
	return &syncs{first: map[uint64]time.Duration{}, unsynced: map[uint32][]uint64{}}
}

// read takes a core's records, and tells synced when each sync ended, and how long it took.
func (y *syncs) read(s *scanner, synced func(at, took time.Duration)) {
	for s.Len() > 0 {
		t, at := s.next()
		file := s.word()
		if t == tagWrote {
			for range s.Count() {
				y.unsynced[file] = keep(s, y.unsynced[file], s.Uint())
			}
			continue
		}
		took := time.Duration(s.Uint())
		if !s.whole() {
			continue
		}
		synced(at, took)
		for _, token := range y.unsynced[file] {
			if _, seen := y.first[token]; !seen {
				y.first[token] = at - s.doubt
			}
		}
		delete(y.unsynced, file)
	}
}
