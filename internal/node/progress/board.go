// Package progress keeps track of how far each subscription of a node has got, and works out its lag and the cause.
// A named subscription is a process of a worker, which the cluster's roster declares: see worker.go.
package progress

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// ReportEvery is how often a subscriber in another process should report.
	ReportEvery = stream.DeliveryDeadline / 4
	// MissedAfter is how long a named subscriber may be away before it is missed.
	MissedAfter = 5 * time.Second
	// givenUpAfter tells who has ended a call. A node does so only after 30 s of silence. So a
	// call that ends much sooner was ended by the application, however slow that was before.
	givenUpAfter = 20 * time.Second
)

// Subscriber says who reads.
type Subscriber struct {
	// Name is empty for one who is shown only while reading.
	Name string
	// Worker is the id that tells apart the workers of one name, or empty.
	Worker string
	// Instance tells apart processes.
	Instance uint64
	// Age is how long ago the process began, or 0 if it does not say.
	Age time.Duration
	// Guest is set for a worker of another node, which is not missed here.
	Guest bool
	// Unheard is set for a guest until that node has told it that it is declared. It is a stray: see stray.go.
	Unheard bool
	// Loading is set in the report of a stray that has read a snapshot here, without its name.
	Loading bool
	// Home stands for a guest's own node, or is empty: see guest.go.
	Home string
	// OwnNode is the name of a guest's own node, once it knows that.
	OwnNode string
	// Holder is the name in the credentials of a subscriber in another process.
	Holder string
	// ReadsFormat is the latest that it reads, if it is in another process and decodes blocks itself.
	ReadsFormat uint32
	// Line is the connection of a call from another process.
	Line Line
}

// Line is a connection, which belongs to one process and ends with it.
type Line interface {
	Ended() bool
}

func (who Subscriber) isWorker() bool { return who.Name != "" && !who.Guest }

func (who Subscriber) isGuestWorker() bool { return who.Name != "" && who.Guest }

// process returns what stays the same from call to call.
func (who Subscriber) process() Subscriber {
	return Subscriber{Name: who.Name, Worker: who.Worker, Instance: who.Instance, Guest: who.Guest, Holder: who.Holder}
}

// Check accepts a subscriber that gives a name, or an id.
func (who Subscriber) Check() error {
	switch err := CheckName(who.Name); {
	case who.Worker == "":
		return err
	case who.Name == "":
		return errors.New("a worker's id needs the name of a subscription")
	case who.Instance == 0:
		return errors.New("a worker's id needs an instance: a random number that the process draws at its start")
	case metadata.IsStray(who.Worker):
		return errors.New("a worker's id may not have an @")
	}
	return CheckWorker(who.Name + "/" + who.Worker)
}

// CheckName accepts the names that a subscription may have.
func CheckName(name string) error {
	if err := identity.CheckName(name); err != nil {
		return fmt.Errorf("name of a subscription: %w", err)
	}
	return nil
}

// CheckWorker accepts NAME and NAME/ID, also with the id of a stray.
func CheckWorker(key string) error {
	name, id, hasID := strings.Cut(key, "/")
	if err := identity.CheckName(strings.TrimPrefix(id, metadata.StrayMark)); hasID && err != nil {
		return cmp.Or(CheckName(name), fmt.Errorf("id of a worker: %w", err))
	}
	return CheckName(name)
}

