package main

import (
	"bytes"
	"fmt"
	"math"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// The chart has one square panel for each resource. Both axes are logarithmic.
const (
	panelSize, margin         = 360.0, 60.0
	leastSeconds, mostSeconds = 0.3, 400.0
)

var loadColors = map[float64]string{0.7: "#1b7837", 0.85: "#2166ac", 0.95: "#b2182b"}

// along returns how far along an axis a time lies.
func along(seconds float64) float64 {
	return panelSize * math.Log(min(max(seconds, leastSeconds), mostSeconds)/leastSeconds) / math.Log(mostSeconds/leastSeconds)
}

// chart draws each recovery's time against the least possible, as SVG.
func chart(recoveries []*fleet.Recovery) []byte {
	var b bytes.Buffer
	printf := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	printf(`<svg xmlns="http://www.w3.org/2000/svg" width="%v" height="%v" font-family="sans-serif" font-size="12" text-anchor="middle">`,
		2*panelSize+3*margin, panelSize+2*margin+10)
	printf(`<rect width="100%%" height="100%%" fill="white"/>`)
	for i, resource := range []fleet.Resource{fleet.Lines, fleet.Processors} {
		printf(`<g transform="translate(%v %v)">`, margin+float64(i)*(panelSize+margin), margin+panelSize)
		printf(`<text x="%v" y="%v" font-size="14">Short of %s: seconds to recover</text>`, panelSize/2, -panelSize-30, resource)
		printf(`<text x="%v" y="34">the least possible, in seconds</text><text x="-22" y="%v">never</text>`, panelSize/2, -panelSize-8)
		for _, tick := range []float64{1, 3, 10, 30, 100, 300} {
			printf(`<path d="M%.0f 0v%v M0 -%.0[1]fh%[3]v" stroke="#ddd"/><text x="%.0[1]f" y="16">%[4]v</text><text x="-16" y="-%.0[1]f" dy="4">%[4]v</text>`,
				along(tick), -panelSize, panelSize, tick)
		}
		printf(`<path d="M0 0L%v -%[1]v" stroke="#888"/>`, panelSize)
		bound := ""
		for least := leastSeconds; least < mostSeconds/2; least *= 1.2 {
			bound += fmt.Sprintf("%.0f,-%.0f ", along(least), along(fleet.Allowed(least)))
		}
		printf(`<polyline points="%s" fill="none" stroke="#888" stroke-dasharray="4"/>`, bound)
		for _, r := range recoveries {
			height := along(r.Took.Seconds())
			if !r.Recovered {
				height = panelSize + 12
			}
			if r.Resource == resource {
				printf(`<circle cx="%.0f" cy="-%.0f" r="4" fill="%s"><title>%s</title></circle>`, along(r.Least().Seconds()), height, loadColors[r.Load], r.Name())
			}
		}
		printf(`</g>`)
	}
	printf(`<text x="50%%" y="%v">At <tspan fill="%s">70%%</tspan>, <tspan fill="%s">85%%</tspan> and <tspan fill="%s">95%%</tspan> of capacity. The dashed line is the bound.</text></svg>`,
		panelSize+2*margin, loadColors[0.7], loadColors[0.85], loadColors[0.95])
	return b.Bytes()
}
