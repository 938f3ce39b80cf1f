package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/hosts"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/worker"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// TestMain lets the test binary stand in for a node.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != "worker" {
		os.Exit(m.Run())
	}
	if err := worker.Main(context.Background(), os.Stdin, os.Stdout, os.Stderr); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

const smallFleet = `
name: test
warmup: 500ms
regions: {east: {cores: 2, receivers: 2}, west: {cores: 1, receivers: 2}}
links: [{between: [east, west], rtt: 10ms, mbit: 100}]
`

const lightLoad = "load: {clients: 2, sizes: [{bytes: 0, share: 1}, {bytes: 100, share: 3}], rate: [{per_s: 100}]}\n"

func configure(t *testing.T, text string) Config {
	t.Helper()
	s, err := scenario.Parse([]byte(smallFleet + text))
	if err != nil {
		t.Fatal(err)
	}
	return configFor(t, s)
}

func configFor(t *testing.T, s *scenario.Scenario) Config {
	return Config{Scenario: s, Out: t.TempDir(), Data: t.TempDir(), Worker: []string{os.Args[0], "worker"}, Progress: t.Output()}
}

func merged(t *testing.T, cfg Config, folders ...string) *check.Result {
	t.Helper()
	records, err := Records(folders...)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Merge(cfg.Scenario, cfg.Out, records...)
	if err != nil {
		t.Fatal(err)
	}
	Summarize(t.Output(), result)
	return result
}

func judge(t *testing.T, cfg Config, folders ...string) *check.Result {
	t.Helper()
	result := merged(t, cfg, folders...)
	if len(result.Violations) > 0 || result.Committed == 0 || result.Unknown > 0 {
		t.Error("want commits, an answer to every command, and no violation")
	}
	return result
}

