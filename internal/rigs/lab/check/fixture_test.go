package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const ms = time.Millisecond

// The members of every test's scenario, after its seven cores.
const (
	eastReceiver scenario.ID = 7
	westReceiver scenario.ID = 8
	eastClient   scenario.ID = 9
	westClient   scenario.ID = 10
)

const fleet = `
name: test
warmup: 1s
duration: 30s
regions:
  east: {cores: 4, receivers: 1}
  west: {cores: 3, receivers: 1}
load: {clients: 2, sizes: [{bytes: 100, share: 1}], rate: [{at: 0s, per_s: 100}]}
`

// play is a run written by hand. At first it is a faultless one: a command is
// due each 10 ms, synced after 10 ms, acknowledged after 20 and delivered after 30.
type play struct {
	t        *testing.T
	scenario *scenario.Scenario
	// commands are in the order sent.
	commands []sent
	// deliveries are by receiver and by start of its process.
	deliveries map[scenario.ID][][]delivery
	// loaded, if set, returns the snapshot from which the west receiver starts.
	loaded func() State
	// syncDelay is by core.
	syncDelay [7]time.Duration
	// samples are by node, one for each SamplePeriod from the start of the warm-up.
	samples map[scenario.ID]func(at time.Duration) Sample
	// status, if set, describes every node each second.
	status func(id scenario.ID, at time.Duration) *v1.NodeStatus
	// trace, if set, tells of what a node does with a command.
	trace func(id scenario.ID, c sent, tell func(time.Duration, trace.Event))
	// skew is how far ahead the clock of the west receiver's machine is at the end
	// of the warm-up, and drift how much it gains in each second.
	skew, drift time.Duration
	// west holds the stalls of that machine.
	west Host
}

type sent struct {
	client        scenario.ID
	due, answered time.Duration
	outcome       Outcome
	index         uint64
	payload       []byte
}

type delivery struct {
	index   uint64
	payload []byte
	at      time.Duration
}

func newPlay(t *testing.T, more string) *play {
	t.Helper()
	s, err := scenario.Parse([]byte(fleet + more))
	if err != nil {
		t.Fatal(err)
	}
	p := &play{t: t, scenario: s, deliveries: map[scenario.ID][][]delivery{}, samples: map[scenario.ID]func(time.Duration) Sample{}}
	var all []delivery
	for due := -s.Warmup; due < s.Duration; due += 10 * ms {
		n := len(p.commands)
		c := sent{eastClient + scenario.ID(n%2), due, due + 20*ms, Committed, uint64(n + 1), fmt.Appendf(nil, "%100d", n)}
		p.commands = append(p.commands, c)
		all = append(all, delivery{c.index, c.payload, due + 30*ms})
	}
	p.deliveries[eastReceiver], p.deliveries[westReceiver] = [][]delivery{all}, [][]delivery{slices.Clone(all)}
	return p
}

// at returns the place of the command due at a time, in commands and deliveries.
func (p *play) at(due time.Duration) int { return int((due + p.scenario.Warmup) / (10 * ms)) }

// stall holds a receiver's deliveries back from one time until another.
func (p *play) stall(id scenario.ID, from, until time.Duration) {
	for i, d := range p.deliveries[id][0] {
		if d.at >= from {
			p.deliveries[id][0][i].at = max(d.at, until)
		}
	}
}

