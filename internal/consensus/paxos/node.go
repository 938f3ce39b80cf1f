package paxos

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// The policy is asked for a new plan twice a beat, but within these bounds, so
// that no plan can keep a better one from being made.
const (
	minPlanEvery = time.Millisecond
	maxPlanEvery = stream.DeliveryDeadline / 40
)

// Config is what a Node starts from.
type Config struct {
	// Self and Ticket are those of the core's seat. Cores is the list with which the cluster began.
	Self   record.Core
	Ticket uint64
	Cores  metadata.Cores
	// Spare is zero unless this machine is one.
	Spare record.Spare
	// Run is random, not 0, and new for every process.
	Run record.Run
	// Bootstrap is the log's. Draw, from stream.DrawEpoch, is new for every process,
	// and becomes the number of any branch that it falls to this core to propose.
	Bootstrap record.Bootstrap
	Draw      uint64
	// ListenFor is how long it takes, from the start and without stalls, to hear a core that dials this one.
	ListenFor time.Duration
	// State is what the log held, and Sequencer its replay.
	State     record.State
	Sequencer *sequencer.Sequencer
	// Holes returns those of the log, if it is not nil. Poll calls it, so it must not block.
	Holes func() record.Holes
	// Doubts, with the same rules, reports whether one of them rests on failed reads that may pass.
	Doubts    func() bool
	Policy    Policy
	Retention metadata.Retention
	// KeepBytes is how much of the applied stream stays in memory for peers
	// that lag a little. 0 means the default.
	KeepBytes int
	// ParkBytes is how much is parked at a time. 0 means the default.
	ParkBytes int
}

// Send is a message for some cores. It may be lost.
type Send struct {
	To      Set
	Message Message
	// Again marks a batch whose first copy may be stuck on its usual connection.
	Again bool
}

// Serve asks the caller to answer a FetchBlocks from its log: see Feed.
type Serve struct {
	To record.Core
	FetchBlocks
}

// Nomination is a core that was asked to lead, and why.
type Nomination struct {
	Successor record.Core
	Reason    Reason
}

// Effects is the work that a Node leaves to its caller. Only Records need be
// done in order, and nothing else waits for them.
type Effects struct {
	Sends  []Send
	Serves []Serve
	// Bootstrap, if not nil, must be stored before Records.
	Bootstrap *record.Bootstrap
	// Records go to the log. Report them with Synced.
	Records []record.Record
	// Checkpoints and Fill go to the log too, at any time. Fill is a run of blocks for a hole: report it with Filled.
	Checkpoints []record.Checkpoint
	Fill        []stream.Block
	// Unpark, if it has a Slot, is a read of the log.
	Unpark Unpark
	// Outcomes are final, and may be told to clients.
	Outcomes []sequencer.Outcome
	// Blocks continue the stream. They skip ahead only after a record.Rebase.
	Blocks []sequencer.Cut
	// Abandoned says that some submitted entries may never get an outcome here.
	Abandoned bool
	// Read, if it has a Round, answers calls of Node.Read.
	Read ReadIndex
	// Nominated, if it has a Reason, is a ballot that this core raised.
	Nominated Nomination
	// Err says that a peer's history contradicts this core's, or is ErrReplaced. The core must stop.
	Err error
	// HistoryRate is as in Plan.
	HistoryRate float64
	// WakeAt is the latest time for the next Poll.
	WakeAt time.Duration
}

// Node is one core's state machine. Times are durations since any fixed moment,
// and never go back.
type Node struct {
	policy Policy
	plan   Plan
	view   View
	// me is this core's entry in view, and the home of the state that it shares.
	me *Status

	now    time.Duration
	awake  estimate.Awake
	planAt time.Duration // when the next plan is due
	wakeAt time.Duration // the last Effects.WakeAt
	out    Effects

	founding founding
	members  membership
	disk     disk
	stock    stock
	gossip   statusState
	pool     pool
	origins  [record.MaxCores]origin
	own      ownBatches
	log      slotLog
	gap      gap
	seq      *sequencer.Sequencer
	lead     leadership
	promises [record.MaxCores]*heldPromise
	recovery recovery
	repair   repair
	transfer transfer
	filling  filling
	reads    reads
	// replaced says that a spare runs this core now.
	replaced bool

	// progress is the most slots known to be decided, and unblockedAt the last
	// time that it rose or that this core was not blocked.
	progress    uint64
	unblockedAt time.Duration
	lag         lagMeter
}

