package check

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
	"tidewater.example/tidewater/scenarios"
)

func TestAFaultlessRunOnTwoClocks(t *testing.T) {
	p := newPlay(t, "targets: {end_to_end_ms.p99: 31, commit_ms.max: 19}")
	p.skew = -3 * time.Second
	p.outage(-900*ms, -100*ms) // the warm-up is in no timing
	r := p.breaks()
	if r.Processes != 9 || r.Offered != 3100 || r.Committed != 3100 || r.Detail.OwedPairs != 6000 || r.Detail.SyncChecks != 98 {
		t.Errorf("got %+v", r)
	}
	if r.CommitMs != (Waits{20, 20, 20, 20}) || r.DeliveryMs != (Waits{10, 10, 10, 10}) || r.EndToEndMs != (Waits{30, 30, 30, 30}) {
		t.Errorf("got the waits %v, %v and %v", r.CommitMs, r.DeliveryMs, r.EndToEndMs)
	}
	p.expect("committed_per_s", r.CommittedPerS, 100)
	p.expect("max_commit_gap_ms", r.MaxCommitGapMs, 10)
	p.expect("host_cpu_share", r.HostCPUShare, 0.3)
	p.expect("host_stolen_share", r.Detail.HostStolenShare, 0.1)
	p.expect("sync_ms", r.Detail.SyncMs.Max, 3)
	if len(r.Targets) != 2 || !r.Targets[0].Met || r.Targets[1].Met {
		t.Errorf("got the targets %+v", r.Targets)
	}
}

func TestAClockThatDriftsIsCorrected(t *testing.T) {
	p := newPlay(t, "")
	p.skew, p.drift = time.Second, 10*ms
	if got := p.breaks().Detail.Regions[1].EndToEndMs; got.P50 < 30 || got.Max > 30.2 {
		t.Errorf("the waits in the west are %+v, want 30 ms", got)
	}
}

func TestTheCourseShowsWhoLagsAndWhoIsFed(t *testing.T) {
	p := newPlay(t, "")
	p.status = func(id scenario.ID, at time.Duration) *v1.NodeStatus {
		s := &v1.NodeStatus{LastIndex: uint64(p.at(at))}
		switch {
		case id == eastReceiver && at < 20*time.Second:
			s.Neighbors = []*v1.Neighbor{{Name: "core-1", LanesIn: []uint32{0, 1}}}
		case id == westReceiver:
			s.Neighbors = []*v1.Neighbor{{Name: "receiver-1", LanesIn: []uint32{0}}, {Name: "core-7", LanesIn: []uint32{1}}}
		}
		return s
	}
	p.samples[westReceiver] = func(at time.Duration) Sample {
		tenths := uint64((at + time.Second) / SamplePeriod)
		return Sample{Counters: &v1.Counters{PullsServed: 3 * tenths, Switches: tenths}, Traffic: shape.Traffic{Crossed: 1e5 * tenths}}
	}
	p.stall(westReceiver, 10*time.Second, 40*time.Second) // while its status follows the stream
	d := p.judge().Detail
	warm, late := d.Course[0], d.Course[26]
	if want := (RegionStage{Depth: 2, PullsPerS: 30, SwitchesPerS: 10, CrossedMbit: 8, MbitTo: []float64{0, 0}}); warm.AtS != -1 || !reflect.DeepEqual(warm.Regions[1], want) {
		t.Errorf("in the warm-up: got %+v, want %+v", warm, want)
	}
	p.expect("the link to the west", warm.Regions[0].MbitTo[1], 16)
	p.expect("the lag in the west", late.Regions[1].LagMaxMs, 15_510)
	if east, west := late.Regions[0], late.Regions[1]; east.WithoutPusher != 1 || west.WithoutPusher != 0 || west.Unfed != 1 || east.LagMaxMs > 10 {
		t.Errorf("got %+v", late)
	}
	if want := (Load{CPUShare: 0.3, StolenShare: 0.1, SentMBPerS: 2, OverdueMs: 2}); d.Machines[0].Load != want || warm.Busiest.SentMBPerS != 9 || d.Machines[1].NotReady == "" {
		t.Errorf("got %+v and %+v, want %+v", d.Machines, warm.Busiest, want)
	}
}

