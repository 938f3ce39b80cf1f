package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/codec"
)

// MaxRevocations bounds the names that can be revoked. In PEM, they all fit one frame.
const MaxRevocations = 12_000

// A revocation voids every certificate that was issued to a name up to a time.
// Revocations merge by keeping the latest for each name, so they can arrive in
// any order, and none can be taken back.
//
//	name (bytes) | up to (fixed, Unix nanoseconds) | ECDSA signature (rest)
type revocation struct {
	name      string
	upTo      int64
	signature []byte
}

func (r revocation) statement() []byte {
	return codec.AppendFixed(codec.AppendBytes(nil, r.name), uint64(r.upTo))
}

func (r revocation) digest() []byte {
	sum := sha256.Sum256(append([]byte(revocationBlock), r.statement()...))
	return sum[:]
}

func (r revocation) appendPEM(b []byte) []byte {
	return appendPEM(b, revocationBlock, append(r.statement(), r.signature...))
}

// Revoke returns, in PEM, a signed revocation of all that was issued to name up to a time.
func (a *Authority) Revoke(name string, upTo time.Time) (pem []byte, err error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	r := revocation{name: name, upTo: upTo.UnixNano()}
	r.signature, err = ecdsa.SignASN1(rand.Reader, a.key, r.digest())
	return r.appendPEM(nil), err
}

// AddRevocations puts the revocations in a PEM text in force, and returns those
// that were news, even with an error. It stops at one that is not the authority's.
func (c *Credentials) AddRevocations(pem []byte) (news []byte, err error) {
	for _, block := range blocksOf(pem, revocationBlock) {
		in := codec.NewReader(block)
		r := revocation{name: string(in.Bytes()), upTo: int64(in.Fixed()), signature: in.Rest()}
		if err := in.Close(); err != nil {
			return news, fmt.Errorf("revocation: %w", err)
		}
		added, err := c.addRevocation(r)
		if err != nil {
			return news, err
		}
		if added {
			news = r.appendPEM(news)
		}
	}
	return news, nil
}

func (c *Credentials) addRevocation(r revocation) (added bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, known := c.revoked[FoldName(r.name)]
	if known && old.upTo >= r.upTo {
		return false, nil
	}
	if key, ok := c.root.PublicKey.(*ecdsa.PublicKey); !ok || !ecdsa.VerifyASN1(key, r.digest(), r.signature) {
		return false, errors.New("a revocation is not signed by this cluster's authority")
	}
	if !known && len(c.revoked) >= MaxRevocations {
		return false, fmt.Errorf("more than %d names are revoked", MaxRevocations)
	}
	c.revoked[FoldName(r.name)], c.learned = r, append(c.learned, r)
	return true, nil
}

// Revocations returns all that are in force, in PEM.
func (c *Credentials) Revocations() (pem []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.revoked)) {
		pem = c.revoked[name].appendPEM(pem)
	}
	return pem
}

// RevocationsSince returns, in PEM, those that came into force after the first
// so many, and the number to give next time.
func (c *Credentials) RevocationsSince(seen int) (pem []byte, next int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.learned[seen:] {
		if c.revoked[FoldName(r.name)].upTo == r.upTo {
			pem = r.appendPEM(pem)
		}
	}
	return pem, len(c.learned)
}

// RevokedNames returns the number of names with a revocation.
func (c *Credentials) RevokedNames() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.revoked)
}

// CheckRevoked returns an error if the peer's certificate is revoked.
func (c *Credentials) CheckRevoked(p Peer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.checkRevoked(p)
}

func (c *Credentials) checkRevoked(p Peer) error {
	if r, ok := c.revoked[FoldName(p.Name)]; ok && p.Issued.UnixNano() <= r.upTo {
		return fmt.Errorf("%w: that of %s is revoked; get a new one with tidewater issue --renew", ErrUntrusted, p)
	}
	return nil
}
