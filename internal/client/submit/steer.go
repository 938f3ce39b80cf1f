package submit

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/stream"
)

// Everything in this file but tick and handle runs with Client.mu held.

func (c *Client) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wakeAt = 0
	c.steer(time.Since(c.started))
}

// steer asks the policy for a plan, and carries it out.
func (c *Client) steer(now time.Duration) {
	if c.failure != nil {
		return
	}
	work := route.Work{Waiting: !c.known}
	if c.known && len(c.window.commands) > 0 {
		oldest := c.window.commands[0]
		work = route.Work{Waiting: true, Since: oldest.queuedAt, Bytes: oldest.bytes() - len(oldest.key)}
	}
	work.Answered, work.AnsweredBytes = c.window.answered, c.window.answeredBytes
	plan := c.policy.Plan(now, work)
	for _, l := range c.links {
		l.keep(plan.Keep.Has(l.place) || plan.Use == l.place)
		if plan.Ping.Has(l.place) {
			l.ping = true
			l.wake.Raise()
		}
		if plan.Drop.Has(l.place) && l.drop != nil {
			cause := errSilent
			if l.state == route.Away {
				cause = l.trouble
			}
			l.drop(cause)
		}
	}
	if plan.Use != c.use || plan.Resend {
		c.sendTo(plan.Use)
	}
	c.linger, c.refusing = plan.Linger, nil
	if plan.Refuse {
		c.refuse()
		plan.Wake = min(plan.Wake, c.askAnyway(now))
	}
	c.refuseGroups()
	// A timer that fires early costs less than moving it at every answer.
	if c.wakeAt == 0 || plan.Wake < c.wakeAt {
		c.wakeAt = plan.Wake
		c.timer.Reset(plan.Wake - now)
	}
}

// keep has a link connect, or hang up.
func (l *link) keep(kept bool) {
	if kept && !l.kept {
		l.wake.Raise()
	}
	if !kept && l.hangUp != nil {
		l.hangUp(errSpare)
	}
	l.kept = kept
}

// sendTo starts sending all that is unanswered to a core.
func (c *Client) sendTo(core int) {
	if c.use != route.None {
		c.links[c.use].withdraw = true
		c.links[c.use].wake.Raise()
	}
	c.use, c.window.cursor = core, c.window.base
	if core != route.None {
		c.links[core].ask = true
		c.links[core].wake.Raise()
	}
	c.broadcast()
}

// refuse fails what it safely can, for the reason that a core gave.
func (c *Client) refuse() {
	i := slices.IndexFunc(c.links, func(l *link) bool { return l.state == route.Refusing })
	if i < 0 {
		return
	}
	c.refusing = c.links[i].trouble
	if n := len(c.window.unlogged()); n > 0 {
		c.finish(c.window.refuse(n, c.refusing, time.Now(), c.finished))
	}
	c.broadcast()
}

// askAnyway asks one of the cores that refuse commands for what it gives all the same: an id, and the
// verdicts on commands that an earlier attempt got committed. It returns when to ask again.
func (c *Client) askAnyway(now time.Duration) time.Duration {
	if c.known && len(c.window.commands) == 0 {
		return math.MaxInt64
	}
	if now >= c.askAt {
		c.askAt = now + stream.DeliveryDeadline/4
		refusing := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.state != route.Refusing })
		if len(refusing) > 0 {
			l := refusing[rand.IntN(len(refusing))]
			l.ask = true
			l.wake.Raise()
		}
	}
	return c.askAt
}

var states = map[v1.CoreState]route.State{
	v1.CoreState_CORE_STATE_SERVING:  route.Serving,
	v1.CoreState_CORE_STATE_AWAY:     route.Away,
	v1.CoreState_CORE_STATE_REFUSING: route.Refusing,
}

