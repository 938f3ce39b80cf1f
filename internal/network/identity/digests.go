package identity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
)

// Buckets is how many shares the revocations are dealt into, by their names.
const Buckets = 64

// Digests has one for each bucket, which is 0 if that is empty. Two holders with equal digests have the same revocations.
type Digests [Buckets]uint64

// bucketOf goes by the first byte of the SHA-256 of the name in lower case.
func bucketOf(name string) int { return int(sha256.Sum256([]byte(FoldName(name)))[0] % Buckets) }

// toggle adds a revocation, or takes it out again.
func (d *Digests) toggle(r Revocation) {
	sum := sha256.Sum256(codec.AppendFixed([]byte(FoldName(r.name)), uint64(r.UpTo)))
	d[bucketOf(r.name)] ^= binary.LittleEndian.Uint64(sum[:])
}

// RevocationDigests returns those of the revocations in force.
func (c *Credentials) RevocationDigests() Digests {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.digests
}

// RevocationsIn returns those of one bucket, in PEM.
func (c *Credentials) RevocationsIn(bucket int) (pem []byte) {
	for name, r := range c.RevocationsByName() {
		if bucketOf(name) == bucket {
			pem = r.appendPEM(pem)
		}
	}
	return pem
}

// FirstRevocations returns, in PEM, those that matter most: all of the founding cores, and then the latest, up to about so many bytes.
func (c *Credentials) FirstRevocations(bytes int) (pem []byte) {
	all := c.RevocationsByName()
	for _, name := range c.cores {
		if r, revoked := all[FoldName(name)]; revoked {
			pem = r.appendPEM(pem)
			delete(all, FoldName(name))
		}
	}
	for _, r := range slices.SortedFunc(maps.Values(all), func(a, b Revocation) int { return cmp.Compare(b.UpTo, a.UpTo) }) {
		if len(pem) >= bytes {
			break
		}
		pem = r.appendPEM(pem)
	}
	return pem
}
