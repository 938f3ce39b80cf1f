package identity

// What a core signs for an archive must hold for years, with no cluster to ask. So an attestation
// carries the core's certificate, and is judged as of the time when that was issued:
//
//	certificate (bytes, DER) | ECDSA signature (rest)
//
// The signature is over the SHA-256 of attestationDomain and the statement.

import (
	"crypto/ecdsa"
	"crypto/x509"
	"fmt"

	"tidewater.example/tidewater/internal/base/codec"
)

const attestationDomain = "tidewater archive 1\x00"

// Attest signs a statement for an archive. Only a core's attestation counts.
func (c *Credentials) Attest(statement []byte) (attestation []byte, _ error) {
	return c.attest(attestationDomain, statement)
}

func (c *Credentials) attest(domain string, statement []byte) ([]byte, error) {
	c.mu.Lock()
	cert := c.cert
	c.mu.Unlock()
	signature, err := sign(cert.PrivateKey.(*ecdsa.PrivateKey), domain, statement)
	return append(codec.AppendBytes(nil, cert.Leaf.Raw), signature...), err
}

// AuthorityCertificate returns what NewChecker needs, in DER.
func (c cluster) AuthorityCertificate() []byte { return c.root.Raw }

// Checker checks the attestations of one cluster's cores. It is safe for concurrent use.
type Checker struct{ public *Credentials }

// NewChecker takes the certificate of a cluster's authority, in DER.
func NewChecker(authority []byte) (*Checker, error) {
	root, err := x509.ParseCertificate(authority)
	if err != nil {
		return nil, fmt.Errorf("the authority's certificate: %w", err)
	}
	public := &Credentials{roots: x509.NewCertPool()}
	public.roots.AddCert(root)
	public.cluster, err = readCluster(root)
	return &Checker{public}, err
}

// Check returns the core that has attested a statement. It may since have been removed, revoked or renewed.
func (c *Checker) Check(statement, attestation []byte) (core Peer, _ error) {
	return c.public.attester(attestationDomain, statement, attestation)
}

func (c *Credentials) attester(domain string, statement, attestation []byte) (core Peer, _ error) {
	in := codec.NewReader(attestation)
	cert, err := x509.ParseCertificate(in.Bytes())
	if err == nil {
		core, err = c.verifyAt(cert, cert.NotBefore.Add(clockSkew))
	}
	if err != nil {
		return Peer{}, fmt.Errorf("it has no signature of a core of %s: %w", c.id, err)
	}
	if core.Role != Core || !signedBy(cert, domain, statement, string(in.Rest())) {
		return Peer{}, fmt.Errorf("its signature, in the name of %s, is not one that a core made of it", core)
	}
	return core, nil
}
