package check

import (
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// State is all that the lab's application makes of the stream.
type State struct {
	// Next is the first index that it lacks, and Digest covers all before that.
	Next   uint64
	Digest uint32
}

// stateKind says how an application came to record a state.
type stateKind uint8

const (
	stateHeld stateKind = iota
	statePublished
	stateLoaded
)

// stateRecord is a state at a time. Publishing or loading it had taken a while by then.
type stateRecord struct {
	State
	kind     stateKind
	at, took time.Duration
}

// Resumed records that the application asked for the stream after a state that it had stored.
func (l *NodeLog) Resumed(s State) {
	l.Subscribed(s.Next)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state = s.Digest
}

// Loaded records that the application has taken its state from a snapshot.
func (l *NodeLog) Loaded(now time.Time, s State, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seal()
	l.addState(now, stateLoaded, s, took)
	l.next, l.position, l.state = s.Next, s.Next, s.Digest
}

// Published records that the cores have acknowledged a snapshot.
func (l *NodeLog) Published(s State, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.addState(time.Now(), statePublished, s, took)
}

// Hold records the application's state as of the last call of Delivered, and returns it.
func (l *NodeLog) Hold() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := State{l.position, l.state}
	l.addState(time.Now(), stateHeld, s, 0)
	return s
}

func (l *NodeLog) addState(now time.Time, kind stateKind, s State, took time.Duration) {
	l.out.add(tagState, now, uint64(kind), s.Next, uint64(s.Digest), uint64(took))
}

func readState(r *codec.Reader, at time.Duration) stateRecord {
	return stateRecord{kind: stateKind(r.Uint()), State: State{r.Uint(), uint32(r.Uint())}, at: at, took: time.Duration(r.Uint())}
}

// checkStates compares every state of an application with what the clients were told.
func (c *checker) checkStates(m scenario.Member, h *history) {
	for _, s := range h.states {
		if s.Next > c.ledger.end() {
			c.found.add(ruleInvented, s.at, "%s had the state at index %d, of a stream of %d", m.Name, s.Next-1, c.ledger.end()-1)
		} else if want := c.ledger.sums[s.Next]; want.holes == 0 && want.digest != s.Digest {
			c.found.add(ruleSameState, s.at, "the state of %s at index %d is not that of the commands up to it", m.Name, s.Next-1)
		}
	}
}

// loadsIn returns the snapshots that an application loaded in a span.
func (h *history) loadsIn(s span) (loads []stateRecord) {
	for _, r := range h.states {
		if r.kind == stateLoaded && s.from <= r.at && r.at < s.to {
			loads = append(loads, r)
		}
	}
	return loads
}

// skippedAt returns when a snapshot first stood in for the commands before an index.
func (h *history) skippedAt(next uint64) time.Duration {
	for _, r := range h.states {
		if r.kind == stateLoaded && r.Next >= next {
			return r.at
		}
	}
	return endless
}

// Snapshots sums up a run's snapshots.
type Snapshots struct {
	Published int `json:"published"`
	Loaded    int `json:"loaded"`
	// PublishS and LoadS are the longest that one took.
	PublishS float64 `json:"publish_s"`
	LoadS    float64 `json:"load_s"`
	// LoadRatio is the highest of a load's time over what the depot's line needs.
	LoadRatio float64 `json:"load_ratio"`
	// CoreCopies is what the cores sent to receivers, over the size of the snapshots that were loaded.
	CoreCopies float64 `json:"core_copies"`

	coreBytes uint64
	distinct  map[uint64]bool
}

// newSnapshots returns nil for a scenario without any.
func newSnapshots(s *scenario.Scenario) *Snapshots {
	if s.Snapshots.Bytes() == 0 {
		return nil
	}
	return &Snapshots{distinct: map[uint64]bool{}}
}

func (c *checker) addSnapshots(m scenario.Member, h *history) {
	r, size := c.result.Snapshots, c.scenario.Snapshots.Bytes()
	if r == nil {
		return
	}
	for _, s := range h.samples {
		if m.Kind == scenario.Core {
			r.coreBytes += s.growth[piecesOut]
		}
	}
	for _, s := range h.states {
		if s.kind == statePublished {
			r.Published++
			r.PublishS = max(r.PublishS, inUnits(s.took, time.Second))
		}
	}
	for i, able := range c.timeline.able[m.ID] {
		for _, s := range h.loadsIn(able) {
			r.Loaded++
			s.took = min(s.took, s.at-max(able.from, -c.scenario.Warmup)) // it may have waited through a partition
			r.distinct[s.Next] = true
			r.LoadS = max(r.LoadS, inUnits(s.took, time.Second))
			needs := timeToCarry(c.scenario, s.at-s.took, uint64(size), c.timeline.returns[m.ID][i])
			r.LoadRatio = max(r.LoadRatio, ratio(s.took.Seconds(), needs.Seconds()))
		}
	}
	r.CoreCopies = ratio(r.coreBytes, uint64(len(r.distinct))*uint64(size))
}
