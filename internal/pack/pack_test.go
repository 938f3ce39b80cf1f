package pack

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/dispatch"
)

func commands(bytes int) (all []byte) {
	for g := dispatch.New(1, dispatch.Typical); len(all) < bytes; {
		all = append(all, g.Next()...)
	}
	return all[:bytes]
}

func noise(bytes int) []byte {
	b := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestRunsOfAnyLevelsMakeARow(t *testing.T) {
	var p Packer
	var row, want []byte
	for _, plain := range [][]byte{commands(600 << 10), nil, noise(5000), {7}, commands(900)} {
		for level := range Tight + 1 {
			before := len(row)
			row, want = p.Append(row, plain, level), append(want, plain...)
			if grown := len(row) - before; grown > len(plain)+RunOverhead {
				t.Errorf("level %d makes %d bytes of %d", level, grown, len(plain))
			}
		}
	}
	got, err := Unpack([]byte("kept"), row, len(want))
	if err != nil || !bytes.Equal(got, append([]byte("kept"), want...)) {
		t.Errorf("got %d bytes for %d, and %v", len(got), len(want), err)
	}
	if _, err := Unpack(nil, row, len(want)-1); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("a row over the limit gives %v", err)
	}
}

func TestEachLevelPacksTighterThanTheLast(t *testing.T) {
	plain := commands(64 << 10)
	for level, least := range map[Level]float64{Light: 2, Tight: 4} {
		if ratio := float64(len(plain)) / float64(len(new(Packer).Append(nil, plain, level))); ratio < least {
			t.Errorf("level %d packs by %.2f, want %v", level, ratio, least)
		}
	}
}

func TestARunThatLiesAboutItsLengthFailsWithinBoundedMemory(t *testing.T) {
	const size = 32 << 20
	for level := range Tight + 1 {
		bomb := readRun(codec.NewReader(new(Packer).Append(nil, make([]byte, size), level)), size)
		short := readRun(codec.NewReader(new(Packer).Append(nil, make([]byte, 999), level)), size)
		for _, r := range []run{bomb, short} {
			row := codec.AppendBytes(codec.AppendUint(codec.AppendUint(nil, r.codec), 1000), r.output)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := Unpack(nil, row, size)
			runtime.ReadMemStats(&after)
			if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 1<<20 {
				t.Errorf("level %d: took %d bytes, and gave %v", level, taken, err)
			}
		}
	}
}

func FuzzUnpack(f *testing.F) {
	for level := range Tight + 1 {
		f.Add(new(Packer).Append(nil, commands(2000), level))
	}
	f.Fuzz(func(t *testing.T, row []byte) {
		const limit = 4096
		claimed, _ := PlainBytes(row, limit)
		if plain, err := Unpack(nil, row, limit); err == nil && (len(plain) != claimed || claimed > limit) {
			t.Fatalf("%d bytes, of a row that claims %d", len(plain), claimed)
		}
	})
}

func BenchmarkDispatch(b *testing.B) {
	plain := commands(8 << 20)
	for level := Light; level <= Tight; level++ {
		for _, kib := range []int{2, 8, 16, 32, 64, 128, 256} {
			var p Packer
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
					back = must(Unpack(back[:0], row, len(plain)))
				}
			})
		}
	}
}
