// Package scenario reads the files that describe a fleet, its load and its
// faults, and works out what is in force at any moment. It does no I/O beyond
// reading the file, so the lab, its checker and the simulator can share it.
package scenario

import (
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/dispatch"
)

// Scenario is one file. docs/lab.md has an example.
type Scenario struct {
	Name string `yaml:"name"`
	// Seed decides payloads, arrivals and every random pick.
	Seed   int64         `yaml:"seed"`
	Warmup time.Duration `yaml:"warmup"`
	// Duration counts from the end of the warm-up, like every At.
	Duration time.Duration `yaml:"duration"`
	Regions  Regions       `yaml:"regions"`
	// Zones is ZonesGiven if each node is told its region's name.
	Zones Zones  `yaml:"zones"`
	Links []Link `yaml:"links"`
	Nodes []Line `yaml:"nodes"`
	// SharedLines puts groups of nodes behind one more line.
	SharedLines []SharedLine `yaml:"shared_lines"`
	Load        Load         `yaml:"load"`
	Events      []Event      `yaml:"events"`
	Targets     Targets      `yaml:"targets"`
	// Retain limits the cores' logs. The zero value keeps everything.
	Retain Retain `yaml:"retain"`
	// Snapshots has applications publish and load their state. The zero value has none do so.
	Snapshots Snapshots `yaml:"snapshots"`
}

// Zones says what the nodes are told of their regions. The zero value is nothing.
type Zones string

// ZonesGiven tells each node its region's name.
const ZonesGiven Zones = "given"

// Zone returns the name that a node is given for its zone, or "".
func (s *Scenario) Zone(m Member) string {
	if s.Zones != ZonesGiven {
		return ""
	}
	return s.Regions[m.Region].Name
}

// Regions lists the regions in the file's order.
type Regions []Region

// Region is a place with cores and receivers.
type Region struct {
	Name      string `yaml:"-"`
	Cores     int    `yaml:"cores"`
	Receivers int    `yaml:"receivers"`
}

// Index returns the place of the named region, or -1.
func (rs Regions) Index(name string) int {
	return slices.IndexFunc(rs, func(r Region) bool { return r.Name == name })
}

// Cores returns the number of cores in all regions.
func (rs Regions) Cores() int {
	n := 0
	for _, r := range rs {
		n += r.Cores
	}
	return n
}

// Link sets the conditions between two regions. A nil field is not named, and
// keeps its earlier value.
type Link struct {
	Between     []string       `yaml:"between"`
	RTT         *time.Duration `yaml:"rtt"`
	Jitter      *time.Duration `yaml:"jitter"`
	LossPercent *float64       `yaml:"loss_percent"`
	Mbit        *float64       `yaml:"mbit"`
	ProbeRTT    *bool          `yaml:"probe_rtt"`
	Cubic       *bool          `yaml:"cubic"`
}

// Line sets the conditions of the nodes' own lines. A nil field is not named,
// and keeps its earlier value.
type Line struct {
	Who      *Selector      `yaml:"who"`
	UpMbit   *float64       `yaml:"up_mbit"`
	DownMbit *float64       `yaml:"down_mbit"`
	Delay    *time.Duration `yaml:"delay"`
	// Dialable is false for a node behind NAT. Calls to it get no answer, and its own work.
	Dialable *bool `yaml:"dialable"`
}

// Load is the open-loop offer of commands.
type Load struct {
	Clients int `yaml:"clients"`
	// Regions is where the clients are. Empty means everywhere.
	Regions []string `yaml:"regions"`
	// Skew is the Zipf exponent over clients and keys; 0 is even.
	Skew  float64 `yaml:"skew"`
	Sizes []Size  `yaml:"sizes"`
	Rate  []Rate  `yaml:"rate"`
	// Dispatch makes the payloads short lines of text, for people to read.
	Dispatch bool `yaml:"dispatch"`
	// Commands, or the Lines of CommandsFile, are sent in place of random bytes. Sizes then describes them.
	Commands     dispatch.Profile `yaml:"commands"`
	CommandsFile string           `yaml:"commands_file"`
	Lines        [][]byte         `yaml:"-" json:"-"`
	// Saving is the share of their bytes that compression takes off.
	Saving float64 `yaml:"-"`
}

// Size is one payload size and its share of the commands.
type Size struct {
	Bytes int     `yaml:"bytes"`
	Share float64 `yaml:"share"`
}

// Rate is one step or ramp of the load.
type Rate struct {
	At   time.Duration `yaml:"at"`
	PerS float64       `yaml:"per_s"`
	Ramp time.Duration `yaml:"ramp"`
	// Random replaces each command of this step by as many random bytes.
	Random bool `yaml:"random"`
}

// RateAt returns the commands a second at t, which is negative in the warm-up.
// A step that cuts a ramp short starts from wherever the ramp had got to.
func (l Load) RateAt(t time.Duration) float64 {
	rate := l.Rate[0].PerS
	for i, step := range l.Rate {
		if step.At > t {
			break
		}
		until := t
		if i+1 < len(l.Rate) {
			until = min(t, l.Rate[i+1].At)
		}
		if run := until - step.At; run < step.Ramp {
			rate += (step.PerS - rate) * float64(run) / float64(step.Ramp)
		} else {
			rate = step.PerS
		}
	}
	return rate
}

// Popularity returns the weight of the client or the key of a rank, counted from 0.
func (l Load) Popularity(rank int) float64 { return math.Pow(float64(rank+1), -l.Skew) }

// PeakRate returns the highest rate that the load names.
func (l Load) PeakRate() float64 {
	peak := 0.0
	for _, step := range l.Rate {
		peak = max(peak, step.PerS)
	}
	return peak
}

// MeanBytes returns the size of the average payload.
func (l Load) MeanBytes() float64 {
	var bytes, shares float64
	for _, s := range l.Sizes {
		bytes += float64(s.Bytes) * s.Share
		shares += s.Share
	}
	return bytes / shares
}

// Targets lists the targets in the file's order.
type Targets []Target

// Target is an upper bound on a field of result.json.
type Target struct {
	// Field is a path such as "end_to_end_ms.p99".
	Field string
	Bound float64
}

// Retain is the retention that every core is given. A zero field sets no limit.
type Retain struct {
	MiB int64         `yaml:"mib"`
	Age time.Duration `yaml:"age"`
}

// Snapshots says what the first receiver's application publishes.
type Snapshots struct {
	MiB int64 `yaml:"mib"`
	// Every is the pause before each, and Times how many there are; 0 is no limit.
	Every time.Duration `yaml:"every"`
	Times int           `yaml:"times"`
	// Trim has each followed by a trim of all that it includes.
	Trim bool `yaml:"trim"`
}

// Bytes returns the size of a snapshot, which is 0 in a scenario without any.
func (s Snapshots) Bytes() int64 { return s.MiB << 20 }
