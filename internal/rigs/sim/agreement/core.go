package agreement

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// core is a machine, which outlives the processes on it.
type core struct {
	w          *world
	id         record.Core
	ticket     uint64
	disk       *disk
	clock      clock
	wallOffset time.Duration // of a wrong wall clock
	settings   forced.Settings
	retention  metadata.Retention
	process    *process     // nil while the core is down
	gone       bool         // for good
	left       bool         // it has lost its seat
	doomed     bool         // its removal was asked for
	spare      record.Spare // zero unless it is one
	// starved counts the faults that hold back its backlog.
	starved int
	// strayShare is how many of its spare's messages a former machine gets.
	strayShare float64
	// successor is the machine that has its address since a restore.
	successor *core

	formerRetentions []metadata.Retention
}

// clock runs at its own rate, and may jump ahead.
type clock struct {
	rate         float64
	since, shown time.Duration
	gained       time.Duration // by since
}

func (k *clock) read(now time.Duration) time.Duration {
	return k.shown + time.Duration(float64(now-k.since)*k.rate)
}

func (k *clock) set(now, jump time.Duration, rate float64) {
	*k = clock{rate: rate, since: now, shown: k.read(now) + jump, gained: k.gain(now) + jump}
}

// gain is the sum of its jumps and of the time that it made up while it ran fast.
func (k *clock) gain(now time.Duration) time.Duration {
	return k.gained + time.Duration(float64(now-k.since)*max(k.rate-1, 0))
}

// process drives a paxos.Node as the core server does.
type process struct {
	*core
	log     *store.Log
	node    *paxos.Node
	policy  *forced.AgreementPolicy
	started time.Duration // on the core's clock

	pauses   int
	deferred []func() // what came during a pause
	pollAt   time.Duration
	polling  bool // a poll is due at pollAt

	waiting      []sequencer.Submitted
	waitingBytes int
	stamps       stamps
	// callers are the clients that have sent something to this process.
	callers []*client
	reads   []read

	// history is the highest that it has seen.
	history   record.History
	bootstrap *record.Bootstrap // yet to be stored
	queued    []record.Record
	writing   []record.Record // being synced

	feeds [record.MaxCores]paxos.Feed
	// feedAt is when each of them is next looked at.
	feedAt [record.MaxCores]time.Duration

	// scrubs counts those that are due.
	scrubs    int
	trimPoint retention.Point

	standing standing
	stewarding
}

// standing is what a trace reports when it changes.
type standing struct {
	recovered, leading bool
	late, gapped       bool
	parent             paxos.Set
	ballot             record.Ballot
	incarnations       record.Incarnations
}

// newCore returns a founder.
func newCore(w *world, id record.Core) *core {
	c := newMachine(w, id, 0)
	c.disk.draft()
	w.lists = []metadata.Cores{w.founders()}
	return c
}

// newMachine returns a core with an empty disk.
func newMachine(w *world, id record.Core, ticket uint64) *core {
	c := &core{w: w, id: id, ticket: ticket, clock: clock{rate: 1}, retention: w.retentionOf(id)}
	c.disk, w.machines = newDisk(c), append(w.machines, c)
	return c
}

func (c *core) start() {
	if c.process != nil || c.gone {
		return
	}
	w := c.w
	log, state := c.disk.open()
	seq, err := sequencer.Replay(w.shape.limits, state, log.ReadBlock)
	if err != nil {
		w.fail(NoFailure, "core %d cannot replay its log: %v", c.id, err)
	}
	w.tracef("core %d starts: sure %v, whole %v, %+v, %d accepts", c.id, state.Recovered, state.Voter.Whole, state.Last, len(state.Accepts))
	p := &process{core: c, log: log, started: c.clock.read(w.Now())}
	p.policy = forced.Agreement(c.settings, rand.New(rand.NewPCG(w.rng.Uint64(), 0)))
	p.node = paxos.New(0, paxos.Config{
		Self: c.id, Ticket: c.ticket, Spare: c.spare, Cores: w.founders(), Run: record.Run(w.rng.Uint64() | 1),
		Bootstrap: log.Bootstrap(), Draw: stream.DrawEpoch(w.drawnAt, uint64(w.Now())+uint64(c.id)),
		State: state, Sequencer: seq, Policy: benchingPolicy{p.policy, w}, KeepBytes: w.shape.keepBytes, Retention: c.retention,
		Holes: log.Holes, Doubts: log.Doubts, ParkBytes: w.shape.parkBytes,
	})
	c.process, p.stamps = p, newStamps(p.node.View().Me().Run)
	p.noteBootstrap(log.Bootstrap())
	if w.formatted && log.Bootstrap().Waits() {
		w.found()
	}
	p.startSteward(seq)
	p.finalize()
	p.node.SetFleet(w.shape.fleet)
	p.reportDisk()
	p.showSpare()
	p.scrubSoon()
	p.startReads()
	p.pollAfter(0)
}

