package fleet_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

func TestTrimsAtTheHeadOfAQuietStreamStrandNobody(t *testing.T) {
	t.Parallel()
	s := parse(t, `
name: trims
seed: 1
warmup: 2s
duration: 60s
regions: {a: {cores: 3, receivers: 8}}
links: [{between: [a, a], rtt: 2ms}]
load: {clients: 1, sizes: [{bytes: 100, share: 1}], rate: [{at: 0s, per_s: 0.3}]}
events:
  - {at: 10s, do: kill, who: {role: core}, silent: true, for: 3s}
  - {at: 30s, do: kill, who: {role: receiver, count: 3, pick: busiest}, for: 3s}
`)
	if r := run(t, s, fleet.Options{TrimEvery: 300 * time.Millisecond}); len(r.Violations) > 0 || r.Delivery.Max == 0 {
		t.Error(r)
	}
}
