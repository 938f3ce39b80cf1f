package fleet

import "time"

// What a receiver's work costs, as profiled in the lab at peak.
const (
	messageCost    = 35 * time.Microsecond // at each end
	blockCost      = 50 * time.Microsecond // at each end
	takeCostPerKiB = 2500 * time.Nanosecond
	sendCostPerKiB = 900 * time.Nanosecond
	timerCost      = 40 * time.Microsecond
)

// host is the processors that all receivers share, if Options.Processors is set.
// The nodes take turns, one input at a time.
type host struct {
	busy     int
	runnable []*node
}

// process is a node as its host sees it.
type process struct {
	inbox []func()
	// scheduled says that it runs or is runnable, and running that an input of its
	// is being handled. spent is what that has cost so far.
	scheduled, running bool
	spent              time.Duration
}

// mustWait reports that the node cannot handle an input before its turn has come.
func (n *node) mustWait() bool {
	return n.fleet.options.Processors > 0 && !n.running && int(n.ID) >= len(n.fleet.cores)
}

// await has an input handled when the node's turn has come.
func (n *node) await(do func()) {
	if n.inbox = append(n.inbox, do); !n.scheduled {
		n.scheduled, n.fleet.runnable = true, append(n.fleet.runnable, n)
		n.fleet.dispatch()
	}
}

func (f *fleet) dispatch() {
	for f.busy < f.options.Processors && len(f.runnable) > 0 {
		n := f.runnable[0]
		do := n.inbox[0]
		f.busy, f.runnable, n.inbox = f.busy+1, f.runnable[1:], n.inbox[1:]
		n.running, n.spent = true, 0
		do()
		n.running = false
		f.at(f.Now()+n.spent, func() {
			f.busy--
			if n.scheduled = len(n.inbox) > 0; n.scheduled {
				f.runnable = append(f.runnable, n)
			}
			f.dispatch()
		})
	}
}

// cost returns the processor time for one end of a frame.
func (fr *frame) cost(perKiB time.Duration) time.Duration {
	if fr.block == nil {
		return messageCost
	}
	return blockCost + perKiB*time.Duration(fr.bytes>>10)
}
