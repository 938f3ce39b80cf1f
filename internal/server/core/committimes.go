package core

import (
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/node/metrics"
)

// timedPolicy passes all on to a policy, and keeps the times to commit for the core's status.
type timedPolicy struct {
	paxos.Policy
	commits *metrics.Durations
}

func (p timedPolicy) Observe(v *paxos.View, s paxos.Sample) {
	if s.Kind == paxos.Commit {
		p.commits.Add(s.Time)
	}
	p.Policy.Observe(v, s)
}
