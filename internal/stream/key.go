package stream

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"
)

// Key checks signatures by one Ed25519 public key. It is safe for concurrent use.
//
// It accepts exactly what ed25519.Verify does, by the same equation from
// RFC 8032, R = [S]B - [k]A. It handles nothing secret.
type Key struct {
	public ed25519.PublicKey
	point  *edwards25519.Point
	// base and minusA are nil unless the key is prepared.
	base   *Base
	minusA *multiples
}

// Base holds multiples of B, which any number of prepared keys can share.
type Base struct{ *multiples }

// NewBase takes about a millisecond, and 0.65 MB.
func NewBase() *Base { return &Base{multiplesOf(edwards25519.NewGeneratorPoint())} }

// NewKey returns a Key, unless public is no point of the curve.
func NewKey(public ed25519.PublicKey) (*Key, error) {
	a, err := new(edwards25519.Point).SetBytes(public)
	if err != nil {
		return nil, fmt.Errorf("a core's stream key: %w", err)
	}
	return &Key{public: public, point: a}, nil
}

// Prepared returns a faster copy of k, which costs as much to make as a Base.
// With multiples of A and B at hand, a check takes 64 additions in place of some
// 250 doublings and 70 additions.
func (k *Key) Prepared(base *Base) *Key {
	return &Key{k.public, k.point, base, multiplesOf(new(edwards25519.Point).Negate(k.point))}
}

func (k *Key) verify(message []byte, signature *Signature) bool {
	if k.base == nil {
		return ed25519.Verify(k.public, message, signature[:])
	}
	r := signature[:32]
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	hash := sha512.Sum512(bytes.Join([][]byte{r, k.public, message}, nil))
	challenge, err := edwards25519.NewScalar().SetUniformBytes(hash[:])
	if err != nil {
		return false
	}
	sum := edwards25519.NewIdentityPoint()
	k.base.addTo(sum, s)
	k.minusA.addTo(sum, challenge)
	return bytes.Equal(sum.Bytes(), r)
}

// multiples holds [(d+1) * 256^i]P at [i][d].
type multiples [32][128]edwards25519.Point

func multiplesOf(p *edwards25519.Point) *multiples {
	m := new(multiples)
	for i := range m {
		row := &m[i]
		row[0].Set(p)
		for d := 1; d < len(row); d++ {
			row[d].Add(&row[d-1], &row[0])
		}
		p.Add(&row[127], &row[127])
	}
	return m
}

// addTo adds [s]P to sum, reading s in base 256 with digits from -127 to 128.
// A scalar is below 2^253, so its last digit leaves no carry.
func (m *multiples) addTo(sum *edwards25519.Point, s *edwards25519.Scalar) {
	// The table is seldom in the processor's cache. Fetching all terms before
	// adding any lets those misses overlap.
	var terms [len(m)]edwards25519.Point
	var digits [len(m)]int
	carry := 0
	for i, b := range s.Bytes() {
		digit := int(b) + carry
		if carry = 0; digit > 128 {
			digit, carry = digit-256, 1
		}
		digits[i] = digit
	}
	for i, digit := range &digits {
		terms[i].Set(&m[i][max(digit, -digit, 1)-1])
	}
	for i, digit := range &digits {
		if digit > 0 {
			sum.Add(sum, &terms[i])
		} else if digit < 0 {
			sum.Subtract(sum, &terms[i])
		}
	}
}
