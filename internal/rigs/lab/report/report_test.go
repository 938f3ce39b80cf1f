package report

import (
	"regexp"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

func render(t *testing.T, r *check.Result) string {
	t.Helper()
	s, err := scenario.Read("../../../../scenarios/storm.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := Write(&out, s, r); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func node(name string, kind scenario.Kind, parent string) check.TreeNode {
	return check.TreeNode{Member: scenario.Member{Name: name, Kind: kind}, Parents: map[int]string{0: parent}}
}

func TestTheReportTellsWhatWentWrongAndStandsAlone(t *testing.T) {
	page := render(t, &check.Result{
		Scenario:     "<script>",
		HostCPUShare: 0.95,
		EndToEndMs:   check.Waits{P99: check.Endless},
		Violations:   []check.Violation{{Promise: 3, Evidence: "index 7 was late"}},
		Targets:      []check.Verdict{{Field: "copies", Bound: 1, Value: 2}},
		Detail: check.Detail{
			StepS:  1,
			Series: []check.Point{{EndToEndMs: check.Waits{P99: check.Endless}}, {AtS: 1}},
			Faults: []check.Fault{{AtS: 1, UntilS: 2, Do: scenario.Pause, Who: "core-3"}},
			Tuned:  []check.Tuned{{Kind: scenario.Core, Name: "patience_seconds", Points: []check.Spread{{Median: 0.04}}}},
			Trees:  []check.Trees{{Nodes: []check.TreeNode{node("c", scenario.Core, ""), node("r", scenario.Receiver, "c")}}},
		},
	})
	for _, want := range []string{"A promise was broken", "index 7 was late", "measure the machine", "missed", "endless", "pause: core-3", "cores: patience", "median: 40", "depth 1"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
	if bad := regexp.MustCompile(`<script|src=|href=|url\(|NaN|Inf\b|ZgotmplZ`).FindString(page); bad != "" {
		t.Errorf("the page has %q", bad)
	}
}

func TestTheReportListsEachPromiseAndExplainsItsTerms(t *testing.T) {
	page := render(t, &check.Result{Committed: 1, Detail: check.Detail{OwedPairs: 1}, Violations: []check.Violation{{Promise: 4}}})
	if !strings.Contains(page, "Broken.</b> A minority commits nothing.") || strings.Count(page, ">Held.<") != 3 ||
		!strings.Contains(page, "Not tried.</b> No tuning") {
		t.Errorf("the fourth promise alone is broken, the fifth was not tried, and the page is\n%s", page)
	}
	for _, term := range []string{"Due", "Floor", "Copies", "Commit gap"} {
		if !strings.Contains(page, "<td>"+term+`<td class="text">`) {
			t.Errorf("the page does not explain %q", term)
		}
	}
}

func TestTheReportOfManyMachinesSaysWhoseFiguresItGives(t *testing.T) {
	page := render(t, &check.Result{LatePairs: 7, Detail: check.Detail{Hosts: 2, HostStolenShare: 0.5, OwedPairs: 900}})
	for _, want := range []string{"7 of 900 owed", "stolen, at the worst machine", "worst machine&#39;s hypervisor"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestAnEmptyRunHasAReport(t *testing.T) {
	if page := render(t, new(check.Result)); strings.Contains(page, "Held.") || !strings.Contains(page, "did not try: 1, 2, 3, 4, 5.") || strings.Contains(page, "NaN") {
		t.Error(page)
	}
}

func TestTreesShowOrphansRingsAndMoves(t *testing.T) {
	const receiver = scenario.Receiver
	before := map[string]check.TreeNode{"a": node("a", receiver, "core"), "b": node("b", receiver, "dead")}
	got := drawLane([]check.TreeNode{
		node("core", scenario.Core, ""), node("a", receiver, "core"), node("b", receiver, "a"),
		node("orphan", receiver, "dead"), node("x", receiver, "y"), node("y", receiver, "x"),
	}, 0, before)
	if want := "depth 2 · 3 of 6 nodes push · 2 moved · 3 not fed"; got.Summary != want {
		t.Errorf("got %q, want %q", got.Summary, want)
	}
}

func TestNumber(t *testing.T) {
	for value, want := range map[any]string{0: "0", 1.0312: "1.031", 45.67: "45.7", 99.99: "100", 1234567: "1,234,567", uint64(1e9): "1,000,000,000", -123.4: "-123"} {
		if got := number(value); got != want {
			t.Errorf("%v is written %q, want %q", value, got, want)
		}
	}
}
