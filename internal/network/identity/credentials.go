package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// ErrUntrusted is the cause of every refusal of a certificate. Trying again does not help.
var ErrUntrusted = errors.New("untrusted certificate")

// ErrNoLongerTrusted is the ErrUntrusted of a certificate of this cluster that has expired or is revoked. Its holder can get a new one.
var ErrNoLongerTrusted = fmt.Errorf("%w", ErrUntrusted)

// ErrExpired is the ErrNoLongerTrusted of a certificate that has expired. A renewal may be on its way.
var ErrExpired = fmt.Errorf("%w", ErrNoLongerTrusted)

// Credentials are one holder's proof of who it is, and what it needs to check
// others. They are safe for concurrent use.
type Credentials struct {
	cluster
	roots *x509.CertPool
	path  string // empty if the credentials came from memory

	mu      sync.Mutex // guards the fields below
	file    []byte     // as last read; cert may be a renewal of its certificate
	cert    *tls.Certificate
	self    Peer
	revoked map[string]Revocation // the latest for each name
	endings int                   // how many of revoked are no holder's
	learned []Revocation          // in the order in which they came into force
	digests Digests               // of revoked
	watches map[*revocationWatch]struct{}
	signer  *stream.Signer // nil unless the holder is a core
	signers map[stream.SignerID]*signer
	// history is the highest that was seen, by the word of historySigner.
	history       record.History
	historySigner Peer
}

// isPowerful reports whether the role can add to the log, or alter or delete it. Its key must be private.
func (r Role) isPowerful() bool { return r == Core || r == Operator || r == Client }

// Load reads a credentials file. Handshakes then pick up a new version of that file. Its certificate may
// have expired, since the cluster may hold a renewal.
func Load(path string) (*Credentials, error) {
	file, err := bounded.ReadFile(path, bounded.Text)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	c, err := Parse(file)
	if err == nil && c.self.Role.isPowerful() {
		err = checkPrivate(path)
	}
	if err != nil {
		return nil, fmt.Errorf("credentials %s: %w", path, err)
	}
	c.path = path
	return c, nil
}

// Parse reads what Authority.Issue returned, and any revocations that follow it.
func Parse(file []byte) (*Credentials, error) {
	c, err := parseHolder(file)
	if err != nil {
		return nil, err
	}
	if _, err = c.AddRevocations(file); err != nil {
		return nil, err
	}
	return c, nil
}

// WithoutRevocations returns a copy that knows of none, for telling revoked nodes what the authority has signed.
func (c *Credentials) WithoutRevocations() (*Credentials, error) {
	return parseHolder(c.File())
}

func parseHolder(file []byte) (*Credentials, error) {
	b, err := readKeyedBundle(file)
	if err != nil {
		return nil, err
	}
	if len(b.certs) != 2 {
		return nil, errors.New("expected a holder's certificate and the authority's: the file is cut short, or is the authority's own file, which serves only issue and revoke")
	}
	c := &Credentials{
		cluster: b.cluster, roots: x509.NewCertPool(), file: file,
		cert:    &tls.Certificate{Certificate: [][]byte{b.certs[0].Raw}, PrivateKey: b.key, Leaf: b.certs[0]},
		revoked: map[string]Revocation{}, signers: map[stream.SignerID]*signer{},
		watches: map[*revocationWatch]struct{}{},
	}
	c.roots.AddCert(b.root)
	if c.self, err = c.verifyEvenExpired(b.certs[0]); err != nil {
		return nil, err
	}
	if c.self.Role == Core {
		if err := c.makeSigner(b.certs[0], b.key); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Self describes the holder. Only its dates ever change.
func (c *Credentials) Self() Peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.self
}

// Certificate returns the holder's that is in force.
func (c *Credentials) Certificate() Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Certificate{c.self, c.cert.Leaf.Raw}
}

// Reload takes a renewed certificate from the file that Load read. On an error
// the old one stays in force.
func (c *Credentials) Reload() error {
	if c.path == "" {
		return nil
	}
	file, err := bounded.ReadFile(c.path, bounded.Text)
	if err != nil {
		return err
	}
	if c.Self().Role.isPowerful() {
		err = checkPrivate(c.path)
	}
	if err == nil {
		err = c.renew(file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.path, err)
	}
	return nil
}

