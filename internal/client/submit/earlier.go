package submit

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/consensus/sequencer"
)

const sameInput = "give it the same input from its start, or use another name"

// Earlier compares an input with the commands that a session had when it was opened. Their count alone
// does not show that they are that input's.
type Earlier struct {
	count, seen uint64
	want, sum   sequencer.Sum
}

// Earlier begins a comparison. Without a session there is nothing to compare.
func (c *Client) Earlier() (*Earlier, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lastSeq > 0 && c.sum == 0 {
		return nil, errors.New("the session has commands from before it had a name, which cannot be compared with the input")
	}
	return &Earlier{count: c.lastSeq, want: c.sum, sum: sequencer.EmptySum}, nil
}

// Left reports whether the input's next command should be one that is committed.
func (e *Earlier) Left() bool { return e.seen < e.count }

// Skip takes that command. At the last one, it fails if any has differed.
func (e *Earlier) Skip(key string, data []byte) error {
	e.seen++
	e.sum = e.sum.With(sequencer.DigestOf([]byte(key), data))
	if !e.Left() && e.sum != e.want {
		return errors.New("the session has other commands up to there: " + sameInput)
	}
	return nil
}

// End fails if the input has ended too soon.
func (e *Earlier) End() error {
	if e.Left() {
		return fmt.Errorf("the session has %d commands, and the input only %d: %s", e.count, e.seen, sameInput)
	}
	return nil
}
