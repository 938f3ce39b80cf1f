package agreement

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/forced"
)

// Storm describes the cores' part in scenarios/storm.yaml: its regions, with their jitter and
// loss, under a twentieth of its bytes. A batch is as likely to lose a packet as at the peak.
type Storm struct {
	Options
	// Settings are the same on all cores. They tune themselves if it is zero.
	Settings forced.Settings
	// Fleet is what the cores are told of the receivers.
	Fleet paxos.Fleet
	// Length is the time that is measured, after a warm-up.
	Length time.Duration
	// In that time the leader pauses for 800 ms at PauseAt, and for good at DeathAt. 0 is never.
	PauseAt, DeathAt time.Duration
	// Each core stalls five times a second, for LeastStall or longer, by a Pareto tail of exponent 2.5.
	LeastStall time.Duration
	// The clients send nothing from the middle of the warm-up until IdleUntil, unless that is 0.
	IdleUntil time.Duration
}

// Waits is what a storm measured, from each command's sending to its decision at each core
// that never paused.
type Waits struct {
	Quantiles
	Mean time.Duration
	// LongestGap is the longest time in which no core decided anything.
	LongestGap time.Duration
	// Messages are those of the first second.
	Messages, Takeovers int
}

const (
	stormWarmUp = 6 * time.Second
	// clientFailover is how long the Go client takes to leave a silent core on these links.
	clientFailover = 30 * time.Millisecond
)

// RunStorm simulates a storm. Its error is a *RuleError.
func RunStorm(storm Storm) (waits Waits, err error) {
	w := &world{options: storm.Options, rng: rand.New(rand.NewPCG(storm.Seed, 0)), loaded: true}
	err = w.guard(func() {
		w.net.buffer = time.Millisecond
		w.startThin(Layout{East, East, East, Central, Central, West, West})
		w.net.roughen()
		w.shape.leastBytes, w.shape.sendEvery = thinCommandBytes/8, w.shape.sendEvery/8
		for _, c := range w.cores {
			c.process.node.SetFleet(storm.Fleet)
			c.tune(storm.Settings)
			if storm.LeastStall > 0 {
				c.process.keepStalling(storm.LeastStall, rand.New(rand.NewPCG(storm.Seed, 1+uint64(c.id))))
			}
		}
		if storm.IdleUntil > 0 {
			w.At(stormWarmUp/2, func() { w.loaded = false })
			w.At(stormWarmUp+storm.IdleUntil, func() { w.loaded = true })
		}
		w.RunUntil(stormWarmUp)
		waits = w.measureStorm(storm)
	})
	return waits, err
}

func (n *network) roughen() {
	const packetsPerSegment = 20 * segmentBytes / 1500
	for a := range n.links {
		for b := range n.links[a] {
			switch l := &n.links[a][b]; l.delay {
			case nearDelay:
			case position[West]:
				l.jitter, l.packetLoss = 2*time.Millisecond, 0.0005*packetsPerSegment
			default:
				l.jitter, l.packetLoss = time.Millisecond, 0.0001*packetsPerSegment
			}
		}
	}
}

func (p *process) pauseFor(d time.Duration) {
	p.pauses++
	p.w.After(d, p.resume)
}

// keepStalling has a source of its own, so that all policies meet the same stalls.
func (p *process) keepStalling(least time.Duration, rng *rand.Rand) {
	const meanGap, exponent = 200 * time.Millisecond, 2.5
	p.w.After(time.Duration(rng.ExpFloat64()*float64(meanGap)), func() {
		p.pauseFor(time.Duration(float64(least) * math.Exp(rng.ExpFloat64()/exponent)))
		p.keepStalling(least, rng)
	})
}

// loseClients sends a core's clients to the next in its region.
func (c *core) loseClients() {
	w := c.w
	next := slices.IndexFunc(w.cores, func(other *core) bool {
		return other != c && w.net.links[c.id][other.id].delay == nearDelay
	})
	for _, client := range w.clients {
		if client.home == c {
			client.home = w.cores[next]
			client.resend()
		}
	}
}

func (w *world) measureStorm(storm Storm) Waits {
	const step = 250 * time.Microsecond
	var paused paxos.Set
	pauseLeader := func(at, length time.Duration) {
		if at > 0 {
			w.After(at, func() {
				leader := w.leader()
				paused |= paxos.Only(leader.id)
				leader.process.pauseFor(length)
				w.After(clientFailover, leader.loseClients)
			})
		}
	}
	pauseLeader(storm.PauseAt, 800*time.Millisecond)
	pauseLeader(storm.DeathAt, storm.Length)
	before, first := w.result, w.check.highestIndex
	var messages int
	w.After(time.Second, func() { messages = w.result.Messages - before.Messages })
	var byCore [record.MaxCores][]time.Duration
	for w.Now() < stormWarmUp+storm.Length {
		w.RunUntil(w.Now() + step)
		for i, c := range w.cores {
			for next := first + uint64(len(byCore[i])); next < c.process.node.LastIndex(); next++ {
				byCore[i] = append(byCore[i], w.Now()-w.check.committed[next].sentAt)
			}
		}
	}
	var all []time.Duration
	var sum time.Duration
	for c := range (allCores &^ paused).All() {
		for _, wait := range byCore[c] {
			all, sum = append(all, wait), sum+wait
		}
	}
	return Waits{
		Quantiles: quantilesOf(all), Mean: sum / time.Duration(len(all)), LongestGap: w.check.longestGap(stormWarmUp),
		Messages: messages, Takeovers: w.result.Ballots - before.Ballots,
	}
}
