package lab

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/report"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	resultFile = "result.json"
	reportFile = "report.html"
)

// Merge checks the records of all the machines of a run, and writes the result
// and the report to the folder out.
func Merge(s *scenario.Scenario, out string, records ...string) (*check.Result, error) {
	result, err := check.Run(s, records...)
	if err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(result, "", "  ")
	if err = errors.Join(err, os.MkdirAll(out, 0o755)); err != nil {
		return nil, err
	}
	var page bytes.Buffer
	return result, errors.Join(
		os.WriteFile(filepath.Join(out, resultFile), append(text, '\n'), 0o644),
		report.Write(&page, s, result),
		os.WriteFile(filepath.Join(out, reportFile), page.Bytes(), 0o644),
	)
}

// Summarize prints a result's main figures, its targets and its violations.
func Summarize(out io.Writer, r *check.Result) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	waits := func(name string, of check.Waits) {
		fmt.Fprintf(w, "%s\tp50 %s, p99 %s, max %s\n", name, millis(of.P50), millis(of.P99), millis(of.Max))
	}
	fmt.Fprintf(w, "\ncommands\t%d offered, %d committed, %d refused, %d unknown\n", r.Offered, r.Committed, r.Refused, r.Unknown)
	waits("submit to commit", r.CommitMs)
	waits("commit to delivery", r.DeliveryMs)
	waits("submit to delivery", r.EndToEndMs)
	if seen := r.Witness; seen.RuledOutS > 0 {
		fmt.Fprintf(w, "witness\tmachines were out of touch in %d s in all; without those, p99 %s and %d of the %d late pairs\n",
			seen.RuledOutS, millis(seen.EndToEndMs.P99), seen.LatePairs, r.LatePairs)
	}
	fmt.Fprintf(w, "the links alone\tp50 %s, p99 %s\n", millis(r.FloorMs.P50), millis(r.FloorMs.P99))
	fmt.Fprintf(w, "faults\tp99 %s in the second after, longest commit gap %s, leader changes %d, catch-up %s\n",
		millis(r.FaultP99Ms), millis(r.MaxCommitGapMs), r.LeaderChanges, millis(min(1000*r.CatchUpS, check.Endless)))
	fmt.Fprintf(w, "gossip\t%.3f copies, %.3f on the wire, %.1f across regions, depth %d, %.1f switches a node and minute\n",
		r.Copies, r.WireRatio, r.CrossRegionCopies, r.Depth, r.SwitchesPerNodeMin)
	if s := r.Snapshots; s != nil {
		fmt.Fprintf(w, "snapshots\t%d published within %.1f s, %d loaded within %.1f s and %.2f times what the line needs, %.1f copies from the cores\n",
			s.Published, s.PublishS, s.Loaded, s.LoadS, s.LoadRatio, s.CoreCopies)
	}
	fmt.Fprintf(w, "cost\treceivers %.1f CPU-s/GB and at most %.0f MiB, cores at most %.0f MiB\n", r.CPUSPerGB, r.ReceiverRSSMiB.Max, r.CoreRSSMiB.Max)
	fmt.Fprintf(w, "%s\t%.0f%% busy, %.1f%% stolen, and work waited for a processor %.0f%% of the time\n", r.WorstMachine(),
		100*r.HostCPUShare, 100*r.Detail.HostStolenShare, 100*r.Detail.HostCPUWaitShare)
	waits("the cores' syncs", r.Detail.SyncMs)
	if r.Detail.Hosts > 1 {
		fmt.Fprintf(w, "clocks\tof %d machines, known to within %.1f ms\n", r.Detail.Hosts, r.Detail.ClockDoubtMs)
		summarizeMachines(w, r.Detail.Machines)
	}
	if len(r.Detail.FirstLate) > 0 {
		fmt.Fprintf(w, "late pairs\t%d of %d owed, and %d more in the warm-up\n", r.LatePairs, r.Detail.OwedPairs, r.WarmupLatePairs)
		late := r.Detail.FirstLate[0]
		fmt.Fprintf(w, "first late\t%s in %s, on machine %s, with a command committed at %.2f s that took %s\n",
			late.Name, late.Region, strings.TrimSpace(fmt.Sprint(late.Place, " ", late.Host)), late.AtS, millis(late.WaitMs))
	}
	_ = w.Flush()
	fmt.Fprintln(out)
	summarizeStages(out, r.Stages)
	for _, t := range r.Targets {
		verdict := "MISSED"
		if t.Met {
			verdict = "met"
		}
		fmt.Fprintf(w, "target %s\t%s\t%g\tat most %g\n", verdict, t.Field, t.Value, t.Bound)
	}
	_ = w.Flush()
	for _, caveat := range r.Caveats() {
		fmt.Fprintln(out, "The timings measure the machine.", caveat)
	}
	for _, v := range r.Violations {
		fmt.Fprintf(out, "VIOLATION (%d times): %s: %s\n", v.Count, v.Rule, v.Evidence)
	}
	if r.Control {
		fmt.Fprintln(out, "This was the control: fixed trees, with no agreement, no disk and no node that fails.")
	} else if len(r.Violations) == 0 {
		fmt.Fprintln(out, r.Unbroken())
	}
}

func summarizeStages(out io.Writer, stages check.Stages) {
	if len(stages.Means) == 0 {
		return
	}
	fmt.Fprintf(out, "%-42s %8s %8s\n", "where the time went, in ms, near the", "p50", "p99")
	for _, mean := range stages.Means {
		fmt.Fprintf(out, "  %-40s %8.1f %8.1f\n", mean.Stage, mean.P50Ms, mean.P99Ms)
	}
	fmt.Fprintln(out)
}

func summarizeMachines(w io.Writer, machines []check.Machine) {
	var sent, overdue float64
	var unready []string
	for _, m := range machines {
		sent, overdue = max(sent, m.SentMBPerS), max(overdue, m.OverdueMs)
		if m.NotReady != "" {
			unready = append(unready, m.NotReady)
		}
	}
	fmt.Fprintf(w, "real network\ta machine sent at most %.0f MB/s, and read on average at most %s later than modelled\n", sent, millis(overdue))
	if len(unready) > 0 {
		fmt.Fprintf(w, "start\t%d machines were NOT READY when the load began: %s\n", len(unready), unready[0])
	}
}

func millis(ms float64) string {
	switch {
	case ms >= check.Endless:
		return "endless"
	case ms < 10:
		return fmt.Sprintf("%.1f ms", ms)
	}
	return fmt.Sprintf("%.0f ms", ms)
}
