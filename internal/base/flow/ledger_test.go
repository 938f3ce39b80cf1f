package flow_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
)

func TestALedgerFindsTheRateOfALineUnderAnyLoad(t *testing.T) {
	const rate, meanBytes = 1e6, 10_000
	type message struct {
		ahead flow.Ledger
		took  time.Duration
	}
	for _, load := range []float64{0.1, 0.9, 1.5} {
		random := rand.New(rand.NewPCG(1, 2))
		var ledger flow.Ledger
		var sent []message
		var freeAt time.Duration
		for now := time.Duration(0); now < 1900*time.Millisecond; {
			bytes := meanBytes/2 + random.IntN(meanBytes)
			freeAt = max(freeAt, now) + time.Duration(float64(bytes)/rate*1e9)
			ledger.Add(now, bytes)
			sent = append(sent, message{ledger, freeAt - now})
			now += time.Duration(float64(random.IntN(3)) * meanBytes / rate / load * 1e9)
		}
		for i, m := range sent {
			if got := m.ahead.Rate(m.took); math.Abs(got/rate-1) > 0.001 {
				t.Fatalf("at a load of %v, message %d gives %.0f bytes a second", load, i, got)
			}
		}
	}
}

func TestALedgerForgetsALineAsItWasLongAgo(t *testing.T) {
	var ledger flow.Ledger
	ledger.Add(0, 1e9)
	ledger.Add(time.Minute, 1000)
	if got := ledger.Rate(time.Second); got != 1000 {
		t.Errorf("it gives %.0f bytes a second", got)
	}
}
