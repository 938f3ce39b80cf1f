package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// A core signs the stream with an Ed25519 key that it derives from the private
// key of its certificate. Its warrant shows anyone in the cluster whose key that
// is, and can pass through hands that are not trusted:
//
//	certificate (bytes, DER) | Ed25519 public key, 32 bytes | ECDSA signature by the certificate's key (rest)

const (
	warrantDomain = "tidewater stream key 2\x00"
	// signerGrace is how long a core's signatures outlast its certificate. Open
	// connections do too, so a late renewal does not stop the stream.
	signerGrace = 30 * 24 * time.Hour
)

var (
	// ErrLapsed is the cause of refusing a signer that was a core's once, and is
	// now revoked or long expired. Whoever passed on its signature may not know yet.
	ErrLapsed = errors.New("signed by a core whose credentials are revoked or expired")

	errUnknownSigner = errors.New("signed by no core whose warrant was shown")
)

// signer is a checked warrant.
type signer struct {
	core    Peer
	warrant []byte

	plain    *stream.Key
	prepared func() *stream.Key
	uses     atomic.Uint64
}

var sharedBase = sync.OnceValue(stream.NewBase)

// key prepares a key only once it has been used so often that this pays.
func (s *signer) key() *stream.Key {
	const plainUses = 32
	if s.uses.Add(1) <= plainUses {
		return s.plain
	}
	return s.prepared()
}

// signerID takes random bits of the serial number, which only the authority chooses.
func signerID(cert *x509.Certificate) stream.SignerID {
	serial := append(make([]byte, 4), cert.SerialNumber.Bytes()...)
	return stream.SignerID(binary.BigEndian.Uint32(serial[len(serial)-4:]))
}

func warrantDigest(public ed25519.PublicKey) []byte {
	sum := sha256.Sum256(append([]byte(warrantDomain), public...))
	return sum[:]
}

func (c *Credentials) makeSigner(cert *x509.Certificate, key *ecdsa.PrivateKey) error {
	secret, err := key.Bytes()
	if err != nil {
		return err
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, warrantDomain, ed25519.SeedSize)
	if err != nil {
		return err
	}
	c.signer = &stream.Signer{ID: signerID(cert), Key: ed25519.NewKeyFromSeed(seed)}
	public := c.signer.Key.Public().(ed25519.PublicKey)
	signature, err := ecdsa.SignASN1(rand.Reader, key, warrantDigest(public))
	if err != nil {
		return err
	}
	return c.AddWarrant(append(append(codec.AppendBytes(nil, cert.Raw), public...), signature...))
}

// StreamSigner returns what signs the stream, or nil unless the holder is a
// core. It changes when the credentials are renewed.
func (c *Credentials) StreamSigner() *stream.Signer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.signer
}

// AddWarrant checks a core's warrant, and remembers its key. It takes a lapsed
// one too, so an error means a forgery.
func (c *Credentials) AddWarrant(warrant []byte) error {
	warrant = bytes.Clone(warrant)
	in := codec.NewReader(warrant)
	der, public, signature := in.Bytes(), in.Take(ed25519.PublicKeySize), in.Rest()
	cert, err := x509.ParseCertificate(der)
	if err := errors.Join(in.Close(), err); err != nil {
		return fmt.Errorf("a core's warrant: %w", err)
	}
	id := signerID(cert)
	if _, err := c.signerOf(id); !errors.Is(err, errUnknownSigner) {
		return nil
	}
	core, err := c.verifyAt(cert, cert.NotBefore.Add(clockSkew)) // as of its issue; signerOf sees to expiry
	if err != nil {
		return err
	}
	holder, ok := cert.PublicKey.(*ecdsa.PublicKey)
	if core.Role != Core || !ok || !ecdsa.VerifyASN1(holder, warrantDigest(public), signature) {
		return fmt.Errorf("a warrant in the name of %s is not signed by a core", core)
	}
	key, err := stream.NewKey(public)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.signers[id] = &signer{core: core, warrant: warrant, plain: key,
		prepared: sync.OnceValue(func() *stream.Key { return key.Prepared(sharedBase()) })}
	return nil
}

// Warrant returns what AddWarrant needs to know a signer, unless that has lapsed.
func (c *Credentials) Warrant(id stream.SignerID) ([]byte, error) {
	s, err := c.signerOf(id)
	if err != nil {
		return nil, err
	}
	return s.warrant, nil
}

func (c *Credentials) signerOf(id stream.SignerID) (*signer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.signers[id]
	if s == nil {
		return nil, errUnknownSigner
	}
	if c.hasLapsed(s.core) {
		return nil, fmt.Errorf("%w: %s", ErrLapsed, s.core.Name)
	}
	return s, nil
}

// hasLapsed needs the mutex.
func (c *Credentials) hasLapsed(core Peer) bool {
	return c.checkRevoked(core) != nil || time.Since(core.Expiry) > signerGrace
}

// CheckSigned returns nil if a signer that has not lapsed made a signature.
// Verify is that method of a block or a tick.
func (c *Credentials) CheckSigned(id stream.SignerID, verify func(*stream.Key) bool) error {
	s, err := c.signerOf(id)
	if err == nil && !verify(s.key()) {
		return errors.New("a block or tick that the cores did not sign")
	}
	return err
}
