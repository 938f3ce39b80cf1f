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

	"tidewater.example/tidewater/internal/base/codec"
)

// MaxRevocations bounds the names that can be revoked. In PEM, they all fit one frame.
const MaxRevocations = 12_000

// A Revocation voids every certificate that was issued to a name up to a time.
// Revocations merge by keeping the latest for each name, so they can arrive in
// any order, and none can be taken back.
//
//	name (bytes) | up to (fixed, Unix nanoseconds) | ECDSA signature (rest)
type Revocation struct {
	name      string
	UpTo      int64
	signature []byte
}

func (r Revocation) statement() []byte {
	return codec.AppendFixed(codec.AppendBytes(nil, r.name), uint64(r.UpTo))
}

func (r Revocation) digest() []byte {
	sum := sha256.Sum256(append([]byte(revocationBlock), r.statement()...))
	return sum[:]
}

func (r Revocation) appendPEM(b []byte) []byte {
	return appendPEM(b, revocationBlock, append(r.statement(), r.signature...))
}

// Name returns the name, as the authority has spelled it.
func (r Revocation) Name() string { return r.name }

// PEM returns the revocation as it is stored and sent.
func (r Revocation) PEM() []byte { return r.appendPEM(nil) }

// EffectiveAt returns the time up to which to revoke, if that is to take effect at t. It is a whole millisecond, and so
// differs from that of a revocation which spares a file: one nanosecond before its issue, however long ago.
func EffectiveAt(t time.Time) time.Time {
	return t.Add(time.Millisecond - 1).Truncate(time.Millisecond)
}

// Effective returns when the revocation was to take effect, if it tells.
func (r Revocation) Effective() (_ time.Time, known bool) {
	upTo := time.Unix(0, r.UpTo)
	return upTo, upTo.Equal(EffectiveAt(upTo))
}

func (r Revocation) voids(p Peer) bool { return p.Issued.UnixNano() <= r.UpTo }

func readRevocation(block []byte) (Revocation, error) {
	in := codec.NewReader(block)
	r := Revocation{name: string(in.Bytes()), UpTo: int64(in.Fixed()), signature: in.Rest()}
	if err := in.Close(); err != nil {
		return r, fmt.Errorf("revocation: %w", err)
	}
	return r, nil
}

// ReadRevocations returns the latest in a PEM text for each folded name. It checks no signature.
func ReadRevocations(pem []byte) (map[string]Revocation, error) {
	latest := map[string]Revocation{}
	for _, block := range blocksOf(pem, revocationBlock) {
		r, err := readRevocation(block)
		if err != nil {
			return nil, err
		}
		if old, known := latest[FoldName(r.name)]; !known || old.UpTo < r.UpTo {
			latest[FoldName(r.name)] = r
		}
	}
	return latest, nil
}

// Spares reports whether a file holds credentials that were issued after the revocation. They may have expired.
func (r Revocation) Spares(file []byte) bool {
	b, err := readBundle(file)
	if err != nil {
		return false
	}
	holder, err := b.PeerOf(b.certs[0])
	return err == nil && !r.voids(holder)
}

// Revoke returns, in PEM, a signed revocation of all that was issued to name up to a time.
func (a *Authority) Revoke(name string, upTo time.Time) (pem []byte, err error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	return a.signRevocation(Revocation{name: name, UpTo: upTo.UnixNano()})
}

func (a *Authority) signRevocation(r Revocation) (pem []byte, err error) {
	r.signature, err = ecdsa.SignASN1(rand.Reader, a.key, r.digest())
	return r.appendPEM(nil), err
}

// AddRevocations puts the revocations in a PEM text in force, and returns those
// that were news, even with an error. It stops at one that is not the authority's.
func (c *Credentials) AddRevocations(pem []byte) (news []byte, err error) {
	for _, block := range blocksOf(pem, revocationBlock) {
		r, err := readRevocation(block)
		if err != nil {
			return news, err
		}
		added, err := c.addRevocation(r)
		if err != nil {
			return news, err
		}
		if added {
			news = r.appendPEM(news)
			c.cutRevoked()
		}
	}
	return news, nil
}

func (c *Credentials) addRevocation(r Revocation) (added bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, known := c.revoked[FoldName(r.name)]
	if known && old.UpTo >= r.UpTo {
		return false, nil
	}
	if !c.Issued(r) {
		return false, errors.New("a revocation is not signed by this cluster's authority")
	}
	if !known && len(c.revoked) >= MaxRevocations {
		return false, fmt.Errorf("more than %d names are revoked", MaxRevocations)
	}
	if c.digests.toggle(r); known {
		c.digests.toggle(old)
	} else if r.IsEnding() {
		c.endings++
	}
	c.revoked[FoldName(r.name)], c.learned = r, append(c.learned, r)
	return true, nil
}

// Issued reports whether this cluster's authority has signed a revocation.
func (c cluster) Issued(r Revocation) bool {
	key, ok := c.root.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(key, r.digest(), r.signature)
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

// RevocationsByName returns all that are in force, by folded name.
func (c *Credentials) RevocationsByName() map[string]Revocation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.revoked)
}

// RevocationsSince returns, in PEM, those that came into force after the first
// so many, and the number to give next time.
func (c *Credentials) RevocationsSince(seen int) (pem []byte, next int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.learned[seen:] {
		if c.revoked[FoldName(r.name)].UpTo == r.UpTo {
			pem = r.appendPEM(pem)
		}
	}
	return pem, len(c.learned)
}

// RevokedNames returns the number of names with a revocation.
func (c *Credentials) RevokedNames() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.revoked) - c.endings
}

// CheckRevoked returns an error if the peer's certificate is revoked.
func (c *Credentials) CheckRevoked(p Peer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.checkRevoked(p)
}

func (c *Credentials) checkRevoked(p Peer) error {
	r, found := c.revoked[FoldName(p.Name)]
	if !found || !r.voids(p) {
		return nil
	}
	remedy := "get a new one with tidewater issue --renew"
	if p.Role == Core {
		remedy = "if a spare has replaced that machine, keep it off, or else " + remedy
	}
	return fmt.Errorf("%w: that of %s is revoked; %s", ErrNoLongerTrusted, p, remedy)
}

type revocationWatch struct {
	peer Peer
	cut  func()
}

// OnRevoked has cut called once the peer is revoked, before AddRevocations returns, or at once if it is already.
func (c *Credentials) OnRevoked(p Peer, cut func()) (stop func()) {
	w := &revocationWatch{p, cut}
	c.mu.Lock()
	c.watches[w] = struct{}{}
	c.mu.Unlock()
	c.cutRevoked()
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.watches, w)
	}
}

func (c *Credentials) cutRevoked() {
	var cuts []func()
	c.mu.Lock()
	for w := range c.watches {
		if c.checkRevoked(w.peer) != nil {
			delete(c.watches, w)
			cuts = append(cuts, w.cut)
		}
	}
	c.mu.Unlock()
	for _, cut := range cuts {
		cut()
	}
}
