package fleet

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/lab/scenario"
)

// What agreement takes from a core, with figures from the lab.
const (
	// agreementCopies is what a core sends to other cores, in copies of the stream.
	// It takes in one.
	agreementCopies = 1.5
	// agreementShare is the most of a line that agreement takes. It sends the rest
	// another way.
	agreementShare      = 0.9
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

// chargeAgreement books what the cores need to decide one interval's commands, and
// notes the longest queue that this meets: a real commit would wait in it.
func (f *fleet) chargeAgreement(interval time.Duration, commands, bytes int) {
	now := f.Now()
	passed := now
	carry := func(l *line, copies float64) {
		if copies == 0 || l.nanosPerByte == 0 {
			return
		}
		passed = max(passed, l.booked)
		meanBytes := f.scenario.Load.RateAt(now-f.start) * f.scenario.Load.MeanBytes() * interval.Seconds()
		l.book(now, int(float64(bytes)*min(copies, agreementShare*float64(interval)/l.nanosPerByte/max(meanBytes, 1))))
	}
	for _, c := range f.cores {
		if !c.live {
			continue
		}
		carry(&c.up, agreementCopies)
		carry(&c.down, 1)
		if c.shared != nil {
			carry(&c.shared.up, agreementCopies)
			carry(&c.shared.down, 1)
		}
		passed = max(passed, c.host.busyUntil)
		c.charge(agreementCost*time.Duration(commands) + agreementCostPerKiB*time.Duration(bytes)>>10)
	}
	for from, row := range f.flows {
		for to, copies := range row {
			carry(&f.links[from][to].line, copies)
		}
	}
	if f.timing() {
		_ = f.agreementWaits.RecordValue((passed - now).Microseconds()) // no run lasts an hour
	}
}
