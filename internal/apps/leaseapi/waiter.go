package leaseapi

// The service takes a waiter's turn for it, so it must not do that for one whose machine has died. The call
// stays open meanwhile: a caller who was only cut off for a moment still has its place, unless its turn has passed.

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/replica"
)

// aliveWithin is how lately a waiter's machine must have answered.
const aliveWithin = 2 * transport.ProbeEvery

// waiterLine is a caller's *transport.Session.
type waiterLine interface {
	Probe()
	Unanswered() (since time.Duration, open bool)
}

// waiterKey finds a waiterLine in a call's context, and spellKey the spell in which the call is answered.
type (
	waiterKey struct{}
	spellKey  struct{}
)

// forWaiter returns the context of a call that may wait in line.
func forWaiter(ctx context.Context, line waiterLine) context.Context {
	line.Probe()
	return context.WithValue(ctx, waiterKey{}, line)
}

// forLiveCallers is a replica that holds back the requests of a waiter whose machine is silent.
// It refuses those of a call that the service has ended itself: that caller has not left the line, and will ask again.
type forLiveCallers struct{ *replica.Replica[error] }

func (r forLiveCallers) SubmitKeyed(ctx context.Context, key string, data []byte) (replica.Result[error], error) {
	if spell, ok := ctx.Value(spellKey{}).(*spell); ok && spell.life.Err() != nil {
		return replica.Result[error]{}, fmt.Errorf("%w: %w", tidewater.ErrRefused, context.Cause(spell.life))
	}
	for isSilent(ctx) {
		if err := wake.After(ctx, transport.ProbeEvery/4); err != nil {
			return replica.Result[error]{}, fmt.Errorf("%w: %w", tidewater.ErrRefused, err)
		}
	}
	return r.Replica.SubmitKeyed(ctx, key, data)
}

func isSilent(ctx context.Context) bool {
	line, waits := ctx.Value(waiterKey{}).(waiterLine)
	if !waits {
		return false
	}
	since, _ := line.Unanswered() // A connection that is closed ends the call.
	return since > aliveWithin
}
