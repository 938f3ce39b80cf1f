package check

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Endless is how a wait that never ended is written, in any unit.
const Endless = 1e9

// Result is result.json. docs/lab.md defines each field.
type Result struct {
	Scenario           string      `json:"scenario"`
	Control            bool        `json:"control,omitempty"`
	Processes          int         `json:"processes"`
	Offered            int         `json:"offered"`
	Committed          int         `json:"committed"`
	Refused            int         `json:"refused"`
	Unknown            int         `json:"unknown"`
	CommittedPerS      float64     `json:"committed_per_s"`
	CommitMs           Waits       `json:"commit_ms"`
	EndToEndMs         Waits       `json:"end_to_end_ms"`
	FaultP99Ms         float64     `json:"fault_p99_ms"`
	WorstReceiverP99Ms float64     `json:"worst_receiver_p99_ms"`
	DeliveryMs         Waits       `json:"delivery_ms"`
	ReachMs            Reach       `json:"reach_ms"`
	FloorMs            Floor       `json:"floor_ms"`
	Stages             Stages      `json:"stages"`
	LatePairs          uint64      `json:"late_pairs"`
	WarmupLatePairs    uint64      `json:"warmup_late_pairs"`
	MaxCommitGapMs     float64     `json:"max_commit_gap_ms"`
	LeaderChanges      uint64      `json:"leader_changes"`
	CatchUpS           float64     `json:"catch_up_s"`
	Copies             float64     `json:"copies"`
	WireRatio          float64     `json:"wire_ratio"`
	CrossRegionCopies  float64     `json:"cross_region_copies"`
	Depth              int         `json:"depth"`
	PeakPullsPerNodeS  uint64      `json:"peak_pulls_per_node_s"`
	PeakSwitchShare    float64     `json:"peak_switch_share"`
	SwitchesPerNodeMin float64     `json:"switches_per_node_min"`
	ReceiverRSSMiB     Memory      `json:"receiver_rss_mib"`
	CoreRSSMiB         Memory      `json:"core_rss_mib"`
	CPUSPerGB          float64     `json:"cpu_s_per_gb"`
	HostCPUShare       float64     `json:"host_cpu_share"`
	Witness            Witness     `json:"witness"`
	Snapshots          *Snapshots  `json:"snapshots,omitempty"`
	Violations         []Violation `json:"violations"`
	Targets            []Verdict   `json:"targets"`
	Detail             Detail      `json:"detail"`
}

// Waits sums up a distribution. Its quantiles are at most 1% too high.
type Waits struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Floor is the least that the link delays allow.
type Floor struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// Memory sums up the nodes' peaks.
type Memory struct {
	P50 float64 `json:"p50"`
	Max float64 `json:"max"`
}

// Violation is one way in which a promise was broken.
type Violation struct {
	// Promise is 1 to 5, or 0 for a failure that the runner saw.
	Promise int    `json:"promise"`
	Rule    string `json:"rule"`
	// Evidence is the first case, of Count.
	Evidence string `json:"evidence"`
	Count    uint64 `json:"count"`
}

// Verdict is a target and how the run did.
type Verdict struct {
	Field string  `json:"field"`
	Bound float64 `json:"bound"`
	Value float64 `json:"value"`
	Met   bool    `json:"met"`
}

// Detail tells where the figures come from.
type Detail struct {
	TimedCommands uint64 `json:"timed_commands"`
	OwedPairs     uint64 `json:"owed_pairs"`
	// MinorityCommands were due while their client could reach only a minority.
	MinorityCommands uint64 `json:"minority_commands"`
	// SyncChecks counts the commands that were followed to the cores' disks.
	SyncChecks  int     `json:"sync_checks"`
	CheckerCPUS float64 `json:"checker_cpu_s"`
	// HostCPUWaitShare is the highest Host.CPUWait.
	HostCPUWaitShare float64 `json:"host_cpu_wait_share"`
	// HostStolenShare is the highest Load.StolenShare.
	HostStolenShare float64 `json:"host_stolen_share"`
	// SyncMs is how long the cores' syncs of marked commands took.
	SyncMs Waits `json:"sync_ms"`
	// CoreCPU is how many processors the average core kept busy.
	CoreCPU float64 `json:"core_cpu"`
	Hosts   int     `json:"hosts"`
	// ClockDoubtMs bounds the error of any host's clock.
	ClockDoubtMs float64  `json:"clock_doubt_ms"`
	Regions      []Region `json:"regions"`
	// Slowest are the receivers with the highest p99.
	Slowest []Receiver `json:"slowest_receivers"`
	// FirstLate are the receivers that went late first, in the warm-up too.
	FirstLate []Late  `json:"first_late"`
	Faults    []Fault `json:"faults"`
	// StepS is the length of each point of Series.
	StepS  float64 `json:"step_s"`
	Series []Point `json:"series"`
	// Course has steps of the same length, and includes the warm-up.
	Course   []Stage   `json:"course"`
	Machines []Machine `json:"machines"`

	Tuned []Tuned `json:"-"`
	// Trees come in pairs: before and after.
	Trees []Trees `json:"-"`
}

