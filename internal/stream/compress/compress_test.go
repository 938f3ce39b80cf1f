package compress

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/rigs/dispatch"
)

func TestRunsOfAnyLevelsMakeARow(t *testing.T) {
	var p Compressor
	var row, want []byte
	for _, plain := range [][]byte{dispatch.Text(600 << 10), nil, dispatch.Noise(1, 5000), {7}, dispatch.Text(900)} {
		for level := range Tight + 1 {
			before := len(row)
			row, want = p.Append(row, plain, level), append(want, plain...)
			if grown := len(row) - before; grown > len(plain)+RunOverhead {
				t.Errorf("level %d makes %d bytes of %d", level, grown, len(plain))
			}
		}
	}
	got, err := Decompress([]byte("kept"), row, len(want))
	if err != nil || !bytes.Equal(got, append([]byte("kept"), want...)) {
		t.Errorf("got %d bytes for %d, and %v", len(got), len(want), err)
	}
	if _, err := Decompress(nil, row, len(want)-1); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("a row over the limit gives %v", err)
	}
}

func TestEachLevelCompressesTighterThanTheLast(t *testing.T) {
	plain := dispatch.Text(64 << 10)
	for level, least := range map[Level]float64{Light: 2, Tight: 4} {
		if ratio := float64(len(plain)) / float64(len(new(Compressor).Append(nil, plain, level))); ratio < least {
			t.Errorf("level %d compresses by %.2f, want %v", level, ratio, least)
		}
	}
}

func TestARunThatLiesAboutItsLengthFailsWithinBoundedMemory(t *testing.T) {
	const size = 32 << 20
	for level := range Tight + 1 {
		bomb := readRun(codec.NewReader(new(Compressor).Append(nil, make([]byte, size), level)), size)
		short := readRun(codec.NewReader(new(Compressor).Append(nil, make([]byte, 999), level)), size)
		for _, r := range []run{bomb, short} {
			row := codec.AppendBytes(codec.AppendUint(codec.AppendUint(nil, r.level), 1000), r.output)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := Decompress(nil, row, size)
			runtime.ReadMemStats(&after)
			if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 1<<20 {
				t.Errorf("level %d: took %d bytes, and gave %v", level, taken, err)
			}
		}
	}
}

func TestReuseCopiesOnlyRunsThatCouldNotBeMuchSmaller(t *testing.T) {
	var p Compressor
	plain := dispatch.Text(4 * LongRunBytes)
	for _, c := range []struct {
		bytes       int
		has, wanted Level
		copied      bool
	}{
		{LongRunBytes, Tight, Tight, true},
		{LongRunBytes - 1, Tight, Tight, false},
		{LongRunBytes, Light, Tight, false},
		{LongRunBytes, Tight, Afresh, false},
		{2000, Tight, Light, true},
		{2000, Light, None, true},
	} {
		known := RunsOf(p.Append(nil, plain[777:][:c.bytes], c.has)).Slice(0, c.bytes, 777)
		row := p.Reuse(nil, plain, known, c.wanted)
		if back, err := Decompress(nil, row, len(plain)); err != nil || !bytes.Equal(back, plain) {
			t.Errorf("%+v: other bytes come back, and %v", c, err)
		}
		if bytes.Contains(row, known[0].Row) != c.copied {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestRandomBytesAreToldFromThoseWithSomeText(t *testing.T) {
	random, text := dispatch.Noise(1, 4<<20), dispatch.Text(4<<20)
	for _, size := range []int{800, 16 << 10, 256 << 10} {
		wrong := 0
		for at := 0; at < 200*5000; at += 5000 {
			b := slices.Clone(random[at:][:size])
			if !LooksRandom(b) {
				wrong++
			}
			for i := 0; i < size; i += 1024 {
				copy(b[i+500:][:256], text[at+i:])
			}
			if LooksRandom(b) {
				wrong++
			}
		}
		if wrong > 4 {
			t.Errorf("%d of 400 verdicts on %d bytes are wrong", wrong, size)
		}
	}
}

func FuzzDecompress(f *testing.F) {
	for level := range Tight + 1 {
		f.Add(new(Compressor).Append(nil, dispatch.Text(2000), level))
	}
	f.Fuzz(func(t *testing.T, row []byte) {
		const limit = 4096
		claimed, _ := PlainBytes(row, limit)
		if plain, err := Decompress(nil, row, limit); err == nil && (len(plain) != claimed || claimed > limit) {
			t.Fatalf("%d bytes, of a row that claims %d", len(plain), claimed)
		}
	})
}

func BenchmarkDispatch(b *testing.B) {
	plain := dispatch.Text(8 << 20)
	for level := Light; level <= Tight; level++ {
		for _, kib := range []int{2, 8, 16, 32, 64, 128, 256} {
			var p Compressor
			var row, back []byte
			b.Run(fmt.Sprintf("level=%d/KiB=%d/pack", level, kib), func(b *testing.B) {
				b.SetBytes(int64(len(plain)))
				for b.Loop() {
					row = row[:0]
					for part := range slices.Chunk(plain, kib<<10) {
						row = p.Append(row, part, level)
					}
				}
				b.ReportMetric(float64(len(plain))/float64(len(row)), "ratio")
			})
			b.Run(fmt.Sprintf("level=%d/KiB=%d/unpack", level, kib), func(b *testing.B) {
				b.SetBytes(int64(len(plain)))
				for b.Loop() {
					back = must(Decompress(back[:0], row, len(plain)))
				}
			})
		}
	}
}
