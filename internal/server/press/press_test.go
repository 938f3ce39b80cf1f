package press

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/stream/pack"
	"tidewater.example/tidewater/internal/tune/effort"
)

func TestOnlyWhatShrinksIsPacked(t *testing.T) {
	for name, c := range map[string]struct {
		plain  []byte
		packed bool
	}{
		"text":                      {dispatch.Text(50_000), true},
		"random bytes":              {dispatch.Noise(1, 50_000), false},
		"the same random bytes":     {bytes.Repeat(dispatch.Noise(1, 25_000), 2), true},
		"a little text among those": {append(dispatch.Noise(1, 46_000), dispatch.Text(4000)...), false},
	} {
		p := New(effort.New(pack.Blocks), 1)
		row := p.Pack(c.plain, nil, 100, 200)
		if (row != nil) != c.packed || (p.Ratio() > 1.5) != c.packed {
			t.Fatalf("%s makes %d bytes, and a ratio of %v", name, len(row), p.Ratio())
		}
		if back, err := pack.Unpack(nil, row, len(c.plain)); c.packed && !bytes.Equal(back, c.plain) {
			t.Errorf("%s comes back as other bytes, and %v", name, err)
		}
		if between := pack.RunsOf(row).Slice(100, 200, 0); c.packed && (len(between) != 1 || between[0].To != 100) {
			t.Errorf("%s is not cut where it should be: %+v", name, between)
		}
	}
}

// This is all that a stream of random bytes pays, once for a batch and once for a block.
func BenchmarkRandomBytes(b *testing.B) {
	for name, size := range map[string]int{"batch": 15 << 10, "block": 200 << 10} {
		b.Run(name, func(b *testing.B) {
			p, plain := New(effort.New(pack.Blocks), 1), dispatch.Noise(1, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				p.Pack(plain, nil)
			}
		})
	}
}
