// Package core is the server that takes part in agreement. It wires the
// agreement machine to the other cores, the log, the clients and gossip.
//
// One goroutine runs the machine, and nothing that it does can block. Sockets, the disk and
// the assembly of blocks each have goroutines of their own, so a slow disk or a stuck peer
// never delays a heartbeat.
package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/agree"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/metrics"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/server/snapshot"
	"tidewater.example/tidewater/internal/server/steward"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
	"tidewater.example/tidewater/internal/stream/effort"
)

// Config describes a core.
type Config struct {
	Node node.Config
	// Cores are the addresses of all cores, this one's too, in the order in which the
	// credentials name them. Once an operator has changed the cores, any will do.
	Cores []string
	// AllInterfaces has the core listen on all, at the port of its address, unless Node says where.
	AllInterfaces bool
	// DataDir holds the log. MarkDir is store.DefaultMarkDir() if empty.
	DataDir, MarkDir string
	// Retain is what this core asks the cluster to keep. The core that asks for most holds.
	Retain store.Retention
	// RetainPastSnapshot lets Retain delete commands that a line of snapshots needs.
	RetainPastSnapshot bool
	// FS is the operating system's if nil.
	FS vfs.FS
	// Policy and Gossip are the self-tuning ones if nil.
	Policy paxos.Policy
	Gossip gossip.Policy
	// Compression returns the policy of each site, which is the self-tuning one if it is nil.
	Compression func(compress.Site) compress.Policy
	// Clock is the wall clock, for the time of commands. It is time.Now if nil.
	Clock func() time.Time
	// Trace, if set, is told of the steps on the way of commands.
	Trace trace.Func
}

// Core is a running core.
type Core struct {
	config Config
	self   record.Core
	ticket uint64
	spare  record.Spare
	seats  atomic.Pointer[steward.Seats]
	start  time.Time
	// guess is nil unless the core listens where it only supposes that it should.
	guess *guess
	first firstFormat

	node        *node.Node
	log         *store.Log
	history     *history
	trim        retention.Point
	steward     *steward.Steward
	keeper      *snapshot.Keeper // the steward's
	intake      *intake.Intake
	relay       *relay.Relay
	links       *links
	fleet       *fleet.View
	compressors compressors
	commitTimes metrics.Durations

	turns  turns
	inbox  chan received
	writes *task.Queue[write]
	synced chan int
	blocks chan sequencer.Cut
	// wanted has a damaged block that a reader waits for.
	wanted chan uint64
	// unparks has the one read of parked slots that is open.
	unparks chan paxos.Unpark
	// unwritten, held back since unwrittenAt, belongs to the machine's goroutine.
	unwritten   []record.Record
	unwrittenAt time.Duration
	tracer      tracer
	// diskRoomy is for the writer. It says that the disk was last found not to be low.
	diskRoomy atomic.Bool
	// diskFull says that the writer waits for room.
	diskFull atomic.Bool

	// mu guards machine, its policy, standing and reads. It is never held across a wait.
	mu       sync.Mutex
	machine  *paxos.Node
	seq      *sequencer.Sequencer // the machine's
	standing standing
	reads    []*readRound
	// gapped is what announceGap last found.
	gapped bool

	// ctx ends, with the cause, when the core must stop; done once it has.
	ctx  context.Context
	stop context.CancelCauseFunc
	done chan struct{}
}

var errClosed = errors.New("the core was closed")

