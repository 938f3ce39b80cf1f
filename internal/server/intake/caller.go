package intake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxListeners bounds a holder's calls under one client id, because the work
	// for each of that client's outcomes grows with them.
	maxListeners = 256
	// holdingEvery is how often a core that has stopped reading says so.
	holdingEvery = stream.DeliveryDeadline / 20
)

var errClosing = connect.NewError(connect.CodeUnavailable, errors.New("the core is shutting down"))

// caller is the state of one call.
type caller struct {
	// wake is signalled when next is set.
	wake   wake.Signal
	holder *holder
	// owner is whose ids and sessions it may use: its holder, unless it calls on another's behalf.
	owner sequencer.Holder
	// connection is nil but for a call over HTTP.
	connection *connection

	// claimed is the memory granted for messages that are not in the queue.
	claimed int
	// excusedUntil is until when it is told that its large commands are under way.
	excusedUntil time.Time
	// sending counts the answers of the response that was last handed out.
	sending int
	// next is the response being gathered, or nil.
	next *v1.PipelineResponse
	// name is that in the credentials, and call tells the verdicts on its attempts from those on others.
	name    string
	call    uint64
	allowed identity.Allowed
	// client and turn are set by the first commands; listening, until they are withdrawn.
	client    stream.ClientID
	turn      uint64
	listening bool
	// sent holds the commands that wait for an answer, by number.
	sent map[uint64]unanswered
	// sentEnd is one past the highest number sent, and due counts the attempts that have no verdict.
	sentEnd uint64
	due     int
	// opening is the request for an id or a turn that has no verdict yet, or nil.
	opening *sequencer.Opening
	// holding says that the caller waits for room; toldHolding, that the
	// latest response said so.
	holding, toldHolding bool
	ended                bool
	// receiving is nil unless a large request is arriving, and the caller has asked to hear of that.
	receiving      *time.Timer
	wantsReceiving bool
	// toldCores is Intake.coresCount as of the latest response.
	toldCores int
}

// response returns the next response, and sees to it that it is sent.
func (s *caller) response() *v1.PipelineResponse {
	if s.next == nil {
		s.next = &v1.PipelineResponse{}
		s.wake.Raise()
	}
	return s.next
}

// owed reports whether the caller waits for anything.
func (s *caller) owed() bool { return s.due > 0 || s.opening != nil }

// open begins a call for a holder of credentials.
func (in *Intake) open(peer identity.Peer) *caller {
	id := sequencer.HolderOf(peer.Name)
	in.mu.Lock()
	defer in.mu.Unlock()
	h := in.holders[id]
	if h == nil {
		h = &holder{id: id, lines: map[stream.ClientID]*line{}}
		in.holders[id] = h
	}
	s := &caller{wake: wake.New(), holder: h, owner: id, name: peer.Name, allowed: peer.Allowed, call: rand.Uint64()}
	h.callers++
	in.callers[s] = struct{}{}
	return s
}

func (in *Intake) end(s *caller) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.queue.memory.giveBack(s)
	in.withdraw(s)
	h := s.holder
	h.answers -= s.sending + len(s.next.GetAnswers())
	s.ended, s.sending, s.next = true, 0, nil
	delete(in.callers, s)
	if h.callers--; h.callers == 0 {
		delete(in.holders, h.id)
	}
}

// withdraw forgets all that a caller has asked for.
func (in *Intake) withdraw(s *caller) {
	if s.opening != nil {
		in.endRegistration(s)
	}
	if !s.listening {
		return
	}
	in.dropQueued(s, v1.Verdict_VERDICT_WITHDRAWN)
	s.holder.unanswered -= len(s.sent)
	s.listening, s.sent, s.sentEnd, s.due = false, nil, 0, 0
	in.listeners[s.client] = slices.DeleteFunc(in.listeners[s.client], func(other *caller) bool { return other == s })
	if len(in.listeners[s.client]) == 0 {
		delete(in.listeners, s.client)
	}
}

// dropQueued takes a caller's commands out of the queue, and tells it so.
func (in *Intake) dropQueued(s *caller, verdict v1.Verdict) {
	if !s.listening {
		return
	}
	for _, r := range slices.Concat(in.queue.remove(s.client, s), in.removeHeld(s)) {
		s.drop(verdict, r.firstSeq, r.count())
	}
}

