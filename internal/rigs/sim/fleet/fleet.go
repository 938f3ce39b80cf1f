// Package fleet runs the gossip machines of a whole fleet on one thread, in
// virtual time, under a lab scenario. Blocks are sizes only, so ten thousand
// receivers fit. Agreement is a stand-in that cuts blocks by the cores' own policy,
// and hands them to the cores.
//
// The reasons are in journal/decisions: 0137.
package fleet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// The nodes start over bootEach for each of them, and at least leastBoot.
	// They idle for half as long, and at least leastBoot, before the warm-up.
	bootEach  = 2 * time.Millisecond
	leastBoot = time.Second
	// drainTime is how long the fleet has, after the run, to reach the end.
	drainTime = 120 * time.Second
)

// Options are what a scenario file cannot say.
type Options struct {
	// BlockBytes cuts blocks of about this size, or of 20 ms, in place of those that
	// the cores' policy asks for.
	BlockBytes int
	// Forced holds on every node wherever no tune event does.
	Forced forced.Settings
	// Noise is the mean of a random wait for the processor at each message.
	Noise time.Duration
	// Processors, if set, is how many all receivers share.
	Processors float64
	// HostProcessors is how many a host of receivers has otherwise, by default 4, as a
	// core's has. The nodes of a shared line have one host, and any other node has its
	// own. A slower machine has fewer: processors count at the speed of the lab's.
	HostProcessors float64
	Stalls         Stalls
	// LateUntil is how long after the warm-up late blocks are counted, but are no
	// violation.
	LateUntil time.Duration
	// Zones tells each node its region's name, whatever the scenario says.
	Zones bool
	// TrimEvery, if set, is how often the cores trim all that every receiver has read.
	TrimEvery time.Duration
	// OneSeed gives the nodes only the first core's address.
	OneSeed bool
	// Undialable is the share of the receivers that no call reaches, as behind NAT.
	Undialable float64
	// Sockets, if set, is how many connections with other nodes each may have open.
	Sockets int
	// Bad is how many of the busiest receivers turn bad in each way, a quarter
	// into the run.
	Bad map[Vice]int
	// StayDead leaves out the restart, after the run, of the nodes that were
	// killed for good. In a large fleet their backlog takes longer than the run.
	StayDead bool
	// SecondApplication has each receiver load the scenario's snapshot beside its reader, when the warm-up ends.
	SecondApplication bool
	// LargeApart has the large commands come from clients that send no small ones, so that the cores can space them out.
	LargeApart bool
	// Diskless gives the receivers no spool.
	Diskless bool
	// FailFast ends the run at its first violation. A fleet that has collapsed is
	// slow to simulate.
	FailFast bool
	// Why adds to each late block where the lag grew most.
	Why bool
	// Trace, if set, is told of each second.
	Trace func(line string)
}

type eventKind uint8

const (
	call eventKind = iota
	wakeUp
	arrive
	drain
)

// event is kept flat, because a large run has a billion of them.
type event struct {
	kind eventKind
	node *node
	life *life
	end  *end
	do   func()
}

// fleet is one run.
type fleet struct {
	sim.Queue[event]
	scenario *scenario.Scenario
	options  Options
	// slowHosts are those of slow_host events, by their processors.
	slowHosts map[int]*host
	world     *scenario.World
	random    *rand.Rand
	nodes     []*node // cores first
	cores     []*node
	named     map[string]*node
	links     [][]regionLink
	cuts      int // partitions in force
	conns     gossip.Conn
	wire      []byte
	pieces    [stream.MaxParts]gossip.Piece
	// booted is when all nodes have started, start the end of the warm-up, and
	// stop the end of the load.
	booted, start, stop time.Duration
	undo                map[int]scenario.Change
	// Late blocks are no violation from forgivenFrom to forgivenUntil.
	forgivenFrom, forgivenUntil time.Duration

	order
	tally
}