// Region has the waits of one region's clients and receivers.
type Region struct {
	Name       string `json:"name"`
	CommitMs   Waits  `json:"commit_ms"`
	EndToEndMs Waits  `json:"end_to_end_ms"`
	DeliveryMs Waits  `json:"delivery_ms"`
}

// Receiver has the waits of one receiver.
type Receiver struct {
	Name       string  `json:"name"`
	Region     string  `json:"region"`
	EndToEndMs Waits   `json:"end_to_end_ms"`
	CatchUpS   float64 `json:"catch_up_s"`
}

// Fault is one firing of an event.
type Fault struct {
	AtS    float64         `json:"at_s"`
	UntilS float64         `json:"until_s"`
	Do     scenario.Action `json:"do"`
	Who    string          `json:"who"`
	// The waits are of the commands due in the following second.
	CommitMs   Waits `json:"commit_ms"`
	EndToEndMs Waits `json:"end_to_end_ms"`
}

// Point is one step of time. Its waits are of the commands due in it.
type Point struct {
	AtS           float64 `json:"at_s"`
	OfferedPerS   float64 `json:"offered_per_s"`
	CommittedPerS float64 `json:"committed_per_s"`
	CommitMs      Waits   `json:"commit_ms"`
	DeliveryMs    Waits   `json:"delivery_ms"`
	EndToEndMs    Waits   `json:"end_to_end_ms"`
	CommitGapMs   float64 `json:"commit_gap_ms"`
	Copies        float64 `json:"copies"`
	WireRatio     float64 `json:"wire_ratio"`
	Pulls         uint64  `json:"pulls"`
	Switches      uint64  `json:"switches"`
	LeaderChanges uint64  `json:"leader_changes"`
	HostCPUShare  float64 `json:"host_cpu_share"`
}

// Tuned is one tuned value over time, across the nodes of one kind.
type Tuned struct {
	Kind   scenario.Kind
	Name   string
	Points []Spread
}

// Spread is the 10th, 50th and 90th percentile over the nodes at one time.
type Spread struct {
	AtS, Low, Median, High float64
}

// Trees is who pushed to whom at one moment.
type Trees struct {
	AtS   float64
	Title string
	// Nodes are those that were running.
	Nodes []TreeNode
}

// TreeNode is one node of Trees.
type TreeNode struct {
	scenario.Member
	Leading bool
	// Parents gives the name of the neighbor that pushes each lane.
	Parents map[int]string
}

// CheckTargets reports a target that names no number of a Result.
func CheckTargets(s *scenario.Scenario) error {
	return (&Result{Snapshots: newSnapshots(s)}).judge(s.Targets)
}

func (r *Result) judge(targets scenario.Targets) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var all any
	if err := json.Unmarshal(data, &all); err != nil {
		return err
	}
	r.Targets = []Verdict{}
	for _, t := range targets {
		field := all
		for key := range strings.SplitSeq(t.Field, ".") {
			object, _ := field.(map[string]any)
			field = object[key]
		}
		value, ok := field.(float64)
		if !ok {
			return fmt.Errorf("target %q is not a number in result.json, such as end_to_end_ms.p99", t.Field)
		}
		r.Targets = append(r.Targets, Verdict{t.Field, t.Bound, value, value <= t.Bound})
	}
	return nil
}

// endless is the time of what never happened. Sums of a few do not overflow.
const endless time.Duration = 1 << 60

// inUnits converts a wait for the result.
func inUnits(d, unit time.Duration) float64 {
	if d >= endless/2 {
		return Endless
	}
	return ratio(float64(d), float64(unit))
}

// ratio divides, to four decimals. Nothing over nothing is 0.
func ratio[T uint64 | int | float64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(float64(a)/float64(b)*1e4) / 1e4
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.4f s", d.Seconds()) }
