package identity

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/url"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/consensus/record"
)

const (
	// DefaultValidity is how long credentials last unless told otherwise.
	DefaultValidity = 365 * 24 * time.Hour

	authorityValidity = 30 * DefaultValidity
	// clockSkew backdates certificates, for machines whose clocks are behind.
	clockSkew = 24 * time.Hour
)

// Authority issues and revokes a cluster's credentials, and signs its histories. No node needs it.
type Authority struct {
	bundle
}

// NewAuthority founds a cluster whose cores have these names, in this order.
func NewAuthority(name string, cores []string) (*Authority, error) {
	if err := errors.Join(CheckName(name), checkCores(cores)); err != nil {
		return nil, err
	}
	for i, core := range cores {
		if holdsName(cores[:i], core) {
			return nil, fmt.Errorf("two cores are named %s", core)
		}
	}
	template := newTemplate(pkix.Name{CommonName: newClusterID(name)}, authorityValidity)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage |= x509.KeyUsageCertSign
	template.URIs = []*url.URL{clusterURI(cores)}
	file, err := certify(template, nil, nil)
	if err != nil {
		return nil, err
	}
	a, err := parseAuthority(file)
	if err != nil {
		return nil, err
	}
	return a, nil
}

// LoadAuthority reads a file that holds what Marshal returned.
func LoadAuthority(path string) (*Authority, error) {
	file, err := bounded.ReadFile(path, bounded.Text)
	if err != nil {
		return nil, fmt.Errorf("read the authority: %w", err)
	}
	a, err := parseAuthority(file)
	if err == nil {
		err = checkPrivate(path)
	}
	if err != nil {
		return nil, fmt.Errorf("authority %s: %w", path, err)
	}
	return a, nil
}

func parseAuthority(file []byte) (*Authority, error) {
	b, err := readKeyedBundle(file)
	if err != nil {
		return nil, err
	}
	if len(b.certs) != 1 {
		return nil, errors.New("these are a holder's credentials, not the authority's file")
	}
	return &Authority{bundle: b}, nil
}

// Certificate returns the authority's public certificate, in PEM.
func (a *Authority) Certificate() []byte { return appendPEM(nil, certificateBlock, a.root.Raw) }

// Marshal returns the authority with its key, in PEM.
func (a *Authority) Marshal() ([]byte, error) {
	return appendKey(a.Certificate(), a.key)
}

// Request describes credentials to issue.
type Request struct {
	// Without a Seat, Name must be one of the founders if, and only if, Role is Core.
	Name string
	Role Role
	Seat Seat
	// Spare is for a core only. A renewal keeps it.
	Spare record.Spare
	// Hosts are further names and IP addresses of a node, for programs such as
	// curl. Its own name and loopback are always there; nodes check none of them.
	Hosts []string
	// Zone names the place where a node is. In a renewal, nil keeps the name that it had.
	Zone *string
	// Publish lists the applications whose snapshots a client may publish.
	Publish []string
	// Allow, unless empty, lists the prefixes of the only keys under which a client may submit.
	// In a renewal, nil keeps those that it had.
	Allow []string
	// Key is the holder's own, or nil if the authority is to make one.
	Key *ecdsa.PublicKey
	// Validity defaults to DefaultValidity.
	Validity time.Duration
	// Issued is the time by which revocations judge the credentials. It defaults to now.
	Issued time.Time
	// LastsFromNow has Validity count from now although Issued is earlier, as in a renewal.
	LastsFromNow bool
}

// Issue returns a credentials file. That lacks the key if the request has one.
func (a *Authority) Issue(r Request) ([]byte, error) {
	if err := a.CheckRequest(r); err != nil {
		return nil, err
	}
	subject := pkix.Name{CommonName: r.Name, OrganizationalUnit: []string{string(r.Role)}}
	if r.zone() != "" {
		subject.Locality = []string{r.zone()}
	}
	validity := cmp.Or(r.Validity, DefaultValidity)
	template := newTemplate(subject, validity)
	if !r.Issued.IsZero() {
		template.SerialNumber = newSerial(r.Issued)
		if begins := r.Issued.Add(-clockSkew); begins.Before(template.NotBefore) && !r.LastsFromNow { // or else it would pass for a renewal
			template.NotBefore, template.NotAfter = begins, r.Issued.Add(validity)
		}
	}
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if r.Role == Client {
		template.URIs = []*url.URL{publishURI(r.Publish)}
	}
	if len(r.Allow) > 0 {
		template.URIs = append(template.URIs, allowURI(r.Allow))
	}
	if r.Seat.Ticket != 0 {
		template.URIs = []*url.URL{r.Seat.uri()}
	}
	if r.Role == Core && r.Spare.Since != 0 {
		template.URIs = append(template.URIs, spareURI(r.Spare))
	}
	if r.Role.IsNode() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		for _, host := range append(usualHosts(r.Name, r.Role), r.Hosts...) {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	file, err := certify(template, r.Key, a)
	if err != nil {
		return nil, err
	}
	return append(file, a.Certificate()...), nil
}

func newSerial(issued time.Time) *big.Int {
	random := make([]byte, serialRandomBits/8)
	_, _ = rand.Read(random) // never fails
	return new(big.Int).SetBytes(append(binary.BigEndian.AppendUint64(nil, uint64(issued.UnixNano())), random...))
}

func newTemplate(subject pkix.Name, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		SerialNumber:          newSerial(now),
		Subject:               subject,
		NotBefore:             now.Add(-clockSkew),
		NotAfter:              now.Add(validity),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

// certify returns a certificate, in PEM. Without a public key it makes one, and adds its private key.
// Without an issuer it signs itself.
func certify(template *x509.Certificate, public *ecdsa.PublicKey, issuer *Authority) (_ []byte, err error) {
	var key *ecdsa.PrivateKey
	if public == nil {
		key, err = newKey()
		if err != nil {
			return nil, err
		}
		public = &key.PublicKey
	}
	parent, parentKey := template, key
	if issuer != nil {
		parent, parentKey = issuer.root, issuer.key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, parentKey)
	if err != nil {
		return nil, err
	}
	file := appendPEM(nil, certificateBlock, der)
	if key == nil {
		return file, nil
	}
	return appendKey(file, key)
}
