package fleet

import (
	"cmp"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// What a node's work costs, as profiled in the lab at peak.
const (
	messageCost    = 35 * time.Microsecond // at each end
	blockCost      = 50 * time.Microsecond // at each end
	takeCostPerKiB = 2500 * time.Nanosecond
	sendCostPerKiB = 900 * time.Nanosecond
	// A timer's work is to plan, which looks at every neighbor.
	timerCost            = 20 * time.Microsecond
	timerCostPerNeighbor = 2 * time.Microsecond
	// usualProcessors is what a host has unless the options say otherwise.
	usualProcessors = 4
	// hostSlack is the work that a host takes on without making anybody wait. It
	// saves an idle fleet most of the events of taking turns.
	hostSlack = 200 * time.Microsecond
)

// host is a machine. Its nodes take turns, one input at a time, and an input has
// all its processors, as a node seals and checks blocks on many threads.
type host struct {
	fleet      *fleet
	processors float64
	// busyUntil is when the work that it has taken on is done.
	busyUntil    time.Duration
	stalledUntil time.Duration
	runnable     []*node
	// dispatching says that the next turn is scheduled.
	dispatching bool
}

// process is a node as its host sees it.
type process struct {
	// host is where it runs now: at home, unless a slow_host event confines it.
	host, home *host
	throttle   scenario.Cycle
	inbox      []func()
	// running says that an input from the inbox is being handled.
	running bool
	// worked is the processor time that it has used.
	worked time.Duration
}

// house puts the nodes of each shared line on one host, and each other node on its
// own. With Options.Processors, all receivers are on one.
func (f *fleet) house() {
	f.slowHosts = map[int]*host{}
	common := &host{fleet: f, processors: f.options.Processors}
	for _, n := range f.nodes {
		own := &host{fleet: f, processors: f.options.hostProcessors(n.Kind)}
		switch group := f.world.GroupOf(n.ID); {
		case common.processors > 0 && n.Kind == scenario.Receiver:
			n.host = common
		case group != scenario.NoGroup:
			n.host = cmp.Or(f.nodes[f.world.Groups()[group].Members[0]].host, own)
		default:
			n.host = own
		}
		n.home = n.host
	}
}

// confine moves a node to the host of all that are confined to so many processors, or home if that is 0.
func (n *node) confine(processors int) {
	f := n.fleet
	if processors == 0 {
		n.host = n.home
		return
	}
	if f.slowHosts[processors] == nil {
		f.slowHosts[processors] = &host{fleet: f, processors: float64(processors)}
	}
	n.host = f.slowHosts[processors]
}

func (o Options) hostProcessors(kind scenario.Kind) float64 {
	if kind == scenario.Core {
		return usualProcessors
	}
	return cmp.Or(o.HostProcessors, usualProcessors)
}

// charge books some processor time for the node.
func (n *node) charge(cost time.Duration) {
	n.worked += cost
	n.host.busyUntil = max(n.host.busyUntil, n.fleet.Now()) + time.Duration(float64(cost)/n.host.processors)
}

// runsAt returns now, or when the node's host and its throttle let it run again.
func (n *node) runsAt() time.Duration {
	at := max(n.fleet.Now(), n.host.stalledUntil)
	return at + n.throttle.StoppedFor(at)
}

// mustWait reports that the node cannot handle an input before its turn has come.
func (n *node) mustWait() bool {
	now := n.fleet.Now()
	return !n.running && (len(n.inbox) > 0 || n.host.dispatching || n.host.busyUntil > now+hostSlack || n.runsAt() > now)
}

// await has an input handled when the node's turn has come.
func (n *node) await(do func()) {
	if n.inbox = append(n.inbox, do); len(n.inbox) == 1 {
		n.queueUp()
	}
}

// queueUp has a node with inputs wait for its turn.
func (n *node) queueUp() {
	f, h := n.fleet, n.host
	if at := n.runsAt(); at > f.Now() {
		f.at(at, n.queueUp)
		return
	}
	if h.runnable = append(h.runnable, n); !h.dispatching {
		h.dispatching = true
		f.at(h.busyUntil, h.dispatch)
	}
}

func (h *host) dispatch() {
	f := h.fleet
	for len(h.runnable) > 0 && h.busyUntil <= f.Now()+hostSlack {
		n := h.runnable[0]
		if h.runnable = h.runnable[1:]; n.runsAt() == f.Now() {
			n.running = true
			n.inbox[0]()
			n.running, n.inbox = false, n.inbox[1:]
		}
		if len(n.inbox) > 0 {
			n.queueUp()
		}
	}
	if h.dispatching = len(h.runnable) > 0; h.dispatching {
		f.at(h.busyUntil, h.dispatch)
	}
}

// timeHost tells a life's machine now and then how long some work waits for its turn, as a relay does.
func (n *node) timeHost(l *life, random *rand.Rand) {
	f := n.fleet
	due := f.Now() + gossip.TimeHostEvery/2 + time.Duration(random.Int64N(int64(gossip.TimeHostEvery)))
	f.at(due, func() {
		n.input(l, func() {
			l.NoteHostDelay(f.Now() - due)
			l.stallBytes = l.StallBytes()
			n.timeHost(l, random)
		})
	})
}

// cost returns the processor time for one end of a frame.
func (fr *frame) cost(perKiB time.Duration) time.Duration {
	if fr.piece == nil {
		return messageCost
	}
	return blockCost + perKiB*time.Duration(fr.bytes>>10)
}

// planningCost returns the processor time for one firing of a node's timer.
func planningCost(neighbors int) time.Duration {
	return timerCost + timerCostPerNeighbor*time.Duration(neighbors)
}
