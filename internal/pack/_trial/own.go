package main

import (
	"encoding/binary"
	"github.com/klauspost/compress/huff0"
	"math/bits"
)

var le = binary.LittleEndian
var tab [1 << 13]uint32
var lits, lls, mls, los, his [1<<18 + 128]byte
var hs [4]huff0.Scratch
var ds [4]*huff0.Scratch
var Seqs, Lits int

func own(shift uint) func([]byte) []byte {
	return func(src []byte) []byte {
		clear(tab[:])
		n, nl, done := 0, 0, 0
		for i := 1; i < len(src)-80; {
			v := le.Uint64(src[i:])
			h := (v << shift) * 0x9e3779b185ebca87 >> 51
			c := int(tab[h])
			tab[h] = uint32(i)
			if (le.Uint64(src[c:])^v)<<shift != 0 || uint(i-c-16) > 65000 {
				i++
				continue
			}
			for c > 0 && i > done && src[c-1] == src[i-1] {
				c--
				i--
			}
			m := 0
			for m < 64 {
				x := le.Uint64(src[c+m:]) ^ le.Uint64(src[i+m:])
				if x != 0 {
					m += bits.TrailingZeros64(x) / 8
					break
				}
				m += 8
			}
			for i-done > 32 {
				*(*[32]byte)(lits[nl:]) = [32]byte(src[done:])
				nl += 32
				done += 32
				lls[n], mls[n], los[n], his[n] = 32, 0, 0, 0
				n++
			}
			t := [16]byte(src[done:])
			*(*[16]byte)(lits[nl:]) = t
			t = [16]byte(src[done+16:])
			*(*[16]byte)(lits[nl+16:]) = t
			nl += i - done
			lls[n], mls[n], los[n], his[n] = byte(i-done), byte(m), byte(i-c), byte((i-c)>>8)
			n++
			i += m
			done = i
		}
		nl += copy(lits[nl:], src[done:])
		Seqs += n
		Lits += nl
		out := le.AppendUint32(le.AppendUint32(make([]byte, 0, len(src)/3), uint32(n)), uint32(nl))
		for k, s := range [][]byte{lits[:nl], lls[:n], mls[:n], his[:n]} {
			hs[k].Reuse = huff0.ReusePolicyNone
			o, _, err := huff0.Compress4X(s, &hs[k])
			if err != nil {
				o = s
			}
			out = append(le.AppendUint32(out, uint32(len(o))), o...)
		}
		return append(out, los[:n]...)
	}
}
func unown(p, dst []byte) int {
	n, nl := int(le.Uint32(p)), int(le.Uint32(p[4:]))
	p = p[8:]
	for k, s := range [][]byte{lits[:nl:nl], lls[:n:n], mls[:n:n], his[:n:n]} {
		l := int(le.Uint32(p))
		b := p[4 : 4+l]
		p = p[4+l:]
		if l == len(s) {
			copy(s, b)
			continue
		}
		var err error
		ds[k], b, err = huff0.ReadTable(b, ds[k])
		if err != nil {
			panic(err)
		}
		if _, err = ds[k].Decoder().Decompress4X(s[:0], b); err != nil {
			panic(err)
		}
	}
	at, l := 0, 0
	for i, lo := range p[:n] {
		i &= 1<<18 - 1
		d, s := (*[32]byte)(dst[at:at+32]), (*[32]byte)(lits[l&(1<<18-1):])
		*(*[16]byte)(d[:]) = *(*[16]byte)(s[:])
		*(*[16]byte)(d[16:]) = *(*[16]byte)(s[16:])
		at += int(lls[i])
		l += int(lls[i])
		f := at - (int(lo) | int(his[i])<<8)
		e, t := (*[64]byte)(dst[at:at+64]), (*[64]byte)(dst[f:f+64])
		*(*[16]byte)(e[:]) = *(*[16]byte)(t[:])
		*(*[16]byte)(e[16:]) = *(*[16]byte)(t[16:])
		*(*[16]byte)(e[32:]) = *(*[16]byte)(t[32:])
		*(*[16]byte)(e[48:]) = *(*[16]byte)(t[48:])
		at += int(mls[i])
	}
	return at + copy(dst[at:], lits[l:nl])
}
