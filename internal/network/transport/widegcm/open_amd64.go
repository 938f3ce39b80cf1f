//go:build !purego

package widegcm

import (
	"crypto/fips140"
	"crypto/subtle"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

const (
	blockBytes = 16
	// A group is what one turn of the assembly's loop takes: four registers of four blocks.
	groupBlocks = 16
	groupBytes  = groupBlocks * blockBytes
)

// wide is false in FIPS mode too, whose users are owed the validated code.
var wide = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ && !fips140.Enabled()

// state is a decryption under way.
//
//nolint:unused // The assembly uses the powers and the round keys.
type state struct {
	powers    [groupBlocks][blockBytes]byte // of the hash key, from the 16th down to the first
	roundKeys [11][blockBytes]byte
	counter   [blockBytes]byte // of the next block
	hash      [blockBytes]byte // GHASH of the blocks so far
}

// prepare sets the round keys and the powers.
//
//go:noescape
func prepare(s *state, key *[KeyBytes]byte)

// decryptGroups hashes and decrypts from, which is whole groups, into as many bytes of to.
//
//go:noescape
func decryptGroups(s *state, to, from []byte)

// open pads GHASH's input to whole groups, so that the assembly has no ends to deal with:
//
//	1 to 16 blocks of zeros | ciphertext | zeros to the end of its block | the block of lengths
//
// Leading zeros do not change the hash. The ciphertext's counter begins at 2, so the last block of
// zeros has the counter 1, and decrypts to the tag's mask.
func open(key *[KeyBytes]byte, plain, message []byte) bool {
	if !wide || len(plain) < groupBytes {
		return openStandard(key, plain, message)
	}
	nonce, text, tag := message[:nonceBytes], message[nonceBytes:][:len(plain)], message[nonceBytes+len(plain):]
	textBlocks := (len(text) + blockBytes - 1) / blockBytes
	leadBlocks := groupBlocks - (textBlocks+1)%groupBlocks
	leadBytes := leadBlocks * blockBytes
	// The text between these lies in neither the first group nor the last.
	from, to := groupBytes-leadBytes, (textBlocks+1)*blockBytes-groupBytes

	var first, last [groupBytes]byte
	copy(first[leadBytes:], text[:from])
	copy(last[:], text[to:])
	binary.BigEndian.PutUint64(last[groupBytes-8:], 8*uint64(len(text)))

	var s state
	prepare(&s, key)
	copy(s.counter[:], nonce)
	binary.BigEndian.PutUint32(s.counter[nonceBytes:], uint32(2-leadBlocks))
	decryptGroups(&s, first[:], first[:])
	decryptGroups(&s, plain[from:to], text[from:to])
	decryptGroups(&s, last[:], last[:])
	copy(plain[:from], first[leadBytes:])
	copy(plain[to:], last[:])

	subtle.XORBytes(s.hash[:], s.hash[:], first[leadBytes-blockBytes:leadBytes])
	return subtle.ConstantTimeCompare(s.hash[:], tag) == 1
}
