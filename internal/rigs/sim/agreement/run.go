// Package agreement simulates a cluster of cores on one thread in virtual time.
// It runs the real state machine, policies, sequencer, log, steward and keeper, under faults of
// the network, the clocks, the processes and the disks, all drawn from one seed.
//
// A run has three parts. Faults come first. Then all is mended, and the cluster
// must answer every client and bring every core to the same end. Then it must do
// so again with a minority gone for good. Safety is checked throughout. If all disks
// were copied, the copies are put back at the end, and if one was backed up, that is restored.
//
// The reasons are in journal/decisions: 0022.
package agreement

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/rigs/sim"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

const (
	// settleLimit is how long a mended cluster may take to do all that it owes.
	settleLimit = 20 * time.Second
	// settleStep is how often that is looked at.
	settleStep = 20 * time.Millisecond
)

// Options says what to run.
type Options struct {
	Seed uint64
	// RandomPolicies gives every core the random policy while the faults last.
	// Otherwise the seed picks among all policies.
	RandomPolicies bool
	Retentions     Retentions
	// Gaps has cores vote past gaps. Otherwise the seed picks whether they do.
	Gaps bool
	// Groups has the clients send groups and conditions too.
	Groups bool
	// Compressed has each batch compressed at a level of its own.
	Compressed bool
	// DeclareLost ends each run with a blackout in which disks are declared lost, and get their spares only afterwards.
	DeclareLost bool
	// Trace, if set, is told of each fault and each change in a core's standing.
	Trace io.Writer
}

// Rule names what a run checks.
type Rule string

// The rules.
const (
	// OneOrder: a slot, a block and an index each have one content, everywhere.
	OneOrder Rule = "one order"
	// ExactlyOnce: the stream has what clients sent, once, in each one's order.
	ExactlyOnce Rule = "exactly once"
	// OneVerdict: a group is committed whole if its condition holds, and otherwise rejected for good.
	OneVerdict Rule = "one verdict"
	// RealTime: a command sent after another's acknowledgment comes after it.
	RealTime Rule = "real-time order"
	// CurrentRead: a read index is that of a committed command, and at least every index that was handed out before.
	CurrentRead Rule = "current read"
	// Durable: a command is committed on a majority's disks, and every majority of good disks holds it from then on.
	Durable Rule = "durability"
	// AgreedTime: the stream's time never goes back, advances while it is idle, and
	// stays near the truth whatever one core's clock says.
	AgreedTime Rule = "agreed time"
	// LeaseTime: the clock of leases counts no more time since a command than has passed since
	// it was sent, and keeps pace through elections, whatever any wall clocks say.
	LeaseTime Rule = "lease time"
	// OneHistory: after a restore, or once copies of all disks are put back, a reader that has seen a command
	// which is lost gets an error that undoes it. A restore needs a manifest, and ends the cores that it leaves behind.
	OneHistory Rule = "one history"
	// OneSnapshot: a line acknowledges one state at an index, never goes back on that, and keeps the commands after its newest.
	OneSnapshot Rule = "one snapshot"
	// OneList: a core leaves the list of cores only if that was asked for, and no change undoes another.
	OneList Rule = "one list"
	// Progress: a mended cluster answers all clients, and its cores catch up.
	Progress Rule = "progress"
	// NoFailure: nothing panics or fails but what the simulator made fail.
	NoFailure Rule = "no failure"
)

// RuleError is the first breach of a rule in a run.
type RuleError struct {
	Rule     Rule
	At       time.Duration
	Evidence string
}

func (v *RuleError) Error() string {
	return fmt.Sprintf("%s broken at %v: %s", v.Rule, v.At, v.Evidence)
}

