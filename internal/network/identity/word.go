package identity

// A core's word is an answer that it has signed, so that a receiver can pass it on. It has the form of an attestation.

import (
	"fmt"

	"tidewater.example/tidewater/internal/stream"
)

const wordDomain = "tidewater answer 1\x00"

// GiveWord signs an answer. Only a core's word counts.
func (c *Credentials) GiveWord(answer []byte) (signature []byte, _ error) {
	return c.attest(wordDomain, answer)
}

// CheckWord returns nil if a core that has not lapsed has signed an answer.
func (c *Credentials) CheckWord(answer, signature []byte) error {
	core, err := c.attester(wordDomain, answer, signature)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.hasLapsed(core) {
		return fmt.Errorf("%w: %s", ErrLapsed, core.Name)
	}
	return err
}

// NoteFormat takes word that a format was in force in an epoch. For format 6 anybody's will do, since it only makes
// the holder stricter. For an earlier one it must be a core's: a restore to before finalize begins a later epoch.
func (c *Credentials) NoteFormat(f stream.Format, epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f >= stream.Format6 {
		c.strictIn = max(c.strictIn, epoch)
	} else {
		c.laxIn = max(c.laxIn, epoch)
	}
}

// EvidenceEpoch returns the latest that is known, if all its receivers pass the cores' word on. Otherwise it is 0.
func (c *Credentials) EvidenceEpoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.strictIn < c.laxIn {
		return 0
	}
	return c.strictIn
}

// DemandsEvidence reports whether there is an EvidenceEpoch.
func (c *Credentials) DemandsEvidence() bool { return c.EvidenceEpoch() != 0 }