// Start opens the log and joins the other cores. The context bounds only the
// start; the core runs until Close or a fatal error.
func Start(ctx context.Context, config Config) (_ *Core, err error) {
	credentials := config.Node.Credentials
	if err := checkConfig(config); err != nil {
		return nil, err
	}
	if config.Policy == nil {
		config.Policy = agree.New()
	}
	if config.Compression == nil {
		config.Compression = effort.New
	}
	if config.Clock == nil {
		config.Clock = time.Now
	}
	c := &Core{
		config: config, self: credentials.Self().Core, ticket: credentials.Self().Ticket, spare: credentials.Self().Spare,
		start: time.Now(), compressors: newCompressors(config.Compression), turns: turns{owed: wake.New()},
		inbox: make(chan received, inboxMessages), writes: task.NewQueue[write](task.System), synced: make(chan int, 1),
		blocks: make(chan sequencer.Cut, publishBlocks), wanted: make(chan uint64, 1), done: make(chan struct{}),
		unparks: make(chan paxos.Unpark, 1),
	}
	c.tracer = tracer{tell: config.Trace, name: c.name}
	disk := &vfs.Patient{FS: cmp.Or[vfs.FS](config.FS, vfs.OS{})} // What a start cannot read costs the core its votes.
	whole, err := c.awaitLog(ctx, disk)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.log.Close())
		}
	}()
	c.config.Node.DataDir = cmp.Or(config.Node.DataDir, config.DataDir)
	if err := c.placeNode(ctx, whole); err != nil {
		return nil, err
	}
	if c.node, err = node.New(c.config.Node); err != nil {
		return nil, err
	}
	if err := c.log.Begin(); err != nil {
		c.node.Close()
		return nil, err
	}
	disk.End()
	_ = c.log.NoteReach() // noteReach tries again, and warns. Only a running core can free a full disk.
	c.enforceRevocations(c.seq.MetaTable().State.Revoked)
	if damage := c.log.Damage(); damage != nil {
		c.node.Logger().Warn("part of the log is damaged, and will be fetched from the other cores", "error", damage)
	}
	c.links = newLinks(c.node, c.receive, c.answer)
	c.machine.SetDisk(retention.Describe(c.log))
	c.machine.SetFree(0) // until keepHouse has looked
	c.trim.Note(c.machine.View())
	c.history = newHistory(c.log, c.links, c.now)
	c.steward = c.newSteward()
	c.keeper = c.steward.Keeper
	c.relay, err = relay.Start(ctx, relay.Config{
		Node: c.node, Seeds: c.gossipSeeds(), Policy: config.Gossip, Trace: config.Trace,
		BlockCompressor: c.compressors.blocks, HistoryCompressor: c.compressors.history,
		Pacer: &c.history.pacer, History: readerHistory{c.history, c},
		Cores: func() []string { return c.seats.Load().Public() }, References: c.otherMembers,
	})
	if err != nil {
		c.node.Close()
		return nil, err
	}
	c.relay.Withhold(c.whyWithhold())
	c.intake = intake.New(intake.Core{Recall: c.recall, Sessions: c.sessions, ReadBlock: c.readForSearch, ReadIndex: c.readIndex})
	c.intake.Mount(c.node)
	c.node.Describe(c.relay.Describe)
	c.node.Describe(c.describe)
	c.node.Describe(c.keeper.Describe)
	c.keeper.Mount(c.node)
	c.fleet = fleet.NewView(c.node, fleet.ViewConfig{
		DataDir: c.config.Node.DataDir, Progress: c.relay.Progress(), Metadata: c.metadata, Decide: c.decide,
		ReadIndex: c.readIndex, Lineage: c.lineage, Restores: c.restores,
		RestoredBefore: func() uint64 { return c.log.Bootstrap().Opener.FirstIndex },
	})
	current.Mount(c.node, c.readIndex)
	c.spreadSeats(c.seats.Load())
	c.mountCoreList()
	c.mountHistory()
	c.node.HandleTrim(c.trimOnRequest)
	c.node.HandleFinalize(c.finalize)
	c.keeper.CheckFiles() // so that the core never tells others of a snapshot that it lacks
	watchArchives := c.mountArchives()
	c.ctx, c.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	c.node.Serve()
	go c.run(watchArchives)
	return c, nil
}

func checkConfig(config Config) error {
	credentials := config.Node.Credentials
	if self := credentials.Self(); self.Role != identity.Core {
		return fmt.Errorf("the credentials of %s are for the role %s, not for a core", self.Name, self.Role)
	}
	if credentials.Self().Spare.Lost() {
		return errLostFile
	}
	return transport.CheckAddresses(config.Cores)
}

