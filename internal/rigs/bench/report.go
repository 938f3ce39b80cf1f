package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// tally sums up the commands that were acknowledged, or delivered.
type tally struct {
	count int64
	sum   uint64
	waits *hdrhistogram.Histogram // in microseconds, to within 1%
}

const longestWait = 24 * time.Hour

func newTally() tally { return tally{waits: hdrhistogram.New(1, longestWait.Microseconds(), 2)} }

func (t *tally) waited(d time.Duration) {
	_ = t.waits.RecordValue(min(max(d, 0), longestWait).Microseconds()) // it is in range
}

func (t *tally) add(other tally) {
	t.count, t.sum = t.count+other.count, t.sum+other.sum
	t.waits.Merge(other.waits)
}

func (t *tally) quantiles() Quantiles {
	ms := func(percent float64) float64 { return float64(t.waits.ValueAtQuantile(percent)) / 1000 }
	return Quantiles{P50: ms(50), P99: ms(99), P999: ms(99.9), Max: ms(100)}
}

// Quantiles are waits in milliseconds, from when a command was due.
type Quantiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

func (q Quantiles) String() string {
	return fmt.Sprintf("p50 %.2f  p99 %.2f  p99.9 %.2f  max %.2f ms", q.P50, q.P99, q.P999, q.Max)
}

// Report is the outcome of a run. Counts include the warm-up; nothing else does.
type Report struct {
	Committed int64 `json:"committed"`
	Refused   int64 `json:"refused"`
	Unknown   int64 `json:"unknown"`

	CommittedPerSecond float64 `json:"committed_per_s"`
	// EachSecond counts the acknowledgments in each second.
	EachSecond []int64 `json:"each_second"`
	// LeastServed is the commands of the client with fewest, over the mean.
	LeastServed float64 `json:"least_served"`

	Commit    Quantiles `json:"commit_ms"`
	EndToEnd  Quantiles `json:"end_to_end_ms"`
	Receivers int       `json:"receivers"`
	Failures  []string  `json:"failures"`
}

func (r *run) report(senders []*sender, readers []*reader) *Report {
	report := &Report{EachSecond: make([]int64, len(senders[0].perSecond)), Receivers: len(readers), Failures: []string{}}
	acked, least, timed := newTally(), int64(math.MaxInt64), int64(0)
	for _, s := range senders {
		acked.add(s.tally)
		report.Refused, report.Unknown = report.Refused+s.refused, report.Unknown+s.unknown
		own := int64(0)
		for second, n := range s.perSecond {
			report.EachSecond[second] += n
			own += n
		}
		least, timed = min(least, own), timed+own
		if s.err != nil && len(report.Failures) == 0 {
			report.Failures = append(report.Failures, s.err.Error())
		}
	}
	delivered := newTally()
	for _, reader := range readers {
		<-reader.done
		delivered.add(reader.tally)
		switch {
		case reader.err != nil:
			report.Failures = append(report.Failures, fmt.Sprintf("%s: %v", reader.name, reader.err))
		case report.Unknown == 0 && (reader.count != acked.count || reader.sum != acked.sum):
			report.Failures = append(report.Failures, fmt.Sprintf(
				"%s delivered %d commands, which are not the %d acknowledged, at their indexes", reader.name, reader.count, acked.count))
		}
	}
	report.Committed, report.CommittedPerSecond = acked.count, float64(timed)/r.Duration.Seconds()
	report.LeastServed = float64(least) * float64(len(senders)) / float64(max(timed, 1))
	report.Commit, report.EndToEnd = acked.quantiles(), delivered.quantiles()
	return report
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "commands    %d committed, %d refused, %d unknown\n", r.Committed, r.Refused, r.Unknown)
	fmt.Fprintf(&b, "rate        %.0f commands/s; %d to %d in one second; the least served client got %.2f of the mean\n",
		r.CommittedPerSecond, slices.Min(r.EachSecond), slices.Max(r.EachSecond), r.LeastServed)
	fmt.Fprintf(&b, "commit      %v\n", r.Commit)
	if r.Receivers > 0 {
		fmt.Fprintf(&b, "end to end  %v\n", r.EndToEnd)
	}
	if r.Receivers > 0 && len(r.Failures) == 0 {
		fmt.Fprintf(&b, "checked     %d receivers delivered every command once, intact and at its index\n", r.Receivers)
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(&b, "FAILED      %s\n", failure)
	}
	return b.String()
}
