package fleet_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/sim/fleet"
	"tidewater.example/tidewater/scenarios"
)

func stock(tb testing.TB, name string) *scenario.Scenario {
	tb.Helper()
	text, err := scenarios.Files.ReadFile(name + ".yaml")
	if err != nil {
		tb.Fatal(err)
	}
	s, err := scenario.Parse(text)
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

// BenchmarkPeak shows the cost of the machines themselves, with no sockets.
func BenchmarkPeak(b *testing.B) {
	s := stock(b, "peak")
	s.Warmup, s.Duration = 4*time.Second, 8*time.Second
	fleet.Scale(s, 1000)
	for b.Loop() {
		if _, err := fleet.Run(s, fleet.Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
