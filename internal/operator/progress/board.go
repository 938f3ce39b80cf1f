// Package progress keeps track of how far each subscription of a node has got,
// and works out its lag and the cause. It only observes: no delivery depends on it.
package progress

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/health"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// ReportEvery is how often a subscriber in another process should report.
	ReportEvery = stream.Promise / 4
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
	// Instance tells apart those who use one name.
	Instance uint64
	// Guest is set for one who is not to be missed.
	Guest bool
	// Holder is the name in the credentials of a subscriber in another process.
	Holder string
	// ReadsFormat is the latest that it reads, if it is in another process and decodes blocks itself.
	ReadsFormat uint32
}

// CheckName accepts the names that a subscription may have.
func CheckName(name string) error {
	if err := identity.CheckName(name); err != nil {
		return fmt.Errorf("name of a subscription: %w", err)
	}
	return nil
}

// Board holds the progress of one node's subscriptions. It is safe for concurrent use.
type Board struct {
	started time.Time
	// claimed and changed are as in Claimed and Changed.
	claimed, changed wake.Signal
	complete         atomic.Bool

	mu      sync.Mutex // guards all below, and the readers
	readers []*Reader
	// holders has whom each name belongs to, folded.
	holders map[string]string
	// crews has a record of each name that is missed, and crowded says that a name found no room there.
	crews   map[string]*crew
	crowded bool
	// uninformed is as in SetUninformed.
	uninformed bool
	// lastMoment is the last that was given out.
	lastMoment time.Duration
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
	return &Board{started: time.Now(), claimed: wake.New(), changed: wake.New(), holders: map[string]string{}, crews: map[string]*crew{}}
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
		r.backlog = timeline{}
	}
}

// Open notes a subscriber who has applied all before a position, and now reads on.
func (b *Board) Open(who Subscriber, next Position) *Reader { return b.OpenCall(who, next, Call{}) }

// OpenCall is Open for a subscriber that has keys, or is in another process.
func (b *Board) OpenCall(who Subscriber, next Position, call Call) *Reader {
	now := b.lock()
	defer b.mu.Unlock()
	var r *Reader
	if who.Name != "" {
		r = b.caller(now, who, next, call)
	}
	isNew := r == nil
	if isNew {
		r = b.add(now, who)
	}
	r.replays = who.Name == "" && who.Holder != "" && b.isOld(now, next.Index)
	r.begin(now, call)
	r.open++
	// An instance that has reported in an earlier call will do so in this one.
	r.reports = r.reports && r.who.Instance != 0
	r.unresponsive, r.forgotten, r.ended, r.left, r.mistakable = false, false, false, false, false
	r.applied.Store(next)
	r.handed, r.sent, r.heardAt = next.Index, timeline{}, now
	b.noteCall(now, r)
	b.admit(now, r)
	if isNew {
		b.succeed(now, r)
	}
	return r
}

// isOld reports whether a command was due for delivery before now.
func (b *Board) isOld(now time.Duration, index uint64) bool {
	learned, exists := b.known.find(index)
	return index < b.inherited || (exists && now-learned > stream.Promise)
}

// gotOnTime reports whether the subscriber was handed a command within the promise.
func (r *Reader) gotOnTime(index uint64, committedAt time.Duration) bool {
	at, sent := r.sent.find(index)
	return sent && at-committedAt <= stream.Promise
}

// Report notes that a subscriber has applied all before a position. It returns the reader if that
// is stuck at a command whose age only the command's block can tell, which Date then takes.
func (b *Board) Report(who Subscriber, next Position) (undated *Reader) {
	return b.ReportFrom(nil, who, next)
}

// ReportFrom is Report, with the line that the call comes on, and any keys that it gives.
func (b *Board) ReportFrom(line Line, who Subscriber, next Position, keys ...string) (undated *Reader) {
	now := b.lock()
	defer b.mu.Unlock()
	readers := b.reporters(who, line)
	if nameless := who; len(readers) == 0 && who.Instance != 0 { // it may have found no room
		nameless.Name = ""
		readers = slices.DeleteFunc(b.reporters(nameless, line), func(r *Reader) bool { return !who.Guest && r.wanted != who.Name })
	}
	switch {
	case len(readers) == 1:
		defer readers[0].watchReports(now, line)
		return b.report(now, readers[0], next, keys)
	case len(readers) == 0 && who.Name != "":
		r := b.add(now, who)
		r.watchReports(now, line)
		defer b.succeed(now, r)
		return b.report(now, r, next, keys)
	}
	for _, r := range readers {
		r.mistakable = true
	}
	b.count(now, who.Name)
	return nil
}

func (b *Board) report(now time.Duration, r *Reader, next Position, keys []string) (undated *Reader) {
	if r.duty.prefixes == nil && len(keys) > 0 {
		r.duty = dutyOf(keys)
	}
	was := r.applied.Load()
	stuck := was.Index == next.Index
	if stuck {
		next.Epoch = cmp.Or(next.Epoch, was.Epoch)
	}
	r.applied.Store(next)
	r.heardAt, r.reports, r.unresponsive, r.left, r.mistakable = now, true, false, false, false
	b.noteReport(now, r)
	b.admit(now, r)
	if _, dated := r.backlog.find(next.Index); !stuck || dated || r.open > 0 || next.Index >= b.inherited {
		return nil
	}
	return r
}

// Expect has the board miss a name until it is used, unless it knows the name.
func (b *Board) Expect(name string) {
	now := b.lock()
	defer b.mu.Unlock()
	b.expect(now, name)
}

// expect adds a reader that stands for a name's application until that comes.
func (b *Board) expect(now time.Duration, name string) {
	if CheckName(name) == nil && b.enlist(name) != nil && !b.has(name) {
		b.add(now, Subscriber{Name: name, Holder: b.holders[name]})
	}
}