func TestWaitsCountFromWhenACommandWasDue(t *testing.T) {
	p := newPlay(t, "events: [{at: 10s, for: 800ms, do: pause, who: {role: leader}}]")
	p.outage(10*time.Second, 10800*ms)
	p.stall(westReceiver, 20*time.Second, 21500*ms)
	r := p.breaks()
	p.expect("max_commit_gap_ms", r.MaxCommitGapMs, 810)
	p.expect("commit_ms.max", r.CommitMs.Max, 820)
	p.expect("fault_p99_ms", r.FaultP99Ms, 800)
	p.expect("delivery_ms.max", r.DeliveryMs.Max, 1510)
	p.expect("end_to_end_ms.p99", r.EndToEndMs.P99, 1530-600)
	p.expect("worst_receiver_p99_ms", r.WorstReceiverP99Ms, 1530-300)
	p.expect("the tenth second's gap", r.Detail.Series[9].CommitGapMs, 810)
}

func TestAFirstDeliveryIsACommitToo(t *testing.T) {
	p := newPlay(t, "")
	for i := range p.commands {
		p.commands[i].answered += 3 * time.Second
	}
	p.stall(westReceiver, 10*time.Second, 12500*ms)
	p.breaks(ruleInTime)
}

func TestATimedRefusalIsAnEndlessWaitEverywhere(t *testing.T) {
	p := newPlay(t, "")
	p.commands = append(p.commands, sent{client: eastClient, due: 29999 * ms, answered: 30 * time.Second, outcome: Refused})
	if r := p.breaks(); r.Refused != 1 || r.CommitMs.Max != Endless || r.EndToEndMs.Max != Endless || r.DeliveryMs.Max != 10 || r.EndToEndMs.P99 > 31 {
		t.Errorf("got %+v", r)
	}
}

func TestRatiosLeaveOutTheWarmUp(t *testing.T) {
	p := newPlay(t, "")
	for _, id := range []scenario.ID{0, eastReceiver, westReceiver} {
		p.samples[id] = func(at time.Duration) Sample {
			warm := uint64(min(at+time.Second, time.Second)/SamplePeriod) * 1e6
			tenths := uint64(min(max(at, 0), p.scenario.Duration) / SamplePeriod) // 1,000 bytes are delivered in each
			return Sample{
				Counters: &v1.Counters{
					PayloadBytesDelivered: 1000 * tenths, PayloadBytesIn: warm + 1100*tenths,
					PullsServed: warm + 3*tenths, BallotsWon: warm + tenths/200, Switches: warm + (tenths+uint64(id))/100,
				},
				Traffic: shape.Traffic{Received: warm + 1200*tenths, Crossed: warm + 100*tenths},
				CPU:     time.Duration(warm + 4000*tenths),
				PeakRSS: uint64(id+1) << 20,
			}
		}
	}
	r := p.breaks()
	p.expect("copies", r.Copies, 1.1)
	p.expect("wire_ratio", r.WireRatio, 1.2)
	p.expect("cross_region_copies", r.CrossRegionCopies, 0.2)
	p.expect("peak_pulls_per_node_s", float64(r.PeakPullsPerNodeS), 30)
	p.expect("leader_changes", float64(r.LeaderChanges), 3)
	p.expect("peak_switch_share", r.PeakSwitchShare, 0.5)
	p.expect("switches_per_node_min", r.SwitchesPerNodeMin, 6)
	p.expect("cpu_s_per_gb", r.CPUSPerGB, 4)
	p.expect("receiver_rss_mib.max", r.ReceiverRSSMiB.Max, 9)
	p.expect("core_rss_mib.max", r.CoreRSSMiB.Max, 1)
}

func TestTreesAndTunedValuesAreKept(t *testing.T) {
	p := newPlay(t, "events: [{at: 10s, do: kill, who: {role: leader}}]")
	p.status = func(id scenario.ID, at time.Duration) *v1.NodeStatus {
		parent := map[bool]string{false: "core-1", true: "core-2"}[at > 10*time.Second]
		return &v1.NodeStatus{
			Readings:  []*v1.Reading{{Name: "wait_seconds", Value: float64(id)}},
			Neighbors: []*v1.Neighbor{{Name: "standby"}, {Name: parent, LanesIn: []uint32{0, 2}}},
		}
	}
	d := p.breaks().Detail
	if cores := d.Tuned[0]; cores.Kind != scenario.Core || cores.Points[3] != (Spread{AtS: 3, Low: 0, Median: 3, High: 6}) {
		t.Errorf("got %+v", cores)
	}
	before, after := d.Trees[2].Nodes, d.Trees[3].Nodes
	if len(before) != 9 || len(after) != 8 || before[8].Parents[2] != "core-1" || after[7].Parents[0] != "core-2" || len(after[7].Parents) != 2 {
		t.Errorf("got %+v and %+v", before, after)
	}
}

