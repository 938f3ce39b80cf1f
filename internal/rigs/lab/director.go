package lab

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/control"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/worker"
)

// leaderPoll is how often an event that waits for a leader looks again.
const leaderPoll = 5 * time.Millisecond

// director applies the scenario's events. Only it changes the world.
type director struct {
	*run
	world  *scenario.World
	nodeOf map[scenario.ID]*node
	// ballot is the highest in the last view.
	ballot uint64
	// waiting holds the firings to come, and those that wait for a leader.
	waiting []scenario.Firing
	inForce []pending
	// warm is set after the warm-up, and ended after the load.
	warm, ended bool
}

// pending is a change that has yet to be undone.
type pending struct {
	scenario.Change
	until time.Time
}

// newDirector gives the nodes their first fates, which start them.
func newDirector(r *run) *director {
	d := &director{run: r, world: r.network.world, nodeOf: map[scenario.ID]*node{}, waiting: r.firings()}
	for _, n := range r.nodes {
		d.nodeOf[n.spec.Member.ID] = n
		n.fates <- d.fateOf(n.spec.Member.ID)
	}
	d.setLines(false)
	return d
}

// setLines applies the scenario's nodes: those that depend on how the fleet runs
// when the warm-up begins, and the others before any node starts.
func (d *director) setLines(observed bool) {
	view, _ := d.view()
	for _, c := range d.world.Lines(view) {
		if who := d.Scenario.Nodes[c.Event].Who; observed == (who.NeedsLeader() || who.Pick == scenario.Busiest) {
			d.network.apply(c, scenario.SetLine)
			d.log(c, scenario.SetLine)
		}
	}
}

// direct returns when the load has ended and every event is undone.
func (d *director) direct(ctx context.Context) (err error) {
	end := d.zero.Add(d.Scenario.Duration)
	if err := wake.After(ctx, time.Until(d.zero.Add(-d.Scenario.Warmup))); err != nil {
		return err
	}
	d.setLines(true)
	if err := wake.After(ctx, time.Until(d.zero)); err != nil {
		return err
	}
	var profiler worker.Profiler
	if slices.Contains(d.Profile, loadName) {
		profiler.Prefix = filepath.Join(d.Out, loadName)
	}
	if err := profiler.Set(true); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, profiler.Set(false)) }()
	d.warm = true
	d.inform(ctx, d.nodes...)
	if d.afterSnapshot {
		if err := d.awaitSnapshot(ctx, end.Add(DrainTime/2)); err != nil {
			return err
		}
	}
	for now := time.Now(); now.Before(end); now = time.Now() {
		next := d.undoDue(ctx, now, end)
		if err := wake.After(ctx, time.Until(d.fireDue(ctx, now, next, end))); err != nil {
			return err
		}
	}
	if d.afterSnapshot {
		d.fireDue(ctx, time.Now(), end, end)
	}
	for _, f := range d.waiting {
		d.tell("the %s event at %v never fired: there was no leader", d.Scenario.Events[f.Event].Do, f.At)
	}
	d.ended = true
	d.inform(ctx, d.nodes...)
	d.undoDue(ctx, end, end)
	return nil
}

// awaitSnapshot returns once all cores have a snapshot, and its publisher knows.
func (d *director) awaitSnapshot(ctx context.Context, deadline time.Time) error {
	for _, n := range d.nodes {
		if n.spec.Member.Kind != scenario.Core && n.spec.Operator == "" {
			continue
		}
		for r := n.report.Load(); r == nil || !r.Published; r = n.report.Load() {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s knows of no snapshot", n.spec.Member.Name)
			}
			if err := wake.After(ctx, phasePoll); err != nil {
				return err
			}
		}
	}
	return nil
}

// undoDue undoes what has had its time, and returns when the next is due.
func (d *director) undoDue(ctx context.Context, now, next time.Time) time.Time {
	d.inForce = slices.DeleteFunc(d.inForce, func(p pending) bool {
		if p.until.After(now) {
			next = earlier(next, p.until)
			return false
		}
		p.Undo = true
		d.apply(ctx, p.Change)
		return true
	})
	return next
}

