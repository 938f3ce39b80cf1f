package submit

// A client sends no command before it has an id. For a session it asks twice as a rule: the first
// answer tells the turn, and the second request replaces that turn. See sequencer/session.go.
//
// Everything in this file runs with Client.mu held.

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

// standing is what a client got when it registered, or opened its session.
type standing struct {
	known                           bool
	id, turn, lastSeq, lastRejected uint64
	sum                             sequencer.Sum
}

// askForID makes a request ask for what the client lacks.
func (c *Client) askForID(r *v1.PipelineRequest) {
	r.Register = c.session == nil
	if c.session != nil {
		r.Open = proto.CloneOf(c.session)
		r.Open.Replaces = new(c.replaces)
	}
}

// takeID begins to send under an identity.
func (c *Client) takeID(now time.Duration, own standing) {
	c.standing = own
	c.window.startAt(own.lastSeq + 1)
	c.policy.Answered(now, 0)
	c.sendTo(c.use)
}

// takeOpened takes in the answer to an opening. One to an earlier request does not count even if it
// was granted, because the latest request may yet replace that turn.
func (c *Client) takeOpened(now time.Duration, answer *v1.Opened) {
	if c.known || answer.GetReplaces() != c.replaces {
		return
	}
	session := answer.GetSession()
	switch answer.GetVerdict() {
	case v1.Verdict_VERDICT_COMMITTED:
		sum := sequencer.Sum(answer.GetSum() ^ session.GetLastRejected())
		c.takeID(now, standing{true, session.GetClient(), session.GetTurn(), session.GetLastSeq(), session.GetLastRejected(), sum})
	case v1.Verdict_VERDICT_SUPERSEDED:
		c.replaces, c.askAt = session.GetTurn(), 0
		c.policy.Answered(now, 0)
		c.sendTo(c.use)
	default:
		c.fail(OpenError(c.session, answer))
	}
}

// OpenError returns why an opening was turned down for good.
func OpenError(request *v1.OpenRequest, answer *v1.Opened) error {
	switch session := answer.GetSession(); answer.GetVerdict() {
	case v1.Verdict_VERDICT_FORGOTTEN:
		return &HistoryError{Session: request.GetSession(), Client: session.GetClient(), LastSeq: session.GetLastSeq()}
	case v1.Verdict_VERDICT_FOREIGN:
		return ErrForeign
	case v1.Verdict_VERDICT_REFUSED:
		return ErrTooManySessions
	default:
		return fmt.Errorf("the cores turned the session down with %v", answer.GetVerdict())
	}
}
