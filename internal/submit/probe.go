package submit

import (
	"fmt"
	"math/rand/v2"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/sequencer"
)

// Probe asks the cores which of a client's sequence numbers comes next.
//
// A core tells every call of a client what became of all that client's attempts,
// so an Early verdict may be old, and of another call or process. A probe is an
// empty command under a random number that no client ever reaches. It is never
// committed, and its Early verdict cannot be older than the probe or another's.
type Probe uint64

// NewProbe returns a Probe that nobody has sent.
func NewProbe() Probe { return Probe(sequencer.Unreached + rand.Uint64N(sequencer.Unreached-1)) }

// IsProbe reports whether a sequence number is a probe's.
func IsProbe(seq uint64) bool { return seq >= sequencer.Unreached }

// Fill makes the probe a request's only command.
func (p Probe) Fill(r *v1.PipelineRequest) {
	r.FirstSeq, r.Commands = uint64(p), append(r.Commands[:0], nil)
}

// Next returns the number that the cores expected, if the answer is the probe's.
func (p Probe) Next(a *v1.Answer) (seq uint64, ok bool) {
	return a.GetIndex(), a.GetVerdict() == v1.Verdict_VERDICT_EARLY && a.GetFirstSeq() == uint64(p)
}

// doubt is a running client's question whether the cores still have what they acknowledged.
// They do not if old copies of their disks were put back, and then all that it sends is early.
type doubt struct {
	// probe is 0 while there is no question.
	probe Probe
	sent  bool
	// base is where the window began before the probe was sent.
	base uint64
}

// raiseDoubt acts on an Early verdict that asks for an acknowledged command, which
// as a rule is only an old verdict. The caller holds the mutex, as for settleDoubt.
func (c *Client) raiseDoubt() {
	if c.doubt.probe == 0 {
		c.doubt = doubt{probe: NewProbe(), base: c.window.base}
		c.wakeWriter()
	}
}

func (c *Client) settleDoubt(next uint64) {
	if next < c.doubt.base {
		c.fail(fmt.Errorf("%w: they have lost its commands from %d on", ErrForgotten, next))
	}
	c.doubt = doubt{}
}
