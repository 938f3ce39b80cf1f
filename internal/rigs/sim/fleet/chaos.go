package fleet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// Chaos returns the text of a small scenario, and its options, drawn from a seed:
// any links, any faults, any forced settings and some bad neighbors. The faults
// end halfway, so the second half shows whether speed returns.
func Chaos(seed int64) (string, Options) {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var b strings.Builder
	fmt.Fprintf(&b, "name: chaos-%d\nseed: %d\nwarmup: %ds\nduration: 16s\nregions:\n", seed, seed, random.IntN(3))
	cores := [][3]int{{1, 0, 0}, {1, 1, 1}, {3, 0, 0}, {2, 2, 1}, {3, 2, 2}}[random.IntN(5)]
	regions := []string{"a", "b", "c"}
	for i, region := range regions {
		fmt.Fprintf(&b, "  %s: {cores: %d, receivers: %d}\n", region, cores[i], 1+random.IntN(6))
	}
	b.WriteString("links:\n")
	for i, region := range regions {
		fmt.Fprintf(&b, "  - {between: [%s, %s], rtt: %s}\n", region, region, oneOf("0ms", "2ms", "10ms"))
		fmt.Fprintf(&b, "  - {between: [%s, %s], rtt: %s, jitter: %s, loss_percent: %s}\n",
			region, regions[(i+1)%3], oneOf("1ms", "30ms", "70ms", "200ms"), oneOf("0ms", "4ms", "40ms"), oneOf("0", "0.05", "1"))
	}
	b.WriteString("nodes:\n  - {who: {role: any}, up_mbit: 1000, down_mbit: 1000}\n  - {who: {role: receiver, share: 0.3}, up_mbit: 10}\n")
	fmt.Fprintf(&b, "load:\n  clients: 1\n  sizes: [{bytes: %s, share: 1}, {bytes: 1048576, share: %s}]\n  rate: [{at: 0s, per_s: %s}]\nevents:\n",
		oneOf("0", "100", "1024"), oneOf("0.00001", "0.0005"), oneOf("2", "300", "3000"))
	for range 1 + random.IntN(8) {
		who := fmt.Sprintf("who: {role: %s, share: %s, pick: %s}", oneOf("core", "receiver", "receiver", "any"), oneOf("0.1", "0.4", "1"), oneOf("random", "busiest"))
		what := oneOf(
			"pause, "+who,
			"kill, "+who+", silent: "+oneOf("true", "false")+", disk: "+oneOf("kept", "kept", "empty", "old"),
			"partition, "+who+", one_way: "+oneOf("true", "false"),
			"partition, who: {role: any, region: "+oneOf(regions...)+"}",
			"slow_reader, who: {role: receiver, share: 0.3}, per_s: "+oneOf("0", "50"),
			"tune, "+who+", mode: random, change_every: "+oneOf("50ms", "500ms", "10s"),
			"tune, "+who+", mode: "+oneOf("all_eager", "all_lazy", "hair_trigger", "sluggish"),
			"join, region: "+oneOf(regions...)+", count: 2",
		)
		fmt.Fprintf(&b, "  - {at: %dms, for: %dms, do: %s}\n", random.IntN(3000), 1+random.IntN(5000), what)
	}
	options := Options{Noise: time.Duration(random.IntN(3)) * time.Millisecond, Bad: map[Vice]int{}}
	if vices := Vices(); random.IntN(3) == 0 {
		options.Bad[vices[random.IntN(len(vices))]] = 1 + random.IntN(2)
	}
	return b.String(), options
}
