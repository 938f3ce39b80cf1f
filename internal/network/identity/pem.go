package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

// The kinds of PEM block. Other programs skip the product's own, so that a
// credentials file also serves curl as certificate, key and trust root. The signatures in
// those are ECDSA in ASN.1, over the SHA-256 of the kind and the fields.
const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	revocationBlock  = "TIDEWATER REVOCATION"
	manifestBlock    = "TIDEWATER MANIFEST"
	historyBlock     = "TIDEWATER HISTORY"
)

var byteOrderMark = []byte("\ufeff")

func appendPEM(b []byte, kind string, data []byte) []byte {
	return append(b, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})...)
}

func appendKey(b []byte, key *ecdsa.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return appendPEM(b, keyBlock, der), err
}

// blocksOf returns the contents of the blocks of one kind.
func blocksOf(file []byte, kind string) (found [][]byte) {
	file = bytes.TrimPrefix(file, byteOrderMark)
	for {
		var block *pem.Block
		if block, file = pem.Decode(file); block == nil {
			return found
		}
		if block.Type == kind {
			found = append(found, block.Bytes)
		}
	}
}

// bundle is a file of certificates, the last being the authority's, with the key of the first.
// The key is nil in a file that was issued for a request.
type bundle struct {
	cluster
	certs []*x509.Certificate
	key   *ecdsa.PrivateKey
}

func readBundle(file []byte) (b bundle, err error) {
	if b.certs, err = x509.ParseCertificates(bytes.Join(blocksOf(file, certificateBlock), nil)); err != nil {
		return b, fmt.Errorf("a certificate is damaged: %w", err)
	}
	if len(b.certs) == 0 {
		return b, errNoCertificate(file)
	}
	if len(blocksOf(file, keyBlock)) > 0 {
		b.key, err = readKey(file)
		if err != nil {
			return b, err
		}
		if !b.key.PublicKey.Equal(b.certs[0].PublicKey) {
			return b, errors.New("the private key does not belong to the certificate")
		}
	}
	b.cluster, err = readCluster(b.certs[len(b.certs)-1])
	return b, err
}

// IsKeyless reports whether a file has the certificates alone, as one that was issued for a request.
func IsKeyless(file []byte) bool {
	return len(blocksOf(file, keyBlock)) == 0 && len(blocksOf(file, certificateBlock)) == 2
}

// readKeyedBundle is readBundle for whoever is to use the key.
func readKeyedBundle(file []byte) (bundle, error) {
	if len(blocksOf(file, keyBlock)) > 0 {
		return readBundle(file)
	}
	if IsKeyless(file) {
		return bundle{}, errors.New("it has no private key; if it was issued for a request, " +
			"run tidewater credentials install with it where the request was made")
	}
	return bundle{}, errNoBundle
}

var errNoBundle = errors.New("expected the PEM certificates and private key that tidewater init or issue writes")

func errNoCertificate(file []byte) error {
	if len(blocksOf(file, keyBlock)) == 0 {
		return errNoBundle
	}
	return fmt.Errorf("%w, and found only a key; tidewater credentials install adds the rest", errNoBundle)
}

func readKey(file []byte) (*ecdsa.PrivateKey, error) {
	keys := blocksOf(file, keyBlock)
	if len(keys) != 1 {
		return nil, fmt.Errorf("expected one private key in PEM, and found %d", len(keys))
	}
	parsed, err := x509.ParsePKCS8PrivateKey(keys[0])
	if err != nil {
		return nil, fmt.Errorf("the private key is damaged: %w", err)
	}
	key, ok := parsed.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("the private key is not ECDSA")
	}
	return key, nil
}
