package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// SamplePeriod is how often nodes sample their counters.
const SamplePeriod = 100 * time.Millisecond

// usage adds up the nodes' samples.
type usage struct {
	// Ratios of bytes cover all from the warm-up until the run settled, so that
	// a backlog is on both sides. Rates cover the duration.
	settled, duration totals
	steps             []totals
	coreCPUMicros     uint64
	switchers         map[int64]int // receivers that switched, by SamplePeriod
	memory            map[scenario.Kind][]weighted
	readings          map[reading]map[int][]weighted // by step
}

// totals is of the receivers.
type totals struct {
	counters
	delivered uint64
}

type reading struct {
	kind scenario.Kind
	name string
}

type weighted struct {
	value  float64
	weight uint64
}

// percentile sorts values, and returns 0 if there are none.
func percentile(values []weighted, q float64) float64 {
	slices.SortFunc(values, func(a, b weighted) int { return cmp.Compare(a.value, b.value) })
	var total, seen uint64
	for _, v := range values {
		total += v.weight
	}
	for _, v := range values {
		if seen += v.weight; float64(seen) >= q*float64(total) {
			return v.value
		}
	}
	return 0
}

// totalsAt returns all the totals that a time counts in.
func (c *checker) totalsAt(at time.Duration) []*totals {
	u := &c.usage
	if step, ok := c.axis.stepOf(at); ok && at < c.scenario.Duration {
		return []*totals{&u.settled, &u.duration, &u.steps[step]}
	}
	if at >= 0 && at <= c.records.end {
		return []*totals{&u.settled}
	}
	return nil
}

func (c *checker) addUsage(m scenario.Member, h *history) {
	u, r := &c.usage, c.result
	u.memory[m.Kind] = append(u.memory[m.Kind], weighted{ratio(h.peakKiB, 1024), 1})
	for _, run := range h.runs {
		for _, t := range c.totalsAt(run.at) {
			t.delivered += c.ledger.bytesBetween(run.first, run.end)
		}
	}
	var pulls uint64 // since samples[oldest]
	oldest := 0
	for i, s := range h.samples {
		at := s.at - SamplePeriod/2 // the middle of what it covers
		if at < 0 || at > c.records.end {
			oldest, pulls = i+1, 0
			continue
		}
		for pulls += s.growth[pullsTaken]; h.samples[oldest].at <= s.at-time.Second+SamplePeriod/2; oldest++ {
			pulls -= h.samples[oldest].growth[pullsTaken]
		}
		r.PeakPullsPerNodeS = max(r.PeakPullsPerNodeS, pulls)
		c.addSample(m, at, s.growth)
	}
	for _, d := range h.descriptions {
		c.addReadings(m, d)
	}
}

func (c *checker) addSample(m scenario.Member, at time.Duration, growth counters) {
	u, r := &c.usage, c.result
	r.LeaderChanges += growth[ballotsWon]
	if step, ok := c.axis.stepOf(at); ok {
		r.Detail.Series[step].LeaderChanges += growth[ballotsWon]
		r.Detail.Series[step].Pulls += growth[pullsTaken]
	}
	if m.Kind == scenario.Core {
		if at < c.scenario.Duration {
			u.coreCPUMicros += growth[cpuMicros]
		}
		return
	}
	if growth[switches] > 0 {
		// Samples fall on the clock's tenths of a second, wherever the run began.
		u.switchers[c.records.hosts[0].Start.Add(at).UnixNano()/int64(SamplePeriod)]++
	}
	for _, t := range c.totalsAt(at) {
		for i, n := range growth {
			t.counters[i] += n
		}
	}
}

func (c *checker) addReadings(m scenario.Member, d description) {
	step, ok := c.axis.stepOf(d.at)
	for _, r := range d.readings {
		if value := r.float(); ok && !math.IsNaN(value) && !math.IsInf(value, 0) {
			key := reading{m.Kind, r.name}
			if c.usage.readings[key] == nil {
				c.usage.readings[key] = map[int][]weighted{}
			}
			c.usage.readings[key][step] = append(c.usage.readings[key][step], weighted{value, 1})
		}
	}
}

func (t totals) copies() float64    { return ratio(t.counters[payloadIn], t.counters[payloadOrdered]) }
func (t totals) wireRatio() float64 { return ratio(t.counters[wireIn], t.delivered) }

func (c *checker) sumUsage() {
	u, r, duration := &c.usage, c.result, c.scenario.Duration
	receivers := len(u.memory[scenario.Receiver])
	r.Copies, r.WireRatio = u.settled.copies(), u.settled.wireRatio()
	r.CrossRegionCopies = ratio(u.settled.counters[wireCrossed], c.ledger.bytesBetween(c.ledger.nextAt(0), c.ledger.end()))
	r.SwitchesPerNodeMin = ratio(float64(u.duration.counters[switches]), float64(receivers)*duration.Minutes())
	r.CPUSPerGB = ratio(float64(u.duration.counters[cpuMicros])/1e6, float64(u.duration.delivered)/1e9)
	r.Detail.CoreCPU = ratio(float64(u.coreCPUMicros)/1e6, duration.Seconds()*float64(c.scenario.Regions.Cores()))
	for _, n := range u.switchers {
		r.PeakSwitchShare = max(r.PeakSwitchShare, ratio(min(n, receivers), receivers))
	}
	memory := func(kind scenario.Kind) Memory {
		return Memory{P50: percentile(u.memory[kind], 0.5), Max: percentile(u.memory[kind], 1)}
	}
	r.ReceiverRSSMiB, r.CoreRSSMiB = memory(scenario.Receiver), memory(scenario.Core)
	for step, t := range u.steps {
		point := &r.Detail.Series[step]
		point.Copies, point.WireRatio, point.Switches = t.copies(), t.wireRatio(), t.counters[switches]
		from := time.Duration(step) * c.axis.step
		point.HostCPUShare = c.hostCPU(from, from+c.axis.step)
	}
	r.HostCPUShare = c.hostCPU(0, duration)
	for _, h := range c.records.hosts {
		r.Detail.HostCPUWaitShare = max(r.Detail.HostCPUWaitShare, ratio(h.CPUWait, 1))
		r.Detail.HostStolenShare = max(r.Detail.HostStolenShare, h.over(0, duration).StolenShare)
	}

	for _, key := range slices.SortedFunc(maps.Keys(u.readings), func(a, b reading) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.name, b.name))
	}) {
		tuned := Tuned{Kind: key.kind, Name: key.name}
		for _, step := range slices.Sorted(maps.Keys(u.readings[key])) {
			values := u.readings[key][step]
			tuned.Points = append(tuned.Points, Spread{r.Detail.Series[step].AtS, percentile(values, 0.1), percentile(values, 0.5), percentile(values, 0.9)})
		}
		r.Detail.Tuned = append(r.Detail.Tuned, tuned)
	}
}

// hostCPU returns how busy the busiest machine was.
func (c *checker) hostCPU(from, to time.Duration) float64 {
	var busiest float64
	for _, h := range c.records.hosts {
		busiest = max(busiest, h.over(from, to).CPUShare)
	}
	return busiest
}