// kill ends the process, perhaps in the middle of a write.
func (c *core) kill() {
	if p := c.process; p != nil {
		c.process, c.w.troubledAt = nil, c.w.Now()
		close(p.killed)
		c.disk.interrupt(p.log, p.writing)
	}
}

func (c *core) tune(settings forced.Settings) {
	if c.settings = settings; c.process != nil {
		c.process.policy.Set(settings)
	}
}

func (c *core) receive(from *core, m paxos.Message) {
	if p := cmp.Or(c.successor, c).process; p != nil && !p.withheld(m) {
		if from.process != nil {
			p.greet(from.process)
		}
		p.do(func() {
			if _, seating := m.(paxos.Seating); seating || p.node.Admits(from.id, from.ticket, from.spare.Since) {
				p.node.Receive(p.now(), from.id, m)
			}
		})
	}
}

func (c *core) caughtUp() bool {
	p := c.process
	return c.gone || (p != nil && p.standing.recovered && p.log.Last().NextIndex() > c.w.check.highestIndex &&
		!c.disk.unmended && !p.node.Filling())
}

func (c *core) describe() string {
	p := c.process
	if p == nil {
		return fmt.Sprintf("core %d/%d: down", c.id, c.ticket)
	}
	s := p.node.View().Me()
	return fmt.Sprintf("core %d/%d: generation %d, voted in %d, sure %v, leading %v, ballot %s, proposed %d, vote %s:%d, chosen %s:%d, applied %d, passed %d, dropped %d, "+
		"block %d, base %d, have %v, closed %d, incarnations %v, recovery %+v, transferring %v, blocked %v, %+v",
		c.id, c.ticket, s.Generation, s.VotedIn, s.Recovered, s.Leading, short(s.Ballot), s.Proposed, short(s.Vote.Ballot), s.Vote.To, short(s.Chosen.Ballot), s.Chosen.To,
		s.Applied, s.Passed, s.Dropped, p.log.Last().Number, s.Disk.Base, s.Have, s.Closed, s.Incarnations, p.node.Recovery(),
		p.node.Transferring(), p.node.View().BlockedFor, s.Opinion)
}

func short(b record.Ballot) string { return fmt.Sprintf("%d.%d.%x", b.Round, b.Core, uint8(b.Run)) }

func (p *process) alive() bool { return p.process == p }

func (p *process) now() time.Duration { return p.clock.read(p.w.Now()) - p.started }

// do gives the process an event. Those that come close together share a poll.
func (p *process) do(event func()) {
	switch {
	case !p.alive():
	case p.pauses > 0:
		p.deferred = append(p.deferred, event)
	default:
		event()
		p.pollAfter(p.w.upTo(p.w.shape.beat/50 + 200*time.Microsecond))
	}
}

func (p *process) resume() {
	if p.pauses--; p.pauses > 0 {
		return
	}
	events := p.deferred
	if p.deferred = nil; p.w.chance(0.5) {
		p.poll() // before it has looked at what came
	}
	for _, event := range events {
		p.do(event)
	}
	p.pollAfter(0)
}

func (p *process) pollAfter(wait time.Duration) {
	at := p.w.Now() + wait
	if p.polling && p.pollAt <= at {
		return
	}
	p.polling, p.pollAt = true, at
	p.w.At(at, func() {
		if p.polling && p.pollAt == at {
			p.polling = false
			p.poll()
		}
	})
}

