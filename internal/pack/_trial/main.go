package main

import (
	"bytes"
	"fmt"
	"github.com/klauspost/compress/zstd"
	"slices"
	"syscall"
	"tidewater.example/tidewater/internal/dispatch"
	"time"
)

func cpu() time.Duration {
	var r syscall.Rusage
	syscall.Getrusage(0, &r)
	return time.Duration(r.Utime.Nano() + r.Stime.Nano())
}
func main() {
	plain := dispatch.Text(8 << 20)
	d, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true))
	room := make([]byte, 1<<20)
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10), zstd.WithEncoderLevel(1), zstd.WithAllLitEntropyCompression(true))
	od := func(p []byte) { unown(p, room) }
	fmt.Println(bytes.Equal(room[:unown(own(16)(plain[:200000]), room)], plain[:200000]), Seqs/200, Lits/200)
	type J struct {
		n       string
		e       func([]byte) []byte
		d       func([]byte)
		k, size int
		te, td  time.Duration
	}
	var js []*J
	for _, k := range []int{16, 64, 200} {
		for _, c := range []J{{n: "z1", e: func(p []byte) []byte { return slices.Clone(e.EncodeAll(p, room[:0])) }, d: func(p []byte) { d.DecodeAll(p, room[:0]) }}, {n: "own6", e: own(16), d: od}, {n: "own7", e: own(8), d: od}, {n: "own8", e: own(0), d: od}} {
			c.k = k
			js = append(js, &c)
		}
	}
	for range 20 {
		for _, j := range js {
			var out [][]byte
			j.size = 0
			t := cpu()
			for p := range slices.Chunk(plain, j.k<<10) {
				o := j.e(p)
				out = append(out, o)
				j.size += len(o)
			}
			j.te += cpu() - t
			t = cpu()
			for _, o := range out {
				j.d(o)
			}
			j.td += cpu() - t
		}
	}
	for _, j := range js {
		fmt.Printf("%s %d %.3f pack %.2f unpack %.2f\n", j.n, j.k, float64(j.size)/(8<<20), float64(j.te)/(160<<20), float64(j.td)/(160<<20))
	}
}