// handle takes in a response.
func (c *Client) handle(l *link, response *v1.PipelineResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := time.Now()
	now := at.Sub(c.started)
	l.state, l.trouble = states[response.GetState()], nil
	if l.state != route.Serving {
		l.trouble = errors.New(response.GetReason())
	}
	if l.takesGroups != response.GetTakesGroups() {
		l.takesGroups = response.GetTakesGroups()
		l.wake.Raise()
	}
	c.policy.Heard(now, l.place, route.Report{
		Name: l.name, State: l.state, Pong: response.GetPong(), Holding: response.GetHolding(), LastIndex: response.GetLastIndex(),
		Backlog: time.Duration(response.GetBacklogMicros()) * time.Microsecond, Receiving: response.GetReceiving(),
	})
	c.learnCores(response.GetCores())
	if id := response.GetRegistered(); id != 0 && !c.known {
		c.takeID(now, standing{known: true, id: id})
	}
	if opened := response.GetOpened(); opened != nil {
		c.takeOpened(now, opened)
	}
	resend := response.GetResend()
	for _, answer := range response.GetAnswers() {
		resend = c.apply(l, answer, at) || resend
	}
	if w := &c.window; len(w.commands) > 0 && w.commands[0].answered {
		c.policy.Answered(now, w.commands[0].queuedAt)
		c.finish(w.shiftAnswered(c.finished))
		c.askAt = 0
	}
	use := c.use
	c.steer(now)
	if resend && l.place == use && c.use == use {
		c.sendTo(use)
	}
}

// apply takes in an answer, and reports whether it calls for a resend.
func (c *Client) apply(l *link, answer *v1.Answer, at time.Time) (resend bool) {
	commands := c.window.span(answer.GetFirstSeq(), answer.GetCount())
	if len(commands) == 0 {
		return false
	}
	switch answer.GetVerdict() {
	case v1.Verdict_VERDICT_COMMITTED:
		for _, cmd := range commands {
			cmd.end(answer.GetIndex()+cmd.result.Seq-answer.GetFirstSeq(), nil, at)
		}
	case v1.Verdict_VERDICT_REJECTED: // It is an answer, so a session goes on.
		why := answer.GetRejected()
		commands[0].end(0, &RejectedError{Reason: why.GetReason(), ChangedIndex: why.GetChangedIndex()}, at)
	case v1.Verdict_VERDICT_EXPIRED:
		c.window.failed = true
		for _, cmd := range commands {
			cmd.end(0, ErrExpired, at)
		}
	case v1.Verdict_VERDICT_REFUSED, v1.Verdict_VERDICT_WITHDRAWN:
		for _, cmd := range commands {
			cmd.attempts--
		}
		return answer.GetVerdict() == v1.Verdict_VERDICT_REFUSED
	case v1.Verdict_VERDICT_FORBIDDEN:
		for _, cmd := range commands {
			cmd.attempts--
		}
		c.forbidden(l, commands[0].keys())
	case v1.Verdict_VERDICT_EARLY:
		if answer.GetIndex() >= max(c.window.base, c.rewoundTo) {
			c.rewoundTo = c.window.end()
			return true
		}
	case v1.Verdict_VERDICT_CONFLICT:
		commands[0].answered, commands[0].result = true, Result{At: at, Err: refusal(ErrConflict)}
		c.fail(ErrConflict)
	case v1.Verdict_VERDICT_SUPERSEDED:
		c.fail(ErrSuperseded)
	case v1.Verdict_VERDICT_FORGOTTEN:
		c.fail(ErrForgotten)
	case v1.Verdict_VERDICT_FOREIGN:
		c.fail(ErrForeign)
	default: // of a later version; the command stays unanswered
	}
	return false
}

// whichCore is the start of a connection's error, which says only where it led.
var whichCore = regexp.MustCompile(`^(core \S+|dial tcp \S+|handshake with \S+ for \S+): `)

// explain adds to an error what is wrong with each core. Cores that have the same trouble share one mention of it.
func (c *Client) explain(err error) error {
	var troubles []string
	addresses := map[string][]string{}
	for _, l := range c.links {
		if l.trouble == nil {
			continue
		}
		trouble := whichCore.ReplaceAllString(l.trouble.Error(), "")
		if addresses[trouble] == nil {
			troubles = append(troubles, trouble)
		}
		addresses[trouble] = append(addresses[trouble], l.address)
	}
	if len(troubles) == 0 {
		return err
	}
	for i, trouble := range troubles {
		troubles[i] = strings.Join(addresses[trouble], ", ") + ": " + trouble
	}
	return fmt.Errorf("%w (%s)", err, strings.Join(troubles, "; "))
}

// denied returns an error if some link failed in a way that counts, and every other has failed too.
func (c *Client) denied(counts func(error) bool) error {
	some := false
	for _, l := range c.links {
		if l.state != route.Down || l.trouble == nil {
			return nil
		}
		some = some || counts(l.trouble)
	}
	if !some {
		return nil
	}
	return c.explain(ErrDenied)
}
