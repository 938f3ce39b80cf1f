package remote

// A trim needs no writer, since its caller looks at the archives too. A look at a long log may take minutes, so it has
// no limit. But no store holds up the look at another, and each is looked at again for as long as the trim waits.
// The cores are asked only when all looks are fresh, and the first look that finds a lack ends the trim.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

// askEvery is how often a trim's caller asks for the cores' questions. It waits for writers' answers for answerPatience.
const askEvery, answerPatience = stream.Promise / 20, 15 * stream.Promise

// ConfirmDuring looks at the registered archives for a trim before an index, and answers for them while that runs.
// It tells slow of each whose look takes long. To the trim's error it adds why it could not look at some.
func (c *Cluster) ConfirmDuring(ctx context.Context, before uint64, open func(location string) (archive.Store, error),
	slow func(*v1.Archive), trim func(context.Context) error,
) error {
	// No core may take this for a repeat of an earlier trim, or it would go by looks from before this one was asked for.
	if err := wake.After(ctx, facts.RepeatWithin); err != nil {
		return err
	}
	_, registered, unseen := c.currentArchives(ctx)
	var answering sync.WaitGroup
	defer answering.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var watches []*watch
	for _, a := range registered {
		w := &watch{cores: c, archive: a}
		watches = append(watches, w)
		go func() { stop(w.lookUntilLack(ctx, open, before)) }() // On a mount that hangs, this outlasts its context.
	}
	err := awaitFreshLooks(ctx, watches, slow)
	if lack, is := errors.AsType[*lackError](context.Cause(ctx)); is {
		return facts.Lacks(lack.name, lack.nextIndex).Err()
	}
	if err != nil {
		return err
	}
	for _, w := range watches {
		answering.Go(func() { w.keepAnswering(ctx) })
	}
	err = trimOnceSeen(ctx, watches, trim)
	if lack, is := errors.AsType[*lackError](context.Cause(ctx)); is {
		return fmt.Errorf("the trim was called off, but a core may just have made it: %w", lack)
	}
	if err == nil {
		return nil
	}
	for _, w := range watches {
		if s := w.latest.Load(); s != nil {
			unseen = errors.Join(unseen, seenFromHere(w.archive, errors.Join(s.unread, s.misplaced)))
		}
	}
	return errors.Join(err, unseen)
}

// awaitFreshLooks waits for a first look at each archive, and then for a time at which none is stale.
func awaitFreshLooks(ctx context.Context, watches []*watch, slow func(*v1.Archive)) error {
	slowAt := time.Now().Add(patience)
	tell := sync.OnceFunc(func() {
		for _, w := range watches {
			if w.latest.Load() == nil {
				slow(w.archive)
			}
		}
	})
	for slices.ContainsFunc(watches, func(w *watch) bool { return w.latest.Load() == nil }) {
		if time.Now().After(slowAt) {
			tell()
		}
		if err := wake.After(ctx, askEvery); err != nil {
			return err
		}
	}
	due := time.Now().Add(facts.LookLife)
	for {
		stale := slices.IndexFunc(watches, func(w *watch) bool { return w.latest.Load().isStale() })
		if stale < 0 {
			return nil
		}
		if time.Now().After(due) {
			return seenFromHere(watches[stale].archive, errors.New("its store has stopped answering, so nothing was trimmed"))
		}
		if err := wake.After(ctx, askEvery); err != nil {
			return err
		}
	}
}

// trimOnceSeen repeats a trim that lacks only looks, for answerPatience. A core keeps the answers for a trim that is
// repeated at once, so the repeats end when a look from here no longer counts.
func trimOnceSeen(ctx context.Context, watches []*watch, trim func(context.Context) error) error {
	isUnseen := func(err error) bool { return err != nil && strings.Contains(err.Error(), facts.UnseenText) }
	hasLapsed := func(w *watch) bool { return w.vouched.Load() && !w.latest.Load().counts() }
	due := time.Now().Add(answerPatience)
	err := trim(ctx)
	for isUnseen(err) && time.Now().Before(due) && !slices.ContainsFunc(watches, hasLapsed) {
		err = trim(ctx)
	}
	return err
}

// lackError says that an archive lacks commands that it has reported, and that the trim would delete.
type lackError struct {
	name      string
	nextIndex uint64
}

func (e *lackError) Error() string {
	return fmt.Sprintf("the archive %s lacks the commands from %d on; run 'tidewater archive' to copy them", e.name, e.nextIndex)
}

// watch is what a trim's caller knows of one archive.
type watch struct {
	cores   *Cluster
	archive *v1.Archive
	latest  atomic.Pointer[sight]
	vouched atomic.Bool // whether the cores may have an answer from here
}

// sight is the outcome of a look.
type sight struct {
	archive.Finding
	unread, misplaced error
	// staleAt is soon after the next look should have ended.
	staleAt time.Time
}

func (s *sight) isStale() bool { return time.Now().After(s.staleAt) }

func (s *sight) counts() bool { return s.unread == nil && s.misplaced == nil && !s.isStale() }

// lookUntilLack returns a *lackError, or the context's error.
func (w *watch) lookUntilLack(ctx context.Context, open func(string) (archive.Store, error), before uint64) error {
	store, unopened := open(w.archive.GetLocation())
	for {
		s, began := &sight{unread: unopened}, time.Now()
		if s.unread == nil {
			s.Finding, s.unread = archive.Look(ctx, store, w.archive.GetId(), w.cores, before)
		}
		if s.unread == nil {
			if s.NextIndex < min(before, w.archive.GetNextIndex()) {
				return &lackError{w.archive.GetName(), s.NextIndex}
			}
			s.misplaced = archive.CheckPlace(ctx, store, w.archive.GetId())
		}
		s.staleAt = time.Now().Add(time.Since(began) + 2*patience)
		w.latest.Store(s)
		if err := wake.After(ctx, patience); err != nil {
			return err
		}
	}
}

func (w *watch) keepAnswering(ctx context.Context) {
	registry := &Registry{Cluster: w.cores}
	var answered uint64
	for wake.After(ctx, askEvery) == nil {
		standing, err := registry.Standing(ctx, w.archive.GetId())
		q, s := standing.Question, w.latest.Load()
		q.Expiring = 0 // The look may be older than the retentions' question.
		if err != nil || !s.counts() || q.AskedIn <= answered {
			continue
		}
		w.vouched.Store(true)
		if registry.Confirm(ctx, q, s.Finding) == nil {
			answered = q.AskedIn
		}
	}
}
