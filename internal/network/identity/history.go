package identity

// The authority signs a manifest for each history, and a core signs that a majority has founded it.
// Any holder can check both, and keeps the highest history that it has seen.

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func sign(key *ecdsa.PrivateKey, kind string, statement []byte) (string, error) {
	digest := sha256.Sum256(append([]byte(kind), statement...))
	signature, err := ecdsa.SignASN1(rand.Reader, key, digest[:])
	return string(signature), err
}

func signedBy(cert *x509.Certificate, kind string, statement []byte, signature string) bool {
	digest := sha256.Sum256(append([]byte(kind), statement...))
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(key, digest[:], []byte(signature))
}

// SignManifest gives a manifest its id and its signature.
func (a *Authority) SignManifest(m record.Manifest) (_ record.Manifest, err error) {
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	m.ID = binary.LittleEndian.Uint64(id[:])
	m.Signature, err = sign(a.key, manifestBlock, m.Statement())
	return m, err
}

// ManifestPEM returns a manifest as it is stored and sent, or nothing for the zero one.
func ManifestPEM(m record.Manifest) []byte {
	if m.Rank == 0 {
		return nil
	}
	return appendPEM(nil, manifestBlock, m.Append(nil))
}

// HighestManifest returns the highest in a PEM text that this cluster's authority has signed, or the zero one.
func (c cluster) HighestManifest(pem []byte) (highest record.Manifest) {
	for _, block := range blocksOf(pem, manifestBlock) {
		m := record.ReadManifest(codec.NewReader(block))
		if m.Rank > highest.Rank && signedBy(c.root, manifestBlock, m.Statement(), m.Signature) {
			highest = m
		}
	}
	return highest
}

// SignHistory is a core's word that a majority has founded an epoch under a manifest.
func (c *Credentials) SignHistory(m record.Manifest, epoch stream.Epoch) (h record.History, err error) {
	c.mu.Lock()
	cert := c.cert
	c.mu.Unlock()
	h = record.History{Manifest: m, Epoch: epoch, Signer: string(cert.Leaf.Raw)}
	h.Signature, err = sign(cert.PrivateKey.(*ecdsa.PrivateKey), historyBlock, h.Statement())
	return h, err
}

// HistoryPEM returns a history as it is stored and sent, or nothing for the zero one.
func HistoryPEM(h record.History) []byte {
	if h.Manifest.Rank == 0 {
		return nil
	}
	return appendPEM(nil, historyBlock, h.Append(nil))
}

// History returns the highest that the holder has seen.
func (c *Credentials) History() record.History {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.history
}

// AddHistory takes the first history in a PEM text, if it has any, and reports whether History has changed.
// A revoked core's word is no error, since whoever passed it on may not know yet. But it is not
// taken, and if it was taken before, another core's word of the same history replaces it.
func (c *Credentials) AddHistory(pem []byte) (news bool, _ error) {
	blocks := blocksOf(pem, historyBlock)
	if len(blocks) == 0 {
		return false, nil
	}
	in := codec.NewReader(blocks[0])
	h := record.ReadHistory(in)
	if err := in.Close(); err != nil {
		return false, fmt.Errorf("a history: %w", err)
	}
	return c.addHistory(h)
}

func (c *Credentials) addHistory(h record.History) (added bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	renews := h.ID() == c.history.ID() && c.checkRevoked(c.historySigner) != nil
	if !h.ID().After(c.history.ID()) && !renews {
		return false, nil
	}
	signer, err := c.checkHistory(h)
	if err != nil {
		return false, err
	}
	added = c.checkRevoked(signer) == nil
	if added {
		c.history, c.historySigner = h, signer
	}
	return added, nil
}

func (c *Credentials) checkHistory(h record.History) (signer Peer, _ error) {
	if !signedBy(c.root, manifestBlock, h.Manifest.Statement(), h.Manifest.Signature) {
		return Peer{}, errors.New("a history's manifest is not signed by this cluster's authority")
	}
	cert, err := x509.ParseCertificate([]byte(h.Signer))
	if err == nil {
		signer, err = c.verifyAt(cert, cert.NotBefore.Add(clockSkew)) // A founding stays true when the certificate ends.
	}
	if err != nil {
		return Peer{}, fmt.Errorf("the signer of a history: %w", err)
	}
	if signer.Role != Core || h.Epoch.Number == 0 || !signedBy(cert, historyBlock, h.Statement(), h.Signature) {
		return Peer{}, fmt.Errorf("a history in the name of %s is not one that a core has founded", signer)
	}
	return signer, nil
}
