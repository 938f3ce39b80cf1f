package intake

// Large commands wait here for the spacing.Gate, before they join the queue. Invariant: nothing waits behind them but
// other large ones. Whatever would have to, releases them first, so a client's order is kept too.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/spacing"
	"tidewater.example/tidewater/internal/stream"
)

// commitAllowance is how long a command's commit may take, after its wait, before its client should try another core.
const commitAllowance = stream.DeliveryDeadline / 4

// large is the requests that are held, oldest first.
type large struct {
	gate spacing.Gate
	// began is the zero of the gate's clock.
	began time.Time
	held  []heldRun
	bytes int
	// timer is nil until something has been held.
	timer *time.Timer
}

type heldRun struct {
	run
	cameAt time.Duration
}

// SetUplinks is spacing.Gate.SetUplinks. Until it is called, no command is held.
func (in *Intake) SetUplinks(own, typical int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.large.gate.SetUplinks(own, typical)
}

// NoteBlock tells the intake of the size of a block that has just been committed.
func (in *Intake) NoteBlock(bytes int) {
	if bytes <= spacing.LargeBytes {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.large.gate.Committed(time.Since(in.large.began), bytes, rand.Float64())
}

// admit queues a run, or holds it if it has only large commands, and its call can wait.
func (in *Intake) admit(ctx context.Context, r run) {
	l, s := &in.large, r.from
	if !r.isLarge() || !canWait(ctx) || len(s.holder.claims) > 0 {
		in.releaseClient(s)
		in.enqueue(r)
		return
	}
	l.held, l.bytes = append(l.held, heldRun{r, time.Since(l.began)}), l.bytes+r.bytes()
	in.releaseDue()
	if len(l.held) > 0 {
		s.excusedUntil = time.Now().Add(spacing.LongestWait + commitAllowance)
	}
}

// canWait reports a call whose deadline, if it has one, leaves time for the longest wait and a commit.
func canWait(ctx context.Context) bool {
	deadline, has := ctx.Deadline()
	return !has || time.Until(deadline) > spacing.LongestWait+commitAllowance
}

// removeHeld takes out, and returns, what a caller has held. The gate does not hear of it: what never goes out
// needs no gap, and a client that gives up and tries again would keep the gate shut for ever.
func (in *Intake) removeHeld(s *caller) (removed []run) {
	l := &in.large
	l.held = slices.DeleteFunc(l.held, func(h heldRun) bool {
		if h.from == s {
			removed, l.bytes = append(removed, h.run), l.bytes-h.bytes()
			in.queue.memory.release(s.holder, h.claimed)
		}
		return h.from == s
	})
	return removed
}

// isExcused reports a caller whose commands may be waiting here. Unless it is told so, it sends them again, to another core.
func (s *caller) isExcused() bool {
	return s.wantsReceiving && s.owed() && time.Now().Before(s.excusedUntil)
}

func (in *Intake) enqueue(r run) {
	in.queue.add(r.from.client, r)
	in.ready.Raise()
}

// releaseDue queues the runs whose time has come, and sets the timer for the next.
func (in *Intake) releaseDue() {
	l := &in.large
	for len(l.held) > 0 {
		now := time.Since(l.began)
		due := l.gate.Due(l.held[0].cameAt, l.bytes)
		if due > now {
			in.releaseAfter(due - now)
			return
		}
		in.release(0)
	}
}

func (in *Intake) releaseAfter(wait time.Duration) {
	if in.large.timer != nil {
		in.large.timer.Reset(wait)
		return
	}
	in.large.timer = time.AfterFunc(wait, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.releaseDue()
	})
}

// releaseClient queues all that a caller's client has held, on any of its calls.
func (in *Intake) releaseClient(s *caller) {
	in.releaseAll(func(from *caller) bool { return from.holder == s.holder && from.client == s.client })
}

// releaseHolder queues all that takes up a holder's memory.
func (in *Intake) releaseHolder(h *holder) {
	in.releaseAll(func(from *caller) bool { return from.holder == h })
}

func (in *Intake) releaseAll(match func(from *caller) bool) {
	for i := 0; i < len(in.large.held); {
		if match(in.large.held[i].from) {
			in.release(i)
		} else {
			i++
		}
	}
}

func (in *Intake) release(i int) {
	l := &in.large
	r := l.held[i].run
	l.held, l.bytes = slices.Delete(l.held, i, i+1), l.bytes-r.bytes()
	l.gate.Released(time.Since(l.began), r.bytes())
	in.enqueue(r)
}
