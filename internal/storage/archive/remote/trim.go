package remote

// A trim needs no writer, since its caller looks at the archives too. A look at a long log may take minutes, so it has
// no limit. But no store holds up the look at another, and each is looked at again for as long as the trim waits.

import (
	"context"
	"errors"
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
	slow func(*v1.Archive), trim func() error,
) error {
	head, registered, unseen := c.currentArchives(ctx)
	var answering sync.WaitGroup
	defer answering.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var watches []*watch
	for _, a := range registered {
		w := &watch{cores: c, archive: a, looked: make(chan struct{})}
		watches = append(watches, w)
		go w.keepLooking(ctx, open, before) // On a mount that hangs, this outlasts its context.
		answering.Go(func() { w.keepAnswering(ctx) })
	}
	briefly, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, w := range watches {
		if w.awaitLook(briefly) != nil && ctx.Err() == nil {
			slow(w.archive)
		}
	}
	if head.Last.Format < stream.Format6 { // Cores of v0.4.0 would not ask.
		if err := refuseLacks(ctx, watches, before); err != nil {
			return err
		}
	}
	err := trimOnceSeen(ctx, watches, trim)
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

// trimOnceSeen repeats a trim that lacks only looks, until the cores have had answerPatience to hear of each first look.
func trimOnceSeen(ctx context.Context, watches []*watch, trim func() error) error {
	isUnseen := func(err error) bool { return err != nil && strings.Contains(err.Error(), facts.UnseenText) }
	for {
		isLast := !slices.ContainsFunc(watches, func(w *watch) bool { return w.latest.Load() == nil })
		due := time.Now().Add(answerPatience)
		err := trim()
		for isUnseen(err) && time.Now().Before(due) {
			err = trim()
		}
		// A core keeps its question, and so the answers, for a trim that is repeated at once. The pause ends them.
		if !isUnseen(err) || isLast || wake.After(ctx, patience) != nil {
			return err
		}
	}
}

// refuseLacks waits for a look at each archive, and fails if one lacks what it has reported before an index.
func refuseLacks(ctx context.Context, watches []*watch, before uint64) error {
	for _, w := range watches {
		if err := w.awaitLook(ctx); err != nil {
			return err
		}
	}
	for _, w := range watches {
		if s := w.latest.Load(); s.unread == nil && s.NextIndex < min(before, w.archive.GetNextIndex()) {
			return facts.Lacks(w.archive.GetName(), s.NextIndex).Err()
		}
	}
	return nil
}

// watch is what a trim's caller knows of one archive.
type watch struct {
	cores   *Cluster
	archive *v1.Archive
	latest  atomic.Pointer[sight]
	looked  chan struct{} // closed once there is a latest
}

// sight is the outcome of a look.
type sight struct {
	archive.Finding
	unread, misplaced error
	// staleAt is well after the next look should have ended.
	staleAt time.Time
}

func (w *watch) awaitLook(ctx context.Context) error {
	select {
	case <-w.looked:
	case <-ctx.Done():
	}
	if w.latest.Load() == nil {
		return ctx.Err()
	}
	return nil
}

func (w *watch) keepLooking(ctx context.Context, open func(string) (archive.Store, error), before uint64) {
	store, unopened := open(w.archive.GetLocation())
	for {
		s, began := &sight{unread: unopened}, time.Now()
		if s.unread == nil {
			s.Finding, s.unread = archive.Look(ctx, store, w.archive.GetId(), w.cores, before)
		}
		if s.unread == nil {
			s.misplaced = archive.CheckPlace(ctx, store, w.archive.GetId())
		}
		s.staleAt = time.Now().Add(time.Since(began) + facts.LookLife)
		if w.latest.Swap(s) == nil {
			close(w.looked)
		}
		if wake.After(ctx, patience) != nil {
			return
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
		counts := s != nil && s.unread == nil && s.misplaced == nil && time.Now().Before(s.staleAt)
		if err == nil && counts && q.AskedIn > answered && registry.Confirm(ctx, q, s.Finding) == nil {
			answered = q.AskedIn
		}
	}
}
