package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/audit/history"
)

type runCommand struct {
	For          time.Duration `default:"2m" help:"How long to go on. Each kind of fault is done once, however long that takes."`
	Hold         time.Duration `default:"3s" help:"The longest that one fault is held."`
	Receivers    int           `default:"3" help:"How many receivers to run, from 3 to 40. From about 10 on, they feed each other more than the cores feed them."`
	RandomTuning bool          `help:"Draw every node's tuning at random, anew every 300 ms, for the time given by --for."`
	loadFlags
	verdictFlags
}

// Validate keeps the proxies, one for each pair of nodes, within a machine's ports.
func (c *runCommand) Validate() error {
	if c.Receivers < 3 || c.Receivers > 40 {
		return fmt.Errorf("--receivers is %d, and must be from 3 to 40", c.Receivers)
	}
	return nil
}

// Run keeps the record and the nodes' logs only if a promise was broken.
func (c *runCommand) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tidewater-audit-")
	if err != nil {
		return err
	}
	h, err := c.record(ctx, dir)
	if err == nil {
		err = errors.Join(c.judge(h), h.Save(filepath.Join(dir, "record")))
	}
	if err != nil {
		return fmt.Errorf("%w; see %s", err, dir)
	}
	return os.RemoveAll(dir)
}

// record runs a cluster in dir, with faults of cores, receivers and links all at once.
func (c *runCommand) record(ctx context.Context, dir string) (*history.History, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, err := foundCluster(ctx, dir, c.Seed, c.Receivers)
	if err != nil {
		return nil, err
	}
	shutDown := sync.OnceFunc(func() {
		cluster.stop(syscall.SIGKILL, cluster.nodes()...)
		cancel()
		cluster.board.running.Wait()
	})
	defer shutDown()
	start, end := now(), time.Now().Add(c.For)
	if c.RandomTuning {
		cluster.randomUntil = end
	}
	cluster.start(cluster.nodes()...)
	load, err := startWorkload(ctx, c.loadFlags, cluster.target())
	if err != nil {
		return nil, fmt.Errorf("%w %v", err, cluster.troubles)
	}
	if c.RandomTuning {
		load.write(func(h *history.History) {
			h.Faults = append(h.Faults, history.Fault{Kind: "random tuning", From: start, To: start + c.For, Stalls: true})
		})
	}
	newNemesis := func(stream uint64) *nemesis {
		return &nemesis{cluster: cluster, load: load, random: rand.New(rand.NewPCG(^c.Seed, stream)), longest: c.Hold}
	}
	side, stopSide := context.WithCancel(ctx)
	var others sync.WaitGroup
	// Receivers get time to recover, so that some of their deliveries are owed.
	others.Go(func() { newNemesis(1).run(receiverFaults, func() bool { return sleep(side, 2*c.Hold) }) })
	others.Go(func() { newNemesis(2).run(linkFaults, func() bool { return sleep(side, c.Hold/2) }) })
	newNemesis(0).run(coreFaults, func() bool { return time.Now().Before(end) })
	stopSide()
	others.Wait()
	load.finish(func() {
		// What the last readers get must come from the disks alone.
		at := now()
		cluster.cutPower(cluster.cores...)
		cluster.start(cluster.cores...)
		load.write(func(h *history.History) {
			h.Faults = append(h.Faults, history.Fault{Kind: "blackout", From: at, To: now(), Stalls: true})
		})
	})
	if len(load.record.Troubles) > 0 {
		cluster.dumpStacks()
	}
	shutDown()
	load.record.Troubles = append(cluster.troubles, load.record.Troubles...) // a death explains the rest
	return &load.record, nil
}
