package check

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestEachViolationIsCaught(t *testing.T) {
	const n = 1000 // a command in the midst of the run; its index is n+1
	swap := func(p *play, i, j int) {
		p.commands[i].index, p.commands[j].index = p.commands[j].index, p.commands[i].index
		for _, lives := range p.deliveries {
			lives[0][i].payload, lives[0][j].payload = lives[0][j].payload, lives[0][i].payload
		}
	}
	west := func(p *play) *[]delivery { return &p.deliveries[westReceiver][0] }
	for name, c := range map[string]struct {
		plant func(p *play)
		rules []rule
	}{
		"three disks are slow, which is allowed": {func(p *play) { p.syncDelay = [7]time.Duration{ms * 11, ms * 11, ms * 11} }, nil},
		"acknowledged with three copies synced": {
			func(p *play) { p.syncDelay = [7]time.Duration{ms * 11, ms * 11, ms * 11, ms * 11} }, []rule{ruleDurable}},
		"two commands get one index":     {func(p *play) { p.commands[n+1].index-- }, []rule{ruleOneIndex, ruleInvented}},
		"concurrent commands swap":       {func(p *play) { swap(p, n, n+1) }, nil},
		"one client's commands swap":     {func(p *play) { p.commands[n+1].client = eastClient; swap(p, n, n+1) }, []rule{ruleClient}},
		"a later command overtakes":      {func(p *play) { p.commands[n].answered -= 15 * ms; swap(p, n, n+1) }, []rule{ruleRealTime}},
		"a refused command is delivered": {func(p *play) { p.commands[n].outcome = Refused }, []rule{ruleInvented}},
		"an answer never comes":          {func(p *play) { p.commands[n].outcome = Unknown }, []rule{ruleAnswered}},
		"a repeat takes an index":        {func(p *play) { p.commands = slices.Delete(p.commands, n, n+1) }, []rule{ruleInvented}},
		"a command is skipped":           {func(p *play) { *west(p) = slices.Delete(*west(p), n, n+1) }, []rule{ruleNoGaps, ruleInTime}},
		"a command comes twice":          {func(p *play) { *west(p) = slices.Insert(*west(p), n, (*west(p))[n]) }, []rule{ruleNoGaps}},
		"a command is altered":           {func(p *play) { (*west(p))[n].payload = []byte("other") }, []rule{ruleIdentical}},
		"one receiver has another order": {func(p *play) {
			d := *west(p)
			d[n].payload, d[n+1].payload = d[n+1].payload, d[n].payload
		}, []rule{ruleIdentical}},
		"a command is invented": {func(p *play) {
			*west(p) = append(*west(p), delivery{uint64(len(p.commands) + 1), nil, time.Minute})
		}, []rule{ruleInvented}},
		"a restart replays": {func(p *play) {
			p.deliveries[westReceiver] = [][]delivery{(*west(p))[:n], (*west(p))[n-9:]}
		}, nil},
		"a restart skips": {func(p *play) {
			p.deliveries[westReceiver] = [][]delivery{(*west(p))[:n], (*west(p))[n+1:]}
		}, []rule{ruleNoGaps, ruleInTime}},
		"a delivery is just in time": {func(p *play) { p.stall(westReceiver, 10*time.Second, 11980*ms) }, nil},
		"a delivery is just late":    {func(p *play) { p.stall(westReceiver, 10*time.Second, 12000*ms) }, []rule{ruleInTime}},
		"the stream's end is lost":   {func(p *play) { *west(p) = (*west(p))[:len(p.commands)-1] }, []rule{ruleInTime, ruleComplete}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t, "")
			c.plant(p)
			p.breaks(c.rules...)
		})
	}
}

func TestAViolationGivesItsFirstEvidence(t *testing.T) {
	p := newPlay(t, "")
	p.stall(eastReceiver, 20*time.Second, 23*time.Second)
	p.stall(westReceiver, 10*time.Second, 13*time.Second)
	r := p.breaks(ruleInTime)
	if v := r.Violations[0]; v.Count != r.LatePairs || v.Count != 202 || !strings.Contains(v.Evidence, "index 1098 was committed at 9.9900 s, and receiver-2") {
		t.Errorf("got %+v, with %d late pairs", v, r.LatePairs)
	}
}

func TestLatePairsOfTheWarmUpAreCountedApart(t *testing.T) {
	p := newPlay(t, "")
	p.stall(westReceiver, -900*ms, 1500*ms) // those committed from -0.91 to -0.51 s wait for over 2 s
	if r := p.judge(); r.WarmupLatePairs != 41 || r.LatePairs != 0 {
		t.Errorf("%d late pairs in the warm-up, and %d after it", r.WarmupLatePairs, r.LatePairs)
	}
}

func TestTheResultNamesWhoWentLateFirst(t *testing.T) {
	p := newPlay(t, "")
	p.stall(eastReceiver, 20*time.Second, 23*time.Second)
	p.stall(westReceiver, -900*ms, 1500*ms) // late only with commands of the warm-up
	d := p.breaks(ruleInTime).Detail
	if len(d.FirstLate) != 2 || d.FirstLate[1].Name != "receiver-1" || d.FirstLate[1].Place != 0 {
		t.Fatalf("got %+v", d.FirstLate)
	}
	if got := d.FirstLate[0]; got.Name != "receiver-2" || got.Place != 1 || got.Host != "there" || got.AtS != -0.91 || got.WaitMs != 2410 {
		t.Errorf("got %+v", got)
	}
	if m := d.Machines[1]; m.LateReceivers != 1 || *m.FirstLateS != -0.91 {
		t.Errorf("got %+v", m)
	}
}

