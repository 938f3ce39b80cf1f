package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Wide returns the text of a feasible scenario, and its options, drawn from a seed.
// Where Chaos tries what is odd and Ordeal what is heavy, this tries every shape of
// fleet: wide regions, thin and long links, regions without cores, shared lines,
// weak majorities, throttled and short hosts, any size of command, and cold starts.
// It draws until Feasible accepts, so any late block is the protocol's fault.
func Wide(seed int64) (string, Options) {
	d := &draw{Rand: rand.New(rand.NewPCG(uint64(seed), 4)), name: "wide", receivers: 150}
	return d.feasible(seed, d.drawLines)
}

func (d *draw) feasible(seed int64, drawLines func() Options) (string, Options) {
	for {
		// The load and the distances stay for a while, or the easy ones would crowd out the rest.
		d.drawLoad()
		d.reach = d.among(60, 150, 150, 300, 600)
		for range 40 {
			text, options := d.scenario(seed, drawLines)
			s, err := scenario.Parse([]byte(text))
			if err != nil {
				panic(fmt.Sprintf("a draw does not parse: %v\n%s", err, text))
			}
			if Feasible(s, options) == nil {
				return text, options
			}
		}
	}
}

// draw writes a random scenario.
type draw struct {
	*rand.Rand
	name string
	// receivers is about the most that a fleet with a thin stream has.
	receivers float64
	text      strings.Builder
	// sizes is the load's entry of that name, and mbit the stream at perSecond.
	sizes           string
	perSecond, mbit float64
	// reach is the longest round trip between regions, in milliseconds.
	reach   int
	regions []string
}

func (d *draw) printf(format string, args ...any) { fmt.Fprintf(&d.text, format, args...) }
func (d *draw) chance(p float64) bool             { return d.Float64() < p }
func (d *draw) oneOf(choices ...string) string    { return choices[d.IntN(len(choices))] }
func (d *draw) among(choices ...int) int          { return choices[d.IntN(len(choices))] }