func validate(r *v1.PipelineRequest) error {
	if r.GetOpen() != nil {
		if err := submit.CheckSession(r.GetOpen()); err != nil {
			return err
		}
	}
	commands := r.GetCommands()
	switch {
	case len(commands)+len(r.GetGroups()) == 0:
		return nil
	case r.GetClient() == 0 || r.GetFirstSeq() == 0 || r.GetFirstSeq() > math.MaxInt64:
		return errors.New("commands need a client id from Register or Open, and a sequence number from 1")
	case len(commands)+countCommands(r.GetGroups()) > sequencer.RetryWindow:
		return submit.ErrTooManyCommands
	case len(r.GetKeys()) != 0 && len(r.GetKeys()) != len(commands):
		return errors.New("a request has no keys, or one for each command")
	}
	for i, data := range commands {
		if err := submit.CheckCommand(keys(r.GetKeys()).at(i), data); err != nil {
			return err
		}
	}
	for _, g := range r.GetGroups() {
		if g.GetClient()|g.GetSeq()|g.GetTurn() != 0 {
			return errors.New("a group in a pipeline has no client, seq or turn of its own")
		}
		if err := submit.CheckGroup(g); err != nil {
			return err
		}
	}
	return nil
}

// allowedOf returns those of a request's commands and groups that come before the first that the caller may not submit.
func (s *caller) allowedOf(r *v1.PipelineRequest) (commands int, groups []*v1.SubmitGroupRequest) {
	for i := 0; s.allowed != "" && i < len(r.GetCommands()); i++ {
		if s.allowed.Check(keys(r.GetKeys()).at(i)) != nil {
			return i, nil
		}
	}
	for i, g := range r.GetGroups() {
		if s.checkAllowed(g) != nil {
			return len(r.GetCommands()), r.GetGroups()[:i]
		}
	}
	return len(r.GetCommands()), r.GetGroups()
}

// accept takes in a request. It waits while the client's line is too long,
// which is how overload pushes back. Unless the request is kept, the
// caller's claim goes with the commands.
func (in *Intake) accept(ctx context.Context, s *caller, r *v1.PipelineRequest, kept bool) error {
	if err := validate(r); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	client, commands := stream.ClientID(r.GetClient()), r.GetCommands()
	allowed, allowedGroups := s.allowedOf(r)
	digests, groups := digestsOf(r.GetKeys(), commands[:allowed]), groupsOf(allowedGroups)
	count, all := allowed+countCommands(allowedGroups), len(commands)+countCommands(r.GetGroups())
	in.mu.Lock()
	defer in.mu.Unlock()
	if !kept {
		defer in.queue.memory.giveBack(s)
	}
	in.heed(s, r)
	if len(r.GetGroups()) > 0 && !in.applied.takesGroups {
		return errNotFinalized()
	}
	if count < all && !s.ended {
		s.answer(&v1.Answer{Verdict: v1.Verdict_VERDICT_FORBIDDEN, FirstSeq: r.GetFirstSeq() + uint64(count), Count: uint64(all - count)})
	}
	commands = slices.Delete(commands, allowed, len(commands))
	if count == 0 {
		return nil
	}
	if s.client != 0 && (s.client != client || s.turn != r.GetTurn()) {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("one call carries one client and one turn"))
	}
	s.client, s.turn = client, r.GetTurn()
	if err := in.awaitRoom(ctx, s); err != nil || s.ended {
		return err
	}
	if err := in.judge(ctx, groups, !kept); err != nil || s.ended {
		return err
	}
	if s.holder.unanswered >= holderUnanswered && len(s.sent) >= floorAnswers {
		in.withdraw(s)
		s.response().Resend = true
	}
	if err := in.listen(s); err != nil {
		return err
	}
	if err := s.expectAll(r.GetFirstSeq(), digests, groups); err != nil {
		return err
	}
	origin := sequencer.Origin{
		Client: client, Name: s.name, From: s.owner, Turn: s.turn, Call: s.call, Acknowledged: r.GetAcknowledged(),
	}
	if in.state.refuses() {
		in.refuse(s, origin, r.GetFirstSeq(), count)
		return nil
	}
	queued := run{from: s, firstSeq: r.GetFirstSeq(), commands: commands, keys: r.GetKeys(), origin: &origin}
	in.admitAll(ctx, queued, groups, !kept && s.claimed > 0)
	return nil
}

// heed does what a request asks for, apart from its commands.
func (in *Intake) heed(s *caller, r *v1.PipelineRequest) {
	s.received(r.GetTellReceiving())
	if r.GetWithdraw() {
		in.withdraw(s)
	}
	if r.GetPing() {
		s.response().Pong = true
	}
	if (r.GetRegister() || r.GetOpen() != nil) && !s.ended {
		in.register(s, r)
	}
}