// outage commits nothing from one time until another.
func (p *play) outage(from, until time.Duration) {
	for i, c := range p.commands {
		if c.answered >= from {
			p.commands[i].answered = max(c.answered, until)
		}
	}
	p.stall(eastReceiver, from+10*ms, until+10*ms)
	p.stall(westReceiver, from+10*ms, until+10*ms)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var start = time.Unix(1_800_000_000, 0)

// judge writes the records of two machines, and checks them.
func (p *play) judge() *Result {
	p.t.Helper()
	here, there := p.t.TempDir(), p.t.TempDir()
	p.writeClients(here)
	for id := range eastClient {
		if id == westReceiver {
			p.writeNode(there, id, p.westClock)
		} else {
			p.writeNode(here, id, start.Add)
		}
	}
	end := p.scenario.Duration + 20*time.Second
	west := Host{Place: 1, Name: "there", Stalls: p.west.Stalls, Start: p.westClock(0), End: p.westClock(end), NotReady: "receiver-2 has not reported"}
	for at := -10 * time.Second; at <= end; at += 10 * time.Second {
		west.Clock = append(west.Clock, Offset{p.westClock(at).UnixNano(), start.Add(at).Sub(p.westClock(at))})
	}
	seconds := []Second{
		{From: -time.Second, CPU: 0.9, SentBytes: 9e6, LinkBytes: []uint64{0, 2e6, 0, 0}},
		{CPU: 0.2, SentBytes: 1e6, Overdue: ms},
		{From: time.Second, CPU: 0.4, Stolen: 0.2, SentBytes: 3e6, Overdue: 3 * ms},
	}
	p.ok(WriteHost(here, Host{Start: start, End: start.Add(end), Changes: p.changes(), Seconds: seconds}))
	p.ok(WriteHost(there, west))
	r, err := Run(p.scenario, here, there)
	p.ok(err)
	return r
}

func (p *play) westClock(at time.Duration) time.Time {
	return start.Add(at + p.skew + time.Duration(at.Seconds()*float64(p.drift)))
}

func (p *play) ok(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *play) writeClients(dir string) {
	logs := map[scenario.ID]*ClientLog{eastClient: must(NewClientLog(dir, eastClient)), westClient: must(NewClientLog(dir, westClient))}
	for _, c := range p.commands {
		logs[c.client].Mark(c.payload)
		logs[c.client].Sent(start.Add(c.due), c.payload)
		logs[c.client].Answered(start.Add(c.answered), c.outcome, c.index)
	}
	for _, log := range logs {
		p.ok(log.Close())
	}
}

func (p *play) writeNode(dir string, id scenario.ID, clock func(time.Duration) time.Time) {
	lives := p.deliveries[id]
	if lives == nil {
		lives = [][]delivery{nil}
	}
	for _, life := range lives {
		log := must(NewNodeLog(dir, id))
		for i, d := range life {
			if i == 0 && id == westReceiver && p.loaded != nil {
				log.Subscribed(1)
				log.Loaded(clock(d.at), p.loaded(), 0)
			} else if i == 0 {
				log.Subscribed(d.index)
			}
			log.Deliver(d.index, d.payload)
			log.Delivered(clock(d.at))
			if i%50 == 0 {
				must(log.Flush())
			}
		}
		for at := -p.scenario.Warmup; p.samples[id] != nil && at <= p.scenario.Duration+SamplePeriod; at += SamplePeriod {
			log.Sample(clock(at), p.samples[id](at))
		}
		for at := -500 * ms; p.status != nil && at < p.scenario.Duration; at += time.Second {
			log.Describe(clock(at), p.status(id, at))
		}
		if p.trace != nil {
			must(log.Trace(Sampling{1, 1}))
			for _, c := range p.commands {
				p.trace(id, c, func(at time.Duration, e trace.Event) { log.trace.record(clock(at), e) })
			}
		}
		if id < eastReceiver {
			must(log.WatchDisk(vfs.OS{}))
			for _, c := range p.commands {
				if log.disk.wrote(0, []byte("header"), c.payload) {
					log.disk.synced(0, clock(c.due+10*ms+p.syncDelay[id]), 3*ms)
				}
			}
		}
		p.ok(log.Close())
	}
}

// changes fires every event on time. No test's events overlap in their picks.
func (p *play) changes() []Change {
	w := scenario.NewWorld(p.scenario)
	var changes []Change
	for _, c := range w.Lines(scenario.View{}) {
		changes = append(changes, Change{At: start.Add(-time.Minute), Change: c})
	}
	for _, f := range p.scenario.Firings() {
		c := w.Resolve(f, scenario.View{})
		changes = append(changes, Change{At: start.Add(f.At), Change: c})
		until := p.scenario.Duration
		if lasts := p.scenario.Events[f.Event].For; lasts > 0 {
			until = f.At + lasts
		}
		c.Undo = true
		changes = append(changes, Change{At: start.Add(until), Change: c})
	}
	return changes
}

// breaks fails unless exactly these rules are broken.
func (p *play) breaks(rules ...rule) *Result {
	p.t.Helper()
	r := p.judge()
	var got []rule
	for _, v := range r.Violations {
		got = append(got, rule{v.Promise, v.Rule})
	}
	if len(got) != len(rules) || slices.ContainsFunc(rules, func(r rule) bool { return !slices.Contains(got, r) }) {
		p.t.Errorf("got the violations %+v, want %v", r.Violations, rules)
	}
	return r
}

func (p *play) expect(what string, got, want float64) {
	p.t.Helper()
	if got < want*0.99 || got > want*1.01 {
		p.t.Errorf("%s is %v, want %v", what, got, want)
	}
}
