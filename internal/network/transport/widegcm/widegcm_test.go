package widegcm

// The standard library seals, so each of these tests compares with it.

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
)

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.Read(b) // it never fails
	return b
}

func sealed(plain []byte) (key *[KeyBytes]byte, message []byte) {
	key, message = (*[KeyBytes]byte)(noise(KeyBytes)), make([]byte, len(plain)+OverheadBytes)
	Seal(key, message, plain)
	return key, message
}

func TestEverySizeOpensAndNothingElseIsWritten(t *testing.T) {
	for _, least := range []int{0, 4000, 1 << 20} { // the counter carries at 4 KiB and at 1 MiB
		source := noise(least + 1100)
		for size := least; size < len(source); size += 1 + least>>14 {
			key, message := sealed(source[:size])
			before, after, original := noise(size%67), noise(300), slices.Clone(message)
			got := slices.Concat(before, make([]byte, size), after)
			if err := Open(key, got[len(before):][:size], message); err != nil {
				t.Fatalf("%d bytes under the key %x: %v", size, *key, err)
			}
			if !bytes.Equal(got, slices.Concat(before, source[:size], after)) || !bytes.Equal(message, original) {
				t.Fatalf("%d bytes under the key %x left wrong bytes", size, *key)
			}
		}
	}
}

func TestAnyFlippedBitIsRefusedAndShowsNothing(t *testing.T) {
	for _, size := range []int{0, 255, 256, 257, 496, 497, 1000} {
		key, message := sealed(noise(size))
		plain, zeros := make([]byte, size), make([]byte, size)
		for name, target := range map[string][]byte{"message": message, "key": key[:]} {
			for bit := range 8 * len(target) {
				target[bit/8] ^= 1 << (bit % 8)
				err := Open(key, plain, message)
				if !errors.Is(err, ErrAltered) || !bytes.Equal(plain, zeros) {
					t.Fatalf("%d bytes, bit %d of the %s: got %v and %x", size, bit, name, err, plain)
				}
				target[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func FuzzOpenAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add(make([]byte, 700), []byte{}, uint16(0))
	f.Add(make([]byte, 700), []byte{1}, uint16(300))
	f.Fuzz(func(t *testing.T, plain, damage []byte, at uint16) {
		key, message := sealed(plain)
		for i, b := range damage {
			message[(int(at)+i)%len(message)] ^= b
		}
		got, want := make([]byte, len(plain)), make([]byte, len(plain))
		err, good := Open(key, got, message), openStandard(key, want, message)
		if (err == nil) != good || !bytes.Equal(got, want) {
			t.Errorf("%x under the key %x: got %v, and the standard library says %v", message, *key, err, good)
		}
	})
}

// BenchmarkOpen decrypts into memory that is in no cache, as a relay does.
func BenchmarkOpen(b *testing.B) {
	arena := noise(96 << 20)
	for _, size := range []int{16 << 10, 200 << 10} {
		key, message := sealed(noise(size))
		measure := func(name string, open func(*[KeyBytes]byte, []byte, []byte) bool) {
			b.Run(fmt.Sprintf("%s/%dKiB", name, size>>10), func(b *testing.B) {
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					open(key, arena[i*7%(len(arena)/size)*size:][:size], message)
				}
			})
		}
		measure("standard", openStandard)
		measure("wide", open)
	}
}
