package subscribe

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/operator/progress"
	"tidewater.example/tidewater/internal/server/rpc"
	"tidewater.example/tidewater/internal/stream"
)

// tracker hears how a subscription gets on, as a progress.Reader does.
type tracker interface {
	Waiting()
	Handed(*stream.Signed)
	Applied(next progress.Position)
	Close()
}

type untracked struct{}

func (untracked) Waiting()                  {}
func (untracked) Handed(*stream.Signed)     {}
func (untracked) Applied(progress.Position) {}
func (untracked) Close()                    {}

type applyingKey struct{}

// Applying returns a context under which a new subscription to all keys counts as a worker of only some.
func Applying(ctx context.Context, keys stream.Prefixes) context.Context {
	return context.WithValue(ctx, applyingKey{}, keys)
}

func (s *Subscription) appliedKeys(ctx context.Context) stream.Prefixes {
	if keys, given := ctx.Value(applyingKey{}).(stream.Prefixes); given && len(s.keys) == 0 {
		return keys
	}
	return s.keys
}

// ShowOn shows a new subscription to a node of this process on that node's board.
func (s *Subscription) ShowOn(ctx context.Context, board *progress.Board, who progress.Subscriber) {
	s.tracker = board.OpenCall(who, s.progressAt(s.at.Index), progress.Call{Keys: s.appliedKeys(ctx)})
}

// Applied says that the application is done with all before an index.
func (s *Subscription) Applied(nextIndex uint64) { s.tracker.Applied(s.progressAt(nextIndex)) }

// progressAt returns the position of an index in the last run, all of whose commands have one epoch.
func (s *Subscription) progressAt(index uint64) progress.Position {
	return progress.Position{Index: index, Epoch: s.at.Epoch}
}