func wantEmpty(t *testing.T, folder string) {
	t.Helper()
	if left, err := os.ReadDir(folder); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestEveryActionTakesEffectAndIsUndone(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	cfg := configure(t, lightLoad+`
duration: 5s
zones: given
events:
  - {at: 0s, do: pause, who: {role: leader}, for: 300ms}
  - {at: 0s, do: slow_reader, who: {role: receiver, count: 1}, per_s: 0}
  - {at: 0s, do: throttle, who: {role: any}, stopped: 5ms, of: 50ms, for: 3500ms}
  - {at: 0s, do: slow_host, who: {role: receiver, region: east}, processors: 1, for: 2s}
  - {at: 500ms, do: join, region: west, count: 2}
  - {at: 500ms, do: link, between: [east, west], rtt: 20ms, for: 1s}
  - {at: 500ms, do: node, who: {role: receiver}, delay: 2ms}
  - {at: 1s, do: slow_disk, who: {role: follower, count: 1}, fsync: 20ms, for: 500ms}
  - {at: 1s, do: kill, who: {role: receiver, region: east, count: 1}, disk: old, for: 300ms}
  - {at: 2s, do: partition, who: {role: any, region: west}, for: 300ms}
  - {at: 2s, do: tune, who: {role: core}, mode: fixed, settings: {seal_every_seconds: 30ms}, for: 500ms}
  - {at: 3s, do: kill, who: {role: receiver, count: 1, pick: busiest}, silent: true, disk: empty}
  - {at: 4s, do: kill, who: {role: leader}, silent: true}`)
	if _, err := Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	result := judge(t, cfg, cfg.Out)
	if result.Processes != 9 || result.LeaderChanges == 0 || len(result.Detail.Faults) != len(cfg.Scenario.Events) {
		t.Errorf("%d processes, %d changes of leader, faults %+v", result.Processes, result.LeaderChanges, result.Detail.Faults)
	}
	if s := result.Stages; s.P50Pairs == 0 {
		t.Errorf("no pair was traced all its way: %+v", s)
	}
	wantEmpty(t, cfg.Data)
}

// Lower bounds on waits hold on a machine of any speed, and the control's fixed
// trees cannot go around a limit.
func TestAThrottleAndASharedLineCostTime(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	for name, text := range map[string]string{
		"throttle": lightLoad + "events: [{at: 0s, do: throttle, who: {role: receiver}, stopped: 300ms, of: 400ms}]",
		"shared line": "load: {clients: 1, sizes: [{bytes: 50000}], rate: [{per_s: 1}]}\nseed: 3\n" +
			"shared_lines: [{who: {role: receiver, region: west}, nodes: 2, down_mbit: 1.5}]",
	} {
		t.Run(name, func(t *testing.T) {
			cfg := configure(t, "duration: 2s\n"+text)
			cfg.Control = true
			if _, err := Run(t.Context(), cfg); err != nil {
				t.Fatal(err)
			}
			if result := judge(t, cfg, cfg.Out); result.EndToEndMs.Max < 250 {
				t.Errorf("waits %+v", result.EndToEndMs)
			}
		})
	}
}

func TestTheControlDeliversTheLoadAndLeavesOutFailures(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	cfg := configure(t, `
duration: 1s
load: {clients: 2, sizes: [{bytes: 0, share: 9}, {bytes: 1000, share: 90}, {bytes: 1048576, share: 1}], rate: [{per_s: 300}]}
events:
  - {at: 0s, do: kill, who: {role: leader}}
  - {at: 0s, do: join, region: east, count: 1}
  - {at: 0s, do: node, who: {role: leader}, delay: 1ms}`)
	cfg.Control = true
	if _, err := Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	r := judge(t, cfg, cfg.Out)
	if !r.Control || r.Processes != 7 || r.Depth != 2 || len(r.Detail.Faults) != 1 || r.Detail.Faults[0].Who != "core-2" || r.Detail.OwedPairs == 0 {
		t.Errorf("%d processes, depth %d, %d pairs, faults %+v", r.Processes, r.Depth, r.Detail.OwedPairs, r.Detail.Faults)
	}
}

func TestTheControlCompressesWhatShrinks(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	for commands, shrinks := range map[string]bool{"commands: dispatch": true, "sizes: [{bytes: 1000}]": false} {
		cfg := configure(t, "duration: 2s\nload: {clients: 2, "+commands+", rate: [{per_s: 1000}]}")
		cfg.Control = true
		if _, err := Run(t.Context(), cfg); err != nil {
			t.Fatal(err)
		}
		if r := judge(t, cfg, cfg.Out); r.WireRatio == 0 || (r.WireRatio < 0.5) != shrinks {
			t.Errorf("with %s, %.2f of the bytes are on the wire", commands, r.WireRatio)
		}
	}
}

func TestCommandsThatAreTooLargeCountAsRefused(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	cfg := configure(t, "duration: 1s\nload: {clients: 1, sizes: [{bytes: 9, share: 4}, {bytes: 1048577, share: 1}], rate: [{per_s: 50}]}")
	if _, err := Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	if result := judge(t, cfg, cfg.Out); result.Refused == 0 || result.Refused+result.Committed != result.Offered {
		t.Errorf("%d refused and %d committed of %d", result.Refused, result.Committed, result.Offered)
	}
}

// runOnTwoMachines gives each region a machine, with its records below cfg.Out.
func runOnTwoMachines(t *testing.T, cfg Config) {
	t.Helper()
	var entries []string
	for _, region := range []string{"east", "west"} {
		addresses, release, err := loopback.Reserve(1, 0) // It guards the ports after it too.
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		entries = append(entries, addresses[0]+"+"+region)
	}
	var err, hostsErr error
	cfg.Hosts, hostsErr = hosts.Parse(cfg.Scenario, entries)
	if cfg.Authority, err = NewAuthority(cfg.Scenario); errors.Join(err, hostsErr) != nil {
		t.Fatal(err, hostsErr)
	}
	cfg.Start = time.Now().Add(8 * time.Second)
	machines, ctx := errgroup.WithContext(t.Context())
	for place := range cfg.Hosts {
		own := cfg
		own.Place, own.Out = place, filepath.Join(cfg.Out, fmt.Sprint(place))
		machines.Go(func() error {
			_, err := Run(ctx, own)
			return err
		})
	}
	if err := machines.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestTheControlRunsOnTwoMachines(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	cfg := configure(t, lightLoad+"duration: 1s")
	cfg.Control = true
	runOnTwoMachines(t, cfg)
	if r := judge(t, cfg, cfg.Out); !r.Control || r.Processes != 7 || r.Detail.Hosts != 2 || r.EndToEndMs.P50 < 5 {
		t.Errorf("%d processes on %d machines, waits %+v", r.Processes, r.Detail.Hosts, r.EndToEndMs)
	}
}

func TestTwoMachinesShareOneRun(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	cfg := configure(t, lightLoad+`
duration: 2s
shared_lines: [{who: {role: receiver}, nodes: 2, up_mbit: 50, down_mbit: 50}]
events:
  - {at: 500ms, do: kill, who: {role: receiver, count: 2, pick: busiest}, silent: true}
  - {at: 1s, do: pause, who: {role: leader}, for: 300ms}`)
	runOnTwoMachines(t, cfg)
	half, _ := Records(filepath.Join(cfg.Out, "0"))
	if _, err := Merge(cfg.Scenario, cfg.Out, half...); err == nil || !strings.Contains(err.Error(), "machine at place 1") {
		t.Errorf("merging one machine's records of two: %v", err)
	}
	result := judge(t, cfg, cfg.Out)
	faults := result.Detail.Faults
	if result.Processes != 7 || result.Detail.Hosts != 2 || len(faults) != 2 {
		t.Fatalf("%d processes on %d machines, faults %+v", result.Processes, result.Detail.Hosts, faults)
	}
	// Each machine asks its own cores who leads, so two can differ during an election.
	ballots := map[uint64]bool{}
	both, _ := Records(cfg.Out)
	for _, dir := range both {
		var host check.Host
		text, err := os.ReadFile(filepath.Join(dir, "host.json"))
		if err := errors.Join(err, json.Unmarshal(text, &host)); err != nil {
			t.Fatal(err)
		}
		for _, c := range host.Changes {
			if c.Firing == 1 && !c.Undo {
				ballots[c.Ballot] = true
			}
		}
	}
	if strings.Count(faults[1].Who, "core-") != len(ballots) {
		t.Errorf("%q led under the ballots %v", faults[1].Who, ballots)
	}
	if machines := result.Detail.Machines; machines[0].LongestStallMs == 0 || machines[1].LongestStallMs == 0 {
		t.Errorf("no timer is exact, yet a witness saw nothing: %+v", machines)
	}
}

// tripwire calls a function when a line of progress holds a word.
type tripwire struct {
	word string
	trip func()
}

func (w tripwire) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.word) {
		w.trip()
	}
	return len(line), nil
}

