package identity

// A core's word is an answer that it has signed, so that a receiver can pass it on. It has the form of an attestation.

import "fmt"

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
