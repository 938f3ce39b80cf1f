package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

const stragglerScenario = `
name: straggler
seed: %d
warmup: 2s
duration: 44s # long against the 2 s of pieces that a lane may fetch ahead
regions: {east: {cores: 3, receivers: 8}, west: {cores: 0, receivers: 8}}
links:
  - {between: [east, east], rtt: 4ms}
  - {between: [west, west], rtt: 4ms}
  - {between: [east, west], rtt: 70ms, jitter: 4ms, mbit: 2000}
nodes:
  - {who: {role: core}, up_mbit: 2500}
  - {who: {role: receiver}, up_mbit: 1000, down_mbit: 1000}
  - {who: {role: receiver, count: 2}, up_mbit: 20} # too little to relay
load: {clients: 1, sizes: [{bytes: 1024, share: 1}], rate: [{at: 0s, per_s: 40000}]}
`

// The busiest relay's line or host is cut down to a share of what the stream needs:
// its bytes, or the processor time of a receiver that does not relay.
func TestAReceiverThatIsTooSlowGetsWhatItCanCarryAndHoldsUpNobody(t *testing.T) {
	for i, share := range []float64{0.5, 0.9, 0.25} {
		t.Run(fmt.Sprint(Processors, "/", share), func(t *testing.T) {
			t.Parallel()
			if err := shortfall(straggle(t, Processors, share, 1+i)); err != nil {
				t.Error(err)
			}
		})
	}
	var used [3][4]float64
	t.Run(string(Lines), func(t *testing.T) {
		t.Parallel()
		t.Cleanup(func() {
			all := slices.Sorted(slices.Values(slices.Concat(used[0][:], used[1][:], used[2][:])))
			if all[0] < 0.85 || shortfall(all[1]) != nil {
				t.Errorf("it is worse than is known: of what it can carry, it got %.2f", used)
			}
		})
		for i, share := range []float64{0.25, 0.5, 0.9} {
			for seed := range used[i] {
				t.Run(fmt.Sprint(share, "/", seed+1), func(t *testing.T) {
					t.Parallel()
					used[i][seed] = straggle(t, Lines, share, seed+1)
					knownbug.Sometimes(t, "A receiver on too thin a line may not fill it",
						"it missed <=15% of what it can carry", shortfall(used[i][seed]))
				})
			}
		}
	})
}

func shortfall(used float64) error {
	if used < 0.9 {
		return fmt.Errorf("it missed %.1f%% of what it can carry", 100*(1-used))
	}
	return nil
}

// straggle checks that nobody else is late, and returns the part that the slow receiver gets of what it can carry.
func straggle(t *testing.T, resource Resource, share float64, seed int) (used float64) {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, stragglerScenario, seed))
	if err != nil {
		t.Fatal(err)
	}
	f, err := newFleet(s, Options{LateUntil: s.Duration})
	if err != nil {
		t.Fatal(err)
	}
	receivers := f.nodes[len(f.cores):]
	f.runUntil(f.start)
	before := f.blockBytesRead(receivers[0])
	for _, n := range receivers {
		n.worked = 0
	}
	f.runUntil(f.start + calmTime)
	rate := (f.blockBytesRead(receivers[0]) - before) / calmTime.Seconds()
	slow := slices.MaxFunc(receivers, func(a, b *node) int { return cmp.Compare(a.worked, b.worked) })
	if resource == Lines {
		slow.down.setMbit(share * rate * 8 / 1e6)
	} else {
		leaf := slices.MinFunc(receivers, func(a, b *node) int { return cmp.Compare(a.worked, b.worked) })
		slow.host.processors = share * leaf.worked.Seconds() / calmTime.Seconds()
	}

	f.runUntil(f.Now() + calmTime) // it still relays at first
	before, began := f.blockBytesRead(slow), f.Now()
	f.runUntil(f.stop)
	used = (f.blockBytesRead(slow) - before) / (f.Now() - began).Seconds() / (share * rate)
	if len(f.violations) > 0 {
		t.Error(f.violations)
	}
	for _, n := range receivers {
		wait := max(time.Duration(n.waits.Max())*time.Microsecond, f.Now()-f.blocks[n.number-1].at)
		if n != slow && wait > stream.DeliveryDeadline {
			t.Errorf("%s waited %v", n.Name, wait)
		}
	}
	return used
}

func (f *fleet) blockBytesRead(n *node) (bytes float64) {
	for _, block := range f.blocks[:n.number] {
		bytes += float64(block.Size)
	}
	return bytes
}
