package subscribe

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// promptRest is the least time between two reports to the preferred node.
	promptRest = stream.DeliveryDeadline / 25
	// declaringTakes allows for the roster's rest between two changes, and for the poll that tells a node of them.
	declaringTakes = 2 * stream.DeliveryDeadline
)

// tracker hears how a subscription gets on, as a progress.Reader does.
type tracker interface {
	Waiting()
	Handed(*stream.Signed)
	Applied(next progress.Position)
	Replaced() context.Context
	Close()
}

type untracked struct{}

func (untracked) Waiting()                  {}
func (untracked) Handed(*stream.Signed)     {}
func (untracked) Applied(progress.Position) {}
func (untracked) Replaced() context.Context { return nil }
func (untracked) Close()                    {}

type applyingKey struct{}

// Applying returns a context under which a new subscription to all keys counts as a worker of only some.
func Applying(ctx context.Context, keys stream.Prefixes) context.Context {
	return context.WithValue(ctx, applyingKey{}, keys)
}

// Applies returns the keys that were given to Applying, if any.
func Applies(ctx context.Context) stream.Prefixes {
	keys, _ := ctx.Value(applyingKey{}).(stream.Prefixes)
	return keys
}

// ShowOn shows a new subscription to a node of this process on that node's board.
// If it reads all keys, it may say that it applies only some.
func (s *Subscription) ShowOn(board *progress.Board, who progress.Subscriber, applies stream.Prefixes) (*progress.Reader, error) {
	reader, err := board.Open(who, s.progressAt(s.at.Index), s.worksOn(applies)...)
	if err != nil {
		return nil, err
	}
	s.tracker = reader
	return reader, nil
}

// worksOn returns the prefixes of the keys that the application applies. The empty one stands for all.
func (s *Subscription) worksOn(applies stream.Prefixes) []string {
	switch {
	case len(s.keys) > 0:
		return s.keys
	case len(applies) > 0:
		return applies
	}
	return []string{""}
}

// Next waits for more commands, or a later time. The run may be used until the next call. After an error of ctx,
// the subscription can go on with another context. It fails with progress.ErrReplaced once its worker has a later process.
func (s *Subscription) Next(ctx context.Context) (Run, error) {
	replaced := s.tracker.Replaced()
	if replaced == nil {
		return s.nextRun(ctx)
	}
	if replaced.Err() != nil {
		return Run{}, progress.ErrReplaced
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(replaced, cancel)()
	run, err := s.nextRun(ctx)
	if replaced.Err() != nil {
		return Run{}, progress.ErrReplaced
	}
	return run, err
}

// Applied says that the application is done with all before an index.
func (s *Subscription) Applied(nextIndex uint64) { s.tracker.Applied(s.progressAt(nextIndex)) }

// trackChunk has the node that serves a snapshot count the subscription, as one that serves commands does.
func (s *Subscription) trackChunk() {
	switch t := s.tracker.(type) {
	case *progress.Reader:
		t.HandedChunk()
	case *reporter:
		if chunks, isRemote := s.loader.cursor.(*remoteCursor); isRemote && t.who.Name != "" && !t.declared.Load() {
			t.loadedAt.Store(int64(chunks.node))
			t.followUpTo(chunks.node)
		}
	}
}

// progressAt returns the position of an index in the last run, all of whose commands have one epoch.
func (s *Subscription) progressAt(index uint64) progress.Position {
	return progress.Position{Index: index, Epoch: s.at.Epoch}
}

// reporter tells other nodes how far a subscription has got: the one that it reads
// from and, if it has a name, always the preferred one, at which it is a worker.
type reporter struct {
	untracked
	remote *Remote
	who    progress.Subscriber
	// applies is as in ShowOn.
	applies stream.Prefixes
	// keys go with each report of a worker without an id, whose own node may never see it subscribe.
	keys  []string
	began time.Time
	// home is 0 without a name.
	home uint64
	next progress.Latest
	// told is what the preferred node last confirmed.
	told progress.Position
	// declared says that the preferred node has told it that the cores wait for it there.
	declared atomic.Bool
	// ownNode is that node's name, once it has answered.
	ownNode atomic.Pointer[string]
	// strayAt has the places of the nodes that take it for a stray, and miss it until they are told otherwise.
	strayAt sync.Map
	// loadedAt is the place of the last node that gave it a snapshot's chunk before it was declared, or 0.
	loadedAt atomic.Int64
	// moved is raised when next has.
	moved   wake.Signal
	current atomic.Int64 // in remote.nodes()
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	// follow reports to one node. It runs for each place below followed.
	follow   func(place int)
	followed int
	// replaced is as in progress.Reader, and replace ends it.
	replaced context.Context
	replace  context.CancelFunc
	// closed says that the next report is the last.
	closed bool
}

// ReportAs reports the progress of a new subscription to a Remote, until it is closed.
func (s *Subscription) ReportAs(who progress.Subscriber, applies stream.Prefixes) {
	cursor := s.cursor.(*remoteCursor)
	ctx, stop := context.WithCancel(cursor.Life)
	r := &reporter{remote: cursor.Remote, who: who, applies: applies, began: time.Now(), moved: wake.New(), stop: stop}
	if who.Worker != "" {
		r.replaced, r.replace = context.WithCancel(context.Background())
	} else if who.Name != "" {
		r.keys = s.worksOn(applies)
	}
	if who.Name != "" {
		r.home = homeOf(cursor.URLs[0])
	}
	r.told = s.progressAt(s.at.Index)
	r.next.Store(r.told)
	cursor.reporter, s.tracker = r, r
	r.follow = func(place int) {
		if place == 0 && who.Name != "" {
			r.reportPromptly(ctx)
			return
		}
		for wake.After(ctx, progress.ReportEvery) == nil {
			if int64(place) == r.current.Load() || r.owesWord(place) || r.isLoadingAt(place) {
				r.report(ctx, place)
			}
		}
	}
	r.moveTo(cursor.node)
}

// reportPromptly also tells the preferred node of each move, since somebody may await it.
func (r *reporter) reportPromptly(ctx context.Context) {
	for wake.After(ctx, promptRest) == nil {
		select {
		case <-r.moved:
		case <-time.After(progress.ReportEvery - promptRest):
		case <-ctx.Done():
			return
		}
		r.report(ctx, 0)
	}
}

func (r *reporter) report(ctx context.Context, place int) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	next, who := r.next.Load(), r.at(place)
	res, err := tidewaterv1connect.NewSubscribeServiceClient(r.remote.HTTP, r.remote.nodes()[place], connect.WithReadMaxBytes(1<<10)).
		Report(ctx, connect.NewRequest(&v1.ReportRequest{Subscriber: who, NextIndex: next.Index, Epoch: next.Epoch, Keys: r.keys, Last: r.closed}))
	r.heed(err) // Of any other failure of a node, the subscription itself tells.
	if err == nil && place == 0 {
		r.told = next
		r.ownNode.Store(new(res.Msg.GetNode()))
		r.declared.CompareAndSwap(false, !res.Msg.GetUndeclared())
	}
	if err == nil && !who.GetStray() {
		r.strayAt.Delete(place)
	}
	return err == nil
}

