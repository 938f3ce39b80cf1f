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
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/submit"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// maxAnswers bounds what waits for a client that does not read.
	maxAnswers = 2 * sequencer.RetryWindow
	// holdingEvery is how often a core that has stopped reading says so.
	holdingEvery = stream.Promise / 20
)

var errClosing = connect.NewError(connect.CodeUnavailable, errors.New("the core is shutting down"))

// session is one call's state.
type session struct {
	// wake is signalled when next is set.
	wake wake.Signal

	// next is the response being gathered, or nil.
	next *v1.PipelineResponse
	// client is set by the first commands; listening, until they are withdrawn.
	client    stream.ClientID
	listening bool
	// sentEnd and answeredEnd are one past the highest number of each kind.
	sentEnd, answeredEnd uint64
	// registration is the number of the request for an id, or 0.
	registration uint64
	// holding says that the session waits for room; toldHolding, that the
	// latest response said so.
	holding, toldHolding bool
	ended                bool
}

// response returns the next response, and sees to it that it is sent.
func (s *session) response() *v1.PipelineResponse {
	if s.next == nil {
		s.next = &v1.PipelineResponse{}
		s.wake.Raise()
	}
	return s.next
}

func (s *session) answer(verdict v1.Verdict, first, count, index uint64) {
	s.answeredEnd = max(s.answeredEnd, first+count)
	r := s.response()
	if len(r.Answers) >= maxAnswers {
		r.Resend = true
		return
	}
	r.Answers = append(r.Answers, &v1.Answer{Verdict: verdict, FirstSeq: first, Count: count, Index: index})
}

func (s *session) refuse(first uint64, count int) {
	s.answer(v1.Verdict_VERDICT_REFUSED, first, uint64(count), 0)
}

// owed reports whether the caller waits for anything.
func (s *session) owed() bool { return s.answeredEnd < s.sentEnd || s.registration != 0 }

func (in *Intake) open() *session {
	s := &session{wake: wake.New()}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.sessions[s] = struct{}{}
	return s
}

func (in *Intake) end(s *session) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.withdraw(s)
	s.ended = true
	delete(in.sessions, s)
}

// withdraw forgets all that a session has asked for.
func (in *Intake) withdraw(s *session) {
	if s.registration != 0 {
		in.endRegistration(s)
	}
	if !s.listening {
		return
	}
	in.queue.remove(s.client, s)
	s.listening, s.sentEnd, s.answeredEnd = false, 0, 0
	in.listeners[s.client] = slices.DeleteFunc(in.listeners[s.client], func(other *session) bool { return other == s })
	if len(in.listeners[s.client]) == 0 {
		delete(in.listeners, s.client)
	}
}

func (in *Intake) endRegistration(s *session) {
	in.queue.remove(registrations, s)
	delete(in.registering, s.registration)
	s.registration = 0
}

func validate(r *v1.PipelineRequest) error {
	commands := r.GetCommands()
	switch {
	case len(commands) == 0:
		return nil
	case r.GetClient() == 0 || r.GetFirstSeq() == 0 || r.GetFirstSeq() > math.MaxInt64:
		return errors.New("commands need a client id from Register, and a sequence number from 1")
	case len(commands) > sequencer.RetryWindow:
		return fmt.Errorf("a request holds at most %d commands", sequencer.RetryWindow)
	}
	for _, data := range commands {
		if err := submit.CheckSize(data); err != nil {
			return err
		}
	}
	return nil
}

// accept takes in a request. It waits while the client's line is too long,
// which is how overload pushes back.
func (in *Intake) accept(ctx context.Context, s *session, r *v1.PipelineRequest) error {
	if err := validate(r); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	client, commands := stream.ClientID(r.GetClient()), r.GetCommands()
	in.mu.Lock()
	defer in.mu.Unlock()
	if r.GetWithdraw() {
		in.withdraw(s)
	}
	if r.GetPing() {
		s.response().Pong = true
	}
	if r.GetRegister() && !s.ended {
		in.register(s)
	}
	if len(commands) == 0 {
		return nil
	}
	if s.client != 0 && s.client != client {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("one call carries the commands of one client"))
	}
	s.client = client
	if err := in.awaitRoom(ctx, s); err != nil || s.ended {
		return err
	}
	if in.state.refuses() {
		s.refuse(r.GetFirstSeq(), len(commands))
		return nil
	}
	if !s.listening {
		s.listening, in.listeners[client] = true, append(in.listeners[client], s)
	}
	s.sentEnd = max(s.sentEnd, r.GetFirstSeq()+uint64(len(commands)))
	s.answeredEnd = min(s.answeredEnd, r.GetFirstSeq())
	in.queue.add(client, run{from: s, firstSeq: r.GetFirstSeq(), commands: commands})
	in.ready.Raise()
	return nil
}

func (in *Intake) register(s *session) {
	switch {
	case in.state.refuses():
		s.response() // which carries the state
	case s.registration == 0:
		s.registration = rand.Uint64()>>1 | 1
		in.registering[s.registration] = s
		in.queue.add(registrations, run{from: s, firstSeq: s.registration, commands: [][]byte{nil}})
		in.ready.Raise()
	}
}

// awaitRoom is called with the lock held, and releases it while it waits.
func (in *Intake) awaitRoom(ctx context.Context, s *session) (err error) {
	for room := in.queue.crowded(s.client); room != nil && err == nil; room = in.queue.crowded(s.client) {
		if s.holding = true; !s.toldHolding {
			s.response()
		}
		in.mu.Unlock()
		select {
		case <-room:
		case <-ctx.Done():
			err = ctx.Err()
		case <-in.closed:
			err = errClosing
		}
		in.mu.Lock()
	}
	s.holding = false
	return err
}

// await returns a session's next response.
// It returns nil, without an error, once finished is closed and nothing is owed.
func (in *Intake) await(ctx context.Context, s *session, finished <-chan struct{}) (*v1.PipelineResponse, error) {
	for last := false; ; {
		in.mu.Lock()
		r, owed, holding := s.next, s.owed(), s.toldHolding
		if r != nil {
			r.State, r.Reason, r.LastIndex, r.Holding = in.state.kind, in.state.reason, in.lastIndex, s.holding
			r.BacklogMicros = uint64(in.queue.backlog().Microseconds())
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

// Call is a core's end of one Pipeline call.
type Call interface {
	// Receive returns io.EOF after the last request. The intake keeps the commands.
	Receive() (*v1.PipelineRequest, error)
	Send(*v1.PipelineResponse) error
}

// Serve runs one Pipeline call. The caller must then make Receive return.
func (in *Intake) Serve(ctx context.Context, call Call) error {
	s := in.open()
	defer in.end(s)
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
				err = in.accept(ctx, s, request)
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
