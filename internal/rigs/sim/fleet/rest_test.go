package fleet_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

const restingFleet = `
name: resting
seed: 1
warmup: 30s
duration: 12s
regions: {east: {cores: 2, receivers: 20}, west: {cores: 1, receivers: 20}}
links:
  - {between: [east, east], rtt: 2ms}
  - {between: [west, west], rtt: 2ms}
  - {between: [east, west], rtt: 70ms, jitter: 4ms, loss_percent: 0.05, mbit: 500}
load: {clients: 4, commands: dispatch, rate: [{at: 0s, per_s: 0}, {at: 10s, per_s: 2000}]}
nodes:
  - {who: {role: any}, up_mbit: 100, down_mbit: 100}
`

func TestAStreamThatStartsAfterARestIsOnTimeThoughRelaysHaveDied(t *testing.T) {
	const firewalls = `
  - {who: {role: receiver}, up_mbit: 2, dialable: false}
  - {who: {role: receiver, count: 8}, up_mbit: 1000, down_mbit: 1000, dialable: true}
`
	for name, lines := range map[string]string{"all relay": "", "hubs": firewalls} {
		for _, diedAt := range []string{"2s", "9100ms", "9990ms"} {
			t.Run(name+" "+diedAt, func(t *testing.T) {
				t.Parallel()
				deaths := fmt.Sprintf("events: [{at: %s, do: kill, who: {role: receiver, count: 4, pick: busiest}, silent: true}]", diedAt)
				expectOnTime(t, parse(t, restingFleet+lines+deaths), fleet.Options{StayDead: true})
			})
		}
	}
}
