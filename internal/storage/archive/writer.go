package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A writer that has failed tries again after retryAfter. One that follows notes its progress
	// every noteEvery, and looks for new snapshots and checkpoints as often.
	retryAfter = stream.DeliveryDeadline / 2
	noteEvery  = stream.DeliveryDeadline
	// It looks for missing objects in up to one part in surveyShare of its time, and at most every surveyEvery.
	surveyShare = 100
	surveyEvery = 5 * stream.DeliveryDeadline
)

var (
	errOtherHistory = errors.New("the cores have changed to another history")
	errRolledBack   = errors.New("the store has lost the archive's newest objects; was it put back to an earlier copy?")
	errOvertaken    = errors.New("another writer has gone further")
)

// Writer adds to an archive what that lacks. Any number may write to one archive, and each may be killed at any time.
type Writer struct {
	Store  Store
	Source Source
	// Registry, unless nil, is told how far the archive reaches.
	Registry Registry
	// Retain is how much of the stream's time the archive keeps at least. With zero, this writer deletes nothing.
	Retain time.Duration
	// Shorten has Retain replace a longer retention that the archive has.
	Shorten bool
	// AcceptGap returns nil to give up blocks that neither the archive nor the source has. If it is nil, none are.
	AcceptGap func(Gap, *LackError) error
	// Repair has it first read all of the source's epoch, and replace what is damaged.
	Repair bool
	// Patience is how long Once goes on trying while it stores nothing.
	Patience time.Duration
	// Progress and Logger may be nil. end is the source's when the writer last asked.
	Progress func(done, end Point)
	Logger   *slog.Logger

	// id is the archive's, once the Registry has admitted it.
	id string
	// unmarked has the names of the marks of its place, until those are stored.
	unmarked []string
	// answeredAt is when it last owed the cores no answer.
	answeredAt time.Time
	pass       lastPass
	// own is the last token that it has passed by itself, until the log names one.
	own atomic.Pointer[token]
	claim
}

// Registry is a cluster's record of its archive.
type Registry interface {
	// Caller returns the writer's credentials.
	Caller() *identity.Credentials
	// Admit is told the id of the archive, or none before one is made, and where that is marked.
	// It may refuse, or return ErrMoved. It returns the index before which the cluster takes the archive to have all.
	Admit(ctx context.Context, id string, marking Marking) (claimed uint64, _ error)
	// Report says that an archive has a history up to a block, and what is wrong with it, if anything.
	Report(ctx context.Context, id string, epoch uint64, reach stream.Header, problem string) error
	// Standing returns what the cluster holds of an archive, which is nothing unless that is registered.
	Standing(ctx context.Context, id string) (Standing, error)
	// PassToken has the log exchange an archive's token for another, or returns ErrTokenPassed.
	PassToken(ctx context.Context, id, from, to string) error
	// Confirm answers a question with what the writer has found in its store since. The cores then delete that.
	Confirm(ctx context.Context, q metadata.Question, found Finding) error
	// ConfirmOthers answers for the other archives of a cluster in format 6, and reports whether any had a question.
	ConfirmOthers(ctx context.Context, id string) (asked bool, _ error)
	// NoteCopies says that an archive has some of a Head's replaced snapshots.
	NoteCopies(ctx context.Context, id string, copied []stream.Snapshot) error
}

// Standing is what a cluster holds of an archive.
type Standing struct {
	// Claimed is the index before which it takes the archive to have all.
	Claimed uint64
	// Reported says that a writer has ever reported, even if it has taken its claim back.
	Reported bool
	// ReportedTime is that of the last block that it takes the archive to have.
	ReportedTime stream.Time
	// Question is zero unless a deletion waits for the writer.
	Question metadata.Question
	// HasToken is set for a registered archive from format 7 on. Token is empty until a writer has passed one.
	HasToken bool
	Token    string
	// Doubt, unless empty, says that a restore has left it to an operator which copy is the archive, and how to tell it.
	Doubt string
	// Replace is the operator's word that the writer's store takes the place of any other copy.
	Replace bool
}

func (w *Writer) logger() *slog.Logger { return cmp.Or(w.Logger, slog.New(slog.DiscardHandler)) }

// Once returns when the archive has all that was acknowledged before the call, with where that ends.
func (w *Writer) Once(ctx context.Context) (end Point, _ error) {
	storedAt := time.Now()
	trouble := trouble{logger: w.logger()}
	// Each try causes a block, and may copy a run again. Neither is progress.
	var goal, reached uint64
	refilled := map[uint64]bool{}
	for {
		s, err := w.begin(ctx, true)
		if err == nil {
			err = s.once(ctx)
		}
		if err == nil {
			return pointOf(s.head.Last), nil
		}
		if s != nil {
			goal = cmp.Or(goal, s.head.Last.Number)
			before := len(refilled)
			maps.Copy(refilled, s.refilled)
			if now := min(s.tip.Block, goal); now > reached || len(refilled) > before {
				reached, storedAt = max(reached, now), time.Now()
			}
		}
		if isA[*RefusedError](err) || time.Since(storedAt) >= w.Patience || ctx.Err() != nil {
			return end, err
		}
		trouble.note(err)
		if wake.After(ctx, retryAfter) != nil {
			return end, err
		}
	}
}

// Follow keeps the archive up with its source until ctx ends. It outlasts every failure but a *RefusedError.
func (w *Writer) Follow(ctx context.Context) error {
	trouble := trouble{logger: w.logger()}
	for {
		s, err := w.begin(ctx, false)
		if err == nil {
			err = s.makeRoom(ctx, s.follow(ctx, &trouble))
		}
		if ctx.Err() != nil {
			return nil
		}
		if isA[*RefusedError](err) {
			return err
		}
		trouble.note(err)
		_ = wake.After(ctx, retryAfter) // The next round meets its error.
	}
}

