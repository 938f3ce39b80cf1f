package core

import (
	"fmt"
	"time"
)

// maxClockError is more than the readings of the other cores' clocks lag on any usable link.
const maxClockError = 5 * time.Second

// clockWarnings tells of a wrong clock, which the other cores hide until more go wrong.
// The arguments are those of paxos.Node.ClockLeads.
func clockWarnings(own, block time.Duration) (warnings []string) {
	if own.Abs() > maxClockError {
		warnings = append(warnings, fmt.Sprintf("this core's clock is off by %v from the median of the cores' clocks; check its time service", own.Round(time.Second)))
	}
	if block > maxClockError {
		warnings = append(warnings, fmt.Sprintf("the time of commands is %v ahead of the cores' clocks; it stands still until they reach it, though leases expire as usual", block.Round(time.Second)))
	}
	return warnings
}