// between draws evenly on a logarithmic scale.
func (d *draw) between(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

// streams draws a cap, given in copies of the stream.
func (d *draw) streams(low, high float64) string {
	return fmt.Sprintf("%.3f0", d.between(low, high)*d.mbit) // with three decimals, the point might part thousands
}

func (d *draw) drawLoad() {
	small, large, largeShare := d.among(0, 100, 1024, 1024, 1024, 8192), d.among(64<<10, 1<<20, 1<<20), 0.0
	d.perSecond = math.Round(min(d.between(300, 40000), 20e6/float64(small+1)))
	if small == 1024 && d.chance(0.15) {
		d.perSecond = 40000
	}
	d.sizes = fmt.Sprintf("{bytes: %d, share: 1}", small)
	if d.chance(0.3) {
		largeShare = d.between(0.2, 8) / d.perSecond
		d.sizes += fmt.Sprintf(", {bytes: %d, share: %.8f}", large, largeShare)
	}
	load := scenario.Load{Sizes: []scenario.Size{{Bytes: small, Share: 1}, {Bytes: large, Share: largeShare}}}
	// Below a megabit a line's size is about the protocol's own messages, which no capacity tells.
	d.mbit = max(arrivals{load: &load, blockBytes: usualBlockBytes}.streamRate(d.perSecond)*8/1e6, 1)
}

func (d *draw) scenario(seed int64, drawLines func() Options) (string, Options) {
	d.text.Reset()
	warmup, rate := 4*time.Second, fmt.Sprintf("{at: 0s, per_s: %.0f}", d.perSecond)
	switch d.IntN(4) {
	case 0: // A cold start at peak leaves only the time to connect.
		warmup = 0
	case 1:
		rate = fmt.Sprintf("{at: 0s, per_s: %.0f}, {at: 1s, per_s: %.0f, ramp: %s}", d.perSecond/10, d.perSecond, d.oneOf("0s", "3s"))
	}
	warmup += 4 * time.Duration(max(d.reach-150, 0)) * time.Millisecond
	d.printf("name: %s-%d\nseed: %d\nwarmup: %v\nduration: 14s\n", d.name, seed, seed, warmup)
	homes := d.drawRegions()
	d.drawLinks()
	options := drawLines()
	d.printf("load:\n  clients: 12\n  regions: [%s]\n  sizes: [%s]\n  rate: [%s]\nevents:\n", strings.Join(homes, ", "), d.sizes, rate)
	if d.chance(0.3) {
		of := d.between(20, 400)
		d.printf("  - {at: 0s, do: throttle, who: {role: receiver, share: %.2f}, stopped: %.0fms, of: %.0fms}\n", d.between(0.05, 0.4), of*d.between(0.2, 0.8), of)
	}
	for range d.IntN(4) {
		d.drawFault()
	}
	return d.text.String(), options
}

// drawRegions returns those that have cores.
func (d *draw) drawRegions() (homes []string) {
	layouts := [][]int{{3}, {3, 0}, {3, 0}, {4, 3}, {3, 2, 2}, {3, 2, 2}, {4, 3, 0}, {3, 0, 0}, {2, 2, 1, 0}, {3, 2, 2, 0, 0}}
	cores := layouts[d.IntN(len(layouts))]
	d.regions = []string{"a", "b", "c", "d", "e"}[:len(cores)]
	// The simulator's time goes by the blocks that are delivered.
	most := d.receivers / max(d.mbit/64, 1) / float64(len(cores))
	d.printf("regions:\n")
	for i, region := range d.regions {
		d.printf("  %s: {cores: %d, receivers: %.0f}\n", region, cores[i], d.between(2, max(most*1.5, 8)))
		if cores[i] > 0 {
			homes = append(homes, region)
		}
	}
	return homes
}

func (d *draw) drawLinks() {
	d.printf("links:\n")
	for i, a := range d.regions {
		inside := d.between(1, 60)
		d.printf("  - {between: [%s, %[1]s], rtt: %.1fms, jitter: %.1fms}\n", a, inside, inside*d.Float64()/4)
		for _, b := range d.regions[:i] {
			rtt := d.between(float64(d.reach)/6, float64(d.reach))
			if d.reach > 150 && b == "a" && i == len(d.regions)-1 {
				rtt = float64(d.reach) * d.between(0.8, 1)
			}
			d.printf("  - {between: [%s, %s], rtt: %.0fms, jitter: %dms, loss_percent: %s, mbit: %s}\n",
				b, a, rtt, d.among(0, 2, 4, 10), d.oneOf("0", "0", "0.01", "0.05"), d.streams(1.5, 20))
		}
	}
}

func (d *draw) drawLines() (options Options) {
	d.printf("nodes:\n  - {who: {role: core}, up_mbit: %s, down_mbit: %[1]s}\n", d.streams(3, 60))
	d.printf("  - {who: {role: receiver}, up_mbit: %s, down_mbit: %s}\n", d.streams(1.3, 20), d.streams(1.3, 20))
	if d.chance(0.6) {
		d.printf("  - {who: {role: receiver, share: %s}, up_mbit: %s}\n", d.oneOf("0.2", "0.4", "0.6", "0.75"), d.streams(0.1, 0.6))
	}
	for range d.IntN(3) { // These blur the line between near and far.
		d.printf("  - {who: {role: receiver, share: %.2f}, delay: %.1fms}\n", d.between(0.05, 0.5), d.between(1, 15))
	}
	nodes := 1
	if d.chance(0.35) {
		nodes = d.among(2, 4, 4, 8)
		each := float64(nodes)
		d.printf("shared_lines:\n  - {who: {role: receiver}, nodes: %d, up_mbit: %s, down_mbit: %s}\n", nodes, d.streams(1.3*each, 5*each), d.streams(1.3*each, 4*each))
		if d.chance(0.5) {
			d.printf("  - {who: {role: receiver, share: 0.2}, nodes: %d, up_mbit: %s, down_mbit: %s}\n", nodes, d.streams(0.2*each, each), d.streams(1.3*each, 2*each))
		}
	}
	if d.chance(0.3) {
		// One copy in and one out take about this much of a processor.
		relay := 0.01 + d.mbit*1e6/8/1024*(takeCostPerKiB+sendCostPerKiB).Seconds()*1.3
		options.HostProcessors = math.Round(1000*float64(nodes)*relay*d.between(1.3, 5)) / 1000
	}
	options.StayDead = true
	options.Noise = time.Duration(d.among(0, 0, 500, 2000)) * time.Microsecond
	return options
}

func (d *draw) drawFault() {
	region := d.oneOf(d.regions...)
	some := fmt.Sprintf("who: {role: receiver, share: %.2f, pick: %s}", d.between(0.03, 0.3), d.oneOf("random", "busiest", "busiest"))
	stop := d.oneOf("kill, silent: true", "kill, silent: true", "kill", "pause")
	faults := []string{
		stop + ", " + some,
		stop + ", " + some,
		stop + ", who: {role: leader}",
		stop + ", who: {role: " + d.oneOf("core", "receiver") + ", region: " + region + "}",
		"partition, who: {role: any, region: " + region + "}",
		"node, " + some + ", " + d.oneOf("up_mbit: "+d.streams(0.1, 1), "down_mbit: "+d.streams(1.3, 2), "delay: 30ms"),
		"throttle, " + some + ", stopped: 60ms, of: 100ms",
		fmt.Sprintf("join, region: %s, count: %d", region, d.among(1, 4)),
	}
	if region != "a" {
		faults = append(faults, "link, between: [a, "+region+"], "+d.oneOf("mbit: "+d.streams(0.5, 3), fmt.Sprintf("rtt: %dms", d.reach)))
	}
	d.printf("  - {at: %dms, for: %s, do: %s}\n", 1000+d.IntN(6000), d.oneOf("800ms", "3s", "1h"), d.oneOf(faults...))
}
