package fleet_test

import (
	"testing"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

func TestEveryReceiverIsOnTimeAfterABlackoutOfTheCores(t *testing.T) {
	t.Parallel()
	s := parse(t, `
name: blackout
seed: 1
warmup: 6s
duration: 30s
regions: {east: {cores: 3, receivers: 42}, central: {cores: 2, receivers: 21}, west: {cores: 2, receivers: 42}}
links:
  - {between: [east, east], rtt: 1ms}
  - {between: [central, central], rtt: 1ms}
  - {between: [west, west], rtt: 1ms}
  - {between: [east, central], rtt: 30ms, loss_percent: 0.01}
  - {between: [central, west], rtt: 40ms, loss_percent: 0.01}
  - {between: [east, west], rtt: 70ms, loss_percent: 0.05}
load: {clients: 16, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 1500}]}
events: [{at: 1s, for: 14s, do: kill, silent: true, who: {role: core}}]
`)
	if r := run(t, s, fleet.Options{}); len(r.Violations) > 0 || r.CatchUpSeconds == 0 || r.CatchUpSeconds > 2 {
		t.Error(r)
	}
}
