package leaseapi

// The service takes a waiter's turn for it, so it must not do that for one whose machine has died. The call
// stays open meanwhile: a caller who was only cut off for a moment still has its place, unless its turn has passed.
//
// A connection that answers shows no life, since a forwarder answers for the dead. Only the caller's own calls do.
// So after a wait the service takes the name just for as long as the caller needs to renew it.

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/replica"
)

// aliveWithin is how long a call, or an answer of its machine, speaks for a waiter.
const aliveWithin = 2 * transport.ProbeEvery

// waiterLine is a caller's *transport.Session.
type waiterLine interface {
	Probe()
	Unanswered() (since time.Duration, open bool)
}

// waiter is a call that may wait in line.
type waiter struct {
	line waiterLine
	came time.Time
	// ttl is what the latest request for it has asked for.
	ttl time.Duration
}

// waiterKey finds a *waiter in a call's context, and spellKey the spell in which the call is answered.
type (
	waiterKey struct{}
	spellKey  struct{}
)

// forWaiter returns the context of a call that may wait in line.
func forWaiter(ctx context.Context, w *waiter) context.Context {
	w.line.Probe()
	return context.WithValue(ctx, waiterKey{}, w)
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

// TTLAfterWait allows one turn for the grant to reach the caller, and one for its renewal.
func (forLiveCallers) TTLAfterWait(ctx context.Context, ttl, turn time.Duration) time.Duration {
	if w, waits := ctx.Value(waiterKey{}).(*waiter); waits && time.Since(w.came) > aliveWithin {
		ttl = min(ttl, 2*turn)
		w.ttl = ttl
	}
	return ttl
}

func isSilent(ctx context.Context) bool {
	w, waits := ctx.Value(waiterKey{}).(*waiter)
	if !waits {
		return false
	}
	since, _ := w.line.Unanswered() // A connection that is closed ends the call.
	return since > aliveWithin
}