func TestTheFloorOfThePeakScenario(t *testing.T) {
	s := must(scenario.Parse(must(scenarios.Files.ReadFile("peak.yaml"))))
	c := &checker{scenario: s, members: s.Members(), records: new(records)}
	for _, m := range c.members[len(c.members)-s.Load.Clients:] {
		c.clients = append(c.clients, &client{Member: m, commands: make([]command, 1)})
	}
	// West to a leader in central, on to east, and back to a receiver in central.
	if got := c.floor().P99; got != 20+15+15 {
		t.Errorf("got %v", got)
	}
}

func TestAnUnknownTargetIsNamed(t *testing.T) {
	for _, field := range []string{"end_to_end_ms", "end_to_end_ms.p98", "violations"} {
		err := CheckTargets(&scenario.Scenario{Targets: scenario.Targets{{Field: field}}})
		if err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("%s: got %v", field, err)
		}
	}
}

func TestAQuantileIsNeverTooLow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		wait := time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "wait"))
		var h histogram
		h.add(wait, 1)
		h.add(endless, 1)
		if got := h.quantile(0.5); got < wait || got > wait+wait/100+time.Microsecond {
			t.Errorf("got %v", got)
		}
	})
}

func TestOnlyASyncOfTheSameFileIsEvidence(t *testing.T) {
	dir := t.TempDir()
	client, log := must(NewClientLog(dir, eastClient)), must(NewNodeLog(dir, 0))
	fs, payload := must(log.WatchDisk(vfs.OS{})), make([]byte, markBytes)
	client.Mark(payload)
	file, other := must(fs.Create(filepath.Join(dir, "a"))), must(fs.Create(filepath.Join(dir, "b")))
	after := func(err error) int {
		y := newSyncs()
		y.read(must(source{path: must(filepath.Glob(dir + "/*.disk"))[0], kind: diskFile}.open()), func(_, _ time.Duration) {})
		return must(len(y.first), err)
	}
	if after(file.WriteAt(0, []byte("header"), payload)) != 0 || after(other.Sync()) != 0 || after(file.Sync()) != 1 {
		t.Error("the command must count as synced after the last step, and only then")
	}
}

func FuzzRecords(f *testing.F) {
	dir := f.TempDir()
	log := must(NewNodeLog(dir, 0))
	log.Subscribed(1)
	log.Deliver(1, nil)
	log.Delivered(start)
	log.Sample(start, Sample{})
	log.Describe(start, &v1.NodeStatus{Readings: []*v1.Reading{{Name: "x"}}, Neighbors: []*v1.Neighbor{{Name: "y", LanesIn: []uint32{1}}}})
	must(log.Flush())
	f.Add(must(os.ReadFile(must(filepath.Glob(dir + "/*"))[0])))
	f.Fuzz(func(t *testing.T, data []byte) {
		scan := func() *scanner { return &scanner{Reader: codec.NewReader(data), source: source{kind: nodeFile}} }
		h, c := new(history), new(client)
		h.read(scan())
		_ = c.read(scan())
		newSyncs().read(scan(), func(_, _ time.Duration) {})
		if len(h.runs)+len(h.samples)+len(h.descriptions) > len(data) || len(c.commands) > len(data) {
			t.Error("more records than bytes")
		}
	})
}

func TestReachTellsHalfOfTheReceiversFromTheLast(t *testing.T) {
	p := newPlay(t, "")
	for i := range p.deliveries[westReceiver][0] {
		p.deliveries[westReceiver][0][i].at += 100 * ms
	}
	r := p.breaks()
	if want := (Reach{Waits{30, 30, 30, 30}, Waits{130, 130, 130, 130}, Waits{130, 130, 130, 130}}); r.ReachMs != want {
		t.Errorf("got %+v", r.ReachMs)
	}
	p.expect("last_share in the west", r.Detail.Machines[1].LastShare, 1)
}