// renew checks a file outside the mutex, which the check of every block needs.
func (c *Credentials) renew(file []byte) error {
	c.mu.Lock()
	self, inForce := c.self, bytes.Equal(file, c.file)
	c.mu.Unlock()
	if inForce {
		return nil
	}
	next, err := parseHolder(file)
	if err != nil {
		return err
	}
	if !next.root.Equal(c.root) || next.self.Name != self.Name || next.self.Role != self.Role || next.self.Ticket != self.Ticket {
		return fmt.Errorf("it is for %s of %s, not for %s of %s", next.self, next.id, self, c.id)
	}
	if next.self.Spare != self.Spare {
		return fmt.Errorf("it is for another machine of %s, since 'tidewater cores replace' came in between. If this is that machine, restart the core", self.Name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.checkRevoked(next.self); err != nil {
		return err
	}
	switch {
	case c.self.Renews(next.self): // The renewal in force lasts longer.
	case next.self.Expired() && !c.self.Expired():
		return expiredError(next.self)
	default:
		c.adopt(next)
	}
	c.file = file
	return nil
}

// adopt needs the mutex.
func (c *Credentials) adopt(next *Credentials) {
	c.cert, c.self, c.signer = next.cert, next.self, next.signer
	maps.Copy(c.signers, next.signers)
}

func (c *Credentials) certificate() (*tls.Certificate, error) {
	_ = c.Reload() // a bad renewal must not stop handshakes; status reports it
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cert, nil
}

// verify checks that the cluster's authority issued cert, and its dates.
func (c *Credentials) verify(cert *x509.Certificate) (Peer, error) {
	return c.verifyAt(cert, time.Now())
}

// verifyEvenExpired still refuses a certificate from the future, as an authority with a wrong clock signs them.
func (c *Credentials) verifyEvenExpired(cert *x509.Certificate) (Peer, error) {
	if time.Now().After(cert.NotAfter) {
		return c.verifyAt(cert, cert.NotAfter)
	}
	return c.verify(cert)
}

// verifyHandshake checks the other end's certificate.
func (c *Credentials) verifyHandshake(s tls.ConnectionState) (Peer, error) {
	if s.NegotiatedProtocol == RenewalProtocol {
		return c.verifyEvenExpired(s.PeerCertificates[0])
	}
	return c.verify(s.PeerCertificates[0])
}

func expiredError(p Peer) error {
	return fmt.Errorf("%w: that of %s expired at %s; at the authority, run tidewater renew %s",
		ErrExpired, p, p.Expiry.Format(time.RFC3339), p.Name)
}

func (c *Credentials) verifyAt(cert *x509.Certificate, now time.Time) (Peer, error) {
	if issuer := cert.Issuer.CommonName; issuer != c.id {
		return Peer{}, fmt.Errorf("%w: %.64q belongs to another cluster, %.80q, not to %s", ErrUntrusted, cert.Subject.CommonName, issuer, c.id)
	}
	p, err := c.PeerOf(cert)
	if err != nil {
		return Peer{}, fmt.Errorf("%w: %w", ErrUntrusted, err)
	}
	if now.After(p.Expiry) {
		return Peer{}, expiredError(p)
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: c.roots, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return Peer{}, fmt.Errorf("%w: %s: %w", ErrUntrusted, p, err)
	}
	return p, nil
}

func baseTLS(protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		// Every connection shows its certificate anew, so that dates are checked.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ServerTLS accepts any valid certificate of the cluster. The caller must check
// the peer's role and CheckRevoked, once it can tell the peer why it is refused.
func (c *Credentials) ServerTLS(protocols ...string) *tls.Config {
	config := baseTLS(protocols)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate() }
	config.ClientAuth = tls.RequireAnyClientCert
	config.ClientCAs = c.roots // lets a browser pick its certificate
	config.VerifyConnection = func(s tls.ConnectionState) error {
		_, err := c.verifyHandshake(s)
		return err
	}
	return config
}

// OperatorHint is an ALPN name that an operator or a monitor offers last, and that no node picks. It lets their
// handshakes pass those of a crowd, and proves nothing.
const OperatorHint = "tidewater-operator"

// ClientTLS accepts a node of the cluster that has one of these roles and is not revoked.
func (c *Credentials) ClientTLS(servers []Role, protocols ...string) *tls.Config {
	if role := c.Self().Role; len(protocols) > 0 && (role == Operator || role == Monitor) {
		protocols = append(slices.Clip(protocols), OperatorHint)
	}
	config := baseTLS(protocols)
	// A receiver carries such a caller to some core. Nodes and operators must reach the very one that they dial.
	if role := c.Self().Role; (role == Client || role == Reader) && slices.Equal(servers, []Role{Core}) {
		config.ServerName = CoreServerName
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate() }
	// A node is known by its certified name and role, not by its address, so
	// VerifyConnection stands in for the standard check of a host name.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(s tls.ConnectionState) error {
		p, err := c.verifyHandshake(s)
		if err != nil {
			return err
		}
		if !p.Role.IsNode() || !slices.Contains(servers, p.Role) {
			return fmt.Errorf("%w: %s answered, where one of %v is needed", ErrUntrusted, p, servers)
		}
		return c.CheckRevoked(p)
	}
	return config
}
