package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"tidewater.example/tidewater/internal/rigs/offer"
)

const (
	clients = 64
	// openWindow bounds the commands in flight under an open loop. The others
	// queue, and that counts toward their wait.
	openWindow = 4096
	// slack is what a run may take to start and to drain before it has failed.
	slack = 40 * time.Second
)

// A cluster is one system, started and ready.
type cluster interface {
	// submit returns the command's position, counted from 1, once it is
	// committed. It keeps trying until ctx ends.
	submit(ctx context.Context, client int, command []byte) (uint64, error)
	// receive hands the whole stream to r, until ctx ends.
	receive(ctx context.Context, receiver int, r *reader) error
}

// An electing cluster has a leader.
type electing interface {
	role(ctx context.Context, server int) (role, error)
}

// A role is what one server says of itself.
type role struct {
	leads     bool
	term      uint64 // higher for a later leader
	elections uint64 // in the cluster so far, as far as is known
}

// A relaying cluster lets receivers pass commands on to each other.
type relaying interface {
	// payloadBytesIn is what the receivers have taken in, duplicates included.
	payloadBytesIn() uint64
}

// A system knows how to start a cluster on a rig.
type system struct {
	name  string
	start func(context.Context, *rig) (cluster, error)
}

// A trial is the work that each system gets, on a fresh cluster.
type trial struct {
	receivers int
	depots    int           // Tidewater's receivers that are processes, and keep the routes
	rate      float64       // of the open loop, in commands a second; 0 for none
	readBack  bool          // the receivers start reading only after the load
	slowLinks bool          // three regions, instead of no delay
	patience  time.Duration // after which a peer's client tries another server
	phases    []phase       // the first is the warm-up
}

type phase struct {
	length time.Duration
	window int           // commands that a closed loop keeps in flight from here on
	freeze time.Duration // for how long the leader is stopped; negative for good
}

// outcome is what one system did in one trial.
type outcome struct {
	phases  []phaseOutcome
	repeats uint64
	copies  float64 // 0 unless the cluster is relaying
}

type phaseOutcome struct {
	perSecond float64
	gap       time.Duration
	delivery  *hdr.Histogram
	used      usage
}

// usage is what a phase took. ownCPU is that of the clients and the receivers.
type usage struct {
	time, ownCPU, serverCPU time.Duration
	elections               uint64
}

// run is one trial in progress.
type run struct {
	trial
	began         time.Time
	rig           *rig
	cluster       cluster
	ledger        *ledger
	load, reading sync.WaitGroup
	leader        int
	elections     uint64 // so far
}

