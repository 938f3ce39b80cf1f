// Package lab runs a scenario with real processes: it starts this machine's share
// of the nodes, offers its share of the load, applies the events and keeps
// records. Package check judges the records. One machine is the case of one host.
//
// The reasons are in journal/decisions: 0070 and 0071.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/hosts"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// DrainTime is how long after the load's end every command must be answered,
// and every node must have reached the end of the stream.
const DrainTime = 120 * time.Second

// loadName stands in Config.Profile for the runner, whose work is the load.
const loadName = "load"

// Config says what to run, and where.
type Config struct {
	Scenario *scenario.Scenario
	// Out gets the records, and the logs and profiles that are asked for.
	Out string
	// Data is where the nodes' disks are kept during the run. It defaults to Out.
	Data string
	// Worker is the command that runs worker.Main.
	Worker []string
	// Progress is told what happens, in lines for people.
	Progress io.Writer

	// Hosts is empty on one machine. Otherwise this is Hosts[Place], the warm-up
	// begins at Start by the clock of Hosts[0], and all have the same Authority.
	Hosts     []hosts.Host
	Place     int
	Start     time.Time
	Authority *identity.Authority

	// Control runs fixed trees with no protocol in place of the product.
	Control bool
	// Unshaped leaves delay, loss and caps to the real network. Cuts still hold.
	Unshaped bool
	// Drain gives up sooner than DrainTime, if it is set and shorter.
	Drain time.Duration
	// KeepLogs keeps the log of every node, and not only of those that fail.
	KeepLogs bool
	// Profile names the nodes to profile from the end of the warm-up.
	Profile []string

	// afterSnapshot has the events wait until a snapshot is published, if need be beyond the load's end.
	afterSnapshot bool
}

// run is the state of one Run.
type run struct {
	Config
	members []scenario.Member
	placed  []int    // each member's host
	nodes   []*node  // this machine's
	cores   []string // the addresses of all
	scratch scratch
	// spoolBytes bounds the spool of each receiver on this machine.
	spoolBytes int64
	network    *network
	fleet      *fleet
	clients    *clients
	// zero is the end of the warm-up, by this machine's clock.
	zero time.Time
	// abort ends the run with a cause that is the lab's and not the product's.
	abort context.CancelCauseFunc

	mu     sync.Mutex // guards record, and orders the lines of Progress
	record check.Host
}

// Run runs this machine's share of a scenario, and returns the folder of its
// records. Whatever happens, it leaves no process and no data behind.
func Run(ctx context.Context, cfg Config) (records string, err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &run{Config: cfg, members: cfg.Scenario.Members(), abort: abort}
	r.record.Control = cfg.Control
	r.placed = make([]int, len(r.members))
	if len(r.Hosts) > 0 {
		if r.placed, err = hosts.Place(r.Scenario, r.Hosts); err != nil {
			return "", err
		}
	}
	if err := r.validate(); err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, r.scratch.remove()) }()
	if err := r.scratch.create(cfg); err != nil {
		return "", err
	}
	if err := r.preflight(); err != nil {
		return "", err
	}
	if err := r.execute(ctx); err != nil || ctx.Err() != nil {
		err = cmp.Or(context.Cause(ctx), err)
		return "", errors.Join(err, os.RemoveAll(r.scratch.records))
	}
	return r.scratch.records, check.WriteHost(r.scratch.records, r.record)
}

// validate checks what the scenario names outside its own format.
func (r *run) validate() error {
	for i := range r.Scenario.Events {
		if _, err := settingsOf(&r.Scenario.Events[i]); err != nil {
			return fmt.Errorf("events, entry %d: %w", i+1, err)
		}
	}
	for _, name := range r.Profile {
		if name != loadName && !slices.ContainsFunc(r.members, func(m scenario.Member) bool { return m.Name == name && m.Kind != scenario.Client }) {
			return fmt.Errorf("there is no node %q to profile; they are named like core-1 and receiver-1", name)
		}
	}
	return check.CheckTargets(r.Scenario)
}

// execute takes the run through its phases.
func (r *run) execute(ctx context.Context) (err error) {
	addresses, release, err := r.addresses()
	if err != nil {
		return err
	}
	defer release()
	if r.fleet, err = r.joinFleet(ctx); err != nil {
		return err
	}
	defer r.fleet.leave()
	if r.network, err = newNetwork(r); err != nil {
		return err
	}
	if err := r.provision(addresses); err != nil {
		return err
	}
	if r.Control {
		r.castControl(addresses)
	}

	// Whatever runs in the background ends with ctx, and is waited for.
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer func() {
		cancel()
		background.Wait()
	}()
	d := newDirector(r)
	for _, n := range r.nodes {
		background.Go(func() { n.supervise(ctx) })
	}
	r.clients = r.startClients(ctx, &background)
	background.Go(func() { r.fleet.exchange(ctx) })
	if err := r.awaitStart(ctx); err != nil {
		return err
	}
	runtime.GOMAXPROCS(loadThreads(r.Scenario.Load))
	defer runtime.GOMAXPROCS(processors)
	r.clients.begin()
	background.Go(func() { r.monitor(ctx) })
	background.Go(func() { r.witness(ctx) })
	if err := d.direct(ctx); err != nil {
		return err
	}
	return r.drain(ctx)
}

// own returns this machine's members of one kind.
func (r *run) own(kind scenario.Kind) []scenario.Member {
	return slices.DeleteFunc(slices.Clone(r.members), func(m scenario.Member) bool { return m.Kind != kind || !r.owns(m.ID) })
}

func (r *run) owns(id scenario.ID) bool { return r.placed[id] == r.Place }

// say writes a line of progress.
func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}

// tell writes a line of progress that opens with the scenario's time.
func (r *run) tell(format string, args ...any) {
	r.say("%6.1fs  %s", time.Since(r.zero).Seconds(), fmt.Sprintf(format, args...))
}

// note changes the host's record.
func (r *run) note(change func(*check.Host)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// fail records something that the product did wrong, and that no other record shows.
func (r *run) fail(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	r.note(func(h *check.Host) { h.Failures = append(h.Failures, text) })
	r.say("FAILED: %s", text)
}

// Records returns the folders of records in or below the given folders.
func Records(folders ...string) ([]string, error) {
	var found []string
	for _, folder := range folders {
		err := filepath.WalkDir(folder, func(path string, entry os.DirEntry, err error) error {
			if ok, _ := filepath.Match("records/host-*", filepath.Base(filepath.Dir(path))+"/"+filepath.Base(path)); ok && entry.IsDir() {
				found = append(found, path)
				return filepath.SkipDir
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(found) == 0 {
		return nil, errors.New("there are no records of a lab run in those folders")
	}
	return found, nil
}