// Board holds the progress of one node's subscriptions. It is safe for concurrent use.
type Board struct {
	started time.Time
	// claimed and changed are as in Claimed and Changed.
	claimed, changed wake.Signal

	mu      sync.Mutex // guards all below, the readers and the workers
	readers map[Subscriber]*Reader
	// workers has them by name and id, and listed is how many of them are.
	workers map[string]map[string]*worker
	listed  int
	// queued is how many wait for room, and overrun says that further ones may have been dropped: see queue.go.
	queued  int
	overrun bool
	// complete is as in SetComplete, which was last called at completeAt. newcomerAt is the latest start of a worker's process.
	complete               bool
	completeAt, newcomerAt time.Duration
	// guests has the latest process of each worker that has told its home.
	guests map[visit]*Reader
	// heardGuests is as in noteHeard.
	heardGuests map[string]struct{}
	// uninformed is as in SetUninformed.
	uninformed bool
	// known says when the node learned of each index, up to next.
	known timeline
	next  uint64
	// inherited is the first index that was not there already when the node first heard of the stream.
	inherited uint64
	// streamStart is the stream's time when the board was made, or 0 while unknown.
	streamStart time.Duration
}

// NewBoard returns an empty board.
func NewBoard() *Board {
	return &Board{
		started: time.Now(), claimed: wake.New(), changed: wake.New(),
		readers: map[Subscriber]*Reader{}, workers: map[string]map[string]*worker{}, heardGuests: map[string]struct{}{},
		guests: map[visit]*Reader{},
	}
}

func (b *Board) lock() (now time.Duration) {
	b.mu.Lock()
	return time.Since(b.started)
}

// Reach notes that all commands before an index exist.
func (b *Board) Reach(nextIndex uint64) {
	now := b.lock()
	defer b.mu.Unlock()
	b.known.add(now, nextIndex)
	b.next, b.inherited = max(b.next, nextIndex), cmp.Or(b.inherited, nextIndex)
}

// SetTime takes the time of the stream's newest block. The node's own clock may be wrong.
func (b *Board) SetTime(t stream.Time) {
	now := b.lock()
	defer b.mu.Unlock()
	if t != 0 {
		b.streamStart = sinceUnixEpoch(t) - now
	}
}

func sinceUnixEpoch(t stream.Time) time.Duration { return time.Duration(t) * time.Microsecond }

// Restart forgets the stream, when the node enters another history.
func (b *Board) Restart() {
	b.lock()
	defer b.mu.Unlock()
	b.known, b.next, b.inherited, b.streamStart = timeline{}, 0, 0, 0
	for _, r := range b.readers {
		r.backlog, r.trail.pageEnd, r.trail.furthest = timeline{}, 0, 0
	}
}

// Open notes the start of a call by a subscriber who has applied all before a position, and works on the keys
// with some prefixes, or else on all. It fails with ErrReplaced.
func (b *Board) Open(who Subscriber, next Position, prefixes ...string) (*Reader, error) {
	keys := fewestPrefixes(prefixes)
	now := b.lock()
	defer b.mu.Unlock()
	if who.Name == "" && who.Instance == 0 {
		who.Instance = rand.Uint64() // no report can be about it
	}
	b.release(now, who)
	r, err := b.reader(now, who)
	if err != nil {
		return nil, err
	}
	r.replays = who.Name == "" && who.Holder != "" && b.isOld(now, next.Index)
	r.open++
	r.keys = keys
	if r.picksInstance() {
		if who.Worker == "" {
			r.trail.changeLine(now, who, r.applied.Load(), next)
		}
		r.trail.begin(now, next, r.open)
		r.heedTrail()
	}
	// An instance that has reported in an earlier call will do so in this one.
	r.reports = r.reports && who.Instance != 0
	r.handed, r.sent, r.answered = next.Index, timeline{}, false
	r.hear(now, next)
	return r, nil
}

// reader returns a subscriber's, which may be new.
func (b *Board) reader(now time.Duration, who Subscriber) (*Reader, error) {
	if r := b.readers[who.process()]; r != nil {
		r.who.OwnNode, r.who.ReadsFormat = who.OwnNode, cmp.Or(who.ReadsFormat, r.who.ReadsFormat)
		return r, nil
	}
	r := &Reader{board: b, who: who, changedAt: now, cameAt: now, startedAt: now - who.Age}
	err := b.admitGuest(now, r)
	switch {
	case err != nil:
	case who.isWorker():
		err = b.worker(now, who.Name, who.Worker).admit(now, r)
	case who.isStray() && !b.wasHeard(who.Name, who.strayID()): // or else the call has been overtaken
		err = b.worker(now, who.Name, who.strayID()).admit(now, r)
	}
	if err != nil {
		return nil, err
	}
	if who.isWorker() {
		b.newcomerAt = max(b.newcomerAt, r.startedAt)
	}
	b.readers[who.process()] = r
	return r, nil
}

