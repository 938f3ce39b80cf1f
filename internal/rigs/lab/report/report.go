// Package report draws a lab run as one HTML file, which needs no network and
// no script.
package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strconv"
	"strings"

	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

var (
	//go:embed report.html.tmpl
	layout string
	//go:embed report.css
	style string

	page = template.Must(template.New("report").Funcs(template.FuncMap{
		"number": number,
		"next":   func(i int) int { return i + 1 },
	}).Parse(layout))
)

// view is what the template shows.
type view struct {
	*check.Result
	Plan    *scenario.Scenario
	Style   template.CSS
	Charts  []chart
	Course  []chart
	Tuned   []chart
	Forests []forest
	Lanes   int
}

// Write writes the report of a run of s.
func Write(w io.Writer, s *scenario.Scenario, r *check.Result) error {
	v := view{Result: r, Plan: s}
	v.Charts, v.Course, v.Tuned = seriesCharts(s, r), courseCharts(s, r), tunedCharts(s, r)
	v.Forests, v.Lanes = drawForests(r.Detail.Trees)
	css := style
	for lane := range v.Lanes {
		css += fmt.Sprintf("body:has(#lane%d:checked) .lane%d { display: block }\n", lane, lane)
	}
	v.Style = template.CSS(css)
	return page.Execute(w, v)
}

func seriesCharts(s *scenario.Scenario, r *check.Result) []chart {
	step := r.Detail.StepS
	line := func(name string, value func(check.Point) float64) series {
		l := series{name: name}
		for _, p := range r.Detail.Series {
			l.points = append(l.points, point{p.AtS + step/2, value(p)})
		}
		return l
	}
	waits := func(of func(check.Point) check.Waits) []series {
		return []series{
			line("p99", func(p check.Point) float64 { return orNone(of(p).P99) }),
			line("median", func(p check.Point) float64 { return orNone(of(p).P50) }),
			line("longest", func(p check.Point) float64 { return orNone(of(p).Max) }),
		}
	}
	f := frame{seconds: s.Duration.Seconds(), faults: r.Detail.Faults, height: 210}
	return []chart{
		f.draw("Load", "commands a second",
			line("committed", func(p check.Point) float64 { return p.CommittedPerS }),
			line("offered", func(p check.Point) float64 { return p.OfferedPerS })),
		f.draw("Due to delivery", "ms", waits(func(p check.Point) check.Waits { return p.EndToEndMs })...),
		f.draw("Due to acknowledgment", "ms", waits(func(p check.Point) check.Waits { return p.CommitMs })...),
		f.draw("Commit to delivery", "ms", waits(func(p check.Point) check.Waits { return p.DeliveryMs })...),
		f.draw("Commit gaps", "ms", line("longest", func(p check.Point) float64 { return p.CommitGapMs })),
		f.draw("Copies", "bytes taken in for each delivered",
			line("payload", func(p check.Point) float64 { return orNone(p.Copies) }),
			line("on the wire", func(p check.Point) float64 { return orNone(p.WireRatio) })),
		f.draw("Repair", "a second, whole fleet",
			line("pulls", func(p check.Point) float64 { return float64(p.Pulls) / step }),
			line("switches", func(p check.Point) float64 { return float64(p.Switches) / step })),
		f.draw("Changes of leader", "count", line("ballots won", func(p check.Point) float64 { return float64(p.LeaderChanges) })),
		f.draw("Host CPU", "percent", line("busiest machine", func(p check.Point) float64 { return 100 * p.HostCPUShare })),
	}
}

func courseCharts(s *scenario.Scenario, r *check.Result) []chart {
	line := func(name string, value func(check.Stage) float64) series {
		l := series{name: name}
		for _, stage := range r.Detail.Course {
			l.points = append(l.points, point{stage.AtS + r.Detail.StepS/2, value(stage)})
		}
		return l
	}
	f := frame{first: -s.Warmup.Seconds(), seconds: s.Duration.Seconds(), faults: r.Detail.Faults, height: 150}
	byRegion := func(title, unit string, value func(check.RegionStage) float64) chart {
		var lines []series
		for i, region := range s.Regions {
			lines = append(lines, line(region.Name, func(stage check.Stage) float64 { return value(stage.Regions[i]) }))
		}
		return f.draw(title, unit, lines...)
	}
	machines := func(title, unit string, value func(check.Load) float64) chart {
		return f.draw(title, unit,
			line("highest", func(stage check.Stage) float64 { return value(stage.Busiest) }),
			line("median", func(stage check.Stage) float64 { return value(stage.Typical) }))
	}
	charts := []chart{
		byRegion("Lag of the median receiver", "ms", func(r check.RegionStage) float64 { return r.LagP50Ms }),
		byRegion("Lag of the last receiver", "ms", func(r check.RegionStage) float64 { return r.LagMaxMs }),
		byRegion("Lag of the last core", "ms", func(r check.RegionStage) float64 { return r.CoreLagMs }),
		byRegion("Pulls served", "a second", func(r check.RegionStage) float64 { return r.PullsPerS }),
		byRegion("Switches", "a second", func(r check.RegionStage) float64 { return r.SwitchesPerS }),
		byRegion("Receivers that no core's pushes reach", "count", func(r check.RegionStage) float64 { return float64(r.Unfed) }),
		byRegion("Depth of the trees", "hops", func(r check.RegionStage) float64 { return float64(r.Depth) }),
		byRegion("From other regions to receivers", "Mbit/s", func(r check.RegionStage) float64 { return r.CrossedMbit }),
	}
	if r.Detail.Hosts > 1 {
		charts = append(charts,
			machines("A machine's traffic to the others", "MB/s", func(l check.Load) float64 { return l.SentMBPerS }),
			machines("Delay beyond the model at a machine", "ms", func(l check.Load) float64 { return l.OverdueMs }))
	}
	return charts
}

// orNone leaves a hole in a line where nothing was measured.
func orNone(v float64) float64 {
	if v == 0 {
		return math.NaN()
	}
	return v
}

func tunedCharts(s *scenario.Scenario, r *check.Result) []chart {
	f := frame{seconds: s.Duration.Seconds(), faults: r.Detail.Faults, height: 150}
	var charts []chart
	for _, t := range r.Detail.Tuned {
		name, scale, unit := t.Name, 1.0, ""
		if bare, ok := strings.CutSuffix(name, "_seconds"); ok && !strings.HasSuffix(bare, "_per") {
			name, scale, unit = bare, 1000, "ms"
		}
		lines := []series{{name: "median"}, {name: "10th percentile"}, {name: "90th percentile"}}
		for _, p := range t.Points {
			for i, v := range []float64{p.Median, p.Low, p.High} {
				lines[i].points = append(lines[i].points, point{p.AtS + r.Detail.StepS/2, v * scale})
			}
		}
		charts = append(charts, f.draw(fmt.Sprintf("%ss: %s", t.Kind, strings.ReplaceAll(name, "_", " ")), unit, lines...))
	}
	return charts
}

// number writes a figure with about three digits, and groups thousands.
func number(value any) string {
	v, _ := strconv.ParseFloat(fmt.Sprint(value), 64)
	if _, measured := value.(float64); measured && v == check.Endless {
		return "endless"
	}
	if math.Abs(v) < 100 {
		return strconv.FormatFloat(v, 'g', 4-min(int(math.Abs(v)/10), 1), 64)
	}
	digits := strconv.FormatFloat(v, 'f', 0, 64)
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}
