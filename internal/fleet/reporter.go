package fleet

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/hedge"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
)

const (
	// An address whose machine does not answer has nextCoreAfter to itself, and is given up after reachWithin.
	nextCoreAfter, reachWithin = pollEvery / 2, 2 * pollEvery
)

var errNoCore = errors.New("a receiver has answered")

// Reporter is a receiver's part: it keeps a connection to one core, and answers its polls.
type Reporter struct {
	node    *node.Node
	board   *progress.Board
	network transport.Network
	process uint64
	started time.Time
	room    roomGauge
	vigil   *vigil
	cores   coreBook
	// learn is told of the addresses that a core has from the log.
	learn func(cores []string)
	// Current asks the cores for read indexes.
	Current *current.Client

	stop    context.CancelFunc
	running sync.WaitGroup
}

// StartReporter reports a node's status until Close. Call it before the node serves. It dials the cores
// on the given network, and calls learn with their addresses, once an operator has changed them.
func StartReporter(n *node.Node, network transport.Network, seeds []string, board *progress.Board, learn func(cores []string)) *Reporter {
	ctx, stop := context.WithCancel(context.Background())
	r := &Reporter{node: n, board: board, network: network, learn: learn, process: rand.Uint64(), started: time.Now(), stop: stop}
	r.cores.seeds = seeds
	r.Current = current.New(ctx, n.Credentials(), network, r.cores.likely, identity.Core)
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

// Cores returns the cores' addresses, as far as they are known.
func (r *Reporter) Cores() []string { return r.cores.known() }

// CertainCores returns the addresses that a core has listed, or has answered at.
func (r *Reporter) CertainCores() []string { return r.cores.certain() }

// WatchCores tells of those now, and at each change. The watcher must not wait, or call the Reporter.
func (r *Reporter) WatchCores(watcher func(certain []string)) { r.cores.watch(watcher) }

// IsCore reports one of those.
func (r *Reporter) IsCore(address string) bool { return slices.Contains(r.cores.certain(), address) }

// direct tells another receiver where the cores are. It names first those that this one is sure to reach.
func (r *Reporter) direct(conn *transport.Conn) {
	l := newLine(conn)
	defer l.close()
	cores := union(r.cores.certain(), r.cores.known())
	if l.send(&v1.Poll{Cores: cores[:min(len(cores), record.MaxCores)]}) == nil {
		_ = l.receive(&v1.Poll{}) // until the other end hangs up
	}
}

// run waits longer after each search that has failed.
func (r *Reporter) run(ctx context.Context) {
	pauses := retry.NewJittered(pollEvery/16, pollEvery)
	for {
		found, err := r.findCore(ctx)
		if err == nil {
			r.reportTo(ctx, found)
			pauses.Reset()
		}
		if pauses.Wait(ctx) != nil {
			return
		}
	}
}

// polling is a core that has sent its first poll.
type polling struct {
	line
	address string
	first   *v1.Poll
}

// mostHandshakes returns how many a search may have under way. A node that is slow to answer may be a core that is
// busy with a fleet's, or it may hang. So there is one at first, and one more whenever the search's time has doubled.
func mostHandshakes(searching time.Duration) int { return 1 + bits.Len(uint(searching/pollEvery)) }

// findCore tries each candidate once. It does not wait for a machine that is silent, as those behind a firewall are.
func (r *Reporter) findCore(ctx context.Context) (polling, error) {
	var tried []string
	var handshakes atomic.Int32
	began := time.Now()
	neighbor := r.anyNeighbor()
	next := func() (hedge.Attempt[polling], time.Duration) {
		left := slices.DeleteFunc(union(r.candidates(), neighbor), func(address string) bool { return slices.Contains(tried, address) })
		if len(left) == 0 || int(handshakes.Load()) >= mostHandshakes(time.Since(began)) {
			return nil, nextCoreAfter / 4
		}
		tried = append(tried, left[0])
		return func(ctx context.Context) (polling, error) {
			var reached int32
			defer func() { handshakes.Add(-reached) }()
			return r.awaitPoll(transport.OnReached(ctx, func() {
				reached++
				handshakes.Add(1)
			}), left[0])
		}, nextCoreAfter
	}
	return hedge.First(ctx, next, polling.close)
}

// candidates are the seeds, the cores and those of the latest history, in a random order, which spreads the fleet over the cores.
func (r *Reporter) candidates() []string {
	all, last := r.cores.all()
	all = union(all, r.node.Credentials().History().Manifest.Addresses())
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if i := slices.Index(all, last); i >= 0 { // It may still hang.
		all = append(slices.Delete(all, i, i+1), last)
	}
	return all
}

// anyNeighbor returns the address of one while no core is known, in case the seeds have gone.
func (r *Reporter) anyNeighbor() []string {
	neighbors := r.node.Status().GetNeighbors()
	if len(r.cores.known()) > 0 || len(neighbors) == 0 {
		return nil
	}
	return []string{neighbors[rand.N(len(neighbors))].GetAddress()}
}

// awaitPoll fails at a receiver, but takes its word on where to look.
func (r *Reporter) awaitPoll(ctx context.Context, address string) (polling, error) {
	conn, err := r.node.Dial(transport.ReachWithin(transport.Over(ctx, r.network), reachWithin), address, node.Fleet)
	if err != nil {
		return polling{}, err
	}
	p := polling{newLine(conn), address, new(v1.Poll)}
	defer context.AfterFunc(ctx, p.Close)()
	err = p.receive(p.first)
	if err == nil && p.Peer().Role != identity.Core {
		r.cores.noteRumor(p.first.GetCores())
		err = errNoCore
	}
	if err != nil {
		p.close()
	}
	return p, err
}

// reportTo answers a core's polls for as long as they come.
func (r *Reporter) reportTo(ctx context.Context, core polling) {
	l := core.line
	defer l.close()
	defer context.AfterFunc(ctx, l.Close)()
	answers := newAnswerer(r.board)
	answering, stop := context.WithCancel(ctx)
	defer stop()
	r.running.Go(func() { answers.run(answering, l.sendAnswers) })
	r.running.Go(func() { r.announce(answering, l) })
	var report *v1.Sighting
	for poll, err := core.first, error(nil); err == nil; err = l.receive(poll) {
		r.cores.noteCore(core.address, poll.GetCores())
		if isListOfCores(poll.GetCores()) && poll.GetCoresListed() {
			r.learn(poll.GetCores())
		}
		answers.take(poll)
		if len(poll.GetQuestions()) > 0 {
			continue
		}
		r.follow(poll)
		r.vigil.arrived(report.GetSpells()) // a core polls again only once it has the last report
		report = r.report()
		_ = l.send(report) // a failure ends the next receive
	}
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
