package fleet_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

// lossy takes the link's conditions, and the commands a second.
const lossy = `
name: lossy
seed: 1
warmup: 4s
duration: 10s
regions: {home: {cores: 3, receivers: 2}, far: {cores: 0, receivers: 6}}
links:
  - {between: [far, far], rtt: 2ms}
  - {between: [home, far], %s, mbit: 2000}
nodes: [{who: {role: any}, up_mbit: 2000, down_mbit: 2000}]
load: {clients: 1, regions: [home], sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: %d}]}
`

func TestThePeakCrossesALongLinkThatLosesPackets(t *testing.T) {
	t.Parallel()
	expectOnTime(t, parse(t, fmt.Sprintf(lossy, "rtt: 200ms, loss_percent: 0.3", 40000)), fleet.Options{})
}

func TestARegionWithoutBBRIsOnTimeBehindALinkThatLosesPackets(t *testing.T) {
	t.Parallel()
	s := parse(t, fmt.Sprintf(lossy, "rtt: 70ms, loss_percent: 0.2, cubic: true", 8000))
	for ; s.Seed <= 4; s.Seed++ {
		expectOnTime(t, s, fleet.Options{})
	}
}

// Each connection carries 0.2 MB/s of the 41, and four links have 192.
func TestThePeakCrossesALongLinkThatLosesPacketsWithoutBBR(t *testing.T) {
	t.Parallel()
	s := parse(t, fmt.Sprintf(lossy, "rtt: 200ms, loss_percent: 0.3, cubic: true", 40000))
	s.Warmup, s.Duration = 0, s.Duration/2
	expectLate(t, "Without BBR, a heavy stream is late behind a long link that loses packets", s, fleet.Options{}, 60_000)
}
