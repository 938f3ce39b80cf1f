package identity

// A holder can make its own key, and have the authority sign a PKCS #10 request. A request gives only a name
// and a key: the role and the rights are always the operator's word.

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
)

const requestBlock = "CERTIFICATE REQUEST"

// newKey takes P-256 because browsers accept no Ed25519 certificates.
func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// NewKeyFile returns a new private key, in PEM.
func NewKeyFile() ([]byte, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	return appendKey(nil, key)
}

// NewRequest returns, in PEM, a request to certify a key that has no certificate yet.
func NewRequest(name string, keyFile []byte) ([]byte, error) {
	if len(CertificatesIn(keyFile)) > 0 {
		return nil, errors.New("it holds credentials already, and a request needs a new key; give a new file")
	}
	key, err := readKey(keyFile)
	if err != nil {
		return nil, err
	}
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}}
	der, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	return appendPEM(nil, requestBlock, der), err
}

// RequestedKeys has the keys of requests, by folded name.
type RequestedKeys map[string]*ecdsa.PublicKey

// Add takes the requests in a PEM text.
func (r RequestedKeys) Add(text []byte) error {
	blocks := blocksOf(text, requestBlock)
	if len(blocks) == 0 {
		return errors.New("expected what tidewater credentials request prints, in ASCII or UTF-8")
	}
	for _, der := range blocks {
		request, err := x509.ParseCertificateRequest(der)
		if err == nil {
			err = request.CheckSignature()
		}
		if err != nil {
			return fmt.Errorf("a request is damaged: %w", err)
		}
		name := FoldName(request.Subject.CommonName)
		key, ok := request.PublicKey.(*ecdsa.PublicKey)
		if !ok || key.Curve != elliptic.P256() {
			return fmt.Errorf("the key of %.80q is not ECDSA P-256", name)
		}
		if r[name] != nil && !r[name].Equal(key) {
			return fmt.Errorf("two requests with different keys name %.80q", name)
		}
		r[name] = key
	}
	return nil
}

// Join returns credentials made of what the authority has issued for a request, and the key of that request.
func Join(issued, keyFile []byte) (*Credentials, error) {
	if len(blocksOf(issued, keyBlock)) > 0 {
		return nil, errors.New("it has a key of its own, so it was issued without --request")
	}
	key, err := readKey(keyFile)
	if err != nil {
		return nil, err
	}
	file, err := appendKey(append(issued[:len(issued):len(issued)], '\n'), key)
	if err != nil {
		return nil, err
	}
	return Parse(file)
}