// isStray reports whether some node takes it for one, and is right.
func (r *reporter) isStray() bool {
	for range r.strayAt.Range {
		return !r.declared.Load()
	}
	return false
}

// isLoadingAt reports whether a standby has given it a snapshot, and so must miss it as a stray.
func (r *reporter) isLoadingAt(place int) bool {
	return place > 0 && int64(place) == r.loadedAt.Load() && !r.declared.Load()
}

// owesWord reports whether a node takes it for a stray, which it is no longer.
func (r *reporter) owesWord(place int) bool {
	_, taken := r.strayAt.Load(place)
	return taken && r.declared.Load()
}

// heed ends the subscription if a node's error says that it is replaced. r may be nil.
func (r *reporter) heed(err error) (replaced bool) {
	replaced = r != nil && r.replace != nil && connect.CodeOf(err) == connect.CodeAborted
	if replaced {
		r.replace()
	}
	return replaced
}

// at returns what to say of itself at a node.
func (r *reporter) at(place int) *v1.Subscriber {
	stray := r.who.Name != "" && place > 0 && !r.declared.Load()
	if stray {
		r.strayAt.Store(place, true)
	}
	who := &v1.Subscriber{
		Name: r.who.Name, Worker: r.who.Worker, Instance: r.who.Instance, ReadsFormat: uint32(stream.Latest),
		Guest: place > 0, Stray: stray, Home: r.home, Loading: r.isLoadingAt(place), AgeMs: uint64(time.Since(r.began).Milliseconds()) + 1,
	}
	if name := r.ownNode.Load(); name != nil && place > 0 {
		who.OwnNode = *name
	}
	return who
}

// moveTo notes which node is read from, and returns how to subscribe there. r may be nil.
func (r *reporter) moveTo(place int) *v1.Subscriber {
	if r == nil {
		return nil
	}
	r.current.Store(int64(place))
	r.followUpTo(place)
	who := r.at(place)
	who.Applies = r.applies
	return who
}

func (r *reporter) followUpTo(place int) {
	for ; r.followed <= place; r.followed++ {
		next := r.followed
		r.tasks.Go(func() { r.follow(next) })
	}
}

func (r *reporter) Replaced() context.Context { return r.replaced }

func (r *reporter) Applied(next progress.Position) {
	r.next.Store(next)
	r.moved.Raise()
}

func (r *reporter) Close() {
	r.stop()
	r.tasks.Wait()
	if r.who.Name == "" || r.next.Load() == r.told && r.followed == 1 {
		return
	}
	// Somebody may await its last commands, and the preferred node may have no call whose end it would see.
	r.closed = true
	// A stray that has just reached that node waits to be declared there, which spares an operator its retirement.
	for until := time.Now().Add(declaringTakes); r.reportLast(0) && r.isStray() && time.Now().Before(until); {
		_ = wake.After(r.remote.Life, promptRest) // the next report tells of that end
	}
	for place := range r.followed {
		if r.owesWord(place) {
			r.tasks.Go(func() { r.reportLast(place) })
		}
	}
	r.tasks.Wait()
}

func (r *reporter) reportLast(place int) (answered bool) {
	ctx, cancel := context.WithTimeout(r.remote.Life, stream.DeliveryDeadline)
	defer cancel()
	return r.report(ctx, place)
}
