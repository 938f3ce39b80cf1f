package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

// The kinds of PEM block. Other programs skip the last two, so that a
// credentials file also serves curl as certificate, key and trust root.
const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	streamKeyBlock   = "TIDEWATER STREAM SEED"
	revocationBlock  = "TIDEWATER REVOCATION"
)

func appendPEM(b []byte, kind string, data []byte) []byte {
	return append(b, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})...)
}

func appendKey(b []byte, key *ecdsa.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return appendPEM(b, keyBlock, der), err
}

// blocksOf returns the contents of the blocks of one kind.
func blocksOf(file []byte, kind string) (found [][]byte) {
	file = bytes.TrimPrefix(file, []byte("\ufeff"))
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
type bundle struct {
	cluster
	certs  []*x509.Certificate
	key    *ecdsa.PrivateKey
	signer ed25519.PrivateKey // nil if the file has no stream seed
}

func readBundle(file []byte) (b bundle, err error) {
	if b.certs, err = x509.ParseCertificates(bytes.Join(blocksOf(file, certificateBlock), nil)); err != nil {
		return b, fmt.Errorf("a certificate is damaged: %w", err)
	}
	keys := blocksOf(file, keyBlock)
	if len(b.certs) == 0 || len(keys) != 1 {
		return b, errors.New("expected the PEM certificates and private key that tidewater init or issue writes")
	}
	key, err := x509.ParsePKCS8PrivateKey(keys[0])
	if err != nil {
		return b, fmt.Errorf("the private key is damaged: %w", err)
	}
	var ok bool
	if b.key, ok = key.(*ecdsa.PrivateKey); !ok || !b.key.PublicKey.Equal(b.certs[0].PublicKey) {
		return b, errors.New("the private key does not belong to the certificate")
	}
	if b.cluster, err = readCluster(b.certs[len(b.certs)-1]); err != nil {
		return b, err
	}
	for _, seed := range blocksOf(file, streamKeyBlock) {
		if len(seed) == ed25519.SeedSize {
			b.signer = ed25519.NewKeyFromSeed(seed)
		}
		if b.signer == nil || !b.streamKey.Equal(b.signer.Public()) {
			return b, errors.New("the stream seed does not belong to the cluster")
		}
	}
	return b, nil
}