// caller returns who makes a call, under the name that it gives, if any.
func caller(ctx context.Context, given *v1.Subscriber) (progress.Subscriber, error) {
	who := progress.Subscriber{Name: given.GetName(), Instance: given.GetInstance(), Guest: given.GetGuest(), Holder: rpc.Caller(ctx).Name}
	who.ReadsFormat = given.GetReadsFormat()
	if given != nil && (who.Name != "" || who.Instance == 0) {
		if err := progress.CheckName(who.Name); err != nil {
			return who, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	return who, nil
}

// track shows a caller's new subscription on the board.
func (h Handler) track(ctx context.Context, s *Subscription, given *v1.Subscriber) (*progress.Reader, error) {
	who, err := caller(ctx, given)
	if err != nil {
		return nil, err
	}
	line := rpc.Session(ctx)
	if who.Name != "" {
		line.Probe()
	}
	keys := s.keys
	if len(keys) == 0 {
		keys = given.GetApplies()
	}
	if err := keys.Check(); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	call := progress.Call{Life: ctx, Line: line, Keys: slices.Sorted(slices.Values(keys))}
	reader := h.Progress.OpenCall(who, s.progressAt(s.at.Index), call)
	h.Progress.SetStray(who, given.GetStray())
	s.tracker = reader
	return reader, nil
}

// Report notes how far a subscription's application has got.
func (h Handler) Report(ctx context.Context, req *connect.Request[v1.ReportRequest]) (*connect.Response[v1.ReportResponse], error) {
	who, err := caller(ctx, cmp.Or(req.Msg.GetSubscriber(), &v1.Subscriber{}))
	if err != nil {
		return nil, err
	}
	if err := stream.Prefixes(req.Msg.GetKeys()).Check(); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	next := progress.Position{Index: max(req.Msg.GetNextIndex(), 1), Epoch: req.Msg.GetEpoch()}
	line := rpc.Session(ctx)
	if who.Name != "" {
		line.Probe()
	}
	undated := h.Progress.ReportFrom(line, who, next, req.Msg.GetKeys()...)
	h.Progress.SetStray(who, req.Msg.GetSubscriber().GetStray())
	if req.Msg.GetLast() {
		h.Progress.Leave(who)
	}
	if undated != nil {
		h.date(ctx, undated, who.Holder, next.Index)
	}
	return connect.NewResponse(&v1.ReportResponse{}), nil
}

// date looks up the block of a command that is older than the node's process. After a failure, the next report tries again.
func (h Handler) date(ctx context.Context, reader *progress.Reader, holder string, index uint64) {
	cursor, err := h.places.For(holder, h.Source).Open()
	if err != nil {
		return
	}
	defer cursor.Close()
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	if block, err := cursor.Block(ctx, Position{Index: index}); err == nil {
		reader.Date(block.Header)
	}
}

// reporter tells other nodes how far a subscription has got: the one that it reads
// from and, if it has a name, always the preferred one, which would otherwise miss it.
type reporter struct {
	untracked
	remote *Remote
	who    progress.Subscriber
	keys   []string
	next   progress.Latest
	// told is what the preferred node last confirmed.
	told progress.Position
	// moved is raised when next has.
	moved   wake.Signal
	current atomic.Int64 // in remote.nodes()
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	// follow reports to one node. It runs for each place below followed.
	follow   func(place int)
	followed int
	// known says that the preferred node has answered. strayAt has the places that were told otherwise, until they hear of that.
	known   atomic.Bool
	strayAt sync.Map
	// closed says that the next reports are the last.
	closed bool
}

// ReportAs reports the progress of a new subscription to a Remote, until it is closed.
func (s *Subscription) ReportAs(opening context.Context, who progress.Subscriber) {
	cursor := s.cursor.(*remoteCursor)
	ctx, stop := context.WithCancel(cursor.Life)
	r := &reporter{remote: cursor.Remote, who: who, keys: s.appliedKeys(opening), moved: wake.New(), stop: stop}
	if len(r.keys) == 0 {
		r.keys = []string{""}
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
			if _, stray := r.strayAt.Load(place); stray || int64(place) == r.current.Load() {
				r.report(ctx, place)
			}
		}
	}
	r.moveTo(cursor.node, s.keys)
}

// reportPromptly also tells the preferred node of each move, since somebody may await it.
func (r *reporter) reportPromptly(ctx context.Context) {
	const rest = stream.Promise / 25
	for wake.After(ctx, rest) == nil {
		select {
		case <-r.moved:
		case <-time.After(progress.ReportEvery - rest):
		case <-ctx.Done():
			return
		}
		r.report(ctx, 0)
	}
}

func (r *reporter) report(ctx context.Context, place int) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	next, who := r.next.Load(), r.at(place)
	_, err := tidewaterv1connect.NewSubscribeServiceClient(r.remote.HTTP, r.remote.nodes()[place], connect.WithReadMaxBytes(1<<10)).
		Report(ctx, connect.NewRequest(&v1.ReportRequest{Subscriber: who, NextIndex: next.Index, Epoch: next.Epoch, Keys: r.keys, Last: r.closed}))
	switch {
	case err != nil: // The subscription itself says so when a node fails.
	case place == 0:
		r.told = next
		r.known.Store(true)
	case !who.GetStray():
		r.strayAt.Delete(place)
	}
}

// at returns what to say of itself in a call that is about to be made.
func (r *reporter) at(place int) *v1.Subscriber {
	stray := place > 0 && r.who.Name != "" && !r.known.Load()
	if stray {
		r.strayAt.Store(place, true)
		r.moved.Raise()
	}
	return &v1.Subscriber{Name: r.who.Name, Instance: r.who.Instance, Guest: place > 0, Stray: stray, ReadsFormat: uint32(stream.Latest)}
}

// moveTo notes which node is read from, and returns how to subscribe to some keys there. r may be nil.
func (r *reporter) moveTo(place int, keys stream.Prefixes) *v1.Subscriber {
	if r == nil {
		return nil
	}
	r.current.Store(int64(place))
	for ; r.followed <= place; r.followed++ {
		next := r.followed
		r.tasks.Go(func() { r.follow(next) })
	}
	who := r.at(place)
	if len(keys) == 0 {
		who.Applies = r.keys
	}
	return who
}

func (r *reporter) Handed(block *stream.Signed) {
	if block != nil && r.current.Load() == 0 {
		r.known.Store(true)
	}
}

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
	ctx, cancel := context.WithTimeout(r.remote.Life, stream.Promise)
	defer cancel()
	r.closed = true
	r.report(ctx, 0)
	for place := range r.strayAt.Range {
		r.tasks.Go(func() { r.report(ctx, place.(int)) })
	}
	r.tasks.Wait()
}
