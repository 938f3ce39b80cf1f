package intake

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// anonymousIdle is how long the core's own identity may lie unused before it is
// replaced, so that the cores are unlikely to have forgotten it.
const anonymousIdle = 30 * stream.DeliveryDeadline

// anonymous submits the commands of callers without an identity. The core is
// then a client of itself, once for each holder.
type anonymous struct {
	mu       sync.Mutex // guards all below
	standIns map[sequencer.Holder]standIn
	closed   bool
}

// standIn is the client for one holder's callers.
type standIn struct {
	*submit.Client
	usedAt time.Time
}

func (s standIn) idle() bool { return time.Since(s.usedAt) > anonymousIdle+maxUnaryWait }

func (a *anonymous) submit(in *Intake, name string, with func(*submit.Client) submit.Result) (uint64, submit.Result) {
	client, err := a.get(in, name)
	if err != nil {
		return 0, submit.Result{Err: fmt.Errorf("%w: %w", submit.ErrRefused, err)}
	}
	result := with(client)
	if errors.Is(result.Err, submit.ErrForgotten) || errors.Is(result.Err, submit.ErrConflict) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.drop(func(s standIn) bool { return s.Client == client })
	}
	return client.ID(), result
}

func (a *anonymous) get(in *Intake, name string) (client *submit.Client, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return nil, submit.ErrClosed
	}
	holder := sequencer.HolderOf(name)
	s := a.standIns[holder]
	if s.idle() { // or missing
		a.drop(standIn.idle)
		if s.Client, err = submit.Start(submit.Config{Cores: []string{"this core"}, Open: in.Opener(name)}); err != nil {
			return nil, err
		}
	}
	a.standIns[holder] = standIn{s.Client, time.Now()}
	return s.Client, nil
}

func (a *anonymous) drop(which func(standIn) bool) {
	for holder, s := range a.standIns {
		if which(s) {
			s.Close()
			delete(a.standIns, holder)
		}
	}
}

func (a *anonymous) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	a.drop(func(standIn) bool { return true })
}

// Opener returns a way straight to this intake, for a name in credentials. It allows every key.
func (in *Intake) Opener(name string) submit.Opener {
	return func(ctx context.Context, _ string) (submit.Stream, error) {
		call := &localCall{in: in, caller: in.open(identity.Peer{Name: name})}
		call.ctx, call.stop = context.WithCancelCause(ctx)
		context.AfterFunc(call.ctx, func() { in.end(call.caller) })
		return call, nil
	}
}

type localCall struct {
	in     *Intake
	caller *caller
	ctx    context.Context
	stop   context.CancelCauseFunc
}

func (c *localCall) Send(request *v1.PipelineRequest) error {
	err := c.in.accept(c.ctx, c.caller, proto.CloneOf(request), false)
	if err != nil {
		c.stop(err)
	}
	return err
}

func (c *localCall) Receive() (*v1.PipelineResponse, error) {
	return c.in.await(c.ctx, c.caller, nil)
}