// openLog reports whether the log is whole.
func (c *Core) openLog(disk vfs.FS) (whole bool, _ error) {
	credentials := c.config.Node.Credentials
	log, state, err := store.Load(store.Config{
		FS: disk, Dir: c.config.DataDir, MarkDir: c.config.MarkDir,
		Identity: store.Identity{Cluster: credentials.Cluster(), Core: c.self, Cores: credentials.Cores()},
	})
	if err != nil {
		return false, err
	}
	seq, err := sequencer.Replay(sequencer.DefaultLimits, state, log.ReadBlock)
	if err := cmp.Or(log.CheckDraft(), err); err != nil {
		return false, errors.Join(fmt.Errorf("%s: %w", c.config.DataDir, err), log.Close())
	}
	c.log, c.seq, c.standing.unconfirmed = log, seq, log.Bootstrap().Stage == record.Founded
	c.first = newFirstFormat(log, seq)
	c.machine = paxos.New(c.now(), paxos.Config{
		Self: c.self, Ticket: c.ticket, Spare: c.spare,
		Cores: metadata.Founders(credentials.Cluster(), credentials.CoreNames()...), Run: record.Run(rand.Uint64() | 1),
		Bootstrap: log.Bootstrap(), Draw: stream.DrawEpoch(time.Now(), rand.Uint64()), ListenFor: listenFor,
		State: state, Sequencer: seq, Holes: log.Holes, Doubts: log.Doubts, Policy: timedPolicy{c.config.Policy, &c.commitTimes},
		Retention: metadata.Retention{Bytes: c.config.Retain.Bytes, Age: c.config.Retain.Age, PastSnapshot: c.config.RetainPastSnapshot},
	})
	c.seats.Store(c.currentSeats())
	return state.Voter.Whole, nil
}

func (c *Core) sessions(owner sequencer.Holder) []sequencer.Session {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seq.Sessions(owner)
}

func (c *Core) recall(from sequencer.Origin, first uint64, count int) []sequencer.Outcome {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seq.Recall(from, first, count)
}

func (c *Core) now() time.Duration { return time.Since(c.start) }

// run runs the core's goroutines until it must stop, and then takes it apart.
func (c *Core) run(watchArchives func(context.Context)) {
	defer close(c.done)
	defer c.node.FlushLog()
	var group sync.WaitGroup
	for _, job := range []func(context.Context){
		c.agree, c.write, c.unpark, c.publish, c.keepHouse, c.recordRevocations, c.links.run, c.history.run, c.steward.Run,
		c.keeper.Run, c.checkGuess, c.tellLosses, c.answerBackups, c.fleet.Run,
		c.showSpare, c.noteReach, c.reachFirstFormat, watchArchives,
	} {
		group.Go(func() { job(c.ctx) })
	}
	<-c.ctx.Done()
	if err := context.Cause(c.ctx); !errors.Is(err, errClosed) {
		c.node.Logger().Error("stopping", "error", err)
		c.relay.Close()
	}
	c.intake.Close()
	c.node.Close()
	group.Wait()
	if err := errors.Join(c.log.NoteReach(), c.log.Close()); err != nil {
		c.node.Logger().Warn("could not close the log", "error", err)
	}
}

// Status describes the core as it is now.
func (c *Core) Status() *v1.NodeStatus { return c.node.Status() }

// Wait returns once the core has stopped, with the fatal error if there was one.
func (c *Core) Wait() error {
	<-c.done
	if err := context.Cause(c.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// Close hands over leadership, clients and relaying, and then stops the core.
func (c *Core) Close() error {
	if c.ctx.Err() == nil {
		c.handOver()
		c.relay.Close()
		c.stop(errClosed)
	}
	return c.Wait()
}

// handOver waits until another core leads and this one's batches are applied,
// but not for a majority that is not there.
func (c *Core) handOver() {
	c.mu.Lock()
	c.machine.Leave()
	c.mu.Unlock()
	const patience, pollEvery = stream.DeliveryDeadline / 2, stream.DeliveryDeadline / 400
	for until := c.now() + patience; c.now() < until && c.ctx.Err() == nil; {
		time.Sleep(pollEvery)
		c.mu.Lock()
		v := c.machine.View()
		leader, won := v.Leader()
		hopeless := !c.machine.Seated() || !v.Quorum(v.Voters()&v.Others())
		done := won && leader != c.self && v.Me().Have[c.self] == v.Me().Closed
		c.mu.Unlock()
		if hopeless || done {
			return
		}
	}
}
