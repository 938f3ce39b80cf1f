package relay

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

// mostNames is well above the neighbors and the decisions that gossip keeps.
const mostNames = 512

// noteName remembers the name behind a neighbor's address, which is all that gossip knows it by.
func (r *Relay) noteName(now time.Duration, address, name string) {
	if len(r.names) >= mostNames {
		report := r.machine.Report(now)
		maps.DeleteFunc(r.names, func(address, _ string) bool {
			return !slices.ContainsFunc(report.Neighbors, func(n gossip.NeighborReport) bool { return n.Address == address }) &&
				!slices.ContainsFunc(report.Decisions, func(d gossip.Decision) bool { return strings.HasSuffix(d.What, " "+address) })
		})
	}
	r.names[address] = name
}

// named puts a neighbor's name in place of the address with which a decision ends.
func (r *Relay) named(what string) string {
	last := strings.LastIndexByte(what, ' ') + 1
	if name, known := r.names[what[last:]]; known {
		return what[:last] + name
	}
	return what
}
