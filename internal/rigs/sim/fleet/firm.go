package fleet

import (
	"math/rand/v2"
	"time"
)

// Firm is Wide for a firm's network, where many receivers or all can only dial out. The others
// are a few hubs with strong lines, or have lines like the rest.
func Firm(seed int64) (string, Options) {
	d := &draw{Rand: rand.New(rand.NewPCG(uint64(seed), 5)), name: "firm", receivers: 400}
	return d.feasible(seed, d.drawFirmLines)
}

func (d *draw) drawFirmLines() Options {
	d.printf("nodes:\n  - {who: {role: core}, up_mbit: %s, down_mbit: %[1]s}\n", d.streams(5, 100))
	if d.chance(0.25) {
		d.printf("  - {who: {role: receiver}, up_mbit: %s, down_mbit: %s}\n", d.streams(3, 40), d.streams(1.5, 20))
		d.printf("  - {who: {role: receiver, share: %s}, dialable: false}\n", d.oneOf("0.3", "0.6", "0.9"))
	} else {
		d.printf("  - {who: {role: receiver}, up_mbit: %s, down_mbit: %s, delay: %.1fms, dialable: false}\n",
			d.streams(0.1, 5), d.streams(1.5, 20), d.between(0.5, 10))
		d.drawHubs()
	}
	if d.chance(0.5) {
		d.printf("zones: given\n")
	}
	return Options{StayDead: true, Noise: time.Duration(d.among(0, 0, 500, 2000)) * time.Microsecond}
}

func (d *draw) drawHubs() {
	for _, region := range d.regions {
		for range d.among(1, 1, 2) { // a region's hubs may be of two sizes
			d.printf("  - {who: {role: receiver, region: %s, count: %d}, up_mbit: %s, down_mbit: %[3]s, delay: 0ms, dialable: true}\n",
				region, d.among(0, 1, 2, 2, 3, 6), d.streams(20, 2000))
		}
	}
}
