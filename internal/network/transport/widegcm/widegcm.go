// Package widegcm opens AES-128-GCM with 512-bit instructions where the processor has them. The standard
// library works on 128 bits at a time. It does all sealing, and all opening on other processors.
//
// A message is what cipher.NewGCMWithRandomNonce makes, with no additional data:
//
//	nonce, 12 bytes | ciphertext | tag, 16 bytes
package widegcm

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
)

const (
	// KeyBytes is the size of a key.
	KeyBytes = 16
	// OverheadBytes is how much longer a message is than its plain text.
	OverheadBytes = nonceBytes + tagBytes

	nonceBytes, tagBytes = 12, 16
)

// ErrAltered means that a message was not sealed so under its key.
var ErrAltered = errors.New("the encrypted bytes do not match their tag")

// Seal encrypts plain into message, which must not overlap it.
func Seal(key *[KeyBytes]byte, message, plain []byte) {
	checkSizes(message, plain)
	standard(key).Seal(message[:0], nil, plain, nil)
}

// Open decrypts message into plain, which must not overlap it. After an error, plain is all zeros.
func Open(key *[KeyBytes]byte, plain, message []byte) error {
	checkSizes(message, plain)
	if !open(key, plain, message) {
		clear(plain)
		return ErrAltered
	}
	return nil
}

func checkSizes(message, plain []byte) {
	if len(message) != len(plain)+OverheadBytes {
		panic("widegcm: the sizes of a message and its plain text do not match")
	}
}

func standard(key *[KeyBytes]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:])              // the key has a valid size
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES
	return aead
}

func openStandard(key *[KeyBytes]byte, plain, message []byte) bool {
	_, err := standard(key).Open(plain[:0], nil, message, nil)
	return err == nil
}
