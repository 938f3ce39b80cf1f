// Package relay drives the gossip machine on real sockets, for cores and
// receivers alike.
//
// There is no event loop. Each connection's goroutine decodes and verifies what
// it reads, and then calls the machine under one mutex. Nothing done under that
// mutex blocks: sends are queued, readers are only signalled, and dials and log
// reads get goroutines of their own. So no neighbor and no application can hold
// up another, and the machine only ever sees blocks that a core signed, all of
// one epoch.
//
// The reasons are in journal/decisions: 0062 and 1052.
package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/server/compressor"
	"tidewater.example/tidewater/internal/server/relay/arena"
	"tidewater.example/tidewater/internal/server/relay/spool"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// Config describes a relay.
type Config struct {
	Node *node.Node
	// Seeds are addresses of other nodes, usually the cores.
	Seeds []string
	// Policy is nil for the self-tuning one.
	Policy gossip.Policy
	// History is a core's log, and nil on a receiver.
	History History
	// Cores and References are as in subscriptions.Handler.
	Cores, References func() []string
	// Head, on a receiver, asks the cores for that of the block which holds an index. It may be nil.
	Head func(ctx context.Context, index uint64) (*stream.Signed, error)
	// Pacer, on a core, holds back what is sent to those who are behind.
	Pacer *transport.Pacer
	// BlockCompressor and HistoryCompressor compress what a core publishes, and what it reads for its neighbors. They may be nil.
	BlockCompressor, HistoryCompressor *compressor.Compressor
	// ToCores, unless nil, reaches cores that the node cannot dial itself.
	ToCores transport.Network
	// Spool is for a receiver.
	Spool SpoolConfig
	// FormerUplink is what Uplink returned before a restart, or 0.
	FormerUplink int
	// Trace, if set, is told of the steps on the way of commands.
	Trace trace.Func
}

// Relay is one node's part in spreading the stream.
type Relay struct {
	config  Config
	arena   *arena.Arena
	started time.Time
	life    context.Context
	end     context.CancelFunc
	tasks   sync.WaitGroup
	source  *source      // nil on a receiver
	spool   *spool.Spool // nil on a core, and without a disk
	// spoolReads has a place for each of spoolReaders.
	spoolReads chan struct{}
	// sockets is how many connections with other nodes the process may have open.
	sockets int
	// processors is how many the process may use. It may run fewer threads later, while it needs no more.
	processors int
	// progress is told how far the stream reaches.
	progress *progress.Board
	// transitBytes is what maxTransitBytes bounds.
	transitBytes atomic.Int64
	// snapshotBytes counts the chunks that were sent.
	snapshotBytes atomic.Uint64
	loss          atomic.Pointer[loss]
	claims        sealedClaims
	unsifted      chan siftJob
	joins         joins

	mu       sync.Mutex // guards all below
	closed   bool
	machine  *gossip.Machine
	timer    *time.Timer
	timerDue time.Duration
	// dazedUntil is when a node that was paused trusts its catalog again.
	dazedUntil time.Duration
	links      map[gossip.Conn]*link
	cursors    map[gossip.Reader]*cursor
	skippers   []*cursor         // those that have keys
	stalls     map[uint64]*stall // by index
	lastID     uint64            // of a connection or reader
	// inquireAt is when the cores may next be asked for a head.
	inquireAt time.Duration
	foremost  *link // the first that was given a piece since the mutex was taken

	epoch     stream.Epoch  // zero until known
	branch    stream.Branch // the newest of this epoch
	tick      stream.Tick   // the newest of this epoch, if any
	head      uint64        // the newest block known to exist
	nextIndex uint64        // the index after that block
	heardAt   time.Duration // when head or tick last moved
	trust     trust
	// These are the ticks that have told a receiver of its trim point, and of the last loss.
	trimTick, lossTick stream.Tick
	believed           []stream.SignerID // those whom the fields above rest on

	rivals rivals
	offer  offer
	trim   stream.Trim    // the furthest known in this epoch
	idle   *stream.Signed // the newest empty block, if any
	proofs proofs

	retired        gossip.Counters // of the machines of earlier epochs
	deliveredBytes uint64
	dialError      error // why a dial last failed
}

