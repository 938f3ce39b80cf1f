package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

const (
	holdTTL = 3 * time.Second
	// longPause outlasts a lease.
	longPause = holdTTL + time.Second
)

// pauseUnderLeases pauses all cores while callers of Hold contend for names. Between rounds
// the cluster goes back to a backup or to copies. No two may work under one name at once,
// and no token may come again.
func (n *nemesis) pauseUnderLeases(rounds int) {
	w := n.load
	w.submitOne()
	n.backUp()
	for round := 0; round < rounds && w.ctx.Err() == nil; round++ {
		n.stop(syscall.SIGKILL, n.cores...)
		n.each(n.cores, n.copyDisk)
		n.start(n.cores...)
		n.allVote()
		n.contendThroughPause()
		n.stop(syscall.SIGKILL, n.nodes()...)
		n.each(n.cores, []func(string) error{n.restoreOne, n.putBack}[round%2])
		n.start(n.nodes()...)
		if round%2 == 0 {
			n.found(w.ctx, n.program)
		}
		n.allVote()
	}
	log.Printf("%d spells of work", len(w.record.Spells))
	if report := history.Check(&history.History{Spells: w.record.Spells}, false); len(report.Broken) > 0 {
		w.trouble("%v", report)
	}
}

// contendThroughPause has each site ask for several names: for one before the pause, and for
// the others ever closer to its end. Each caller gets its turn.
func (n *nemesis) contendThroughPause() {
	w := n.load
	cores, clients := n.leaderFirst(), map[string]*lease.Client{}
	for i, site := range sites {
		leases, stop := w.startLeases(site, cores[i/2]) // two at the leader, and one beside it
		if leases == nil {
			return
		}
		defer stop()
		clients[site] = leases
	}
	const lead = 500 * time.Millisecond
	var callers sync.WaitGroup
	for _, before := range []time.Duration{longPause + lead, 2 * time.Second, time.Second, 500 * time.Millisecond, 100 * time.Millisecond} {
		for site, leases := range clients {
			callers.Go(func() {
				sleep(w.ctx, lead+longPause-before)
				w.workUnderLease(leases, fmt.Sprint("asked for ", before, " before the end"), site)
			})
		}
	}
	// The leader stops first and wakes first, so it finds requests and old messages, and nothing newer.
	sleep(w.ctx, lead)
	n.signal(syscall.SIGSTOP, cores[0])
	sleep(w.ctx, 25*time.Millisecond)
	n.signal(syscall.SIGSTOP, cores[1:]...)
	sleep(w.ctx, longPause)
	for _, core := range cores {
		n.signal(syscall.SIGCONT, core)
		sleep(w.ctx, 20*time.Millisecond)
	}
	w.submitOne() // which tells those who wait the present time
	w.within("the turns of all callers of Hold", callers.Wait)
}

// startLeases returns nil if it fails.
func (w *workload) startLeases(site, core string) (leases *lease.Client, stop func()) {
	from, err := w.subscribe(site, w.receivers)
	if err != nil {
		w.trouble("the lease holder at %s: %v", site, err)
		return nil, nil
	}
	client, err := tidewater.Dial(w.ctx, w.operator, w.addresses(site, []string{core}))
	if err != nil {
		w.trouble("the lease holder at %s: %v", site, err)
		_ = from.Close()
		return nil, nil
	}
	table := new(lease.Table)
	running, err := replica.Start(table, replica.Config{Source: logOnly{from.Reader}, Client: client})
	if err != nil {
		panic(err) // the configuration is this program's own
	}
	return lease.NewClient(running, table), func() { running.Close(); client.Close(); _ = from.Close() }
}

// workUnderLease works for a second and a half, or until it is told to stop. It asks again until it has begun.
func (w *workload) workUnderLease(leases *lease.Client, name, holder string) {
	for worked := false; !worked && w.ctx.Err() == nil; {
		err := leases.Hold(w.ctx, name, holder, holdTTL, func(ctx context.Context, l lease.Lease) error {
			spell := history.Spell{Name: name, Holder: holder, Token: l.Token, From: now()}
			sleep(ctx, holdTTL/2)
			spell.To, worked = now(), true
			w.write(func(h *history.History) { h.Spells = append(h.Spells, spell) })
			return nil
		})
		if err != nil && !errors.Is(err, lease.ErrEnded) {
			log.Printf("%s, %s: %v", holder, name, err)
			sleep(w.ctx, 100*time.Millisecond)
		}
	}
}