// Result counts what happened in a run. The same Options give the same Result.
type Result struct {
	Messages, Faults int
	// Commits counts commands; FaultyCommits those of them before the mending.
	Commits, FaultyCommits int
	Ballots, Recoveries    int
	BadDisks, Rebases      int
	MetaChanges, Snapshots int
	Forgotten, Reads       int
	// Reopened counts the processes that took over a session with commands, and Searches the misses of a cache.
	Reopened, Searches int
	// Rollbacks counts the runs that ended with copies of all disks, and Renamed the
	// blocks that a blackout moved to a new branch after a core had cut them.
	Rollbacks, Renamed int
	// Spares counts the machines that were replaced, and Stopped those that found themselves replaced, or their last blocks.
	Spares, Stopped int
	// Restores counts the runs that ended with a restore, and Ended the cores of their first histories that heard of it.
	Restores, Ended int
	// Generations counts the changes of the cores, and Regions the power cuts with a core set aside.
	Generations, Regions int
	// Expiries counts the trims that the retention made, and Fills the runs of blocks that came for holes.
	Expiries, Fills int
	// Passes counts the gaps that were passed. Parks counts the files of parked slots, Unparked their reads, and Forsaken the gaps given up.
	Passes, Parks, Unparked, Forsaken int
	// Wins and Rejections count the verdicts on conditions.
	Wins, Rejections int
	// Settled is how long the cluster took after the mending, and Survived how
	// long after it lost a minority.
	Settled, Survived time.Duration
}

// world is one run.
type world struct {
	compressor compress.Compressor
	sim.Kernel
	options Options
	rng     *rand.Rand
	shape   shape
	// cores are the machines that the latest list has.
	cores []*core
	seating
	clients []*client
	net     network
	check   checker
	lines   *lines // nil where nobody publishes
	racing  *racing
	walls   wallClocks
	result  Result
	// schedulers has that of every process so far, and sequels the second histories.
	schedulers []*sim.Tasks
	sequels    []*world
	// tables has the checkpoints that were made.
	tables map[stream.Header][]byte
	// copies has one of each disk, or none. drawnAt is the time in the numbers that cores draw.
	copies  []faultfs.Snapshot
	drawnAt time.Time
	// copiedSpares are the credentials that go with the copies.
	copiedSpares record.Spares
	// copiedSpoiled has the disks that a fault had damaged by then. A copy may have a snapshot that was yet to be fetched again.
	copiedSpoiled [record.MaxCores]bool
	// copiesShareList says that the cores did not change while they were copied, and that all voted.
	copiesShareList bool
	// backup is nil, or one good disk's folder. formatted says that an operator founds whatever waits.
	backup faultfs.Snapshot
	// until is where the restore ends that begins this history.
	until     restore.Until
	formatted bool
	operator  operator
	// faulty is true in the first part. Clients send new commands while loaded.
	faulty, loaded bool
	// troubledAt is when a core last stopped or changed its standing, or the list changed.
	troubledAt time.Duration
	// reading says that the cores are then asked for read indexes too.
	reading bool
}

// shape is what a seed fixes for a whole run.
type shape struct {
	cores, clients int
	// fleet is what the cores are told of the receivers. None is simulated.
	fleet paxos.Fleet
	// beat is the time scale: about that of one commit.
	beat                 time.Duration
	faultsFor, sendEvery time.Duration
	limits               sequencer.Limits
	keepBytes            int
	segmentBytes         int64
	leastBytes           int     // of a command
	largeShare           float64 // of commands
	encoded              bool    // messages go through the wire format
	restored             bool    // the cluster begins with a restore
	manyWrongClocks      bool    // more than one wall clock may be wrong
	gapShape
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func (w *world) chance(share float64) bool { return share > 0 && w.rng.Float64() < share }

// between draws evenly over the orders of magnitude from low to high.
func (w *world) between(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), w.rng.Float64()))
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }

func (w *world) drawShape() {
	r := w.rng
	w.shape = shape{
		cores: pick(r, 1, 3, 3, 3, 3, 5, 5, 5, 5, 7, 7, 7), clients: 1 + r.IntN(5),
		beat: w.between(time.Millisecond, 150*time.Millisecond), faultsFor: w.between(2*time.Second, 8*time.Second),
		sendEvery: w.between(20*time.Millisecond, 300*time.Millisecond),
		limits:    sequencer.DefaultLimits,
		keepBytes: pick(r, 1, 2<<10, 20<<10, 0), segmentBytes: pick[int64](r, 1<<10, 8<<10, 1<<20),
		largeShare: pick(r, 0, 0, 0, 0, 0.02), encoded: r.IntN(4) == 0, restored: r.IntN(8) == 0,
	}
	w.shape.fleet = paxos.Fleet{Uplink: 4 << 20 << (w.options.Seed % 5), HostDelay: time.Duration(w.options.Seed%3) * time.Millisecond}
	w.shape.manyWrongClocks = w.options.Seed%4 == 0
	w.shape.limits.CheckpointBytes = pick(r, 1, 20<<10, 200<<10)
	if r.IntN(3) == 0 {
		w.shape.limits.Clients, w.shape.limits.Window, w.shape.limits.Indexes = 8, clientWindow, 6*clientWindow
	}
}