// Start joins the overlay, and mounts SubscribeService on the node. The context
// bounds only the start; the relay runs until Close.
func Start(ctx context.Context, config Config) (*Relay, error) {
	if config.History == nil && len(config.Seeds) == 0 {
		return nil, errors.New("a receiver needs the address of at least one seed, such as a core")
	}
	if err := transport.CheckAddresses(config.Seeds); err != nil {
		return nil, fmt.Errorf("seed %w", err)
	}
	if config.Policy == nil {
		config.Policy = spread.New()
	}
	if config.Trace == nil {
		config.Trace = func(trace.Event) {}
	}
	limits, err := quota.ProcessLimits()
	if err != nil {
		return nil, err
	}
	buffers, err := arena.New(arenaBytes)
	if err != nil {
		return nil, err
	}
	r := &Relay{
		sockets:    limits.Nodes,
		processors: runtime.GOMAXPROCS(0),
		arena:      buffers,
		progress:   progress.NewBoard(),
		config:     config,
		started:    time.Now(),
		links:      map[gossip.Conn]*link{},
		cursors:    map[gossip.Reader]*cursor{},
		stalls:     map[uint64]*stall{},
		joins:      joins{byFirst: map[*held]joined{}},
		unsifted:   make(chan siftJob, maxUnsifted),
	}
	r.life, r.end = context.WithCancel(context.WithoutCancel(ctx))
	if config.History != nil {
		r.source = newSource(r)
	}
	now := r.lock()
	r.timer, r.timerDue = time.AfterFunc(never, r.advance), never
	r.startSpool()
	r.newMachine(now)
	r.unlock()
	if r.source != nil {
		r.tasks.Go(r.source.run)
	} else {
		r.tasks.Go(r.sift)
	}
	r.tasks.Go(r.timeHost)
	r.tasks.Go(r.watchStalls)
	config.Node.OnRevocation(r.forgetLapsed)
	if r.source == nil {
		config.Node.OnHistory(r.followHistory)
	}
	config.Node.Handle(node.Gossip, func(conn *transport.Conn) { r.serve(conn, nil, "") })
	subscriptions.Handler{
		Source: r, Snapshots: r, Stale: r.stale, Stalled: r.stalled, Progress: r.progress,
		Cores: config.Cores, References: config.References,
		End: r.streamEnd, HasLog: config.History != nil, Evidence: r.evidence,
	}.Mount(config.Node)
	return r, nil
}

const (
	never = time.Duration(1 << 60)
	// timerSlack is how far the machine's deadline may move away before the timer follows.
	timerSlack = 5 * time.Millisecond
)

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func (r *Relay) newMachine(now time.Duration) {
	r.machine = gossip.New(now, gossip.Config{
		Address: r.config.Node.Address(),
		Holder:  r.config.Node.Name(),
		Seeds:   r.config.Seeds,
		Zone:    r.config.Node.Zone(),
		Source:  r.source != nil,
		Policy:  r.config.Policy,
		Rand:    newRand(),
		Actions: actions{r},
		Spool:   r.machineSpool(),

		FormerCapacity: r.config.FormerUplink,
		Processors:     r.processors,
		Sockets:        r.sockets,
	})
}

// SetSeeds replaces Config.Seeds.
func (r *Relay) SetSeeds(seeds []string) {
	r.lock()
	defer r.unlock()
	r.config.Seeds = seeds
	r.machine.SetSeeds(seeds)
}

// lock takes the mutex and returns the time for the machine.
func (r *Relay) lock() time.Duration {
	r.mu.Lock()
	now := time.Since(r.started)
	r.notePause(now)
	return now
}

// unlock follows the machine's deadline, and frees the mutex. While the stream
// flows, that deadline keeps moving away and is never reached. The timer is replaced
// and not reset, since after a Reset the runtime still wakes up at the old time.
func (r *Relay) unlock() {
	if due := r.machine.Deadline(); (due < r.timerDue || due-r.timerDue > timerSlack) && !r.closed {
		r.timer.Stop()
		r.timer, r.timerDue = time.AfterFunc(due-time.Since(r.started), r.advance), due
	}
	r.wakeForemost()
	r.mu.Unlock()
}

func (r *Relay) advance() {
	now := r.lock()
	defer r.unlock()
	r.timerDue = never
	if !r.closed && now >= r.machine.Deadline() {
		r.machine.Advance(now)
	}
}

// streamEnd returns the index after the newest block that is known to exist.
func (r *Relay) streamEnd() uint64 {
	r.lock()
	defer r.unlock()
	return r.nextIndex
}

// reach notes that a block exists.
func (r *Relay) reach(now time.Duration, number, nextIndex uint64, branch stream.Branch) {
	if max(r.nextIndex, 1) < r.epoch.FirstIndex && nextIndex >= r.epoch.FirstIndex {
		r.signalCursors() // see admits
	}
	if branch.Number > r.branch.Number {
		r.branch = branch
		r.signalCursors()
	}
	if number > r.head {
		r.head, r.nextIndex = number, nextIndex
		r.hear(now)
		r.progress.Reach(nextIndex)
	}
}

// Close hands those whom this node feeds to other relays, waiting a bounded time
// for that, and then ends all connections and subscriptions.
func (r *Relay) Close() {
	now := r.lock()
	r.machine.Leave(now)
	for giveUp := now + stream.DeliveryDeadline/2; !r.closed && !r.machine.Left() && now < giveUp; now = r.lock() {
		r.unlock()
		time.Sleep(stream.DeliveryDeadline / 200)
	}
	for id := range r.links {
		actions{r}.Close(id)
	}
	r.closed = true
	r.machine.Discard()
	r.arena.Close()
	r.joins.drop()
	r.timer.Stop()
	r.signalCursors()
	r.unlock()
	if r.end(); r.spool != nil {
		r.spool.Close()
	}
	r.tasks.Wait()
}
