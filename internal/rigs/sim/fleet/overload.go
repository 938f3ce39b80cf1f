package fleet

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

// Resource is what an overload is short of.
type Resource string

// The resources.
const (
	// Lines are the receivers' own lines.
	Lines Resource = "lines"
	// Processors are those of one host that all receivers share.
	Processors Resource = "processors"
)

// Overload is one point of the sweep. A fleet uses Load of a resource. For Length
// the resource carries only Depth of the stream, and then it is back as it was.
type Overload struct {
	Resource    Resource
	Load, Depth float64
	Length      time.Duration
	// Receivers is the size of the fleet, and PerSecond its commands of 1 KiB.
	Receivers int
	PerSecond float64
	Seed      int64
}

// Recovery is how a fleet came out of an overload.
type Recovery struct {
	Overload
	// Took is the time from the overload's end until every receiver was at the live
	// stream, to stay within the promise. It means nothing unless Recovered.
	Recovered bool
	Took      time.Duration
	// Bytes and Work are what the receivers took in and the processor time that they
	// used for each byte delivered, until then, over the same while on time.
	Bytes, Work float64
	// Violations are of any promise but the one on time.
	Violations []string
}

// The bounds that a recovery must keep.
const (
	mostTimeFactor = 1.5
	mostTimeExtra  = 2 * time.Second
	mostCostFactor = 1.1
)

const (
	// calmTime is how long the fleet is watched before an overload, and after its recovery.
	calmTime = 4 * time.Second
	// uplinkFactor makes the uplinks wider than the downlinks, which alone then set
	// the least time.
	uplinkFactor = 1.25
)

// Sweep returns every point of the sweep for a fleet.
func Sweep(receivers int, perSecond float64, seed int64) (points []Overload) {
	for _, resource := range []Resource{Lines, Processors} {
		for _, load := range []float64{0.7, 0.85, 0.95} {
			for _, depth := range []float64{0.75, 0.5, 0.1} {
				for _, length := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
					points = append(points, Overload{resource, load, depth, length, receivers, perSecond, seed})
				}
			}
		}
	}
	return points
}

// Least returns the time that the backlog needs at the capacity that the stream
// leaves free.
func (o Overload) Least() time.Duration {
	return time.Duration(float64(o.Length) * (1 - o.Depth) / (1/o.Load - 1))
}

// Allowed returns the seconds that a recovery may take, given the least possible.
func Allowed(leastSeconds float64) float64 {
	return mostTimeFactor*leastSeconds + mostTimeExtra.Seconds()
}

// Name tells the point from the others of its sweep.
func (o Overload) Name() string {
	return fmt.Sprintf("%s/load=%.2f/depth=%.2f/for=%v", o.Resource, o.Load, o.Depth, o.Length)
}

// patience is how long a fleet is given before it counts as not recovering.
func (o Overload) patience() time.Duration { return 3*o.Least() + 20*time.Second }

func (o Overload) scenario() (*scenario.Scenario, error) {
	s, err := scenario.Parse(fmt.Appendf(nil, `
name: overload
seed: %d
warmup: 10s
duration: %v
regions: {east: {cores: 3, receivers: 1}, central: {cores: 2, receivers: 1}, west: {cores: 2, receivers: 1}}
links:
  - {between: [east, east], rtt: 4ms}
  - {between: [central, central], rtt: 4ms}
  - {between: [west, west], rtt: 4ms}
  - {between: [east, central], rtt: 30ms, jitter: 2ms, loss_percent: 0.01, mbit: %[3]f}
  - {between: [central, west], rtt: 40ms, jitter: 2ms, loss_percent: 0.01, mbit: %[3]f}
  - {between: [east, west], rtt: 70ms, jitter: 4ms, loss_percent: 0.05, mbit: %[3]f}
nodes:
  - {who: {role: core}, up_mbit: %[3]f, down_mbit: %[3]f}
  - {who: {role: receiver}, up_mbit: %[4]f, down_mbit: %[4]f}
load: {clients: 12, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: %[5]f}]}
`, o.Seed, o.Length+o.patience()+2*calmTime, o.PerSecond*0.05, o.PerSecond*0.025, o.PerSecond))
	if err == nil {
		Scale(s, o.Receivers)
	}
	return s, err
}

// reading is the receivers' counters at one moment.
type reading struct{ delivered, bytes, work float64 }

