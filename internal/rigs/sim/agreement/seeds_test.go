package agreement_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Int("seeds", 0, "how many seeds to run; by default 12 for each processor")
	random    = flag.Bool("random", false, "give every core the random policy")
	gaps      = flag.Bool("gaps", false, "have cores vote past gaps in every seed, and not in a third")
	retain    = flag.String("retentions", "", "'none', 'measured' sizes and ages, or also 'uneven' logs; by default the seed picks")
	trace     = flag.Bool("story", false, "print each fault and each change in a core's standing")
	failures  = flag.Int64("failures", 5, "stop after this many failures")
	safety    = flag.Bool("safety", false, "count no stall or crash among those failures")
)

func seedsToRun() int {
	switch {
	case *seedCount > 0:
		return *seedCount
	case testing.Short():
		return 8
	default:
		return 12 * runtime.GOMAXPROCS(0)
	}
}

func TestSeeds(t *testing.T) { runSeeds(t, false) }

func TestGroupSeeds(t *testing.T) { runSeeds(t, true) }

func runSeeds(t *testing.T, groups bool) {
	results := make([]agreement.Result, seedsToRun())
	var next, failed atomic.Int64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(results)) && failed.Load() < *failures; i = next.Add(1) - 1 {
				options := agreement.Options{Seed: *firstSeed + uint64(i), RandomPolicies: *random, Gaps: *gaps, Groups: groups, Retentions: agreement.Retentions(*retain)}
				if *trace {
					options.Trace = os.Stdout
				}
				var err error
				results[i], err = agreement.Run(options)
				if err != nil {
					if breach, _ := errors.AsType[*agreement.RuleError](err); !*safety || breach.Rule != agreement.Progress && breach.Rule != agreement.NoFailure {
						failed.Add(1)
					}
					t.Errorf("seed %d: %v\nreplay: go test ./internal/rigs/sim/agreement -run %s -v -seed %d -seeds 1 -random=%v -gaps=%v -retentions=%s -story",
						options.Seed, err, t.Name(), options.Seed, *random, *gaps, *retain)
				}
			}
		})
	}
	group.Wait()
	if !t.Failed() {
		t.Log(summarize(results))
	}
}

func summarize(results []agreement.Result) string {
	var sum agreement.Result
	var settled, survived []time.Duration
	for _, r := range results {
		sum.Messages += r.Messages
		sum.Faults += r.Faults
		sum.Commits += r.Commits
		sum.FaultyCommits += r.FaultyCommits
		sum.Ballots += r.Ballots
		sum.Recoveries += r.Recoveries
		sum.BadDisks += r.BadDisks
		sum.Rebases += r.Rebases
		sum.MetaChanges += r.MetaChanges
		sum.Snapshots += r.Snapshots
		sum.Forgotten += r.Forgotten
		sum.Reads += r.Reads
		sum.Reopened += r.Reopened
		sum.Searches += r.Searches
		sum.Rollbacks += r.Rollbacks
		sum.Restores += r.Restores
		sum.Ended += r.Ended
		sum.Renamed += r.Renamed
		sum.Spares += r.Spares
		sum.Stopped += r.Stopped
		sum.Generations += r.Generations
		sum.Regions += r.Regions
		sum.Expiries += r.Expiries
		sum.Fills += r.Fills
		sum.Passes += r.Passes
		sum.Parks += r.Parks
		sum.Unparked += r.Unparked
		sum.Forsaken += r.Forsaken
		sum.Wins += r.Wins
		sum.Rejections += r.Rejections
		settled, survived = append(settled, r.Settled), append(survived, r.Survived)
	}
	sum.Settled, sum.Survived = slices.Max(settled), slices.Max(survived)
	worst := func(d []time.Duration) uint64 { return *firstSeed + uint64(slices.Index(d, slices.Max(d))) }
	return fmt.Sprintf("%d seeds: %+v; slowest to settle: seed %d, to survive: seed %d", len(results), sum, worst(settled), worst(survived))
}

func TestASeedReplays(t *testing.T) {
	long.Test(t)
	for seed := range uint64(6) {
		first, firstErr := agreement.Run(agreement.Options{Seed: seed})
		second, secondErr := agreement.Run(agreement.Options{Seed: seed})
		if err := errors.Join(firstErr, secondErr); err != nil || first != second || first.Commits == 0 {
			t.Errorf("seed %d gave %+v, and then %+v: %v", seed, first, second, err)
		}
	}
}