// New returns a Node. Call Poll next.
func New(now time.Duration, cfg Config) *Node {
	n := &Node{policy: cfg.Policy, seq: cfg.Sequencer, now: now, planAt: now, wakeAt: now}
	n.view = View{Self: cfg.Self}
	n.me = n.view.Me()
	voter, applied := cfg.State.Voter, n.seq.Last().LastSlot
	*n.me = Status{
		From: cfg.Self, Ticket: cfg.Ticket, Run: cfg.Run, Recovered: cfg.State.Recovered && !cfg.Bootstrap.Ended, Retention: cfg.Retention,
		Incarnations: voter.Incarnations, Spares: voter.Spares,
		Branch: voter.Branch, Ballot: voter.Promised, Applied: applied, Dropped: applied,
	}
	n.founding = founding{bootstrap: cfg.Bootstrap, told: cfg.Bootstrap, draw: cfg.Draw, listenFor: cfg.ListenFor}
	n.presumeEarlierRun()
	if n.founded() {
		n.me.Epoch = cfg.Bootstrap.Epoch
	}
	n.disk.voter, n.disk.whole = voter, voter.Whole
	n.startAs(cfg.Spare)
	n.pool.batches = map[record.BatchID]*pooled{}
	n.repair.wants = map[record.BatchID]*want{}
	n.transfer.early = map[uint64]stream.Block{}
	n.transfer.partial = map[uint64]*joiner{}
	n.filling.look, n.filling.doubts, n.disk.roomBytes = cfg.Holes, cfg.Doubts, math.MaxInt64
	n.holdCheckpoint()
	n.lag = newLagMeter(applied)
	n.restoreSlots(cfg)
	n.members.founders = cfg.Cores
	n.enterGeneration()
	if n.me.Recovered {
		n.recovery.incarnation = voter.Incarnations[cfg.Self]
	} else {
		n.doubt()
	}
	return n
}

// View returns what the core knows. It is valid until the next call.
func (n *Node) View() *View { return &n.view }

// LastIndex returns the highest index that this core knows to be decided.
func (n *Node) LastIndex() uint64 { return n.seq.LastIndex() }

// SetFleet reports what the core knows of the receivers.
func (n *Node) SetFleet(fleet Fleet) { n.view.Fleet = fleet }

// SetHistoryBytes reports how much has been sent under Effects.HistoryRate so far.
func (n *Node) SetHistoryBytes(sent uint64) { n.view.HistoryBytes = sent }

// Leave announces that the process is about to exit, so that the policy can
// hand leadership over first.
func (n *Node) Leave() { n.view.Leaving, n.planAt = true, n.now }

// Receive takes a message from the direct link to a core. Unless Admits is true of that, the
// caller hands in only a Seating.
func (n *Node) Receive(now time.Duration, from record.Core, m Message) {
	n.setTime(now)
	if n.Ended() {
		return
	}
	if seating, ok := m.(Seating); ok {
		n.noteStranger(from, seating)
		n.receiveSeating(seating)
		return
	}
	if !n.Seated() || from == n.view.Self {
		return
	}
	if status, ok := m.(*Status); ok {
		n.receiveStatus(from, status)
		return
	}
	if n.view.Peers[from].Run == 0 || !n.founded() {
		return // not known to share this history
	}
	switch m := m.(type) {
	case Batch:
		n.receiveBatch(from, m)
	case FetchBatches:
		n.serveBatches(from, m)
	case FetchSlots:
		n.serveSlots(from, m)
	case Slots:
		n.learn(m.Values...)
	case FetchBlocks:
		n.out.Serves = append(n.out.Serves, Serve{To: from, FetchBlocks: m})
	case AskAccepted:
		n.answerRead(from, m)
	case Accepted:
		n.receiveAccepted(from, m)
	case Detour:
		n.receiveDetour(m)
	case Block:
		n.receiveBlock(from, m)
	case BlockPiece:
		n.receivePiece(from, m)
	case Base:
		n.receiveBase(from, m)
	}
}

// Poll acts on all that has happened, and returns the work to do. Call it after
// any run of events, and at Effects.WakeAt. now must be read after all that was
// handed in had reached this process, or a lease could be dated before its request.
func (n *Node) Poll(now time.Duration) Effects {
	n.setTime(now)
	if now >= n.wakeAt {
		n.observe(Sample{Kind: Wake, Time: now - n.wakeAt})
	}
	if n.replaced {
		return Effects{Err: ErrReplaced}
	}
	if !n.Seated() || n.Ended() {
		n.tellSeating()
		n.out.WakeAt = now + maxPlanEvery
		return n.takeEffects()
	}
	if n.leaveIfRemoved(); now >= n.planAt {
		n.replan()
	}
	n.out.WakeAt, n.out.HistoryRate = n.planAt, n.plan.HistoryRate
	if !n.founded() {
		n.found()
	}
	if n.founded() && !n.Ended() {
		if err := n.checkBranch(); err != nil {
			return Effects{Err: err}
		}
		n.agree()
	}
	n.tellSeating()
	n.sendStatus()
	return n.takeEffects()
}