// drop takes a reader off the board.
func (b *Board) drop(r *Reader) {
	if b.readers[r.who.process()] == r {
		delete(b.readers, r.who.process())
	}
	if b.guests[r.who.visit()] == r {
		delete(b.guests, r.who.visit())
	}
	r.follows = nil
	if r.worker != nil {
		delete(r.worker.processes, r)
		r.worker = nil
	}
}

// isOld reports whether a command was due for delivery before now.
func (b *Board) isOld(now time.Duration, index uint64) bool {
	learned, exists := b.known.find(index)
	return index < b.inherited || (exists && now-learned > stream.DeliveryDeadline)
}

// gotOnTime reports whether the subscriber was handed a command within the promise.
func (r *Reader) gotOnTime(index uint64, committedAt time.Duration) bool {
	at, sent := r.sent.find(index)
	return sent && at-committedAt <= stream.DeliveryDeadline
}

// Report notes that a subscriber has applied all before a position, and whether it ends with that. It returns the
// reader if that is stuck at a command whose age only the command's block can tell, which Date then takes.
// Prefixes are as in Open, but without any it tells nothing of its keys.
// It fails with ErrReplaced. Its cost does not depend on how many others read.
func (b *Board) Report(who Subscriber, next Position, last bool, prefixes ...string) (undated *Reader, _ error) {
	keys := fewestPrefixes(prefixes)
	now := b.lock()
	defer b.mu.Unlock()
	b.release(now, who)
	if b.readers[who.process()] == nil && !b.mayBeginWithReport(who, last) {
		return nil, nil
	}
	r, err := b.reader(now, who)
	if err != nil {
		return nil, err
	}
	was := r.applied.Load()
	stuck := was.Index == next.Index
	if stuck {
		next.Epoch = cmp.Or(next.Epoch, was.Epoch)
	}
	if len(prefixes) > 0 && r.keys == nil { // What it has asked for here counts for more.
		r.keys = keys
	}
	if r.picksInstance() && who.Worker == "" {
		r.trail.report(now, was, next, r.open)
		r.heedTrail()
	}
	r.hear(now, next)
	if who.Loading {
		r.serve(now)
	}
	r.reports, r.left = true, last
	if _, dated := r.backlog.find(next.Index); !stuck || dated || r.open > 0 || next.Index >= b.inherited {
		return nil, nil
	}
	return r, nil
}

// mayBeginWithReport reports whether a process that has made no call is put on the board, as one that reads at a standby is.
func (b *Board) mayBeginWithReport(who Subscriber, last bool) bool {
	if who.isStray() {
		return who.Loading
	}
	w := b.workers[who.Name][who.Worker]
	return who.isWorker() && (w == nil || !last || len(w.processes) == 0) // One that has ended replaces nobody.
}

// Beyond returns how many commands exist after an index, and for how long the first has been known.
func (b *Board) Beyond(index uint64) (commands uint64, age time.Duration) {
	now := b.lock()
	defer b.mu.Unlock()
	if index >= max(b.next, 1)-1 {
		return 0, 0
	}
	learned, _ := b.known.find(index + 1)
	return b.next - 1 - index, now - learned
}

// Stream is what a node knows of the stream besides what it has told the board.
type Stream struct {
	// Head is the number of the newest block.
	Head uint64
	// Silence is the time since a receiver had fresh word from the cores.
	Silence time.Duration
	// Stamp is that of the newest tick. It stands in for the stream's time at a
	// node that has only seen old blocks.
	Stamp uint64
	// UndoneFrom returns the first index from which the node's history has other commands than
	// those before a position, or 0 if it knows of none. It may be nil.
	UndoneFrom func(Position) uint64
}

