package cubic_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/cubic"
)

const (
	ms           = time.Millisecond
	messageBytes = 64 << 10
)

// sockets is what Linux's own CUBIC did between two network namespaces: the mean of 8 full
// connections, and the waits of 16 that each sent a message in every gap.
var sockets = []struct {
	roundTrip      time.Duration
	lossPercent    float64
	bytesPerSecond float64
	gap, p90       time.Duration
}{
	{70 * ms, 0.2, 533e3, 300 * ms, 182 * ms},
	{70 * ms, 0.05, 1219e3, 200 * ms, 110 * ms},
	{200 * ms, 0.3, 200e3, 1000 * ms, 706 * ms},
	{30 * ms, 1, 512e3, 300 * ms, 204 * ms},
}

func pathOf(roundTrip time.Duration, lossPercent float64) cubic.Path {
	return cubic.Path{RoundTrip: roundTrip, Loss: lossPercent / 100, Draw: rand.New(rand.NewPCG(1, 2)).Float64}
}

func TestAFullConnectionCarriesWhatARealOneDoes(t *testing.T) {
	const messages = 10_000
	for _, real := range sockets {
		var s cubic.Sender
		var now time.Duration
		path := pathOf(real.roundTrip, real.lossPercent)
		for range messages {
			now = s.Send(now, messageBytes, path)
		}
		if rate := messages * messageBytes / now.Seconds(); math.Abs(rate/real.bytesPerSecond-1) > 0.15 {
			t.Errorf("%.0f bytes a second, for %+v", rate, real)
		}
	}
}

// Whoever uses the model adds the way there, and a round trip for a lost packet. So does this test.
func TestAMessageWaitsAsOnARealConnection(t *testing.T) {
	for _, real := range sockets {
		var s cubic.Sender
		var waits []time.Duration
		path := pathOf(real.roundTrip, real.lossPercent)
		for now := time.Duration(0); len(waits) < 10_000; now += real.gap {
			last := s.Send(now, messageBytes, path)
			if path.Draw() >= math.Pow(1-path.Loss, messageBytes/1500) {
				last += real.roundTrip
			}
			waits = append(waits, last-now+real.roundTrip/2)
		}
		slices.Sort(waits)
		if p90 := waits[len(waits)*9/10]; (p90 - real.p90).Abs() > real.roundTrip {
			t.Errorf("nine in ten wait up to %v, for %+v", p90, real)
		}
	}
}

func TestWithoutLossTheWindowDoublesUntilNothingWaits(t *testing.T) {
	const roundTrip = 100 * ms
	var s cubic.Sender
	path := pathOf(roundTrip, 0)
	if last := s.Send(0, 100_000, path); last != 2*roundTrip {
		t.Errorf("70 packets left by %v, and not in rounds of 10, 20 and 40", last)
	}
	if last := s.Send(3*roundTrip, 100_000, path); last != 3*roundTrip {
		t.Errorf("the next 70 waited until %v", last)
	}
	if last := s.Send(time.Minute, 100_000, path); last != time.Minute+2*roundTrip {
		t.Errorf("after a silence it did not start anew: %v", last)
	}
}