// fireDue fires what is due and can, and returns when to look again.
func (d *director) fireDue(ctx context.Context, now, next, end time.Time) time.Time {
	d.waiting = slices.DeleteFunc(d.waiting, func(f scenario.Firing) bool {
		if at := d.zero.Add(f.At); at.After(now) {
			next = earlier(next, at)
			return false
		}
		e := &d.Scenario.Events[f.Event]
		view, leaderless := d.view()
		if leaderless && (e.Who.NeedsLeader() || e.From.NeedsLeader()) {
			next = earlier(next, now.Add(leaderPoll))
			return false
		}
		p := pending{d.world.Resolve(f, view), end}
		d.apply(ctx, p.Change)
		if e.For > 0 {
			// It counts from the schedule, so that an undoing and another event
			// at the same time keep their order. A late firing gets its full time.
			began := d.zero.Add(f.At)
			if now.Sub(began) > leaderPoll {
				began = now
			}
			p.until = earlier(end, began.Add(e.For))
		}
		// Receivers that have joined stay, unless their time is up before the end.
		if e.Do != scenario.Join || p.until.Before(end) {
			d.inForce = append(d.inForce, p)
			next = earlier(next, p.until)
		}
		return true
	})
	return next
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// view tells what this machine has seen. It is leaderless if the highest ballot
// that its running cores know of has no running leader. A machine that holds
// only some of the cores, none of them running, cannot tell and need not wait.
func (d *director) view() (view scenario.View, leaderless bool) {
	view = scenario.View{Leader: scenario.Nobody, Sent: d.network.sentLately(), Host: d.placed, Here: d.Place}
	if d.Control {
		view.Leader = control.Sequencer(d.Scenario)
		return view, false
	}
	cores := d.own(scenario.Core)
	watching := len(cores) == len(d.cores)
	var newest worker.Report
	for _, m := range cores {
		if !d.world.Running(m.ID) {
			continue
		}
		watching = true
		if r := d.nodeOf[m.ID].report.Load(); r != nil && r.Leader != "" && r.Ballot >= newest.Ballot {
			newest = *r
		}
	}
	d.ballot = newest.Ballot
	for _, m := range d.members[:len(d.cores)] {
		if m.Name == newest.Leader && d.world.Running(m.ID) {
			view.Leader = m.ID
		}
	}
	return view, watching && view.Leader == scenario.Nobody
}

func (d *director) apply(ctx context.Context, c scenario.Change) {
	e := &d.Scenario.Events[c.Event]
	d.network.apply(c, e.Do)
	logged := d.log(c, e.Do)
	for _, id := range c.Who {
		if n := d.nodeOf[id]; n != nil {
			d.inform(ctx, n)
		}
	}
	if logged && !d.ended {
		d.tell("%s", narrate(d.members, e, c))
	}
}

// log records the part of c that this machine carries out, if there is one.
func (d *director) log(c scenario.Change, action scenario.Action) bool {
	if action != scenario.Partition {
		c.Who = slices.DeleteFunc(slices.Clone(c.Who), func(id scenario.ID) bool { return !d.owns(id) })
	}
	mine := action == scenario.SetLink || len(c.Who) > 0 && slices.ContainsFunc(slices.Concat(c.Who, c.From), d.owns)
	if mine {
		d.note(func(h *check.Host) {
			h.Changes = append(h.Changes, check.Change{At: time.Now(), Ballot: d.ballot, Change: c})
		})
	}
	return mine
}

// inform hands nodes their present fates.
func (d *director) inform(ctx context.Context, nodes ...*node) {
	for _, n := range nodes {
		select {
		case n.fates <- d.fateOf(n.spec.Member.ID):
		case <-ctx.Done():
		}
	}
}

func (d *director) fateOf(id scenario.ID) fate {
	f := fate{killed: d.world.Killed(id), absent: d.world.Absent(id), paused: d.world.Paused(id), snapshot: d.warm && needsSnapshots(d.Scenario)}
	f.throttle, f.processors = d.world.Throttle(id), d.world.Processors(id)
	f.order = worker.Order{Fsync: d.world.Fsync(id), Measuring: d.warm && !d.ended}
	f.order.PerS, f.order.Slow = d.world.ReadRate(id)
	if e := d.world.Tune(id); e != nil {
		f.order.Tune, _ = settingsOf(e) // validate has seen to the error.
	}
	return f
}
