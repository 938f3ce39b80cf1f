package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"tidewater.example/tidewater/internal/rigs/lab/check"
)

// A chart is drawn in these units, and scaled by the page.
const (
	chartWidth = 440
	plotLeft   = 44
	plotRight  = chartWidth - 10
	plotTop    = 18
	axisHeight = 20
)

type point struct{ seconds, value float64 }

type series struct {
	name   string
	points []point
}

// frame is what the charts of one run share.
type frame struct {
	// The time axis runs from first to seconds.
	first, seconds float64
	faults         []check.Fault
	height         int
}

type chart struct {
	Title, Unit              string
	Width, Height            int
	Left, Right, Top, Bottom int
	Across, Up               []mark
	Faults                   []band
	Lines                    []line
	Hints                    []band
}

// mark is a label on an axis.
type mark struct {
	At    float64
	Label string
}

// band is a stretch of the time axis.
type band struct {
	X, Width    float64
	Label, Hint string
}

type line struct{ Name, Path string }

func (f frame) draw(title, unit string, all ...series) chart {
	c := chart{Title: title, Unit: unit, Width: chartWidth, Height: f.height, Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: f.height - axisHeight}
	var highest float64
	for _, s := range all {
		for _, p := range s.points {
			if p.value > highest && p.value != check.Endless {
				highest = p.value
			}
		}
	}
	step := roundStep(highest, 4)
	top := step * max(math.Ceil(highest/step), 1)
	x := func(seconds float64) float64 {
		return tenths(plotLeft + min(max((seconds-f.first)/(f.seconds-f.first), 0), 1)*(plotRight-plotLeft))
	}
	y := func(value float64) float64 {
		return tenths(float64(c.Bottom) - min(max(value/top, 0), 1)*float64(c.Bottom-plotTop))
	}
	for n := 0.0; n*step < top+step/2; n++ {
		c.Up = append(c.Up, mark{y(n * step), short(n * step)})
	}
	every := roundStep(f.seconds-f.first, 8)
	for n := 0 - math.Floor(math.Abs(f.first)/every); n*every <= f.seconds; n++ {
		c.Across = append(c.Across, mark{x(n * every), short(n * every)})
	}
	for i, fault := range f.faults {
		b := band{X: x(fault.AtS), Width: tenths(x(fault.UntilS) - x(fault.AtS)), Label: strconv.Itoa(i + 1)}
		if fault.UntilS >= f.seconds {
			b.Width = 0 // shading all the rest would hide the other events
		}
		if i > 0 && b.X-c.Faults[i-1].X < 10 {
			b.Label = ""
		}
		c.Faults = append(c.Faults, b)
	}
	for _, s := range all {
		c.Lines = append(c.Lines, line{s.name, trace(s.points, x, y)})
	}
	width := tenths((plotRight - plotLeft) / float64(max(len(all[0].points), 1)))
	for i, p := range all[0].points {
		hint := number(p.seconds) + " s"
		for _, s := range all {
			if v := s.points[i].value; !math.IsNaN(v) {
				hint += fmt.Sprintf("\n%s: %s", s.name, number(v))
			}
		}
		c.Hints = append(c.Hints, band{X: tenths(x(p.seconds) - width/2), Width: width, Hint: hint})
	}
	return c
}

// trace returns an SVG path through the points, broken where one has no value.
func trace(points []point, x, y func(float64) float64) string {
	var path strings.Builder
	joined := false
	for _, p := range points {
		switch {
		case math.IsNaN(p.value):
		case joined:
			fmt.Fprintf(&path, "L%g %g", x(p.seconds), y(p.value))
		default:
			fmt.Fprintf(&path, "M%g %gh0", x(p.seconds), y(p.value)) // a lone point shows as a dot
		}
		joined = !math.IsNaN(p.value)
	}
	return path.String()
}

// roundStep returns the least of 1, 2, 5, 10, 20 and so on that covers span in
// at most the given number of steps.
func roundStep(span, steps float64) float64 {
	if span <= 0 {
		return 1
	}
	power := math.Pow(10, math.Floor(math.Log10(span/steps)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*steps >= span {
			return factor * power
		}
	}
	return 10 * power
}

func tenths(v float64) float64 { return math.Round(v*10) / 10 }

// short writes a label for an axis.
func short(v float64) string {
	switch {
	case v >= 1e6:
		return fmt.Sprintf("%.4gM", v/1e6)
	case v >= 1e4:
		return fmt.Sprintf("%.4gk", v/1e3)
	default:
		return fmt.Sprintf("%.4g", v)
	}
}