func TestASharedDownlinkBelowTheStreamExcuses(t *testing.T) {
	for mbit, rules := range map[string][]rule{"0.07": nil, "0.09": {ruleInTime}} {
		p := newPlay(t, "shared_lines: [{who: {role: receiver, region: west}, nodes: 1, down_mbit: "+mbit+"}]")
		p.stall(westReceiver, 10*time.Second, 15*time.Second)
		p.breaks(rules...)
	}
}

func TestAMinorityMustNotCommit(t *testing.T) {
	p := newPlay(t, "events: [{at: 5s, do: partition, who: {role: any, region: west}, for: 5s}]")
	if r := p.breaks(ruleMinority); !strings.Contains(r.Violations[0].Evidence, "client-2") || !r.Promises()[3].Tried {
		t.Errorf("got %+v", r.Violations)
	}
	// A client that can still reach the majority may use it.
	newPlay(t, "events: [{at: 5s, do: partition, who: {role: core, region: west}, for: 5s}]").breaks()
}

func TestWhatIsOwed(t *testing.T) {
	const west = "who: {role: receiver, region: west}"
	for name, c := range map[string]struct {
		event string
		// The west receiver stalls from 10 s until this.
		until time.Duration
		late  bool
	}{
		"paused":                       {"do: pause, " + west, 15 * time.Second, false},
		"killed":                       {"do: kill, " + west, 15 * time.Second, false},
		"cut off":                      {"do: partition, " + west, 15 * time.Second, false},
		"cut off one way":              {"do: partition, one_way: true, " + west, 15 * time.Second, false},
		"cut off from the cores alone": {"do: partition, from: {role: core}, " + west, 15 * time.Second, true},
		"a slow reader":                {"do: slow_reader, per_s: 1, " + west, 15 * time.Second, false},
		"a downlink below the stream":  {"do: node, down_mbit: 0.07, " + west, 15 * time.Second, false},
		"a downlink above the stream":  {"do: node, down_mbit: 0.09, " + west, 15 * time.Second, true},
		"an uplink below the stream":   {"do: node, up_mbit: 0.01, " + west, 15 * time.Second, true},
		"throttled":                    {"do: throttle, stopped: 90ms, of: 100ms, " + west, 15 * time.Second, true},
		"slow to catch up":             {"do: pause, " + west, 21900 * ms, false},
		"too slow to catch up":         {"do: pause, " + west, 22100 * ms, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t, "events: [{at: 10s, for: 5s, "+c.event+"}]")
			p.stall(westReceiver, 10*time.Second, c.until)
			if c.late {
				p.breaks(ruleInTime)
			} else {
				p.expect("catch_up_s", p.breaks().CatchUpS, (c.until - 15*time.Second).Seconds())
			}
		})
	}
}

func TestABacklogOnANarrowLineMayTakeLonger(t *testing.T) {
	// 5 s of backlog need 2.5 s at twice the stream's rate, so 12.5 s are allowed.
	const narrow = `
nodes: [{who: {role: receiver}, down_mbit: 0.24}]
events: [{at: 1s, for: 5s, do: pause, who: {role: receiver, region: west}}]`
	for until, rules := range map[time.Duration][]rule{20300 * ms: nil, 20700 * ms: {ruleInTime}} {
		p := newPlay(t, narrow)
		p.stall(westReceiver, time.Second, until)
		p.breaks(rules...)
	}
}

func TestCatchingUpEndsAtTheLiveStream(t *testing.T) {
	p := newPlay(t, "events: [{at: 10s, for: 1s, do: pause, who: {role: receiver, region: west}}]")
	p.stall(westReceiver, 10*time.Second, 11100*ms)
	p.stall(westReceiver, 12*time.Second, 15*time.Second)
	p.breaks(ruleInTime)
}

func TestForcedSettingsMayBeSlowButNotWrong(t *testing.T) {
	const tune = "events: [{at: 5s, for: 5s, do: tune, mode: random, who: {role: core}}]"
	p := newPlay(t, tune)
	p.stall(westReceiver, 9*time.Second, 16900*ms)
	if r := p.breaks(); r.LatePairs == 0 {
		t.Error("the late pairs were not counted")
	}
	p = newPlay(t, tune)
	p.stall(westReceiver, 9*time.Second, 17100*ms)
	p.deliveries[eastReceiver][0][p.at(6*time.Second)].payload = nil
	p.breaks(ruleInTime, ruleIdentical)
}

func TestWhenACoreCounts(t *testing.T) {
	const four = "who: {role: core, region: east}"
	for name, c := range map[string]struct {
		events  string
		untimed time.Duration
	}{
		"a restart counts at once":  {"{at: 10s, for: 2s, do: kill, " + four + "}", 4 * time.Second},
		"a power cut counts later":  {"{at: 10s, for: 2s, do: kill, silent: true, " + four + "}", 9100 * ms},
		"an old disk counts later":  {"{at: 10s, for: 2s, do: kill, disk: old, " + four + "}", 9100 * ms},
		"a minority's loss is none": {"{at: 10s, for: 2s, do: kill, silent: true, who: {role: core, region: west}}", 0},
		"recovery needs all the others": {"{at: 10s, for: 2s, do: kill, silent: true, " + four + "}," +
			"{at: 11s, for: 4s, do: pause, who: {role: core, region: west, count: 1}}", 12100 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t, "events: ["+c.events+"]")
			if c.untimed > 0 {
				p.outage(10*time.Second, 12*time.Second)
			}
			p.expect("timed commands", float64(p.breaks().Detail.TimedCommands), float64((30*time.Second-c.untimed)/(10*ms)))
		})
	}
}
