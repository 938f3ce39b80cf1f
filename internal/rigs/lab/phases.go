package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/hosts"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	// startWait is how long a fleet on one machine gets to become ready.
	startWait = 2 * time.Minute
	phasePoll = 50 * time.Millisecond
)

// awaitStart sets the run's zero. One machine starts when its nodes are ready.
// Several start at the agreed time, ready or not.
func (r *run) awaitStart(ctx context.Context) error {
	r.say("%s: starting %d cores, %d receivers and %d clients", r.Scenario.Name,
		len(r.own(scenario.Core)), len(r.present())-len(r.own(scenario.Core)), len(r.own(scenario.Client)))
	began, agreed := time.Now(), len(r.Hosts) > 0
	start := began.Add(startWait)
	if agreed {
		if start = r.Start.Add(r.fleet.clock.Offset); start.Before(began) {
			return fmt.Errorf("the start time was %v ago", began.Sub(start).Round(time.Millisecond))
		}
	}
	if r.owns(0) && !r.Control {
		go r.found(ctx, time.Until(start)+startWait)
	}
	for waiting := r.notReady(); waiting != nil; waiting = r.notReady() {
		if errors.Is(waiting, errCrashed) || !agreed && time.Now().After(start) {
			return fmt.Errorf("the fleet did not start: %w", waiting)
		}
		if time.Now().After(start) {
			r.say("not ready at the start time: %v", waiting)
			r.note(func(h *check.Host) { h.NotReady = waiting.Error() })
			break
		}
		if err := wake.After(ctx, phasePoll); err != nil {
			return err
		}
	}
	if !agreed {
		start = time.Now()
	}
	r.zero = start.Add(r.Scenario.Warmup)
	r.note(func(h *check.Host) { h.Start, h.Nodes = r.zero, len(r.nodes) })
	r.tell("up after %.1f s; %v of warm-up, then %v of events", time.Since(began).Seconds(), r.Scenario.Warmup, r.Scenario.Duration)
	return nil
}

var errCrashed = errors.New("ended by itself")

// notReady returns the first thing that the start waits for.
func (r *run) notReady() error {
	for _, n := range r.nodes {
		if n.crashed.Load() {
			return fmt.Errorf("%s %w", n.spec.Member.Name, errCrashed)
		}
	}
	for _, n := range r.present() {
		if report := n.report.Load(); report == nil {
			return fmt.Errorf("%s has not reported", n.spec.Member.Name)
		} else if report.WaitingFor != "" {
			return fmt.Errorf("%s says: %s", n.spec.Member.Name, report.WaitingFor)
		}
	}
	if n := r.clients.unregistered.Load(); n > 0 {
		return fmt.Errorf("%d clients have not registered", n)
	}
	return nil
}

// drain waits until every command is answered and every node has reached the end
// of the stream. If the time runs out, the records show what is missing.
func (r *run) drain(ctx context.Context) error {
	r.tell("the load has ended and all events are undone")
	// Restarts must have begun, or a dead process's last report would count.
	if err := wake.After(ctx, busyStep); err != nil {
		return err
	}
	r.fleet.draining.Store(true)
	deadline := r.zero.Add(r.Scenario.Duration + min(cmp.Or(r.Drain, DrainTime), DrainTime))
	for !hosts.Finished(r.fleet.view()) {
		if time.Now().After(deadline) {
			r.reportStragglers()
			break
		}
		if err := wake.After(ctx, phasePoll); err != nil {
			return err
		}
	}
	r.note(func(h *check.Host) { h.End = time.Now() })
	r.tell("finished at index %d", r.progress().End)
	return r.fleet.finish(ctx)
}

// reportStragglers fails the cores that are not at the end. The checker finds the
// receivers and commands by itself, but only the nodes can say what they wait for.
func (r *run) reportStragglers() {
	const maxStragglers = 5
	var end, shown uint64
	for _, p := range r.fleet.view() {
		end = max(end, p.End)
	}
	for _, n := range r.present() {
		text := n.spec.Member.Name + " has not started again"
		if report := n.report.Load(); report != nil && report.Reached >= end {
			continue
		} else if report != nil {
			text = fmt.Sprintf("%s is at index %d of %d, and says: %s", n.spec.Member.Name, report.Reached, end, cmp.Or(report.WaitingFor, "nothing"))
		}
		if n.spec.Member.Kind == scenario.Core {
			r.fail("%s", text)
		} else if shown++; shown <= maxStragglers {
			r.tell("%s", text)
		}
	}
}
