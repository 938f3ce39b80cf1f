package fleet_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/sim/fleet"
)

func TestLinesThatAreTooThinForPlainCommandsCarryThemCompressed(t *testing.T) {
	const text = `
warmup: 3s
duration: 5s
regions: {east: {cores: 3, receivers: 20}}
nodes: [{who: {role: receiver}, up_mbit: 60, down_mbit: 60}]
load: {clients: 4, commands: dispatch, rate: [{at: 0s, per_s: 10000, random: %v}]}`
	compressed, random := parse(t, fmt.Sprintf(text, false)), parse(t, fmt.Sprintf(text, true))
	if err := fleet.Feasible(compressed, fleet.Options{}); err != nil || fleet.Feasible(random, fleet.Options{}) == nil {
		t.Errorf("only the compressed stream is feasible, and it gets %v", err)
	}
	result := run(t, compressed, fleet.Options{})
	if len(result.Violations) > 0 || result.WireRatio < 0.24 || result.WireRatio > 0.32 {
		t.Errorf("want no violation, and a quarter of the bytes on the wire:\n%v", result)
	}
}
