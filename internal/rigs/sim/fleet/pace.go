package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	// syncTime is how long a vote takes to reach the disk, as in the lab.
	syncTime = time.Millisecond
	// approaches is how many commands stand for those of all clients.
	approaches = 61
)

// pace asks the cores' own policy when to propose and where to end a block. It shows
// the policy what the leader would have measured.
type pace struct {
	policy paxos.Policy
	plan   paxos.Plan
	// decidedBytes counts the commands since the last plan.
	decidedBytes int
	// approach holds, for a sample of the commands, the time from due to commit
	// without their wait at the leader. Blocks share it, so it is never changed.
	approach *[approaches]time.Duration
}

// replan runs once in sampleEvery.
func (f *fleet) replan() {
	if f.Now() < f.stop {
		f.at(f.Now()+sampleEvery, f.replan)
	}
	if f.policy == nil {
		f.policy = forced.Agreement(f.options.Forced, rand.New(rand.NewPCG(uint64(f.scenario.Seed), 5)))
	}
	if !f.leader.live {
		return
	}
	f.surveyGates()
	v := f.leadersView()
	for c := range v.Voters().All() {
		if c != v.Self {
			f.policy.Observe(v, paxos.Sample{Kind: paxos.RoundTrip, Peer: c, Time: 2 * f.delay(f.leader, f.cores[c])})
		}
	}
	own := f.decidedBytes / len(f.cores)
	commit := (f.plan.ProposeEvery+f.plan.BatchEvery)/2 + f.votesReach(f.leader)
	f.policy.Observe(v, paxos.Sample{Kind: paxos.Sync, Time: syncTime + f.world.Fsync(f.leader.ID)})
	f.policy.Observe(v, paxos.Sample{Kind: paxos.Commit, Time: commit, Bytes: own})
	f.policy.Observe(v, paxos.Sample{Kind: paxos.Trail, Bytes: f.decidedBytes - own})
	f.plan, f.decidedBytes = f.policy.Plan(v), 0
	f.approach = f.newApproach()
}

// leadersView shows the live cores as healthy, and the others as never heard from.
func (f *fleet) leadersView() *paxos.View {
	self := record.Core(min(int(f.leader.ID), record.MaxCores-1))
	v := &paxos.View{Now: f.Now(), Self: self, Fleet: paxos.Fleet(f.leader.life.Fleet())}
	v.Fleet.Uplink = f.plainRate(v.Fleet.Uplink)
	for i, core := range f.cores[:min(len(f.cores), record.MaxCores)] {
		c := record.Core(i)
		if v.All |= paxos.Only(c); !core.live {
			continue
		}
		p := &v.Peers[c]
		p.HeardAt, p.DirectAt, v.Reachable = v.Now, v.Now, v.Reachable|paxos.Only(c)&^paxos.Only(self)
		p.Run, p.Recovered, p.Leading, p.Ballot = record.Run(c+1), true, c == self, record.Ballot{Round: 1, Core: self, Run: record.Run(self + 1)}
		p.Opinion = paxos.Opinion{Fit: true, Successor: self}
		for other := range min(len(f.cores), record.MaxCores) {
			p.Opinion.RoundTrip[other] = 2 * f.delay(core, f.cores[other])
		}
	}
	return v
}

// plainRate returns what a line carries in bytes before compression.
func (f *fleet) plainRate(rate int) int {
	return int(min(float64(rate)/f.compressedShare(), math.MaxInt/2))
}

// votesReach returns how long after a proposal a live core has a majority's votes.
func (f *fleet) votesReach(to *node) time.Duration {
	leg := func(a, b *node) time.Duration {
		if a == b {
			return 0
		}
		return f.delay(a, b)
	}
	var votes []time.Duration
	for _, c := range f.cores {
		if c.live {
			votes = append(votes, leg(f.leader, c)+syncTime+f.world.Fsync(c.ID)+leg(c, to))
		}
	}
	slices.Sort(votes)
	return votes[min(len(f.cores)/2, len(votes)-1)]
}

// newApproach samples the commands by their clients' shares of the load. One goes to
// a core, waits for its batch, goes to the leader, and is voted on.
func (f *fleet) newApproach() *[approaches]time.Duration {
	votes := time.Duration(math.MaxInt64)
	for _, c := range f.cores {
		if c.live {
			votes = min(votes, f.votesReach(c))
		}
	}
	approach := new([approaches]time.Duration)
	for i, region := range f.origins {
		approach[i] = (f.links[region][region].RTT+f.plan.BatchEvery+f.links[region][f.leader.Region].RTT)/2 + votes
	}
	return approach
}

// origins returns the regions of a fair sample of the commands.
func origins(s *scenario.Scenario, members []scenario.Member) (regions [approaches]int) {
	clients, sums, sum := members[len(members)-s.Load.Clients:], []float64{}, 0.0
	for rank := range clients {
		sum += s.Load.Popularity(rank)
		sums = append(sums, sum)
	}
	for i := range regions {
		rank, _ := slices.BinarySearch(sums, sum*(float64(i)+0.5)/approaches)
		regions[i] = clients[rank].Region
	}
	return regions
}

// beforeCommit returns the time from due to commit of one of a block's commands.
// Successive turns give a fair sample of them.
func (b *decided) beforeCommit(turn uint64) time.Duration {
	_, place := math.Modf(float64(turn) * math.Phi)
	return b.approach[turn%approaches] + b.at - b.firstAt - time.Duration(place*float64(b.lastAt-b.firstAt))
}
