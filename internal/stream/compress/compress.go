// Package compress compresses bytes for wires and disks. Compressed bytes are a row of runs, each of which decompresses alone:
//
//	codec | plain length | the codec's output, as bytes
//
// So two rows, one after the other, are a row too.
//
// The reasons are in journal/decisions: 1040.
package compress

import (
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"tidewater.example/tidewater/internal/base/codec"
)

// Level is how hard to compress, and the number of a codec.
type Level uint8

// The levels, from the cheapest up.
const (
	None   Level = iota
	Light        // S2
	Tight        // Zstandard's fastest level
	Afresh       // The same codec, and Reuse joins even long runs: 7% fewer bytes, which decompress faster
)

// RunOverhead is the most that a run is longer than its plain bytes, which are fewer than 2 GiB.
const RunOverhead = 1 + 2*5

const (
	// windowBytes is how far back a match may lie.
	windowBytes = 256 << 10
	// leastBytes is the least that makes up for a codec's own headers.
	leastBytes = 128
)

// Compressor holds the codecs' tables. The zero Compressor is ready for use, by one goroutine at a time.
type Compressor struct {
	zstd    *zstd.Encoder
	scratch []byte
}

// Append appends one run that holds plain, unless that is empty. What does not shrink is stored as it is.
func (p *Compressor) Append(b, plain []byte, level Level) []byte {
	if len(plain) == 0 {
		return b
	}
	level = min(level, Tight)
	output := p.encode(plain, level)
	if len(output) >= len(plain) {
		level, output = None, plain
	}
	b = slices.Grow(b, RunOverhead+len(output))
	b = codec.AppendUint(codec.AppendUint(b, level), len(plain))
	return codec.AppendBytes(b, output)
}

func (p *Compressor) encode(plain []byte, level Level) []byte {
	switch {
	case level == None || len(plain) < leastBytes:
		return plain
	case level == Light:
		//nolint:staticcheck // Its successor is another format, and EncodeSnappy compresses long repeats far worse.
		p.scratch = s2.Encode(p.scratch[:cap(p.scratch)], plain)
		return p.scratch
	default:
		if p.zstd == nil {
			// With the window set before the level, the codec starts new tables each 128 KiB, and not each 64.
			p.zstd = must(zstd.NewWriter(nil, zstd.WithWindowSize(windowBytes), zstd.WithEncoderLevel(zstd.SpeedFastest),
				zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1)))
		}
		p.scratch = p.zstd.EncodeAll(plain, p.scratch[:0])
		return p.scratch
	}
}

// must is for constructors that fail only on a wrong option.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
