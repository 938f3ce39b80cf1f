package check

import "fmt"

const (
	// busyShare is where work queues for a processor even if it is spread evenly.
	busyShare = 0.9
	// stolenShare can reach a p99.
	stolenShare = 0.01
	// waitShare is where the typical delivery has met a queue for a processor.
	waitShare = 0.5
	// slowSyncMs is as long as the links between three regions take.
	slowSyncMs = 50
)

// WorstMachine names the machine that the figures of hosts are of.
func (r *Result) WorstMachine() string {
	if r.Detail.Hosts > 1 {
		return "worst machine"
	}
	return "machine"
}

// Caveats says in which ways the timings measure the machine, and not the system.
func (r *Result) Caveats() (all []string) {
	add := func(holds bool, format string, figure float64) {
		if holds {
			all = append(all, fmt.Sprintf(format, figure))
		}
	}
	d := &r.Detail
	add(r.HostCPUShare > busyShare, "The "+r.WorstMachine()+" was saturated: it was %.0f%% busy.", 100*r.HostCPUShare)
	add(d.HostStolenShare > stolenShare,
		"The "+r.WorstMachine()+"'s hypervisor withheld %.1f%% of its processors' time.", 100*d.HostStolenShare)
	add(d.HostCPUWaitShare > waitShare, "Work waited for a processor %.0f%% of the time.", 100*d.HostCPUWaitShare)
	add(d.SyncMs.Max > slowSyncMs,
		"A core's sync took %.0f ms. Unless the scenario slows a disk, keep the logs in memory with --data.", d.SyncMs.Max)
	return all
}
