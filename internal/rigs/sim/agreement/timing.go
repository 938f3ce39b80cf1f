package agreement

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/forced"
)

// The course of a timed run. Its figures are of the commands sent from timedFrom to timedUntil.
const (
	timedFrom, stallAt, timedUntil = 4 * time.Second, 5 * time.Second, 6 * time.Second
)

// Timed describes a run of seven cores in three regions, under 4,000 small commands a second.
type Timed struct {
	Options
	// Settings are the same on all cores. They tune themselves if it is zero.
	Settings forced.Settings
	// Fleet is what the cores are told of the receivers.
	Fleet paxos.Fleet
	// Stall is for how long the leader pauses, once.
	Stall time.Duration
}

// Timings is what a timed run measured.
type Timings struct {
	// Commit is the wait from a command's sending to its first decision, and Block
	// that to the first end of its block.
	Commit, Block Quantiles
	// LongestGap is the longest time in which no core decided anything.
	LongestGap time.Duration
	// Blocks and Messages are for a second.
	Blocks, Messages int
	Takeovers        int
}

// Quantiles sums up waits.
type Quantiles struct{ P50, P99 time.Duration }

func quantilesOf(waits []time.Duration) Quantiles {
	slices.Sort(waits)
	return Quantiles{P50: waits[len(waits)/2], P99: waits[len(waits)*99/100]}
}

// RunTimed simulates the waits that the policy causes. Its error is a *RuleError.
func RunTimed(timed Timed) (timings Timings, err error) {
	w := &world{options: timed.Options, rng: rand.New(rand.NewPCG(timed.Seed, 0)), loaded: true}
	err = w.guard(func() {
		w.startThin(Layout{East, East, East, Central, Central, West, West})
		for _, c := range w.cores {
			c.process.node.SetFleet(timed.Fleet)
			c.tune(timed.Settings)
		}
		w.shape.leastBytes, w.shape.sendEvery = 0, w.shape.sendEvery/8
		w.RunUntil(timedFrom)
		before, blocks := w.result, len(w.check.blocks)
		w.At(stallAt+w.upTo(10*time.Millisecond), func() {
			p := w.leader().process
			p.pauses++
			w.After(timed.Stall, p.resume)
		})
		w.RunUntil(timedUntil)
		const seconds = int((timedUntil - timedFrom) / time.Second)
		timings = Timings{
			Blocks: (len(w.check.blocks) - blocks) / seconds, Messages: (w.result.Messages - before.Messages) / seconds,
			Takeovers: w.result.Ballots - before.Ballots, LongestGap: w.check.longestGap(timedFrom),
		}
		w.RunUntil(timedUntil + time.Second/2)
		var commits, ends []time.Duration
		for _, cmd := range w.check.committed {
			if cmd.sentAt >= timedFrom && cmd.sentAt < timedUntil {
				commits, ends = append(commits, cmd.committedAt-cmd.sentAt), append(ends, cmd.sealedAt-cmd.sentAt)
			}
		}
		timings.Commit, timings.Block = quantilesOf(commits), quantilesOf(ends)
	})
	return timings, err
}

func (k *checker) longestGap(from time.Duration) (longest time.Duration) {
	for _, at := range k.decidedAt {
		if at > from {
			longest, from = max(longest, at-from), at
		}
	}
	return longest
}