// Run simulates a scenario. Broken promises are in the result, not the error.
func Run(s *scenario.Scenario, options Options) (*Result, error) {
	f, err := newFleet(s, options)
	if err != nil {
		return nil, err
	}
	for f.Now() < f.stop && (len(f.violations) == 0 || !options.FailFast) {
		f.runUntil(min(f.Now()+sampleEvery, f.stop))
	}
	for f.Now() < f.stop+drainTime && (f.laggard() != nil || f.proposing) && len(f.violations) == 0 {
		f.runUntil(f.Now() + sampleEvery)
	}
	if n := f.laggard(); n != nil && len(f.violations) == 0 {
		f.violate("%s is stuck at index %d of %d", n.Name, n.index, f.nextIndex)
	}
	return f.result(), nil
}

func newFleet(s *scenario.Scenario, options Options) (*fleet, error) {
	for _, e := range s.Events {
		if _, err := forced.Parse(e.Mode, e.ChangeEvery, e.Settings); err != nil {
			return nil, fmt.Errorf("scenario %s: %w", s.Name, err)
		}
	}
	if options.Zones {
		s = new(*s)
		s.Zones = scenario.ZonesGiven
	}
	f := &fleet{
		scenario: s, options: options, world: scenario.NewWorld(s), named: map[string]*node{},
		random: rand.New(rand.NewPCG(uint64(s.Seed), harmless.redraw<<32)), undo: map[int]scenario.Change{}, tally: newTally(),
	}
	f.booted = max(leastBoot, bootEach*time.Duration(len(f.world.Members())-s.Load.Clients))
	f.start = f.booted + max(leastBoot, f.booted/2) + s.Warmup
	f.stop = f.start + s.Duration
	f.populate()
	f.schedule()
	return f, nil
}

func (f *fleet) populate() {
	for range f.scenario.Regions {
		f.links = append(f.links, make([]regionLink, len(f.scenario.Regions)))
		f.unsent = append(f.unsent, make([]unsent, len(f.scenario.Regions)))
	}
	for _, member := range f.world.Members() {
		if member.Kind == scenario.Client {
			continue
		}
		n := &node{Member: member, fleet: f, application: application{index: 1, excused: true}, usage: usage{waits: newHistogram(1)}}
		f.nodes, f.named[n.Name] = append(f.nodes, n), n
		if n.Kind == scenario.Core {
			f.cores = append(f.cores, n)
		} else {
			n.bootAt = time.Duration(f.random.Int64N(int64(f.booted)))
			n.undialable = f.options.Undialable > 0 && f.random.Float64() < f.options.Undialable
			f.at(n.bootAt, n.conform)
		}
	}
	f.laySharedLines()
	f.house()
	f.leader, f.nextIndex, f.arrivals = f.cores[len(f.cores)/2], 1, newArrivals(f.scenario, f.options)
	f.gates = newGates(len(f.cores), f.scenario.Seed)
	f.origins = origins(f.scenario, f.world.Members())
	for _, change := range f.world.Lines(f.view()) {
		f.world.Apply(change)
	}
	f.conform()
}

func (f *fleet) schedule() {
	f.at(f.start-f.scenario.Warmup, f.replan)
	f.at(f.start-f.scenario.Warmup, f.offer)
	f.scheduleStalls()
	f.at(0, f.tick)
	f.at(0, f.sample)
	if f.options.TrimEvery > 0 {
		f.at(0, f.trim)
	}
	f.at(f.start, f.begin)
	f.at(f.start+f.scenario.Duration/4, f.corrupt)
	for _, rate := range f.scenario.Load.Rate { // a downlink may be too narrow for the new rate
		f.at(f.start+rate.At+rate.Ramp, f.conform)
	}
	firings := f.scenario.Firings()
	for _, firing := range firings {
		f.at(f.start+firing.At, func() { f.fire(firing) })
	}
	f.at(f.stop, func() {
		f.finish()
		for _, firing := range firings {
			if e := f.scenario.Events[firing.Event]; e.Do != scenario.Join && (e.Do != scenario.Kill || e.For > 0 || !f.options.StayDead) {
				f.revert(firing.Number)
			}
		}
	})
}