func (f *fleet) reading() reading {
	r := reading{delivered: float64(f.deliveredBytes), bytes: float64(f.wireBytes)}
	for _, n := range f.nodes[len(f.cores):] {
		r.work += n.worked.Seconds()
	}
	return r
}

// since returns the bytes and the processor seconds for each byte delivered.
func (r reading) since(before reading) (bytes, work float64) {
	delivered := max(r.delivered-before.delivered, 1)
	return (r.bytes - before.bytes) / delivered, (r.work - before.work) / delivered
}

// mostLag returns the age of the oldest block that some receiver has not read.
func (f *fleet) mostLag() (most time.Duration) {
	for _, n := range f.nodes[len(f.cores):] {
		if n.number < uint64(len(f.blocks)) {
			most = max(most, f.Now()-f.blocks[n.number].at)
		}
	}
	return most
}

// Run simulates the overload. The fleet settles with plenty of the resource, is
// measured, and then is cut down to what makes its use Load.
func (o Overload) Run(options Options) (*Recovery, error) {
	s, err := o.scenario()
	if err != nil {
		return nil, err
	}
	if options.LateUntil = s.Duration; o.Resource == Processors {
		options.Processors = float64(o.Receivers)
	}
	f, err := newFleet(s, options)
	if err != nil {
		return nil, err
	}
	f.runUntil(f.start - calmTime)
	before := f.reading()
	f.runUntil(f.start)
	supply := o.supplier(f, (f.reading().work-before.work)/calmTime.Seconds())

	calm := f.reading()
	supply(1 / o.Load)
	f.runUntil(f.start + calmTime)
	began := f.reading()
	supply(o.Depth)
	o.announceEnd(f)
	f.runUntil(f.Now() + o.Length)
	supply(1 / o.Load)

	r, ended, last := &Recovery{Overload: o}, f.Now(), began
	for r.Recovered && f.Now() < ended+r.Took+calmTime || !r.Recovered && f.Now() < ended+o.patience() {
		if !r.Recovered {
			r.Recovered, r.Took, last = f.mostLag() < liveWithin, f.Now()-ended, f.reading()
		}
		f.runUntil(f.Now() + sampleEvery)
		r.Recovered = r.Recovered && f.mostLag() <= stream.DeliveryDeadline
	}
	calmBytes, calmWork := began.since(calm)
	bytes, work := last.since(began)
	r.Bytes, r.Work, r.Violations = bytes/calmBytes, work/calmWork, f.violations
	return r, nil
}

// supplier returns a function that sets the resource to so many times what the
// stream needs. The fleet's receivers use the given processors while on time.
func (o Overload) supplier(f *fleet, processors float64) func(times float64) {
	streamMbit := newCapacities(f.scenario, f.options).stream * 8 / 1e6
	return func(times float64) {
		if o.Resource == Processors {
			f.nodes[len(f.cores)].host.processors = times * processors
			return
		}
		for _, n := range f.nodes[len(f.cores):] {
			n.down.setMbit(times * streamMbit)
			n.up.setMbit(times * streamMbit * uplinkFactor)
		}
	}
}

// announceEnd tells the lines when their shortage will end. What they book until then would otherwise prolong it.
func (o Overload) announceEnd(f *fleet) {
	if o.Resource != Lines {
		return
	}
	for _, n := range f.nodes[len(f.cores):] {
		for _, l := range []*line{&n.up, &n.down} {
			l.widensAt, l.widensBy = f.Now()+o.Length, 1/(o.Load*o.Depth)
		}
	}
}

// InTime reports that the fleet recovered within what is Allowed.
func (r *Recovery) InTime() bool {
	return r.Recovered && r.Took.Seconds() <= Allowed(r.Least().Seconds())
}

// Fault names the first bound that the recovery broke, or is empty.
func (r *Recovery) Fault() string {
	switch {
	case len(r.Violations) > 0:
		return r.Violations[0]
	case !r.Recovered:
		return "no recovery"
	case !r.InTime():
		return "slow"
	case max(r.Bytes, r.Work) > mostCostFactor:
		return "costly"
	}
	return ""
}

// String gives the recovery on one line.
func (r *Recovery) String() string {
	took := fmt.Sprintf("%5.1f", r.Took.Seconds())
	if !r.Recovered {
		took = "never"
	}
	return fmt.Sprintf("%-38s %s s, least %5.1f, allowed %5.1f; behind: bytes x%.2f, processor x%.2f  %s",
		r.Name(), took, r.Least().Seconds(), Allowed(r.Least().Seconds()), r.Bytes, r.Work, r.Fault())
}
