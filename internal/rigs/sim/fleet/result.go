package fleet

import (
	"cmp"
	"fmt"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/lab/depth"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

const (
	sampleEvery      = 100 * time.Millisecond
	samplesPerSecond = int(time.Second / sampleEvery)
	maxViolations    = 3
)

// Waits are quantiles in milliseconds.
type Waits struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Result has the dissemination fields of the lab's result.json, and a few more.
type Result struct {
	Scenario  string `json:"scenario"`
	Receivers int    `json:"receivers"`
	// EndToEnd counts from when a command was due. Agreement's part of it has the links'
	// delays, the policy's waits, and the queues between the leader and a majority.
	EndToEnd Waits `json:"end_to_end_ms"`
	// LargeWait is how long large commands were held before their commit, under Options.LargeApart. EndToEnd leaves that out.
	LargeWait Waits `json:"large_wait_ms,omitzero"`
	// Delivery counts from when the first core learns of a decision, and so do
	// the two below.
	Delivery           Waits   `json:"delivery_ms"`
	FaultP99           float64 `json:"fault_delivery_p99_ms"`
	WorstReceiverP99   float64 `json:"worst_receiver_delivery_p99_ms"`
	LatePairs          uint64  `json:"late_pairs"`
	CatchUpSeconds     float64 `json:"catch_up_s"`
	Copies             float64 `json:"copies"`
	WireRatio          float64 `json:"wire_ratio"`
	CrossRegionCopies  float64 `json:"cross_region_copies"`
	PeakPullsPerNode   uint64  `json:"peak_pulls_per_node_s"`
	PeakSwitchShare    float64 `json:"peak_switch_share"`
	SwitchesPerNodeMin float64 `json:"switches_per_node_min"`
	// Depth is the longest chain of pushers from a core, in the median second.
	Depth int `json:"depth"`
	// AgreementWaitP99 is how long the cores' own traffic and work wait in the
	// longest queue on their way.
	AgreementWaitP99 float64 `json:"agreement_wait_p99_ms"`
	// CoreLag is the most that a core which had been on time fell behind the commits.
	CoreLag float64 `json:"core_lag_ms"`
	// CoreCopies is the most that one core sent, in copies of the stream.
	CoreCopies      float64 `json:"core_copies"`
	MessagesPerNode float64 `json:"messages_per_node_s"`
	DialsPerNode    float64 `json:"dials_per_node"`
	BlocksPerSecond float64 `json:"blocks_per_s"`
	// CPUPerGB is the receivers' processor seconds for each GB that they delivered.
	CPUPerGB    float64  `json:"cpu_s_per_gb"`
	MostHeldMiB float64  `json:"most_held_mib"`
	Violations  []string `json:"violations"`
	Loads       Loads    `json:"loads,omitzero"`
	// Why explains the first late block, under Options.Why.
	Why *Why `json:"why,omitempty"`
}

// tally is what a run has counted so far.
type tally struct {
	waits, secondWaits       *hdr.Histogram
	agreementWaits, endToEnd *hdr.Histogram
	depths                   []int // of each second
	faults                   []fault
	loads                    Loads
	firstWhy                 *Why
	violations               []string

	streamBytes, deliveredBytes, savedBytes, blockBytes, wireBytes, crossedBytes uint64
	latePairs, messages, dials, switches, peakPulls                              uint64
	mostHeld, peakSwitchers, samples                                             int
	coreBytes, timedBlocks                                                       uint64
	began                                                                        reading
	cpuPerGB                                                                     float64
	longestCatchUp, coreLag                                                      time.Duration
}

type fault struct {
	at    time.Duration
	waits *hdr.Histogram
}

// usage is what is counted for one node.
type usage struct {
	waits *hdr.Histogram
	// sent counts its bytes; sentBefore holds the count at the last few seconds.
	sent, sentAtStart uint64
	sentBefore        [3]uint64
	seen              gossip.Counters
	pulls             uint64
	feeds             []depth.Feed
}

func (u *usage) sentLately() uint64 { return u.sent - u.sentBefore[0] }

func newTally() tally {
	return tally{waits: newHistogram(3), endToEnd: newHistogram(2), secondWaits: newHistogram(2), agreementWaits: newHistogram(2)}
}

func newHistogram(digits int) *hdr.Histogram { return hdr.New(1, time.Hour.Microseconds(), digits) }

func quantile(h *hdr.Histogram, percent float64) float64 {
	return float64(h.ValueAtQuantile(percent)) / 1000
}

func waitsOf(h *hdr.Histogram) Waits {
	return Waits{quantile(h, 50), quantile(h, 99), quantile(h, 99.9), quantile(h, 100)}
}

func (f *fleet) violate(format string, args ...any) {
	if len(f.violations) < maxViolations {
		f.violations = append(f.violations, fmt.Sprintf("at %v: ", f.Now()-f.start)+fmt.Sprintf(format, args...))
	}
}

// timing reports whether the warm-up is over.
func (f *fleet) timing() bool { return f.Now() >= f.start }

func (f *fleet) count(from, to *node, fr frame) {
	if f.options.Why && fr.piece != nil {
		to.noteArrival(fr.piece)
	}
	if !f.timing() || to.Kind != scenario.Receiver || to.vice != "" {
		return
	}
	f.wireBytes += uint64(fr.bytes)
	if from.Region != to.Region {
		f.crossedBytes += uint64(fr.bytes)
	}
	if fr.piece != nil {
		f.blockBytes += uint64(fr.piece.Size)
		f.countChunk(from, fr.piece)
	} else if f.Now() < f.stop {
		f.messages++
	}
}

func (f *fleet) delivered(n *node, block *decided) {
	wait := f.Now() - block.at
	if n.catchingUp && !n.excused && (wait < liveWithin || f.Now() > f.stop && n.index == f.nextIndex) {
		f.longestCatchUp = max(f.longestCatchUp, f.Now()-n.returnedAt)
		n.catchingUp, n.graceUntil = false, min(n.graceUntil, f.Now())
	}
	if f.timing() && n.vice == "" {
		f.deliveredBytes += uint64(block.Size)
		f.savedBytes += uint64(block.saved)
	}
	if n.excused || block.at < n.graceUntil {
		return
	}
	record := func(h *hdr.Histogram) { _ = h.RecordValues(wait.Microseconds(), int64(block.Count)) } // no run lasts an hour
	if record(f.secondWaits); block.at < f.start {
		return
	}
	record(f.waits)
	_ = f.endToEnd.RecordValues((wait + block.beforeCommit(block.Number+uint64(n.ID))).Microseconds(), int64(block.Count))
	record(n.waits)
	for i := len(f.faults) - 1; i >= 0 && block.at < f.faults[i].at+time.Second; i-- {
		if block.at >= f.faults[i].at {
			record(f.faults[i].waits)
		}
	}
	f.judge(n, block)
}

// judge counts an owed block if it is late by now.
func (f *fleet) judge(n *node, block *decided) {
	wait := f.Now() - block.at
	if wait <= stream.DeliveryDeadline || block.at < max(n.graceUntil, f.start) {
		return
	}
	f.latePairs += block.Count
	if forgiven := f.forgivenFrom <= block.at && block.at <= f.forgivenUntil; !forgiven && block.at >= f.start+f.options.LateUntil {
		f.violate("%s got block %d after %v%s", n.Name, block.Number, wait, f.explain(n))
	}
}

// explain returns a clause on why a receiver is late, if that is known and wanted.
func (f *fleet) explain(n *node) string {
	if len(f.violations) == maxViolations {
		return ""
	}
	why, known := n.why()
	if !known {
		return ""
	}
	f.firstWhy = cmp.Or(f.firstWhy, &why)
	return ": " + why.String()
}

// sample reads every node's counters.
func (f *fleet) sample() {
	f.at(f.Now()+sampleEvery, f.sample)
	if f.samples++; f.options.Why {
		f.inquire()
	}
	second, counted := f.samples%samplesPerSecond == 1, f.timing() && f.Now() <= f.stop
	switchers := 0
	for _, n := range f.nodes {
		if n.life != nil {
			now := n.life.Counters()
			if n.pulls += now.PullsTaken - n.seen.PullsTaken; now.Switches > n.seen.Switches && counted && n.vice == "" {
				f.switches += now.Switches - n.seen.Switches
				switchers++
			}
			n.seen = now
		}
		if f.options.FailFast && n.Kind == scenario.Receiver && !n.excused && n.number > 0 && n.number < uint64(len(f.blocks)) {
			f.judge(n, &f.blocks[n.number]) // without waiting for it to arrive
		}
		if counted {
			f.peakPulls = max(f.peakPulls, n.pulls)
		}
		if second {
			n.pulls, n.sentBefore = 0, [3]uint64{n.sentBefore[1], n.sentBefore[2], n.sent}
		}
	}
	f.peakSwitchers = max(f.peakSwitchers, switchers)
	if !second {
		return
	}
	trees := f.shape()
	if counted {
		f.depths = append(f.depths, trees.depth)
	}
	if f.options.Trace != nil {
		f.trace(trees)
	}
}

func (f *fleet) trace(trees shape) {
	var sum gossip.Counters
	links, laggards, behind := 0, 0, uint64(0)
	perPromise := uint64(f.scenario.Load.RateAt(f.Now()-f.start) * stream.DeliveryDeadline.Seconds())
	for _, n := range f.nodes[len(f.cores):] {
		sum.Switches, sum.PullsSent = sum.Switches+n.seen.Switches, sum.PullsSent+n.seen.PullsSent
		if n.life != nil && n.vice == "" {
			links, behind = links+len(n.life.ends), max(behind, f.nextIndex-n.index)
			if f.nextIndex-n.index > perPromise {
				laggards++
			}
		}
	}
	h := f.secondWaits
	f.options.Trace(fmt.Sprintf("%3.0f s: p50 %4.0f p99 %4.0f max %4.0f ms; depth %4.1f to %2d, %3d far feeds, %3d unfed; fullest link %3.0f MB/s; "+
		"%4.1f links a node; %3d laggards, up to %6d commands; so far %d switches, %d pulls",
		(f.Now() - f.start).Seconds(), quantile(h, 50), quantile(h, 99), quantile(h, 100), trees.meanDepth, trees.depth, trees.far, trees.unfed,
		float64(f.fullestLink())/1e6, float64(links)/float64(len(f.nodes)-len(f.cores)), laggards, behind, sum.Switches, sum.PullsSent))
	h.Reset()
}

// fullestLink returns the most bytes that went from one region to another since
// it was last called.
func (f *fleet) fullestLink() (most int) {
	for from := range f.links {
		for to := range f.links {
			if l := &f.links[from][to]; from != to {
				most, l.carried = max(most, l.carried), 0
			}
		}
	}
	return most
}

// begin and finish run at the two ends of the scenario's duration.
func (f *fleet) begin() {
	f.began = f.reading()
	for _, n := range f.nodes {
		n.oldIndex, n.sentAtStart = n.index, n.sent
		if f.options.SecondApplication && n.Kind == scenario.Receiver && n.life != nil {
			n.input(n.life, func() { n.loadSnapshot(false) })
		}
	}
}

func (f *fleet) finish() {
	_, work := f.reading().since(f.began)
	f.cpuPerGB = work * 1e9
	for _, c := range f.cores {
		f.coreBytes = max(f.coreBytes, c.sent-c.sentAtStart)
	}
}

func (f *fleet) result() *Result {
	receivers := len(f.nodes) - len(f.cores)
	ratio := func(a, b uint64) float64 { return float64(a) / float64(max(b, 1)) }
	each := func(count uint64) float64 { return ratio(count, uint64(receivers)) }
	r := &Result{
		Scenario: f.scenario.Name, Receivers: receivers,
		EndToEnd: waitsOf(f.endToEnd), Delivery: waitsOf(f.waits), LargeWait: waitsOf(f.gates.waits),
		BlocksPerSecond: float64(f.timedBlocks) / f.scenario.Duration.Seconds(), CPUPerGB: f.cpuPerGB,
		LatePairs: f.latePairs, CatchUpSeconds: f.longestCatchUp.Seconds(),
		Copies: ratio(f.blockBytes, f.deliveredBytes), WireRatio: ratio(f.wireBytes, f.deliveredBytes+f.savedBytes),
		CrossRegionCopies: ratio(f.crossedBytes, f.streamBytes), CoreCopies: ratio(f.coreBytes, f.streamBytes),
		PeakPullsPerNode: f.peakPulls, PeakSwitchShare: each(uint64(f.peakSwitchers)),
		SwitchesPerNodeMin: each(f.switches) / f.scenario.Duration.Minutes(),
		MessagesPerNode:    each(f.messages) / f.scenario.Duration.Seconds(), DialsPerNode: each(f.dials),
		Depth: depth.Median(f.depths), AgreementWaitP99: quantile(f.agreementWaits, 99),
		CoreLag:     float64(f.coreLag.Milliseconds()),
		MostHeldMiB: float64(f.mostHeld) / (1 << 20), Violations: f.violations, Why: f.firstWhy, Loads: f.loads,
	}
	for _, fault := range f.faults {
		r.FaultP99 = max(r.FaultP99, quantile(fault.waits, 99))
	}
	for _, n := range f.nodes {
		r.WorstReceiverP99 = max(r.WorstReceiverP99, quantile(n.waits, 99))
	}
	return r
}

// String gives the result on one line.
func (r *Result) String() string {
	return fmt.Sprintf("%s, %d receivers: end to end p50 %.0f p99 %.0f; delivery p50 %.1f p99 %.1f p999 %.0f max %.0f fault %.0f ms, %d late, catch-up %.1f s, copies %.3f wire %.3f cross %.2f, "+
		"pulls %d, switches %.1f share %.2f, depth %d, core %.1f, agreement waits %.0f ms, cores lag %.0f ms, messages %.0f, dials %.0f, blocks %.0f, CPU-s/GB %.1f %v",
		r.Scenario, r.Receivers, r.EndToEnd.P50, r.EndToEnd.P99, r.Delivery.P50, r.Delivery.P99, r.Delivery.P999, r.Delivery.Max, r.FaultP99, r.LatePairs, r.CatchUpSeconds,
		r.Copies, r.WireRatio, r.CrossRegionCopies, r.PeakPullsPerNode, r.SwitchesPerNodeMin, r.PeakSwitchShare,
		r.Depth, r.CoreCopies, r.AgreementWaitP99, r.CoreLag, r.MessagesPerNode, r.DialsPerNode, r.BlocksPerSecond, r.CPUPerGB, r.Violations)
}
