package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/audit/history"
)

type runCommand struct {
	For          time.Duration `default:"2m" help:"How long to go on. Each kind of fault is done once, however long that takes."`
	Hold         time.Duration `default:"3s" help:"The longest that one fault is held."`
	RandomTuning bool          `help:"Draw every node's tuning at random, anew every 300 ms, for the time given by --for."`
	ThinLinks    bool          `help:"Now and then leave two parts of the cluster only one thin line."`
	clusterFlags
	loadFlags
	verdictFlags
	// brief leaves out the slow faults and the restore.
	brief bool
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
	records, err := c.record(ctx, dir)
	for i, h := range records {
		fmt.Println("record", i+1)
		err = errors.Join(err, c.judge(h), h.Save(filepath.Join(dir, fmt.Sprint("record-", i+1))))
	}
	if err != nil {
		return fmt.Errorf("%w; see %s", err, dir)
	}
	return os.RemoveAll(dir)
}

// record runs a cluster in dir, restores it from a backup, and runs it again for a quarter
// of the time, and then starts it over. It returns a record for each of the two epochs, or only the first if that failed.
func (c *runCommand) record(ctx context.Context, dir string) ([]*history.History, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, err := foundCluster(ctx, dir, c.clusterFlags, c.Seed)
	if err != nil {
		return nil, err
	}
	defer cluster.close(cancel)
	n := &nemesis{cluster: cluster, random: rand.New(rand.NewPCG(^c.Seed, 0)), longest: c.Hold, ofCores: true}
	start, end := now(), time.Now().Add(c.For)
	if c.RandomTuning {
		cluster.randomUntil = end
	}
	if c.Earlier != "" {
		for _, name := range cluster.nodes() {
			cluster.members[name].upgradeAt = time.Now().Add(time.Second + upTo(n.random, c.For*3/4+1))
		}
	}
	cluster.start(cluster.nodes()...)
	cluster.found(ctx, cluster.firstProgram())
	n.load, err = startWorkload(ctx, c.loadFlags, cluster.target())
	if err != nil {
		return nil, fmt.Errorf("%w %v", err, cluster.troubles)
	}
	n.load.write(func(h *history.History) {
		if h.RetainAge = c.RetainAge; c.RandomTuning {
			h.Faults = append(h.Faults, history.Fault{Kind: "random tuning", From: start, To: start + c.For, Stalls: true})
		}
	})
	faults := coreFaults
	if !c.brief {
		faults = slices.Concat(coreFaults, slowFaults)
	}
	first := n.harass(faults, c.sideFaults(cluster), end, true)
	if c.brief || len(first.Troubles) > 0 {
		return []*history.History{first}, nil
	}
	if err := n.restore(ctx); err != nil {
		return []*history.History{first}, err
	}
	second := n.harass(faults, c.sideFaults(cluster), time.Now().Add(c.For/4), false)
	if len(second.Troubles) == 0 {
		second.Troubles, err = n.startOver(ctx)
	}
	return []*history.History{first, second}, err
}

// series is faults that follow each other, with a rest between.
type series struct {
	faults []fault
	rest   time.Duration
}

// sideFaults go on beside those of the cores.
func (c *runCommand) sideFaults(cluster *cluster) []series {
	// Receivers get time to recover, so that some of their deliveries are owed.
	ofReceivers := receiverFaults
	if !c.brief && !cluster.target().mixed {
		ofReceivers = append(slices.Clone(ofReceivers), fault{"miss receivers", (*nemesis).missReceivers}, fault{"rot spools", (*nemesis).rotSpools})
	}
	all := []series{{ofReceivers, 2 * c.Hold}, {linkFaults, c.Hold / 2}, {userFaults, 3 * c.Hold}, {clockFaults, c.Hold}}
	if c.Liars {
		all = append(all, series{lieFaults(cluster.forger), c.Hold})
	}
	if c.ThinLinks {
		all = append(all, series{[]fault{{"thin link", (*nemesis).thinLink}}, 8 * c.Hold})
	}
	if c.Far > 0 {
		all = append(all, series{twinFaults, c.Hold / 2})
	}
	return all
}

// harass does faults of cores, receivers, links and users all at once, until end. If each
// is set, it begins with every kind in turn. Then it finishes the load and returns its record.
func (n *nemesis) harass(ofCores []fault, beside []series, end time.Time, each bool) *history.History {
	side, stopSide := context.WithCancel(n.load.ctx)
	var others sync.WaitGroup
	for _, s := range beside {
		other := &nemesis{cluster: n.cluster, load: n.load, random: rand.New(rand.NewPCG(n.random.Uint64(), 0)), longest: n.longest}
		others.Go(func() { other.run(s.faults, each, func() bool { return sleep(side, s.rest) }) })
	}
	others.Go(func() { n.watchMajority(side) })
	n.run(ofCores, each, func() bool { return time.Now().Before(end) })
	stopSide()
	others.Wait()
	n.load.finish(func() {
		// What the last readers get must come from the disks alone.
		at := now()
		n.cutPower(n.cores...)
		n.start(n.cores...)
		n.load.write(func(h *history.History) {
			h.Faults = append(h.Faults, history.Fault{Kind: "blackout", From: at, To: now(), Stalls: true})
		})
	})
	h := &n.load.record
	if len(h.Troubles) > 0 {
		n.dumpStacks()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h.Troubles = append(slices.Clone(n.troubles), h.Troubles...) // a death explains the rest
	return h
}