func (f *fleet) at(at time.Duration, do func()) { f.At(at, event{do: do}) }

func (f *fleet) runUntil(until time.Duration) {
	for e, ok := f.Next(until); ok; e, ok = f.Next(until) {
		switch e.kind {
		case call:
			e.do()
		case wakeUp:
			e.node.wakeUp(e.life)
		case arrive:
			e.end.arrive()
		case drain:
			e.end.draining = false
			e.end.drain()
		}
	}
}

func (f *fleet) view() scenario.View {
	return scenario.View{Leader: f.leader.ID, Sent: func(id scenario.ID) uint64 { return f.nodes[id].sentLately() }}
}

func (f *fleet) fire(firing scenario.Firing) {
	change, e := f.world.Resolve(firing, f.view()), &f.scenario.Events[firing.Event]
	f.world.Apply(change)
	f.faults = append(f.faults, fault{at: f.Now(), waits: newHistogram(2)})
	if e.Do == scenario.Partition {
		f.cuts++
	}
	change.Undo = true
	f.undo[firing.Number] = change
	if e.For > 0 {
		f.at(f.Now()+e.For, func() { f.revert(firing.Number) })
	}
	f.conform()
}

func (f *fleet) revert(firing int) {
	change, inForce := f.undo[firing]
	if !inForce {
		return
	}
	delete(f.undo, firing)
	f.world.Apply(change)
	if f.scenario.Events[change.Event].Do == scenario.Partition {
		f.cuts--
	}
	f.conform()
}

// conform makes the fleet match the world.
func (f *fleet) conform() {
	for a := range f.links {
		for b := range f.links {
			l := &f.links[a][b]
			l.LinkState = f.world.Link(a, b)
			l.setMbit(l.Mbit)
		}
	}
	const tuneGrace = 5 * time.Second
	if f.world.Tuned() || f.options.Forced.Mode != forced.SelfTuned {
		if f.Now() > f.forgivenUntil {
			f.forgivenFrom = f.Now() - stream.DeliveryDeadline
		}
		f.forgivenUntil = f.stop + drainTime
	} else {
		f.forgivenUntil = min(f.forgivenUntil, f.Now()+tuneGrace)
	}
	for _, n := range f.nodes {
		n.conform()
	}
	f.conformCores()
	for _, n := range f.nodes[len(f.cores):] {
		n.conformExcuse()
	}
}

func (f *fleet) cut(from, to *node) bool { return f.cuts > 0 && f.world.Cut(from.ID, to.ID) }

func (f *fleet) settings(n *node) forced.Settings {
	if e := f.world.Tune(n.ID); e != nil {
		settings, _ := forced.Parse(e.Mode, e.ChangeEvery, e.Settings) // Run has checked it
		return settings
	}
	return f.options.Forced
}

func (f *fleet) seeds() []string {
	var seeds []string
	for _, core := range f.cores {
		if seeds = append(seeds, core.Name); f.options.OneSeed {
			break
		}
	}
	return seeds
}

// laggard returns an honest receiver that has not read the whole stream or its snapshot, or nil.
func (f *fleet) laggard() *node {
	for _, n := range f.nodes[len(f.cores):] {
		if n.life != nil && n.vice == "" && (n.index < f.nextIndex || n.life.chunksLeft > 0) {
			return n
		}
	}
	return nil
}

// Scale changes the number of receivers, and every count of receivers in an
// event, in proportion.
func Scale(s *scenario.Scenario, receivers int) {
	before := 0
	for _, r := range s.Regions {
		before += r.Receivers
	}
	scaled := func(count int) int { return (count*receivers + before/2) / cmp.Or(before, 1) }
	upTo := 0
	for i, r := range s.Regions {
		s.Regions[i].Receivers = scaled(upTo+r.Receivers) - scaled(upTo)
		upTo += r.Receivers
	}
	for _, e := range s.Events {
		if e.Who != nil && e.Who.Role == scenario.ReceiverRole && e.Who.Count != nil {
			*e.Who.Count = scaled(*e.Who.Count)
		}
	}
}