func (s Stream) undoneFrom(at Position) uint64 {
	if s.UndoneFrom == nil || at.Epoch == 0 {
		return 0
	}
	return s.UndoneFrom(at)
}

// Describe fills in each worker's progress, that of the slowest other subscription, and the node's lag.
func (b *Board) Describe(s *v1.NodeStatus, known Stream) {
	now := b.lock()
	defer b.mu.Unlock()
	s.LagSeconds = known.Silence.Seconds()
	byKey := map[string]*v1.Progress{}
	show := func(key string, p *v1.Progress) {
		p.Name = key
		byKey[key] = combine(byKey[key], p)
	}
	showReader := func(key string, r *Reader) {
		p := b.judge(now, r, known)
		if !r.replays {
			s.LagSeconds = max(s.LagSeconds, p.GetLagSeconds())
		}
		if !r.replays && p.GetLagCommands() > 0 && r.handed < b.next {
			s.LagBlocks = max(s.LagBlocks, known.Head-min(r.block, known.Head))
		}
		show(key, p)
	}
	for _, r := range b.readers {
		switch {
		case r.worker != nil:
		case r.runs(now):
			showReader("", r)
		default:
			b.drop(r)
		}
	}
	for name := range b.workers {
		for _, w := range b.workersOf(now, name) {
			key := w.key()
			if w.queued || (!w.listed && b.listed >= MaxWorkers) {
				key = queuedKey
			}
			needed, placed := uint64(math.MaxUint64), false
			if b.uninformed {
				needed = 0
			}
			for r := range w.ownProcesses {
				showReader(key, r)
				at := r.applied.Load()
				if lowest := r.trail.lowest(now, at); lowest.Index < at.Index {
					needed = min(needed, lowest.Index)
				}
				if placed = true; r.isAmbiguous(now) || w.lacksKeys(r) {
					needed = 0
				}
			}
			if !placed {
				show(key, b.judgeAbsent(now, w))
				s.LagSeconds = max(s.LagSeconds, byKey[key].GetLagSeconds())
			}
			byKey[key].Guest, byKey[key].Short = !w.listed, byKey[key].GetShort() || w.Shared()
			if needed < math.MaxUint64 {
				byKey[key].NeededIndex = lower(byKey[key].NeededIndex, &needed)
			}
		}
	}
	if b.overrun {
		show(queuedKey, &v1.Progress{Guest: true, Cause: health.Application})
	}
	s.Progress = slices.SortedFunc(maps.Values(byKey), worstFirst)
	if byKey[queuedKey] != nil {
		s.Warnings = append(s.Warnings, b.crowdWarning())
	}
}

// combine returns the worse of two entries, with the subscribers of both. The first may be nil.
func combine(one, other *v1.Progress) *v1.Progress {
	if one == nil {
		return other
	}
	oldest := cmp.Or(min(one.GetReadsFormat(), other.GetReadsFormat()), one.GetReadsFormat(), other.GetReadsFormat())
	subscribers := one.GetSubscribers() + other.GetSubscribers()
	worse := slices.MinFunc([]*v1.Progress{one, other}, worstFirst)
	worse.Short, worse.NeededIndex = one.GetShort() || other.GetShort(), lower(one.NeededIndex, other.NeededIndex)
	worse.Subscribers, worse.ReadsFormat = subscribers, oldest
	slower := slices.MinFunc([]*v1.Progress{worse, one, other}, func(a, b *v1.Progress) int { return cmp.Compare(a.GetNextIndex(), b.GetNextIndex()) })
	if worse.GetName() != "" && !health.Undone(worse) { // The retention goes by a worker's place.
		worse.NextIndex, worse.Epoch, worse.LagCommands, worse.LagSeconds = slower.GetNextIndex(), slower.GetEpoch(), slower.GetLagCommands(), slower.GetLagSeconds()
	}
	return worse
}

