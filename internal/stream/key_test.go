package stream

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"filippo.io/edwards25519"
)

func testKey(t testing.TB, seed byte) (ed25519.PrivateKey, *Key) {
	private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	key, err := NewKey(private.Public().(ed25519.PublicKey))
	if err != nil {
		t.Fatal(err)
	}
	return private, key.Prepared(NewBase())
}

func TestMultiplesAgreeWithTheLibrary(t *testing.T) {
	_, key := testKey(t, 1)
	for digit := range 256 { // every digit in every place, with and without a carry
		for _, below := range []byte{0, 0xff} {
			b := bytes.Repeat([]byte{byte(digit), below}, 16)
			for _, b := range [][]byte{b, append([]byte{below}, b[:31]...)} {
				b[31] &= 0x0f
				s, err := edwards25519.NewScalar().SetCanonicalBytes(b)
				if err != nil {
					t.Fatal(err)
				}
				sum := edwards25519.NewIdentityPoint()
				if key.base.addTo(sum, s); sum.Equal(new(edwards25519.Point).ScalarBaseMult(s)) != 1 {
					t.Fatalf("wrong product for %x", b)
				}
			}
		}
	}
}

func TestMultiplesHoldForPointsOutsideTheBasesGroup(t *testing.T) {
	for y := range byte(12) { // 0 has the order 4, and 1 is the identity
		point, err := new(edwards25519.Point).SetBytes(append([]byte{y}, make([]byte, 31)...))
		if err != nil {
			continue
		}
		table := multiplesOf(new(edwards25519.Point).Set(point))
		for b := range byte(20) {
			s, _ := edwards25519.NewScalar().SetUniformBytes(bytes.Repeat([]byte{b}, 64)) // the size is right
			sum := edwards25519.NewIdentityPoint()
			table.addTo(sum, s)
			if sum.Equal(new(edwards25519.Point).ScalarMult(s, point)) != 1 {
				t.Fatalf("wrong product of %x and the point with y = %d", s.Bytes(), y)
			}
		}
	}
}

// The fuzzer flips bits of a good signature, since it could never find one.
func FuzzKeyAgreesWithTheStandardLibrary(f *testing.F) {
	private, key := testKey(f, 1)
	for i := range uint64(300) {
		f.Add(binary.AppendUvarint(nil, i), []byte(nil))
	}
	f.Add([]byte("R"), []byte{1})
	f.Add([]byte("S out of range"), append(make([]byte, 63), 0xf0))
	f.Fuzz(func(t *testing.T, message, flips []byte) {
		signature := Signature(ed25519.Sign(private, message))
		for i, flip := range flips {
			signature[i%len(signature)] ^= flip
		}
		if got, want := key.verify(message, &signature), ed25519.Verify(key.public, message, signature[:]); got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func BenchmarkKey(b *testing.B) {
	private, key := testKey(b, 1)
	message := make([]byte, 64)
	signature := Signature(ed25519.Sign(private, message))
	b.Run("prepared", func(b *testing.B) {
		for b.Loop() {
			key.verify(message, &signature)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(key.public, message, signature[:])
		}
	})
}