// admitAll admits a request's plain commands, if it has any, and then its groups. If they take over the
// caller's claim, each has its own part.
func (in *Intake) admitAll(ctx context.Context, plain run, groups []group, claims bool) {
	s, seq := plain.from, plain.firstSeq+uint64(len(plain.commands))
	if len(plain.commands) > 0 {
		if claims {
			plain.claimed, s.claimed = s.claimed, 0
		}
		in.admit(ctx, plain)
	}
	for i := range groups {
		r := run{from: s, firstSeq: seq, commands: [][]byte{nil}, origin: plain.origin, group: &groups[i]}
		if seq += uint64(r.count()); claims {
			r.claimed = r.bytes()
			in.queue.memory.charge(s.holder, r.claimed)
		}
		in.admit(ctx, r)
	}
}

// listen sees to it that a caller gets its client's outcomes.
func (in *Intake) listen(s *caller) error {
	if s.listening {
		return nil
	}
	own := 0
	for _, other := range in.listeners[s.client] {
		if other.holder == s.holder {
			own++
		}
	}
	if own >= maxListeners {
		return rpc.Refusal(connect.CodeResourceExhausted, fmt.Errorf("over the limit of %d calls at once for one client id", maxListeners))
	}
	s.listening, in.listeners[s.client] = true, append(in.listeners[s.client], s)
	return nil
}

// awaitRoom holds a caller until its client's line is short enough.
func (in *Intake) awaitRoom(ctx context.Context, s *caller) (err error) {
	for room := in.queue.crowded(s.holder, s.client); room != nil && err == nil; room = in.queue.crowded(s.holder, s.client) {
		err = in.hold(ctx, s, room, nil)
	}
	s.holding = false
	return err
}

// hold marks a caller as holding, and releases the lock until either channel is closed.
func (in *Intake) hold(ctx context.Context, s *caller, until, or <-chan struct{}) error {
	if s.holding = true; !s.toldHolding {
		s.response()
	}
	in.mu.Unlock()
	defer in.mu.Lock()
	select {
	case <-until:
		return nil
	case <-or:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-in.closed:
		return errClosing
	}
}

// await returns a caller's next response.
// It returns nil, without an error, once finished is closed and nothing is owed.
func (in *Intake) await(ctx context.Context, s *caller, finished <-chan struct{}) (*v1.PipelineResponse, error) {
	for last := false; ; {
		in.mu.Lock()
		r, owed, holding := s.next, s.owed(), s.toldHolding
		s.holder.answers -= s.sending
		s.sending = len(r.GetAnswers())
		if r != nil {
			r.State, r.Reason, r.LastIndex, r.Holding = in.state.kind, in.state.reason, in.lastIndex, s.holding
			r.TakesGroups = in.applied.takesGroups
			r.Receiving = r.GetReceiving() || s.isExcused()
			r.BacklogMicros = uint64(in.queue.backlog().Microseconds())
			if s.toldCores != in.coresCount {
				r.Cores, s.toldCores = in.cores, in.coresCount
			}
			s.next, s.toldHolding = nil, s.holding
		}
		in.mu.Unlock()
		if r != nil || last && !owed {
			return r, nil
		}
		var reminder <-chan time.Time
		if holding {
			reminder = time.After(holdingEvery)
		}
		select {
		case <-s.wake:
		case <-finished:
			last, finished = true, nil
		case <-reminder:
			in.mu.Lock()
			s.response()
			in.mu.Unlock()
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-in.closed:
			return nil, errClosing
		}
	}
}

// call is a core's end of one Pipeline call.
type call interface {
	// Receive returns io.EOF after the last request. The intake keeps the commands.
	Receive() (*v1.PipelineRequest, error)
	Send(*v1.PipelineResponse) error
}

// serve runs one Pipeline call. Receive must then be made to return.
func (in *Intake) serve(ctx context.Context, s *caller, call call) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	finished := make(chan struct{})
	go func() {
		for {
			request, err := call.Receive()
			if errors.Is(err, io.EOF) {
				close(finished)
				return
			}
			if err == nil {
				err = in.accept(ctx, s, request, false)
			}
			if err != nil {
				stop(err)
				return
			}
		}
	}()
	for {
		response, err := in.await(ctx, s, finished)
		if response == nil {
			return err
		}
		if err := call.Send(response); err != nil {
			return err
		}
	}
}
