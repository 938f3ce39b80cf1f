package fleet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// Ordeal returns the text of a busy scenario, and its options, drawn from a seed.
// Where Chaos tries what is odd, this tries what is heavy: up to 120 receivers,
// a stream that takes up to a third of their lines, and faults that hit whole
// regions. The lines always have room for what the promise asks.
func Ordeal(seed int64) (string, Options) {
	random := rand.New(rand.NewPCG(uint64(seed), 2))
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	among := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	perSecond := among(4000, 10000, 20000, 40000)
	streamMbit := perSecond * 1024 * 8 / 1e6
	lineMbit := min(streamMbit*among(3, 6, 30), 1000)
	longMbit := max(2*lineMbit, 6*streamMbit)

	var b strings.Builder
	fmt.Fprintf(&b, "name: ordeal-%d\nseed: %d\nwarmup: 6s\nduration: 40s\nregions:\n", seed, seed)
	cores := [][3]int{{3, 2, 2}, {3, 2, 2}, {3, 3, 1}, {4, 3, 0}, {7, 0, 0}}[random.IntN(5)]
	regions := []string{"a", "b", "c"}
	for i, region := range regions {
		fmt.Fprintf(&b, "  %s: {cores: %d, receivers: %d}\n", region, cores[i], among(4, 10, 20, 40))
	}
	b.WriteString("links:\n")
	for i, region := range regions {
		fmt.Fprintf(&b, "  - {between: [%s, %s], rtt: %s}\n", region, region, oneOf("500us", "2ms", "6ms"))
		fmt.Fprintf(&b, "  - {between: [%s, %s], rtt: %s, jitter: 4ms, loss_percent: %s, mbit: %d}\n",
			region, regions[(i+1)%3], oneOf("20ms", "40ms", "70ms", "150ms"), oneOf("0", "0.01", "0.05"), longMbit)
	}
	fmt.Fprintf(&b, "nodes:\n  - {who: {role: core}, up_mbit: %d, down_mbit: %[1]d}\n  - {who: {role: receiver}, up_mbit: %d, down_mbit: %[2]d}\n", longMbit, lineMbit)
	fmt.Fprintf(&b, "  - {who: {role: receiver, share: %s}, up_mbit: %d}\n", oneOf("0.05", "0.2"), lineMbit/20)
	fmt.Fprintf(&b, "  - {who: {role: receiver, share: 0.1}, delay: %s}\n", oneOf("0ms", "0ms", "10ms", "30ms"))
	fmt.Fprintf(&b, "load:\n  clients: 1\n  sizes: [{bytes: 1024, share: 1}]\n  rate: [{at: 0s, per_s: %d}, {at: 1s, per_s: %d}]\nevents:\n", perSecond/among(1, 1, 10), perSecond)
	for range 1 + random.IntN(3) {
		place := random.IntN(len(regions))
		region, link := regions[place], "link, between: ["+oneOf("a, b", "b, c", "c, a")+"], "
		some := fmt.Sprintf("who: {role: receiver, share: %s, pick: %s}", oneOf("0.1", "0.3"), oneOf("random", "busiest"))
		what := oneOf(
			"kill, silent: "+oneOf("true", "false")+", "+some,
			"pause, "+some,
			oneOf("kill, silent: true", "pause")+", who: {role: "+oneOf("receiver", "core", "any")+", region: "+region+"}",
			"partition, who: {role: any, region: "+region+"}",
			"partition, who: {role: any, region: "+region+"}, from: {role: any, region: "+regions[(place+1+random.IntN(len(regions))%2)%3]+"}, one_way: "+oneOf("true", "false"),
			oneOf("kill, silent: true", "pause")+", who: {role: leader}",
			link+oneOf("rtt: 250ms", "loss_percent: 1", fmt.Sprint("mbit: ", longMbit/2)),
			fmt.Sprintf("node, %s, %s", some, oneOf("delay: 50ms", fmt.Sprint("up_mbit: ", lineMbit/20), fmt.Sprint("down_mbit: ", streamMbit*3/2), fmt.Sprint("down_mbit: ", streamMbit/2))),
			"join, region: "+region+", count: "+oneOf("1", "10"),
		)
		fmt.Fprintf(&b, "  - {at: %dms, for: %s, do: %s}\n", random.IntN(8000), oneOf("800ms", "3s", "10s"), what)
	}
	return b.String(), Options{Noise: time.Duration(random.IntN(3)) * 500 * time.Microsecond}
}