func (t trial) run(ctx context.Context, s system, dir string) (_ outcome, err error) {
	rig, err := newRig(t, dir)
	if err != nil {
		return outcome{}, err
	}
	limit := slack
	for _, p := range t.phases {
		limit += 2 * p.length
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer func() {
		cancel()
		err = errors.Join(err, rig.close())
	}()
	c, err := s.start(ctx, rig)
	if err != nil {
		return outcome{}, fmt.Errorf("start: %w", err)
	}
	began := time.Now()
	// One more phase than planned takes what arrives after the load has ended.
	r := &run{trial: t, began: began, rig: rig, cluster: c, ledger: newLedger(func() time.Duration { return time.Since(began) }, len(t.phases)+1, t.receivers)}
	return r.measure(ctx, cancel)
}

// measure calls stop, which ends ctx and kills the servers, once it has its
// figures.
func (r *run) measure(ctx context.Context, stop func()) (out outcome, err error) {
	used, err := r.work(ctx)
	if relays, ok := r.cluster.(relaying); ok {
		out.copies = float64(relays.payloadBytesIn()) / float64(r.ledger.issued.Load()*commandBytes*uint64(r.receivers))
	}
	stop()
	r.load.Wait()
	r.reading.Wait()
	if err != nil {
		return outcome{}, err
	}
	out.repeats = r.ledger.repeats()
	for i, u := range used {
		acks := &r.ledger.acks[i]
		out.phases = append(out.phases, phaseOutcome{
			perSecond: float64(acks.count.Load()) / u.time.Seconds(), gap: time.Duration(acks.gap.Load()),
			delivery: r.ledger.deliveries(i), used: u,
		})
	}
	return out, nil
}

// work sees the whole load through to the receivers.
func (r *run) work(ctx context.Context) ([]usage, error) {
	if !r.readBack {
		// One command goes first, so that every receiver is known to be listening.
		r.read(ctx)
		r.load.Go(func() { r.submit(ctx, 0, r.ledger.issue(r.ledger.now())) })
		if err := r.drain(ctx); err != nil {
			return nil, err
		}
	}
	used, err := r.offer(ctx)
	if err != nil {
		return nil, err
	}
	if r.readBack {
		r.load.Wait()
		r.read(ctx)
	}
	return used, r.drain(ctx)
}

func (r *run) read(ctx context.Context) {
	for i, reader := range r.ledger.readers {
		r.reading.Go(func() {
			if err := r.cluster.receive(ctx, i, reader); ctx.Err() == nil {
				r.ledger.failf("receiver %d stopped: %w", i, err)
			}
		})
	}
}

// drain waits until every command is acknowledged and delivered everywhere.
func (r *run) drain(ctx context.Context) error {
	r.load.Wait()
	for r.ledger.verdict() != nil && r.ledger.fault.Load() == nil && sleep(ctx, 10*time.Millisecond) {
	}
	return r.ledger.verdict()
}

// offer applies the load and the faults, and returns what each phase used.
func (r *run) offer(ctx context.Context) (used []usage, err error) {
	offering, stop := context.WithCancel(ctx)
	defer stop()
	if r.rate > 0 {
		r.load.Go(func() { r.openLoop(ctx, offering) })
	}
	window := 0
	for _, p := range r.phases {
		for ; window < p.window; window++ {
			client := window % clients
			r.load.Go(func() {
				for offering.Err() == nil {
					r.submit(ctx, client, r.ledger.issue(r.ledger.now()))
				}
			})
		}
		u, err := r.runPhase(ctx, p)
		if err != nil {
			return nil, err
		}
		used = append(used, u)
	}
	return used, nil
}

// runPhase waits p out. The phase lasts until there is a leader again.
func (r *run) runPhase(ctx context.Context, p phase) (usage, error) {
	began, elections := time.Now(), r.elections
	own0, servers0, err := r.rig.cpu()
	if err != nil {
		return usage{}, err
	}
	if p.freeze != 0 {
		if err := r.findLeader(ctx); err != nil {
			return usage{}, err
		}
		// The last acknowledgment before the fault must fall inside the phase.
		sleep(ctx, 20*time.Millisecond)
		r.rig.freeze(ctx, r.leader, p.freeze)
	}
	sleep(ctx, p.length-time.Since(began))
	if err := r.findLeader(ctx); err != nil {
		return usage{}, err
	}
	r.ledger.phase.Add(1)
	took := time.Since(began)
	own, servers, err := r.rig.cpu()
	return usage{took, own - own0, servers - servers0, r.elections - elections}, errors.Join(err, ctx.Err())
}

// findLeader waits for a leader, in a trial with faults.
func (r *run) findLeader(ctx context.Context) (err error) {
	if slices.ContainsFunc(r.phases, func(p phase) bool { return p.freeze != 0 }) {
		r.leader, r.elections, err = r.rig.leader(ctx, r.cluster.(electing))
	}
	return err
}

// openLoop issues commands at Poisson times, whether or not they are answered.
func (r *run) openLoop(ctx, offering context.Context) {
	random := rand.New(rand.NewPCG(1, 1))
	window := make(chan struct{}, openWindow)
	arrivals := offer.Arrivals{Random: random, From: r.ledger.now(), To: math.MaxInt64, PerSecond: r.rate}
	for due := range (offer.Clock{Origin: r.began, Sleep: sleepExactly}).Pace(offering, arrivals) {
		client, command := random.IntN(clients), r.ledger.issue(due)
		r.load.Go(func() {
			window <- struct{}{}
			r.submit(ctx, client, command)
			<-window
		})
	}
}

// sleepExactly may wake early. time.Sleep may be a millisecond late, which would
// count as waiting.
func sleepExactly(d time.Duration) {
	span := syscall.NsecToTimespec(d.Nanoseconds())
	_ = syscall.Nanosleep(&span, nil)
}

func (r *run) submit(ctx context.Context, client int, command []byte) {
	position, err := r.cluster.submit(ctx, client, command)
	if err != nil {
		r.ledger.failf("a command got no acknowledgment: %w", err)
		return
	}
	r.ledger.acknowledge(position, command)
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// retry repeats try, giving it a second each time, until it works or ctx ends.
func retry(ctx context.Context, try func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		err := try(attempt)
		cancel()
		if err == nil || !sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}
