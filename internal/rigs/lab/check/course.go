package check

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/depth"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Stage is the state of the fleet in one step of time.
type Stage struct {
	AtS     float64       `json:"at_s"`
	Regions []RegionStage `json:"regions"`
	// Typical and Busiest are each figure's median and maximum over the machines.
	Typical Load `json:"typical_machine"`
	Busiest Load `json:"busiest_machine"`
}

// RegionStage is of the nodes of one region that were running.
type RegionStage struct {
	// A node's lag is the age of the oldest committed command that it lacked.
	LagP50Ms  float64 `json:"lag_p50_ms"`
	LagMaxMs  float64 `json:"lag_max_ms"`
	CoreLagMs float64 `json:"core_lag_ms"`
	// PullsPerS were served here.
	PullsPerS    float64 `json:"pulls_per_s"`
	SwitchesPerS float64 `json:"switches_per_s"`
	// CrossedMbit came to the receivers from other regions. MbitTo is all that went
	// from here to each region.
	CrossedMbit float64   `json:"crossed_mbit"`
	MbitTo      []float64 `json:"mbit_to"`
	// WithoutPusher counts the receivers that had none for some lane. Unfed adds
	// those whose chain of pushers did not end at a core.
	WithoutPusher int `json:"without_pusher"`
	Unfed         int `json:"unfed"`
	// Depth is the longest chain that did.
	Depth int `json:"depth"`
}

// course collects the stages, from the start of the warm-up.
type course struct {
	first, step time.Duration
	stages      []stage
	lanes       int
	ids         map[string]scenario.ID // by name
}

type stage struct {
	regions []regionStage
	// running are the nodes that were, and feeds are as they last described themselves.
	running map[scenario.ID]bool
	feeds   []depth.Feed
}

type regionStage struct {
	counters
	lags map[scenario.Kind][]weighted
}

func newCourse(s *scenario.Scenario, a axis) course {
	warm := min(int((s.Warmup+a.step-1)/a.step), maxSteps)
	c := course{first: -time.Duration(warm) * a.step, step: a.step, stages: make([]stage, warm+a.steps), lanes: 1}
	c.ids = map[string]scenario.ID{}
	for _, m := range s.Members() {
		c.ids[m.Name] = m.ID
	}
	for i := range c.stages {
		c.stages[i].running = map[scenario.ID]bool{}
		for range s.Regions {
			c.stages[i].regions = append(c.stages[i].regions, regionStage{lags: map[scenario.Kind][]weighted{}})
		}
	}
	return c
}

func (c *course) start(stage int) time.Duration { return c.first + time.Duration(stage)*c.step }

func (c *checker) addToCourse(m scenario.Member, h *history) {
	course := &c.course
	for _, s := range h.samples {
		if since := s.at - SamplePeriod/2 - course.first; since >= 0 && int(since/course.step) < len(course.stages) {
			total := &course.stages[since/course.step].regions[m.Region].counters
			total[pullsTaken] += s.growth[pullsTaken]
			if m.Kind == scenario.Receiver {
				total[switches] += s.growth[switches]
				total[wireCrossed] += s.growth[wireCrossed]
			}
		}
	}
	for i := range course.stages {
		stage := &course.stages[i]
		d, ok := h.describedAt(course.start(i + 1))
		if at := min(course.start(i+1), c.scenario.Duration) - time.Millisecond; !ok || !c.timeline.running[m.ID].cover(at, at) {
			continue
		}
		var lag time.Duration
		next := d.last + 1
		if m.Kind == scenario.Receiver { // its status has the stream's head, which it may have skipped to
			next = h.nextAt(d.at)
		}
		if next < c.ledger.end() {
			lag = max(d.at-c.ledger.known[next], 0)
		}
		lags := stage.regions[m.Region].lags
		lags[m.Kind] = append(lags[m.Kind], weighted{inUnits(lag, time.Millisecond), 1})
		stage.running[m.ID] = true
		for name, lane := range d.feeds() {
			if from, known := course.ids[name]; known {
				stage.feeds, course.lanes = append(stage.feeds, depth.Feed{Lane: lane, From: from, To: m.ID}), max(course.lanes, lane+1)
			}
		}
	}
}

func (c *checker) sumCourse() {
	seconds := c.course.step.Seconds()
	var depths []int
	for i, stage := range c.course.stages {
		sum := Stage{AtS: c.course.start(i).Seconds()}
		for _, r := range stage.regions {
			sum.Regions = append(sum.Regions, RegionStage{
				LagP50Ms:     percentile(r.lags[scenario.Receiver], 0.5),
				LagMaxMs:     percentile(r.lags[scenario.Receiver], 1),
				CoreLagMs:    percentile(r.lags[scenario.Core], 1),
				PullsPerS:    ratio(float64(r.counters[pullsTaken]), seconds),
				SwitchesPerS: ratio(float64(r.counters[switches]), seconds),
				CrossedMbit:  ratio(float64(r.counters[wireCrossed])*8/1e6, seconds),
			})
		}
		if deepest := c.addChains(stage, sum.Regions); sum.AtS >= 0 {
			depths = append(depths, deepest)
		}
		c.result.Detail.Course = append(c.result.Detail.Course, sum)
	}
	c.result.Depth = depth.Median(depths)
}

// addChains follows the receivers' pushers to the cores, and returns the longest chain.
func (c *checker) addChains(s stage, regions []RegionStage) (deepest int) {
	pushed := map[depth.Place]bool{}
	for _, feed := range s.feeds {
		pushed[depth.Place{Lane: feed.Lane, Node: feed.To}] = true
	}
	lengths := depth.Lengths(slices.DeleteFunc(s.feeds, func(f depth.Feed) bool { return !s.running[f.From] }), c.scenario.Regions.Cores())
	for id := range s.running {
		if c.members[id].Kind != scenario.Receiver {
			continue
		}
		r, hasPushers, fed := &regions[c.members[id].Region], true, true
		for lane := range c.course.lanes {
			place := depth.Place{Lane: lane, Node: id}
			r.Depth, hasPushers, fed = max(r.Depth, lengths[place]), hasPushers && pushed[place], fed && lengths[place] > 0
		}
		if deepest = max(deepest, r.Depth); !hasPushers {
			r.WithoutPusher++
		}
		if !fed {
			r.Unfed++
		}
	}
	return deepest
}
