package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
)

// Reporter is a receiver's part: it keeps a connection to one core, and answers its polls.
type Reporter struct {
	node    *node.Node
	board   *progress.Board
	seeds   []string
	process uint64
	started time.Time
	room    roomGauge
	vigil   *vigil
	// cores has the cores' addresses, as last heard. Seeds may be few, or all receivers.
	cores atomic.Pointer[[]string]
	// learn is told of those that a core has from the log.
	learn func(cores []string)
	// polledBy is the address at which a core last answered.
	polledBy atomic.Pointer[string]
	// Current asks the cores for read indexes.
	Current *current.Client

	stop    context.CancelFunc
	running sync.WaitGroup
}

// StartReporter reports a node's status until Close. Call it before the node serves. It
// calls learn with the cores' addresses, once an operator has changed them.
func StartReporter(n *node.Node, seeds []string, board *progress.Board, learn func(cores []string)) *Reporter {
	ctx, stop := context.WithCancel(context.Background())
	r := &Reporter{node: n, board: board, seeds: seeds, learn: learn, process: rand.Uint64(), started: time.Now(), stop: stop}
	r.cores.Store(new([]string))
	http := transport.HTTPClientUntil(ctx, n.Credentials(), n.Network(), identity.Core)
	r.Current = &current.Client{HTTP: http, Nodes: r.knownCores, Life: ctx}
	current.MountRelay(n, r.Current)
	n.Handle(node.Fleet, r.direct)
	r.vigil = &vigil{started: r.started, status: n.Status, reportedAt: r.started}
	r.running.Go(func() { r.vigil.run(ctx) })
	r.running.Go(func() { r.run(ctx) })
	return r
}

// Close stops reporting. It may be called again.
func (r *Reporter) Close() {
	r.stop()
	r.running.Wait()
}

// knownCores leaves out seeds that may be receivers.
func (r *Reporter) knownCores() []string {
	cores := *r.cores.Load()
	if address := r.polledBy.Load(); address != nil && !slices.Contains(cores, *address) {
		return append(slices.Clone(cores), *address)
	}
	return cores
}

// direct tells another receiver where the cores are.
func (r *Reporter) direct(conn *transport.Conn) {
	l := newLine(conn)
	defer l.close()
	if l.send(&v1.Poll{Cores: *r.cores.Load()}) == nil {
		_ = l.receive(&v1.Poll{}) // until the other end hangs up
	}
}

// run tries all that it knows of in turn, and waits longer after each round that failed.
func (r *Reporter) run(ctx context.Context) {
	backoff := retry.NewJittered(pollEvery/16, pollEvery)
	for {
		for _, address := range r.candidates() {
			if r.reportTo(ctx, address) {
				backoff.Reset()
				break
			}
		}
		if backoff.Wait(ctx) != nil {
			return
		}
	}
}

// candidates are the seeds, the cores and those of the latest history, in a random order, which spreads
// the fleet over the cores. While no core is known, neighbors follow, in case the seeds have gone.
func (r *Reporter) candidates() []string {
	cores := *r.cores.Load()
	founders := r.node.Credentials().History().Manifest.Addresses()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.seeds, cores, founders))))
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if left := r.polledBy.Load(); left != nil && len(all) > 1 && all[0] == *left { // It may still hang.
		all = append(all[1:], *left)
	}
	if neighbors := r.node.Status().GetNeighbors(); len(cores) == 0 && len(neighbors) > 0 {
		all = append(all, neighbors[rand.N(len(neighbors))].GetAddress())
	}
	return all
}

// reportTo answers a core's polls for as long as they come, and reports whether any did.
func (r *Reporter) reportTo(ctx context.Context, address string) (polled bool) {
	l, err := dial(ctx, r.node, address)
	if err != nil {
		return false
	}
	defer l.close()
	defer context.AfterFunc(ctx, l.Close)()
	answers := newAnswerer(r.board)
	answering, stop := context.WithCancel(ctx)
	defer stop()
	r.running.Go(func() { answers.run(answering, l.sendAnswers) })
	r.running.Go(func() { r.announce(answering, l) })
	var report *v1.Sighting
	for poll := new(v1.Poll); l.receive(poll) == nil; polled = true {
		if cores := poll.GetCores(); len(cores) > 0 && len(cores) <= record.MaxCores && transport.CheckAddresses(cores) == nil {
			if r.cores.Store(&cores); poll.GetCoresListed() && l.Peer().Role == identity.Core {
				r.learn(cores)
			}
		}
		if l.Peer().Role != identity.Core {
			return false
		}
		r.polledBy.Store(&address)
		answers.take(poll)
		if len(poll.GetQuestions()) > 0 {
			continue
		}
		r.follow(poll)
		r.vigil.arrived(report.GetSpells()) // a core polls again only once it has the last report
		report = r.report()
		_ = l.send(report) // a failure ends the next receive
	}
	return polled
}

// follow tells the board what a poll has of the roster.
func (r *Reporter) follow(poll *v1.Poll) {
	for _, worker := range poll.GetForget() {
		r.board.Forget(worker)
	}
	for worker, roll := range poll.GetRolls() {
		r.board.Recall(worker, progress.Roll{Generation: roll.GetGeneration(), Processes: roll.GetProcesses()})
	}
	for worker, holder := range poll.GetHolders() {
		r.board.Recall(worker, progress.Roll{Holder: holder, Held: true})
	}
	if poll.GetComplete() {
		r.board.SetComplete()
	}
}

// announce asks for a poll whenever there is news of a worker, since await says no until the roster has that.
func (r *Reporter) announce(ctx context.Context, l line) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.board.Claimed():
		}
		var names []string
		for worker, roll := range r.board.Rolls() {
			if name, _, _ := strings.Cut(worker, "/"); roll.Held && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		if len(names) > 0 {
			_ = l.send(&v1.Sighting{Names: names}) // a failure ends the connection
			_ = wake.After(ctx, answerEvery)
		}
	}
}

func (r *Reporter) addRolls(to *v1.Sighting) {
	to.Processes, to.Generations = map[string]uint32{}, map[string]uint64{}
	for worker, roll := range r.board.Rolls() {
		if roll.Shared() {
			to.Processes[worker] = roll.Processes
		}
		if roll.Released {
			to.Released = append(to.Released, worker)
		}
		if roll.IsNew() {
			to.NewWorkers = append(to.NewWorkers, worker)
		}
		if roll.Generation != 0 {
			to.Generations[worker] = roll.Generation
		}
	}
}

// report returns the status, without the parts that are large and serve only the node's own page.
func (r *Reporter) report() *v1.Sighting {
	s := r.node.Status()
	report := &v1.Sighting{Status: s, Process: r.process, UptimeSeconds: time.Since(r.started).Seconds(), Neighbors: uint32(len(s.GetNeighbors()))}
	report.Complete = r.board.Complete()
	r.addRolls(report)
	r.addKeys(report)
	report.Spells = r.vigil.report()
	report.Room = r.room.add(time.Since(r.started), s)
	var feeders []*v1.Neighbor
	for _, n := range s.GetNeighbors() {
		if len(n.GetLanesIn()) > 0 {
			feeders = append(feeders, &v1.Neighbor{Name: n.GetName(), LanesIn: n.GetLanesIn()})
		}
	}
	s.Neighbors, s.Readings, s.Decisions, s.Counters, s.Advice = feeders, nil, nil, nil, nil
	return report
}
