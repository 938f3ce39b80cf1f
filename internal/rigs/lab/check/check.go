// Package check judges a lab run. Clients and nodes write compact records as it
// goes, and [Run] then tests the five promises against them and works out every
// figure of the result.
//
// It shares no logic with the protocols. It knows what clients sent and were
// told, what applications got, which bytes the cores synced, and what the runner
// did to them. Its memory grows with the commands, never with the pairs.
package check

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	// maxWorkers bounds the histories and histograms in memory at once.
	maxWorkers = 12
	// slowestListed is how many receivers the result names.
	slowestListed = 5
)

type checker struct {
	scenario *scenario.Scenario
	members  []scenario.Member
	records  *records
	clients  []*client
	faults   []fault
	axis     axis
	ledger   *ledger
	timeline *timeline
	found    findings
	commit   slotted
	// failed counts the timed commands that were not committed, by slot.
	failed []uint64

	mu        sync.Mutex // guards the rest while nodes are read in parallel
	result    *Result
	regions   []regionWaits
	witnessed regionWaits
	usage     usage
	course    course
}

type regionWaits struct{ commit, endToEnd, delivery histogram }

// Run checks the records of one run, given each host's folder. An error means
// that they could not be read; broken promises are in the result.
func Run(s *scenario.Scenario, dirs ...string) (*Result, error) {
	began := ProcessCPU()
	c, err := newChecker(s, dirs)
	if err != nil {
		return nil, err
	}
	if err := c.readClients(); err != nil {
		return nil, err
	}
	seen, err := c.firstDeliveries()
	if err != nil {
		return nil, err
	}
	c.buildLedger(seen)
	c.timeline = newTimeline(s, c.records, c.ledger)
	c.timeCommands()
	c.findGaps()
	if err := c.checkSyncs(); err != nil {
		return nil, err
	}
	c.planTrees()
	endToEnd, delivery, err := c.checkNodes()
	if err != nil {
		return nil, err
	}
	c.sumWaits(endToEnd, delivery)
	if err := c.sumStages(c.axis.over(endToEnd, 0, endless)); err != nil {
		return nil, err
	}
	c.sumUsage()
	c.sumCourse()
	c.sumMachines()
	if err := c.sumReach(); err != nil {
		return nil, err
	}
	c.sumLate()
	c.sumWitness()
	c.result.FloorMs = c.floor()
	c.result.Violations = c.found.list()
	c.result.Detail.CheckerCPUS = inUnits(ProcessCPU()-began, time.Second)
	return c.result, c.result.judge(s.Targets)
}

func newChecker(s *scenario.Scenario, dirs []string) (*checker, error) {
	c := &checker{scenario: s, members: s.Members(), found: findings{broken: map[rule]*finding{}}}
	var err error
	if c.records, err = findRecords(s, len(c.members), dirs); err != nil {
		return nil, err
	}
	for _, h := range c.records.hosts {
		for _, failure := range h.Failures {
			c.found.add(ruleRunner, 0, "%s", failure)
		}
	}
	c.faults = findFaults(s, c.records)
	c.axis = newAxis(s.Duration, c.faults)
	c.commit, c.failed = c.axis.histograms(), make([]uint64, len(c.axis.starts))
	c.course = newCourse(s, c.axis)
	c.regions = make([]regionWaits, len(s.Regions))
	c.usage = usage{
		steps:     make([]totals, c.axis.steps),
		switchers: map[int64]int{},
		memory:    map[scenario.Kind][]weighted{},
		readings:  map[reading]map[int][]weighted{},
	}
	c.result = &Result{Scenario: s.Name, Snapshots: newSnapshots(s), Control: c.records.hosts[0].Control, Detail: Detail{
		Hosts:        len(dirs),
		ClockDoubtMs: inUnits(c.records.doubt, time.Millisecond),
		StepS:        c.axis.step.Seconds(),
		Faults:       []Fault{},
		Slowest:      []Receiver{},
		FirstLate:    []Late{},
		Series:       make([]Point, c.axis.steps),
	}}
	return c, nil
}

func (c *checker) readClients() error {
	r := c.result
	for id, sources := range c.records.files[clientFile] {
		if c.members[id].Kind != scenario.Client {
			continue
		}
		if len(sources) == 0 {
			c.found.add(ruleRunner, 0, "%s left no record", c.members[id].Name)
		}
		cl := &client{Member: c.members[id]}
		for _, src := range sources {
			s, err := src.open()
			if err == nil {
				err = cl.read(s)
			}
			if err != nil {
				return err
			}
		}
		counts := map[Outcome]*int{Unknown: &r.Unknown, Committed: &r.Committed, Refused: &r.Refused}
		for _, cmd := range cl.commands {
			*counts[cmd.outcome]++
		}
		r.Offered += len(cl.commands)
		c.clients = append(c.clients, cl)
	}
	return nil
}

// workers is read once, since another run in this process changes GOMAXPROCS.
var workers = sync.OnceValue(func() int { return min(runtime.GOMAXPROCS(0), maxWorkers) })

