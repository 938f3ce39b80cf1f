package agree

// An idle cluster beats slowly, since nothing waits for it to notice a failure.
//
// Signal: the time since a batch was last made or taken in here, or since anything was amiss.
// Action: a core adds a share of that to its beat, once it has told the others. They add it to their patience.
// Bound: mostRest. Only a command that comes within a few of those after a failure waits any longer.
// Nothing feeds back.

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// The rest is 1/restShare of the idle time beyond restAfter. With it a beat is at most mostRest.
	restAfter, restShare, mostRest = stream.DeliveryDeadline / 8, 8, stream.DeliveryDeadline / 25
	// A core that rests sleeps long, and so misses a stall of its own of up to two of the leader's
	// rests. A silence must outlast that as well.
	restsExcused = 3
)

type rest struct {
	busyAt time.Duration
	// told is the rest in this core's status with the number toldIn.
	told   time.Duration
	toldIn uint64
}

// plan lengthens the beat of a plan that has all its opinions.
func (r *rest) plan(v *paxos.View, plan *paxos.Plan, beat time.Duration) {
	me := v.Me()
	if me.Seq != r.toldIn {
		r.told, r.toldIn = me.Opinion.Rest, me.Seq
	}
	if !allIsWell(v, &plan.Opinion) {
		r.busyAt = v.Now
	}
	earned := min((v.Now-r.busyAt-restAfter)/restShare, mostRest-beat)
	plan.Opinion.Rest = paceOf(me, max(earned, 0))
	plan.Beat += min(plan.Opinion.Rest, r.told)
}

func allIsWell(v *paxos.View, mine *paxos.Opinion) bool {
	troubled := (v.All &^ mine.Gone).Where(func(c record.Core) bool {
		o := opinionOf(v, mine, c)
		return !v.Peers[c].Recovered || !o.Fit || o.Late || o.Complains
	})
	return troubled == 0 && v.Deciding() && v.Me().Have[v.Self] <= v.Me().Closed
}

// restOf returns by how much a core's next status to this one may come later than its pace.
func restOf(v *paxos.View, p *paxos.Peer) time.Duration {
	return max(min(p.Opinion.Rest, mostRest), sparedFor(v, p))
}

// excused returns what a core's rest adds to every patience with it.
func excused(v *paxos.View, p *paxos.Peer) time.Duration { return restsExcused * restOf(v, p) }

// excusedBySuccessor is that for the successor's patience, which allows for no lost status.
// A core that is only spared stays awake.
func excusedBySuccessor(v *paxos.View, p *paxos.Peer) time.Duration {
	return max(restsExcused*min(p.Opinion.Rest, mostRest), sparedFor(v, p))
}