// Run simulates one seed. Its error is a *RuleError.
func Run(options Options) (Result, error) {
	w := &world{options: options, rng: rand.New(rand.NewPCG(options.Seed, 0)), faulty: true, loaded: true, reading: true}
	err := w.guard(w.run)
	return w.result, err
}

// guard returns the breach that ends a run, if one does.
func (w *world) guard(run func()) (err error) {
	defer w.stopTasks()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *RuleError:
			err = cause
		default:
			err = &RuleError{Rule: NoFailure, At: w.Now(), Evidence: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	run()
	return nil
}

func (w *world) stopTasks() {
	for _, tasks := range w.schedulers {
		tasks.Stop()
	}
	for _, next := range w.sequels {
		next.stopTasks()
	}
}

// populate makes the network, the machines and the clients of the shape.
func (w *world) populate() {
	w.check = newChecker(w)
	w.net.lay(w)
	for c := range w.shape.cores {
		w.cores = append(w.cores, newCore(w, record.Core(c)))
	}
	for range w.shape.clients {
		w.clients = append(w.clients, newClient(w))
	}
}

func (w *world) run() {
	w.drawShape()
	w.drawGaps()
	w.drawRacing()
	w.tracef("%+v", w.shape)
	w.populate()
	w.startLines()
	w.formatted = true
	w.unleash()
	w.planBackup()
	w.RunUntil(w.shape.faultsFor)
	w.result.FaultyCommits = w.result.Commits

	w.mend()
	w.result.Settled = w.settle()
	w.tryTime()
	if len(w.cores)%2 == 1 && len(w.cores) > 1 && w.shape.beat < 20*time.Millisecond && w.chance(0.1) {
		w.loseRegion()
	}
	if w.chance(0.3) || w.options.DeclareLost {
		w.blackoutWithSpares()
	}
	w.loseMinority()
	w.result.Survived = w.settle()
	w.idle()
	w.check.logs()
	w.rollBack()
	w.restore()
}

// settle runs until every client has had a new command committed and has none
// open, and every running core is sure and has stored the whole stream.
func (w *world) settle() time.Duration {
	start := w.Now()
	await := func(what string, done func() bool) {
		for !done() {
			if w.Now()-start > settleLimit {
				w.fail(Progress, "%v after the last fault, %s\n%s", settleLimit, what, w.describe())
			}
			w.RunUntil(w.Now() + settleStep)
		}
	}
	w.loaded = true
	await("a client has had no new command committed", func() bool {
		return all(w.clients, func(c *client) bool { return c.lastAckedWasSentAt > start })
	})
	await("the cores are still changing", w.seatsSettled)
	w.loaded = false
	await("a client still waits", func() bool { return all(w.clients, (*client).idle) })
	for generation := -1; generation != w.result.Generations; {
		generation = w.result.Generations
		await("the cores are still changing", w.seatsSettled)
		await("a core has not caught up", func() bool { return all(w.cores, (*core).caughtUp) })
		await("a read still waits", func() bool { return all(w.cores, (*core).answeredReads) })
		await("a core lacks a verdict, a trim or a snapshot, or has one too many", func() bool { return all(w.cores, w.lines.settled) })
	}
	return w.Now() - start
}

func all[T any](items []T, holds func(T) bool) bool {
	for _, item := range items {
		if !holds(item) {
			return false
		}
	}
	return true
}

// fail ends the run. It panics, so that no step goes on from a broken state.
func (w *world) fail(rule Rule, format string, args ...any) {
	panic(&RuleError{Rule: rule, At: w.Now(), Evidence: fmt.Sprintf(format, args...)})
}

func (w *world) tracef(format string, args ...any) {
	if w.options.Trace != nil {
		fmt.Fprintf(w.options.Trace, "%10.6f %s\n", w.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) describe() (text string) {
	for _, c := range w.machines {
		text += c.describe() + "\n"
	}
	return text + string(w.list().Encode())
}