func (p *process) poll() {
	if !p.alive() || p.pauses > 0 {
		return
	}
	w, now := p.w, p.now()
	p.node.SetClock(p.wallClock())
	p.steward.BeforePoll(now)
	p.submit(now)
	effects := p.node.Poll(now)
	if effects.Err != nil {
		p.stops(effects.Err)
		return
	}
	if n := effects.Nominated; n.Reason != "" {
		w.tracef("core %d asks core %d to lead, since %s", p.id, n.Successor, n.Reason)
	}
	p.noteStanding()
	p.noteMended()
	effects.Outcomes = p.search(p.takeStamps(effects.Outcomes))
	w.check.effects(p.id, p.answerable(effects))
	p.checkMetadata()
	p.steward.AfterPoll(&effects)
	p.endReads(effects.Read)
	for _, send := range effects.Sends {
		w.net.send(p, send.To, send.Message)
	}
	w.springTrap(p, effects.Records)
	for _, serve := range effects.Serves {
		p.feeds[serve.To].Move(serve.FetchBlocks)
		p.feed(serve.To)
	}
	for _, c := range p.callers {
		c.tell(effects.Outcomes)
	}
	if effects.Bootstrap != nil {
		p.bootstrap = effects.Bootstrap
		p.noteBootstrap(*effects.Bootstrap)
	}
	p.queued = append(p.queued, effects.Records...)
	p.write()
	p.unpark(effects.Unpark)
	p.checkRepairs(effects)
	if len(p.waiting) > 0 {
		_, retryAt := p.node.Room(now, p.waitingBytes)
		effects.WakeAt = min(effects.WakeAt, retryAt)
	}
	p.pollAfter(time.Duration(float64(max(effects.WakeAt-now, 0))/p.clock.rate) + time.Microsecond)
	p.resumeTasks()
}

func (p *process) noteStanding() {
	me := p.node.View().Me()
	was, is := p.standing, standing{recovered: me.Recovered, leading: me.Leading, late: me.Opinion.Late, gapped: me.Gapped(), parent: me.Opinion.Parent, ballot: me.Ballot, incarnations: me.Incarnations}
	if is == was {
		return
	}
	p.w.troubledAt = p.w.Now()
	if p.standing = is; p.w.options.Trace != nil {
		p.w.tracef("%s", p.describe())
	}
	if is.leading && (!was.leading || was.ballot != is.ballot) {
		p.w.result.Ballots++
	}
	if is.recovered && !was.recovered {
		p.disk.trusted()
	}
}

// feed sends a core the blocks that its cursor has room for.
func (p *process) feed(to record.Core) {
	for {
		m, err := p.feeds[to].Next(p.log, p.now())
		if err != nil && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrTrimmed) && !errors.Is(err, store.ErrNotYet) {
			p.w.fail(NoFailure, "core %d cannot feed core %d: %v", p.id, to, err)
		}
		if m == nil {
			p.feedWhenReady(to)
			return
		}
		p.w.net.send(p, paxos.Only(to), m)
	}
}

// feedWhenReady goes on with a feed that waits for its pace. After a pause, the next request does.
func (p *process) feedWhenReady(to record.Core) {
	at := p.feeds[to].ReadyAt()
	if at <= p.now() || at == p.feedAt[to] {
		return
	}
	p.feedAt[to] = at
	p.w.After(time.Duration(float64(at-p.now())/p.clock.rate)+time.Microsecond, func() {
		if p.alive() && p.pauses == 0 {
			p.feed(to)
		}
	})
}

func (p *process) reportDisk() {
	p.checkOldest()
	report, free := retention.Describe(p.log), int64(math.MaxInt64)
	if p.disk.low > 0 {
		report.Low, free = true, 0
	}
	p.node.SetFree(free)
	p.node.SetDisk(report)
}

// write is group commit: what gathers during one sync goes into the next.
func (p *process) write() {
	if p.writing != nil || len(p.queued) == 0 {
		return
	}
	p.writing, p.queued = p.queued, nil
	p.checkRebases(p.writing)
	p.w.After(p.disk.syncTime(), func() {
		if !p.alive() {
			return
		}
		records := p.writing
		if p.bootstrap != nil && !p.disk.try(p.log.SetBootstrap(*p.bootstrap)) || !p.disk.try(p.log.Append(records)) {
			return
		}
		p.disk.synced(records)
		p.writing, p.bootstrap = nil, nil
		p.do(func() {
			p.node.Synced(p.now(), len(records))
			p.reportDisk()
			for c := range p.node.View().Others().All() {
				p.feed(c)
			}
		})
	})
}