// trouble logs how a repeated job goes, whenever that changes. It is safe for concurrent use.
type trouble struct {
	logger *slog.Logger

	mu       sync.Mutex // guards text and loggedAt
	text     string
	loggedAt time.Time
}

func (t *trouble) note(err error) {
	const repeatEvery = 15 * stream.DeliveryDeadline
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		if t.text != "" {
			t.logger.Info("that trouble is over", "error", t.text)
		}
		t.text, t.loggedAt = "", time.Time{}
		return
	}
	if time.Since(t.loggedAt) >= repeatEvery {
		t.logger.Warn("the archive lacks something; trying again", "error", err)
		t.loggedAt = time.Now()
	}
	t.text = err.Error()
}

func (t *trouble) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text
}

// once stores the blocks, whatever becomes of the rest.
func (s *session) once(ctx context.Context) error {
	_ = s.recordSpan(ctx, false) // A full store must first be freed. It is tried again below.
	var extras errgroup.Group
	extras.Go(func() error { return s.storeExtras(ctx, s.head) })
	err := s.extend(ctx, s.head.Last.Number)
	problem := extras.Wait()
	if err != nil {
		return s.makeRoom(ctx, err)
	}
	// The last block may be given up, or trimmed.
	if last := s.head.Last; s.tip.Block < last.Number || (s.tip.Block == last.Number && s.tip == s.bounds().first) {
		s.mu.Lock()
		s.last, s.tip, s.in = last, pointOf(last), branchOf(last)
		s.mu.Unlock()
	}
	problem = errors.Join(s.survey(ctx), s.storeCheckpoint(ctx, s.head.Last.Number), problem)
	if err = s.noteProgress(ctx, textOf(problem)); err == nil {
		err = s.answerForAll(ctx)
	}
	if err != nil || problem != nil {
		return s.makeRoom(ctx, cmp.Or(problem, err))
	}
	err = errors.Join(s.expire(ctx, s.head), s.askForCheckpoint(ctx))
	if problem := errors.Join(s.reachBack(ctx), s.recordSpan(ctx, false), s.witnessEarlierEpochs(ctx)); problem != nil {
		return errors.Join(err, problem, s.noteProgress(ctx, problem.Error()))
	}
	return err
}

// makeRoom applies the retention after a failure, since the store may be full, and returns that failure.
// The cores may still delete what the store has, so it answers them too.
func (s *session) makeRoom(ctx context.Context, failure error) error {
	if isA[*RefusedError](failure) || errors.Is(failure, errOtherHistory) || ctx.Err() != nil || s.checkID(ctx) != nil {
		return failure
	}
	_ = s.answer(ctx) // The failure says what is wrong, and the next try answers again.
	return errors.Join(failure, s.expire(ctx, s.head))
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// follow ends when blocks cannot be stored. All else is tried again meanwhile, and the cluster is told.
func (s *session) follow(ctx context.Context, blocks *trouble) error {
	s.logger().Info("following", "archive", s.Store.String(), "epoch", s.Epoch, "from", s.resumeAfter.NextIndex)
	group, ctx := errgroup.WithContext(ctx)
	extras, holes, notes := &trouble{logger: s.logger()}, &trouble{logger: s.logger()}, &trouble{logger: s.logger()}
	answers := &trouble{logger: s.logger()}
	repeat := func(t *trouble, pause func(took time.Duration) time.Duration, job func() error) {
		group.Go(func() error {
			for began := time.Now(); ; began = time.Now() {
				err := job()
				if ctx.Err() != nil || errors.Is(err, errOtherHistory) || errors.Is(err, errRolledBack) ||
					errors.Is(err, errOtherID) || errors.Is(err, errOutdated) {
					return err
				}
				t.note(err)
				if err := wake.After(ctx, pause(time.Since(began))); err != nil {
					return err
				}
			}
		})
	}
	often := func(time.Duration) time.Duration { return noteEvery }
	seldom := func(took time.Duration) time.Duration { return max(surveyEvery, surveyShare*took) }

	group.Go(func() error { return s.extend(ctx, Forever) })
	repeat(extras, often, func() error { return s.tend(ctx) })
	repeat(holes, seldom, func() error {
		return errors.Join(s.recordSpan(ctx, true), s.reassure(ctx), s.reachBack(ctx), s.witnessEarlierEpochs(ctx))
	})
	repeat(answers, often, func() error { return s.answer(ctx) })
	repeat(notes, often, func() error {
		if s.stored.Load() {
			blocks.note(nil)
		}
		return s.noteProgress(ctx, cmp.Or(holes.String(), extras.String(), answers.String()))
	})
	return group.Wait()
}

// tend stores what has come beside the blocks, and applies the retention.
func (s *session) tend(ctx context.Context) error {
	head, err := s.Source.Head(ctx, false)
	if err != nil {
		return err
	}
	manifest, err := decodeManifest(head.Manifest)
	if err != nil || manifest.folder() != s.epochFolder || head.Last.Contradicts(s.reach()) {
		return cmp.Or(err, errOtherHistory)
	}
	err = errors.Join(s.storeExtras(ctx, head), s.renewTrust(ctx, head))
	if s.checkpointIsDue() {
		err = errors.Join(err, s.storeCheckpoint(ctx, s.reach().Number))
	}
	err = errors.Join(err, s.askForCheckpoint(ctx))
	if time.Since(s.expiredAt) >= s.grain() {
		expireErr := s.expire(ctx, head)
		if expireErr == nil {
			s.expiredAt = time.Now()
		}
		err = errors.Join(err, expireErr)
	}
	return err
}