func (b *Board) remove(which func(*Reader) bool) { b.readers = slices.DeleteFunc(b.readers, which) }

// succeed has a new reader, which has been counted, take over from those that have ended.
func (b *Board) succeed(now time.Duration, heir *Reader) {
	if heir.who.Name != "" && !b.isGuest(heir.who) {
		b.remove(func(r *Reader) bool { return r.who.Name == heir.who.Name && r.open == 0 && r.left })
	}
	b.prune(now)
}

// prune drops those who have gone and are not missed: guests, and those whose name is still in use.
// A name's count outlasts its readers.
func (b *Board) prune(now time.Duration) {
	used := map[string]bool{}
	for _, r := range b.readers {
		switch {
		case r.wanted != "" && r.open > 0:
			b.readmit(now, r)
		case r.forgotten && r.probe(now) && r.life.until > r.forgottenAt:
			b.admit(now, r)
		}
		if r.isWorker() && !b.isForeign(r.who) && r.present(now) {
			used[r.who.Name] = true
		}
	}
	var strays []*Reader
	b.remove(func(r *Reader) bool {
		switch {
		case r.isStray():
			gone := !r.present(now) && !r.probe(now)
			if gone {
				strays = append(strays, r)
			}
			return gone
		case r.who.Name == "":
			return r.open == 0
		case r.present(now):
			return false
		case r.who.Guest:
			return !r.probe(now)
		}
		return (r.forgotten || b.isForeign(r.who) || used[r.who.Name]) && !r.probe(now)
	})
	for _, r := range strays {
		b.adopt(now, r)
	}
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

// Describe fills in each name's progress, and the node's lag.
func (b *Board) Describe(s *v1.NodeStatus, known Stream) {
	now := b.lock()
	defer b.mu.Unlock()
	b.prune(now) // A worker that is no longer shown must not be counted.
	short := map[string]bool{}
	for name, c := range b.crews {
		workers := b.count(now, name)
		short[name] = c.Most > 1 && workers < c.Most || workers > 0 && c.vacant
	}
	s.LagSeconds = known.Silence.Seconds()
	byName, shown, needed := map[string]*v1.Progress{}, map[Subscriber]bool{}, b.needed(now, known)
	for _, r := range b.readers {
		if r.who.Guest && !r.present(now) { // it may have gone back, and left its line open
			continue
		}
		p := b.judge(now, r, known)
		p.Short, p.NeededIndex = short[p.GetName()], needed[p.GetName()]
		if b.isOwnLag(r) {
			s.LagSeconds = max(s.LagSeconds, p.GetLagSeconds())
		}
		if b.isOwnLag(r) && p.GetLagCommands() > 0 && r.handed < b.next {
			s.LagBlocks = max(s.LagBlocks, known.Head-min(r.block, known.Head))
		}
		if other := byName[p.GetName()]; other != nil {
			p = combine(other, p)
		}
		byName[p.GetName()] = p
		if r.isWorker() && !b.isForeign(r.who) && r.present(now) {
			if shown[r.who] { // those that look alike may be one
				p.Subscribers--
			}
			shown[r.who] = true
		}
	}
	s.Progress, s.SlowestGuest = slices.SortedFunc(maps.Values(byName), worstFirst), b.slowestGuest(now, known)
	if b.crowded {
		s.Warnings = append(s.Warnings, fmt.Sprintf("subscriptions have over %d names, so some are shown without theirs: retire those that have gone", MaxNames))
	}
}

// combine returns the worse of two entries of a name, with the subscribers of both. Only the name's holder counts.
func combine(own, other *v1.Progress) *v1.Progress {
	oldest := cmp.Or(min(own.GetReadsFormat(), other.GetReadsFormat()), own.GetReadsFormat(), other.GetReadsFormat())
	own.ReadsFormat, other.ReadsFormat = oldest, oldest
	if own.GetGuest() && !other.GetGuest() {
		own, other = other, own
	}
	if own.GetName() != "" && own.GetGuest() != other.GetGuest() && !strings.EqualFold(own.GetHolder(), other.GetHolder()) {
		return own
	}
	subscribers, guest := own.GetSubscribers()+other.GetSubscribers(), own.GetGuest()
	worse := slices.MinFunc([]*v1.Progress{own, other}, worstFirst)
	worse.Subscribers, worse.Guest = subscribers, guest
	slower := slices.MinFunc([]*v1.Progress{worse, own, other}, func(a, b *v1.Progress) int { return cmp.Compare(a.GetNextIndex(), b.GetNextIndex()) })
	if worse.GetName() != "" && !health.Undone(worse) { // A worker that is only away ranks first, wherever it is.
		worse.NextIndex, worse.Epoch, worse.LagCommands, worse.LagSeconds = slower.GetNextIndex(), slower.GetEpoch(), slower.GetLagCommands(), slower.GetLagSeconds()
	}
	return worse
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
		Name: r.who.Name, Holder: r.who.Holder, Guest: b.isGuest(r.who) || r.forgotten,
		NextIndex: at.Index, Epoch: at.Epoch,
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
	cutOff := known.Silence > stream.Promise
	if p.LagSeconds = lag.Seconds(); cutOff {
		p.LagSeconds = max(lag, known.Silence).Seconds()
	}
	switch {
	case health.Undone(p):
		p.Cause = health.History
	case health.Gone(p):
		p.Cause = health.Application
	case !health.Late(p.GetLagSeconds()) || r.replays:
	case r.sitsOn(now, applied):
		p.Cause = health.Application
	case cutOff || r.starved(now):
		p.Cause = health.Line
	default:
		p.Cause = health.Application
	}
	return p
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