// eachNode reads the nodes' histories, a few at a time. No two calls of visit
// with the same worker overlap.
func (c *checker) eachNode(visit func(worker int, m scenario.Member, h *history)) error {
	var group errgroup.Group
	n := workers()
	for worker := range n {
		group.Go(func() error {
			for id := worker; id < len(c.members) && c.members[id].Kind != scenario.Client; id += n {
				h, err := readHistory(c.records.files[nodeFile][id])
				if err != nil {
					return err
				}
				visit(worker, c.members[id], h)
			}
			return nil
		})
	}
	return group.Wait()
}

// firstDeliveries returns, at the last index of each run, its earliest delivery.
// No stream can be longer than the commands sent; twice that leaves room to
// follow one that repeats them.
func (c *checker) firstDeliveries() ([]time.Duration, error) {
	var highest uint64
	for _, cl := range c.clients {
		for _, cmd := range cl.commands {
			highest = max(highest, cmd.index)
		}
	}
	sent := uint64(c.result.Offered)
	seen := slices.Repeat([]time.Duration{endless}, int(1+max(sent, min(highest, 2*sent))))
	return seen, c.eachNode(func(_ int, _ scenario.Member, h *history) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, r := range h.runs {
			if r.first < uint64(len(seen)) && r.first < r.end {
				last := min(r.end, uint64(len(seen))) - 1
				seen[last] = min(seen[last], r.at)
			}
		}
	})
}

func (c *checker) checkNodes() (endToEnd, delivery slotted, err error) {
	timers := make([]pairTimer, workers())
	for i := range timers {
		timers[i] = pairTimer{checker: c, endToEnd: c.axis.histograms(), delivery: c.axis.histograms()}
	}
	r := c.result
	err = c.eachNode(func(worker int, m scenario.Member, h *history) {
		if len(c.records.files[nodeFile][m.ID]) == 0 {
			if len(c.timeline.running[m.ID]) > 0 {
				c.found.add(ruleRunner, 0, "%s left no record", m.Name)
			}
			return
		}
		t := &timers[worker]
		var receiver Receiver
		if m.Kind == scenario.Receiver {
			c.checkOrder(m, h)
			c.checkStates(m, h)
			receiver = t.timeReceiver(m, h)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		r.Processes++
		c.addUsage(m, h)
		c.addSnapshots(m, h)
		c.addToTrees(m, h)
		c.addToCourse(m, h)
		if m.Kind == scenario.Receiver {
			r.Detail.Slowest = append(r.Detail.Slowest, receiver)
			r.WarmupLatePairs += t.lateInWarmup
			if r.LatePairs += t.late; t.firstLate != (run{}) {
				c.addLate(m, h, t.firstLate)
			}
			c.addWitnessed(t)
			r.CatchUpS = max(r.CatchUpS, receiver.CatchUpS)
			r.WorstReceiverP99Ms = max(r.WorstReceiverP99Ms, receiver.EndToEndMs.P99)
			c.regions[m.Region].endToEnd.merge(&t.own.endToEnd)
			c.regions[m.Region].delivery.merge(&t.own.delivery)
		}
	})
	for i := range timers[1:] {
		timers[0].endToEnd.merge(timers[i+1].endToEnd)
		timers[0].delivery.merge(timers[i+1].delivery)
	}
	return timers[0].endToEnd, timers[0].delivery, err
}

func (c *checker) sumWaits(endToEnd, delivery slotted) {
	r, detail := c.result, &c.result.Detail
	over := func(s slotted, from, to time.Duration) Waits { return c.axis.over(s, from, to).waits() }
	r.CommitMs, r.EndToEndMs, r.DeliveryMs = over(c.commit, 0, endless), over(endToEnd, 0, endless), over(delivery, 0, endless)
	detail.OwedPairs = c.axis.over(delivery, 0, endless).total()
	for i := range detail.Series {
		p, from := &detail.Series[i], time.Duration(i)*c.axis.step
		to := min(from+c.axis.step, c.scenario.Duration)
		p.AtS = from.Seconds()
		p.OfferedPerS, p.CommittedPerS = ratio(p.OfferedPerS, (to-from).Seconds()), ratio(p.CommittedPerS, (to-from).Seconds())
		p.CommitMs, p.EndToEndMs, p.DeliveryMs = over(c.commit, from, to), over(endToEnd, from, to), over(delivery, from, to)
	}
	for _, f := range c.faults {
		hit := over(endToEnd, f.from, f.from+faultWindow)
		r.FaultP99Ms = max(r.FaultP99Ms, hit.P99)
		detail.Faults = append(detail.Faults, Fault{
			AtS: inUnits(f.from, time.Second), UntilS: inUnits(min(f.to, c.records.end), time.Second),
			Do: f.event.Do, Who: c.victims(f),
			CommitMs: over(c.commit, f.from, f.from+faultWindow), EndToEndMs: hit,
		})
	}
	for i, region := range c.scenario.Regions {
		w := &c.regions[i]
		detail.Regions = append(detail.Regions, Region{region.Name, w.commit.waits(), w.endToEnd.waits(), w.delivery.waits()})
	}
	slices.SortFunc(detail.Slowest, func(a, b Receiver) int {
		return cmp.Or(cmp.Compare(b.EndToEndMs.P99, a.EndToEndMs.P99), cmp.Compare(a.Name, b.Name))
	})
	detail.Slowest = detail.Slowest[:min(len(detail.Slowest), slowestListed)]
}

// ProcessCPU returns the processor time that this process has used.
func ProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
