package agreement

import (
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
)

// DrawThin draws links that carry from 1.3 to 5 streams, so that one copy always fits.
// Half of the draws drop when full, and in half a minority region is cut off for a while.
func DrawThin(seed uint64) Thin {
	rng := rand.New(rand.NewPCG(seed, 1))
	room := func() float64 { return 1.3 * math.Pow(5/1.3, rng.Float64()) }
	thin := Thin{
		Options: Options{Seed: seed},
		Layout: pick(rng,
			Layout{East, East, East, Central, Central, West, West}, Layout{East, East, Central, Central, Central, West, West},
			Layout{East, East, East, Central, West, West, West}, Layout{East, East, East, East, West, West, West},
			Layout{East, East, East, East, East, Central, Central}),
		Buffer: pick(rng, 0, 0, 0, 20*time.Millisecond, 50*time.Millisecond, 200*time.Millisecond),
	}
	for from := range regions {
		for to := range from {
			streams := room()
			thin.Links[from][to], thin.Links[to][from] = streams, streams
		}
	}
	switch rng.IntN(4) {
	case 0:
		thin.Uplinks[rng.IntN(record.MaxCores)] = room()
	case 1:
		thin.Downlinks[rng.IntN(record.MaxCores)] = room()
	}
	if thin.Buffer > 0 {
		thin.Loss = pick(rng, 0, 0.001)
	}
	region := thin.Layout[rng.IntN(record.MaxCores)]
	absent := allCores.Where(func(c record.Core) bool { return thin.Layout[c] == region })
	if rng.IntN(2) == 0 && 2*absent.Len() < record.MaxCores {
		thin.Absent, thin.AbsentFor = absent, time.Duration(200+rng.IntN(1800))*time.Millisecond
	}
	return thin
}

// OneCopy returns the time in which the narrowest link makes up for the absence, if it
// carries nothing but one copy of the stream.
func (t Thin) OneCopy() time.Duration {
	narrowest := math.Inf(1)
	for _, list := range [][]float64{t.Links[East][:], t.Links[Central][:], t.Links[West][:], t.Uplinks[:], t.Downlinks[:], t.Gateways[:]} {
		for _, streams := range list {
			if streams > 0 {
				narrowest = min(narrowest, streams)
			}
		}
	}
	return time.Duration(float64(t.AbsentFor) / (narrowest - 1))
}
