package compress

import (
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"tidewater.example/tidewater/internal/base/codec"
)

// zstdDecoder serves a few goroutines at once, and fails a frame that outgrows the room that it is given.
var zstdDecoder = must(zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true)))

// slackBytes of room after a run let Zstandard copy whole words.
const slackBytes = 32

// run is one run of a row.
type run struct {
	level      Level
	plainBytes int
	output     []byte
}

func readRun(r *codec.Reader, limit int) run {
	return run{level: Level(r.Int(int(Tight))), plainBytes: r.Int(limit), output: r.Bytes()}
}

// PlainBytes returns the length that a row claims to decompress to. One above the limit is codec.ErrMalformed.
func PlainBytes(compressed []byte, limit int) (bytes int, _ error) {
	r := codec.NewReader(compressed)
	for r.Len() > 0 {
		bytes += readRun(r, limit-bytes).plainBytes
	}
	return bytes, r.Err()
}

// Decompress appends the plain bytes of a row, which may be at most limit. Any error is codec.ErrMalformed.
// A row has no checksum, so damage can also yield other bytes. Decompress is safe for concurrent use.
func Decompress(b, compressed []byte, limit int) ([]byte, error) {
	bytes, err := PlainBytes(compressed, limit)
	if err != nil {
		return nil, err
	}
	if cap(b)-len(b) < bytes {
		b = slices.Grow(b, bytes+slackBytes)
	}
	for r := codec.NewReader(compressed); r.Len() > 0; {
		next := readRun(r, limit)
		end := len(b) + next.plainBytes
		if !next.fill(b[len(b):end:min(end+slackBytes, cap(b))]) {
			return nil, codec.ErrMalformed
		}
		b = b[:end]
	}
	return b, nil
}

// fill decompresses the run, and reports whether that filled the room exactly.
func (r run) fill(room []byte) bool {
	switch r.level {
	case Light:
		if bytes, err := s2.DecodedLen(r.output); err != nil || bytes != len(room) {
			return false
		}
		_, err := s2.Decode(room, r.output)
		return err == nil
	case Tight:
		plain, err := zstdDecoder.DecodeAll(r.output, room[:0])
		copy(room, plain) // This costs nothing if they lie there already.
		return err == nil && len(plain) == len(room)
	default:
		copy(room, r.output)
		return len(r.output) == len(room)
	}
}
