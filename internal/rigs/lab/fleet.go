package lab

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/hosts"
)

const (
	// linger is how long a machine that is done shows that to the others.
	linger = 3 * time.Second
	// Each shareStep a machine shows its use of the links. After askAfter it asks
	// those that share them, and after as long again it takes its new share.
	shareStep = 100 * time.Millisecond
	askAfter  = shareStep / 8
	// The rest are asked once in farSteps, and only while the run drains.
	farSteps = 4
)

// fleet is this machine's view of all the machines, which may be itself alone.
type fleet struct {
	run    *run
	id     string // names the run to the beacons
	beacon *hosts.Beacon
	clock  hosts.Clock // at the start
	// draining makes the machine ask all others, and not only those in its regions.
	draining, done atomic.Bool

	mu   sync.Mutex // guards seen
	seen []hosts.Progress
}

// joinFleet starts this machine's beacon, and compares clocks with the first machine.
func (r *run) joinFleet(ctx context.Context) (*fleet, error) {
	f := &fleet{run: r, seen: make([]hosts.Progress, max(len(r.Hosts), 1))}
	if len(r.Hosts) == 0 {
		return f, nil
	}
	terms, err := json.Marshal([]any{r.Scenario, r.Hosts, r.placed, r.Start.UnixNano(), r.Authority.Cluster(), r.Control})
	if err != nil {
		return nil, err
	}
	f.id = fmt.Sprintf("%x", sha256.Sum256(terms))
	if f.beacon, err = hosts.Listen(r.Hosts[r.Place], f.id); err != nil {
		return nil, err
	}
	if r.Place > 0 {
		ctx, cancel := context.WithTimeout(ctx, max(time.Until(r.Start), linger))
		defer cancel()
		if f.clock, err = hosts.MeasureClock(ctx, r.Hosts[0], f.id); err != nil {
			f.leave()
			return nil, err
		}
		f.noteClock(f.clock)
	}
	r.record.Run, r.record.Place, r.record.Machines, r.record.Name = f.id, r.Place, len(r.Hosts), r.Hosts[r.Place].Name
	r.say("this clock is %v ahead of that of %s, give or take %v", f.clock.Offset, r.Hosts[0].Name, f.clock.Error)
	return f, nil
}

// keepTime follows the first machine's clock, for the links and for the records.
func (f *fleet) keepTime(ctx context.Context) {
	clock, noted := f.clock, f.clock.At
	for wake.After(ctx, shareStep) == nil {
		_, reading, err := hosts.Ask(ctx, f.run.Hosts[0], f.id)
		if err != nil {
			continue
		}
		clock = clock.Refine(reading)
		f.run.network.table.SetOffset(-clock.Offset)
		if clock.At.Sub(noted) >= time.Second {
			f.noteClock(clock)
			noted = clock.At
		}
	}
}

func (f *fleet) noteClock(c hosts.Clock) {
	f.run.note(func(h *check.Host) {
		h.Clock = append(h.Clock, check.Offset{At: c.At.UnixNano(), By: -c.Offset})
		h.Uncertainty = max(h.Uncertainty, c.Error)
	})
}

// finish tells the other machines that the run is over.
func (f *fleet) finish(ctx context.Context) error {
	if f.beacon == nil {
		return nil
	}
	f.done.Store(true)
	return wake.After(ctx, linger)
}

func (f *fleet) leave() {
	if f.beacon != nil {
		_ = f.beacon.Close()
	}
}

// exchange keeps the view up to date, and this machine's share of each cap.
func (f *fleet) exchange(ctx context.Context) {
	r := f.run
	caps := newCaps(r)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for host := range r.Hosts {
		if host != r.Place {
			watchers.Go(func() { f.watch(ctx, host, caps.sharedWith(host)) })
		}
	}
	if r.Place > 0 {
		watchers.Go(func() { f.keepTime(ctx) })
	}
	watchers.Go(func() {
		for wake.After(ctx, busyStep) == nil {
			r.network.sample()
		}
	})
	// All machines measure at the same moments, and ask each other just after.
	for wake.After(ctx, time.Until(f.nextStep(0))) == nil {
		own := r.progress()
		own.Done, own.Links = f.done.Load(), caps.measure()
		f.see(r.Place, own)
		if f.beacon == nil {
			continue
		}
		f.beacon.Show(own)
		if wake.After(ctx, time.Until(f.nextStep(2*askAfter))) == nil {
			caps.share(f.view())
		}
	}
}

// nextStep returns the next time that is so long after a multiple of shareStep,
// by the first machine's clock as it was at the start.
func (f *fleet) nextStep(after time.Duration) time.Time {
	shift := f.clock.Offset + after
	return time.Now().Add(-shift).Truncate(shareStep).Add(shareStep + shift)
}

func (f *fleet) watch(ctx context.Context, host int, near bool) {
	for step := 0; wake.After(ctx, time.Until(f.nextStep(askAfter))) == nil; step++ {
		if near || f.draining.Load() && step%farSteps == host%farSteps {
			if p, _, err := hosts.Ask(ctx, f.run.Hosts[host], f.id); err == nil {
				f.see(host, p)
			}
		}
	}
}

func (f *fleet) see(host int, p hosts.Progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seen[host] = p
}

func (f *fleet) view() []hosts.Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.seen)
}

// progress returns how far this machine has got. A node that has crashed is a
// failure already, and is not waited for.
func (r *run) progress() hosts.Progress {
	p := hosts.Progress{Answered: r.fleet.draining.Load() && r.clients.busy.Load() == 0, Reached: math.MaxUint64}
	p.End = r.clients.Highest.Load()
	for _, n := range r.present() {
		var reached uint64
		if report := n.report.Load(); report != nil && len(n.fates) == 0 {
			reached = report.Reached
		} else {
			p.Answered = false
		}
		p.End, p.Reached = max(p.End, reached), min(p.Reached, reached)
	}
	return p
}

// present returns this machine's nodes, but for those that are absent or have crashed.
func (r *run) present() []*node {
	r.network.mu.Lock()
	defer r.network.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool {
		return n.crashed.Load() || r.network.world.Absent(n.spec.Member.ID)
	})
}