func (n *Node) takeEffects() Effects {
	out := n.out
	n.out, n.wakeAt = Effects{}, out.WakeAt
	if n.Ended() {
		out.Sends, out.Serves = nil, nil
	}
	return out
}

func (n *Node) agree() {
	n.openEpoch()
	n.installBase()
	n.installBlocks()
	n.followBranch(n.seq.Last().Branch.Number)
	n.settleGap()
	if n.stranded() {
		n.forsakeGap()
	}
	// A low disk needs room for its batches in force twice over. Votes would put those of all
	// decided slots in force at once, ahead of the blocks that release them.
	blocksFirst := n.me.Disk.Low
	if !blocksFirst {
		n.vote()
	}
	installed := n.me.Applied
	generation := n.members.applied.Generation
	if n.apply(); blocksFirst || n.members.applied.Generation != generation {
		n.vote() // also for the slots that waited behind a change
	}
	n.unpark()
	n.takeStock()
	n.recover()
	n.campaign()
	n.reseat()
	n.trackOrigins()
	n.read()
	n.propose()
	n.releaseCheckpoints()
	n.fillHoles()
	n.moveCursor()
	n.pullMissing()
	n.tellAbandoned(n.me.Applied > installed)
	n.expireLoose()
}

func (n *Node) setTime(now time.Duration) {
	n.now = now
	// A wake-up may be as late again as it was far off before it is a stall.
	n.view.Now = n.awake.Advance(now, 2*n.planEvery())
}

func (n *Node) planEvery() time.Duration { return min(max(n.plan.Beat/2, minPlanEvery), maxPlanEvery) }

func (n *Node) replan() {
	n.measureBlockage()
	n.measureLag()
	n.view.Reachable, n.me.LastBlock, n.me.NextIndex = n.reachable(), n.seq.Last().Number, n.seq.Last().NextIndex()
	n.view.Backlog = float64(n.disk.unsyncedBytes) / maxUnsyncedBytes
	n.me.Hung = n.hung()
	n.plan = n.policy.Plan(&n.view)
	if successor := n.plan.Opinion.Successor; n.plan.Nominate && n.me.Recovered && n.view.All.Has(successor) && !n.awaitsSurvivors() {
		n.raiseBallot(record.Ballot{Round: n.me.Ballot.Round + 1, Core: successor, Run: n.view.Peers[successor].Run})
		n.out.Nominated = Nomination{Successor: successor, Reason: n.plan.Reason}
		n.plan.Opinion.Complains = false // that was of the old ballot
	}
	opinion := n.plan.Opinion
	opinion.Deaf, opinion.Gone = opinion.Deaf&n.view.Others(), opinion.Gone&n.view.Others()
	opinion.Parent &= n.view.Others()
	if !n.view.All.Has(opinion.Successor) {
		opinion.Successor = n.view.Self
	}
	if opinion.Complains != n.me.Opinion.Complains || opinion.Late != n.me.Opinion.Late || opinion.Ahead != n.me.Opinion.Ahead {
		n.gossip.hurry()
	}
	n.gossip.due = n.gossip.due || opinion.Deaf != n.me.Opinion.Deaf
	n.me.Opinion = opinion
	n.planAt = n.now + n.planEvery()
	if left := n.plan.Expires - n.view.Now; left > 0 {
		n.planAt = min(n.planAt, n.now+max(left, minPlanEvery))
	}
}

func (n *Node) measureBlockage() {
	leader, _ := n.view.Leader()
	proposed, progress := n.view.Peers[leader].Proposed, n.me.Chosen.To
	for c := range n.view.All.All() {
		progress = max(progress, n.view.Peers[c].Applied)
	}
	blocked := n.log.voting.To < proposed
	if proposed <= progress {
		blocked = n.holdsUnordered()
	}
	if !blocked || progress > n.progress {
		n.unblockedAt = n.view.Now
	}
	n.progress = progress
	n.view.BlockedFor = n.view.Now - n.unblockedAt
}

func (n *Node) send(to Set, m Message) {
	if to &= n.view.Others(); to != 0 {
		n.out.Sends = append(n.out.Sends, Send{To: to, Message: m})
	}
}

// due reports whether wait has passed since then, and if not, asks to be woken.
func (n *Node) due(then, wait time.Duration) bool {
	left := wait - (n.now - then)
	if left > 0 && left < n.out.WakeAt-n.now {
		n.out.WakeAt = n.now + left
	}
	return left <= 0
}

func (n *Node) observe(s Sample) { n.policy.Observe(&n.view, s) }