// lower takes nil for no bound.
func lower(a, b *uint64) *uint64 {
	if a == nil || (b != nil && *b < *a) {
		return b
	}
	return a
}

// judgeAbsent describes a worker that has not been here since the node's start, and so has no position.
// One that has run before is late from that start. Another is from the first command since it came to be expected.
func (b *Board) judgeAbsent(now time.Duration, w *worker) *v1.Progress {
	p := &v1.Progress{Holder: w.Holder, Cause: health.Application}
	learned, exists := b.known.find(max(w.firstIndex, b.inherited))
	switch {
	case w.Held && b.next > 1:
		p.LagSeconds = (now - w.since).Seconds()
	case exists:
		p.LagSeconds = (now - learned).Seconds()
	}
	return p
}

func worstFirst(a, b *v1.Progress) int {
	return cmp.Or(
		cmp.Compare(min(b.GetUndoneFrom(), 1), min(a.GetUndoneFrom(), 1)),
		cmp.Compare(min(a.GetSubscribers(), 1), min(b.GetSubscribers(), 1)),
		cmp.Compare(min(len(b.GetCause()), 1), min(len(a.GetCause()), 1)),
		cmp.Compare(b.GetLagSeconds(), a.GetLagSeconds()),
		cmp.Compare(b.GetLagCommands(), a.GetLagCommands()),
		cmp.Compare(a.GetName(), b.GetName()),
	)
}

func (b *Board) judge(now time.Duration, r *Reader, known Stream) *v1.Progress {
	at := r.applied.Load()
	p := &v1.Progress{
		Holder: r.who.Holder, NextIndex: at.Index, Epoch: at.Epoch,
		ReadsFormat: r.who.ReadsFormat, UndoneFrom: known.undoneFrom(at),
	}
	applied := cmp.Or(p.GetUndoneFrom(), at.Index)
	if r.present(now) {
		p.Subscribers = 1
	} else {
		p.Unresponsive = r.unresponsive
	}
	var lag time.Duration
	if applied > 0 && applied < b.next {
		p.LagCommands, lag = b.next-applied, b.age(now, r, applied, known)
	}
	r.replays = r.replays && b.isOld(now, applied) && !r.gotOnTime(applied, now-lag)
	cutOff := known.Silence > stream.DeliveryDeadline
	if p.LagSeconds = lag.Seconds(); cutOff {
		p.LagSeconds = max(lag, known.Silence).Seconds()
	}
	switch {
	case health.Undone(p):
		p.Cause = health.History
	case health.Gone(p):
		p.Cause = health.Application
	case !health.Late(p.GetLagSeconds()) || r.replays:
	case r.sitsOn(now, applied), !cutOff && b.waitedFor(r, applied):
		p.Cause = health.Application
	case cutOff || r.starved(now):
		p.Cause = health.Line
	default:
		p.Cause = health.Application
	}
	return p
}

// waitedFor reports whether the node saw a command become overdue before a subscriber came.
// That one then catches up as fast as the line allows, which is not why it is late.
func (b *Board) waitedFor(r *Reader, index uint64) bool {
	learned, exists := b.known.find(index)
	return exists && index >= b.inherited && r.cameAt-learned > stream.DeliveryDeadline
}

// age returns for how long a command has existed, or 0 if it does not.
func (b *Board) age(now time.Duration, r *Reader, index uint64, known Stream) time.Duration {
	learned, exists := b.known.find(index)
	if !exists {
		return 0
	}
	// The node did not see an inherited command come. Its block tells its time or, until
	// that has been handed on, the block before it does. Blocks of format 1 do not.
	ordered, _ := r.backlog.find(index)
	if index >= b.inherited || ordered == 0 {
		return now - learned
	}
	streamNow := time.Duration(known.Stamp)
	if b.streamStart != 0 {
		streamNow = b.streamStart + now
	}
	return max(now-learned, streamNow-ordered)
}
