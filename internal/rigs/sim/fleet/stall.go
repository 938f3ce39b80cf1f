package fleet

import (
	"math/rand/v2"
	"time"
)

// Stalls stop each host, with all its nodes, at random, as a shared virtual machine is
// stopped. Both times are means, of exponential distributions. Deliveries stay owed.
type Stalls struct{ For, Every time.Duration }

func (f *fleet) scheduleStalls() {
	stalls := f.options.Stalls
	if stalls.For <= 0 || stalls.Every <= 0 {
		return
	}
	random := rand.New(rand.NewPCG(uint64(f.scenario.Seed), 6))
	draw := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	var stallLater func(h *host)
	stallLater = func(h *host) {
		f.at(h.stalledUntil+draw(stalls.Every), func() {
			h.stalledUntil = f.Now() + draw(stalls.For)
			stallLater(h)
		})
	}
	seen := map[*host]bool{}
	for _, n := range f.nodes {
		if !seen[n.host] {
			seen[n.host] = true
			stallLater(n.host)
		}
	}
}
