package fleet

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// What agreement takes from a core, with figures from the lab.
const (
	// agreementCopies is what a core sends to other cores, in copies of the stream.
	// It takes in one.
	agreementCopies = 1.5
	// agreementShare is the most of a line that agreement takes. It sends the rest
	// another way.
	agreementShare = 0.9
	// agreementTurns is how much of a link's queue the cores can hold: 2 ms for each of four connections.
	agreementTurns      = 8 * time.Millisecond
	agreementCost       = 6 * time.Microsecond // for each command
	agreementCostPerKiB = 14 * time.Microsecond
)

// agreementFlows returns the copies of the stream that agreement sends from region
// to region: each client's commands to the leader, and one copy from there to each
// other region with a core that takes part.
func agreementFlows(members []scenario.Member, regions int, leader scenario.ID, live func(scenario.ID) bool) [][]float64 {
	flows, home := make([][]float64, regions), members[leader].Region
	for i := range flows {
		flows[i] = make([]float64, regions)
	}
	clients := members[slices.IndexFunc(members, func(m scenario.Member) bool { return m.Kind == scenario.Client }):]
	for _, m := range members {
		switch {
		case m.Region == home:
		case m.Kind == scenario.Client:
			flows[m.Region][home] += 1 / float64(len(clients))
		case m.Kind == scenario.Core && live(m.ID):
			flows[home][m.Region] = 1
		}
	}
	return flows
}

// chargeAgreement books what the cores need to decide one interval's commands, and notes
// how long the queues on its way hold that up: at each core, and at the quickest majority.
func (f *fleet) chargeAgreement(interval time.Duration, commands, bytes int) {
	now := f.Now()
	var waits []time.Duration
	for _, c := range f.cores {
		if c.live {
			c.queue = f.queueOnWay(f.leader, c) + f.unsent[f.leader.Region][c.Region].wait
			waits = append(waits, c.queue)
		}
	}
	slices.Sort(waits)
	f.majorityQueue = waits[min(len(f.cores)/2, len(waits)-1)]
	if f.timing() {
		_ = f.agreementWaits.RecordValue(slices.Max(waits).Microseconds()) // no run lasts an hour
	}

	meanBytes := f.scenario.Load.StreamRateAt(now-f.start) * interval.Seconds()
	load := func(l *line, copies float64) float64 {
		if l.nanosPerByte == 0 {
			return 0
		}
		return float64(f.compressed(bytes)) * min(copies, agreementShare*float64(interval)/l.nanosPerByte/max(meanBytes, 1))
	}
	carry := func(l *line, copies float64) { l.book(now, int(load(l, copies))) }
	for _, c := range f.cores {
		if !c.onTime() {
			continue
		}
		carry(&c.up, agreementCopies)
		carry(&c.down, 1)
		if c.shared != nil {
			carry(&c.shared.up, agreementCopies)
			carry(&c.shared.down, 1)
		}
		c.charge(agreementCost*time.Duration(commands) + agreementCostPerKiB*time.Duration(bytes)>>10)
	}
	for from, row := range f.flows {
		for to, copies := range row {
			link, waiting := &f.links[from][to].line, &f.unsent[from][to]
			if link.nanosPerByte == 0 {
				*waiting = unsent{}
				continue
			}
			waiting.takeTurns(link, now, interval, load(link, copies))
		}
	}
}

// unsent is what the cores have yet to send over a link, and how long that will take.
type unsent struct {
	bytes float64
	wait  time.Duration
}

// takeTurns sends the cores' bytes over a link for one interval. All connections take turns there,
// so the longer the queue, the less of it is theirs, and the rest waits at the sender.
func (u *unsent) takeTurns(l *line, now, interval time.Duration, bytes float64) {
	share := float64(agreementTurns) / float64(max(l.booked-now, agreementTurns))
	sent := min(u.bytes+bytes, share*float64(interval)/l.nanosPerByte)
	l.book(now, int(sent))
	u.bytes += bytes - sent
	u.wait = time.Duration(u.bytes * l.nanosPerByte / share)
}

// queueOnWay returns the longest queue that a payload from one core to another would meet now.
func (f *fleet) queueOnWay(from, to *node) time.Duration {
	passes := max(f.Now(), to.host.busyUntil)
	if from != to {
		passes = max(passes, from.up.booked, f.links[from.Region][to.Region].booked, to.down.booked)
	}
	return passes - f.Now()
}

// routeAgreement works out the flows between regions. A late core is sent no batches.
func (f *fleet) routeAgreement() {
	onTime := func(id scenario.ID) bool { return f.nodes[id].onTime() }
	f.flows = agreementFlows(f.world.Members(), len(f.links), f.leader.ID, onTime)
}