func TestAnInterruptLeavesNothingBehind(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	cfg := configure(t, lightLoad+`
duration: 1h
retain: {mib: 1}
events:
  - {at: 0s, do: pause, who: {role: receiver, count: 1}}
  - {at: 0s, do: kill, who: {role: core, count: 1}, silent: true}
  - {at: 200ms, do: slow_disk, who: {role: core}, fsync: 1ms}`)
	addresses, release, err := loopback.Reserve(8, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	cfg.Hosts, _ = hosts.Parse(cfg.Scenario, addresses[:1])
	cfg.Authority, _ = NewAuthority(cfg.Scenario)
	cfg.Start = time.Now().Add(time.Second)
	ctx, interrupt := context.WithCancel(t.Context())
	cfg.Progress = tripwire{"slow the disk", interrupt}
	if _, err := Run(ctx, cfg); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	wantEmpty(t, cfg.Data)
	for _, address := range addresses[1:] {
		if conn, err := net.Dial("tcp", address); err == nil {
			t.Errorf("a node still listens on %s", address)
			_ = conn.Close()
		}
	}
}

func TestARunThatCannotWorkSaysWhy(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	for text, want := range map[string]string{
		lightLoad + "duration: 1s\ntargets: {commit_ms.p98: 1}":                                    "commit_ms.p98",
		lightLoad + "duration: 1s\nevents: [{do: tune, who: {}, mode: fixed, settings: {fan: 1}}]": `unknown key "fan"`,
		"duration: 1h\nload: {clients: 1, sizes: [{bytes: 1000000}], rate: [{per_s: 1000000}]}":    "GB of disk",
	} {
		cfg := configure(t, text)
		if _, err := Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		wantEmpty(t, cfg.Data)
	}
	cfg := configure(t, lightLoad+"duration: 1s")
	cfg.Worker = slices.Insert(cfg.Worker, 0, "sh", "-c", "echo out of luck >&2; exit 3")
	var progress strings.Builder
	cfg.Progress = &progress
	if _, err := Run(t.Context(), cfg); !errors.Is(err, errCrashed) || !strings.Contains(progress.String(), "out of luck") {
		t.Errorf("got %v after\n%s", err, &progress)
	}
}

func TestDepotsEndInOneStateWithOrWithoutASnapshot(t *testing.T) {
	t.Parallel()
	// In the second case the first snapshot comes after the join is due, as it may on a busy machine.
	for _, every := range []string{"500ms", "5s"} {
		t.Run(every, func(t *testing.T) {
			processtest.Parallel(t, processtest.LargeCluster)
			cfg := configure(t, lightLoad+`
duration: 4s
snapshots: {mib: 1, every: `+every+`, trim: true}
events: [{at: 3s, do: join, count: 2}]`)
			cfg.afterSnapshot = true
			if _, err := Run(t.Context(), cfg); err != nil {
				t.Fatal(err)
			}
			if s := judge(t, cfg, cfg.Out).Snapshots; s.Published == 0 || s.Loaded < 2 {
				t.Errorf("got %+v", s)
			}
		})
	}
}
