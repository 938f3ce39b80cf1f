package compressor

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/stream/compress"
	"tidewater.example/tidewater/internal/stream/effort"
)

func TestOnlyWhatShrinksIsCompressed(t *testing.T) {
	for name, c := range map[string]struct {
		plain      []byte
		compressed bool
	}{
		"text":                      {dispatch.Text(50_000), true},
		"random bytes":              {dispatch.Noise(1, 50_000), false},
		"the same random bytes":     {bytes.Repeat(dispatch.Noise(1, 25_000), 2), true},
		"a little text among those": {append(dispatch.Noise(1, 46_000), dispatch.Text(4000)...), false},
	} {
		p := New(effort.New(compress.Blocks), 1)
		row := p.Compress(c.plain, nil, 100, 200)
		if (row != nil) != c.compressed || (p.Ratio() > 1.5) != c.compressed {
			t.Fatalf("%s makes %d bytes, and a ratio of %v", name, len(row), p.Ratio())
		}
		if back, err := compress.Decompress(nil, row, len(c.plain)); c.compressed && !bytes.Equal(back, c.plain) {
			t.Errorf("%s comes back as other bytes, and %v", name, err)
		}
		if between := compress.RunsOf(row).Slice(100, 200, 0); c.compressed && (len(between) != 1 || between[0].To != 100) {
			t.Errorf("%s is not cut where it should be: %+v", name, between)
		}
	}
}

// This is all that a stream of random bytes pays, once for a batch and once for a block.
func BenchmarkRandomBytes(b *testing.B) {
	for name, size := range map[string]int{"batch": 15 << 10, "block": 200 << 10} {
		b.Run(name, func(b *testing.B) {
			p, plain := New(effort.New(compress.Blocks), 1), dispatch.Noise(1, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				p.Compress(plain, nil)
			}
		})
	}
}
