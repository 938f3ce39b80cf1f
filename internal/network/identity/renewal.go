package identity

// A renewal is a certificate signed again with later dates. It keeps the key, so it is no secret and can pass
// through any hands. It keeps the subject and every extension as bytes, so it has exactly the rights of the
// original. And it keeps the time of issue, so a revocation that voids the original voids every renewal
// of it, even one that an old copy of the authority's folder signs afterwards.

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"
)

// RenewalProtocol is the ALPN name under which renewals are asked for and handed over.
// Its handshake alone accepts certificates that have expired.
const RenewalProtocol = "tidewater-renewal/1"

// Life returns for how long the certificate was signed.
func (p Peer) Life() time.Duration { return p.Expiry.Sub(p.Signed) }

// Expired reports whether the certificate has ended.
func (p Peer) Expired() bool { return time.Now().After(p.Expiry) }

// IsRenewal reports whether the certificate was signed at another time than its key was issued. By a
// clock that was set back, that is an earlier one.
func (p Peer) IsRenewal() bool { return p.Signed.Unix() != p.Issued.Unix() }

// Renews reports whether p is the credentials of old, with a later end.
func (p Peer) Renews(old Peer) bool {
	return p.Name == old.Name && p.Issued.Equal(old.Issued) && p.Expiry.After(old.Expiry)
}

// CutTime draws when to cut a connection with the holder, so that it must show a certificate again. Those
// of a fleet expire together, so the cuts are spread over a hundredth of their life, or a minute.
func (p Peer) CutTime() time.Time {
	return p.Expiry.Add(mathrand.N(1 + min(p.Life().Abs()/100, time.Minute)))
}

// Certificate is a holder's, without its key.
type Certificate struct {
	Peer
	DER []byte
}

// PEM returns the certificate as it is stored.
func (c Certificate) PEM() []byte { return appendPEM(nil, certificateBlock, c.DER) }

// CertificatesIn returns those of a PEM text, in DER.
func CertificatesIn(text []byte) [][]byte { return blocksOf(text, certificateBlock) }

// CheckCertificate accepts one that the cluster's authority has signed. It may have expired.
func (c *Credentials) CheckCertificate(der []byte) (Certificate, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return Certificate{}, err
	}
	holder, err := c.verifyEvenExpired(cert)
	return Certificate{holder, der}, err
}

// CertificateOf returns the holder's in a file that the authority has issued, with or without its key.
func (a *Authority) CertificateOf(file []byte) (Certificate, error) {
	b, err := readBundle(file)
	if err != nil {
		return Certificate{}, err
	}
	if b.certs[0].CheckSignatureFrom(a.root) != nil {
		return Certificate{}, errors.New("this authority has not signed it")
	}
	holder, err := a.PeerOf(b.certs[0])
	return Certificate{holder, b.certs[0].Raw}, err
}

// Renew signs what CertificateOf returned again, to last for so long from now.
func (a *Authority) Renew(c Certificate, validity time.Duration) (Certificate, error) {
	old, err := x509.ParseCertificate(c.DER)
	if err != nil {
		return Certificate{}, err
	}
	// Dates count whole seconds. Rounding up tells a renewal from an original of the same second.
	now := time.Now().Truncate(time.Second).Add(time.Second)
	template := &x509.Certificate{
		SerialNumber: newSerial(c.Issued), NotBefore: now.Add(-clockSkew), NotAfter: now.Add(validity),
		RawSubject: old.RawSubject, ExtraExtensions: old.Extensions,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.root, old.PublicKey, a.key)
	if err != nil {
		return Certificate{}, err
	}
	return a.CertificateOf(append(appendPEM(nil, certificateBlock, der), a.Certificate()...))
}

// Into returns a credentials file with this certificate in place of the holder's.
func (c Certificate) Into(file []byte) (changed []byte) {
	replaced := false
	for block, rest := pem.Decode(bytes.TrimPrefix(file, byteOrderMark)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlock && !replaced {
			block.Bytes, replaced = c.DER, true
		}
		changed = appendPEM(changed, block.Type, block.Bytes)
	}
	return changed
}

// TakeRenewal puts a certificate in force if it renews the holder's, and otherwise does nothing.
func (c *Credentials) TakeRenewal(renewal Certificate) error {
	if !renewal.Renews(c.Self()) {
		return nil
	}
	next, err := parseHolder(renewal.Into(c.File()))
	if err != nil {
		return fmt.Errorf("the renewal of %s: %w", renewal, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if next.self.Renews(c.self) {
		c.adopt(next)
	}
	return nil
}

// File returns the contents of a credentials file with the certificate in force.
func (c *Credentials) File() []byte {
	c.mu.Lock()
	file, inForce := c.file, Certificate{c.self, c.cert.Leaf.Raw}
	c.mu.Unlock()
	return inForce.Into(file)
}
