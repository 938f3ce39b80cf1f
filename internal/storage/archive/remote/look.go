package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

// askEvery is how often a trim's caller asks for the cores' questions. It waits for writers' answers for answerPatience.
const askEvery, answerPatience = stream.Promise / 20, 15 * stream.Promise

// Standing implements archive.Registry.
func (r *Registry) Standing(ctx context.Context, id string) (archive.Standing, error) {
	registered, err := r.Cluster.Archives(ctx)
	own, _ := r.find(id, registered)
	return archive.Standing{Claimed: own.GetNextIndex(), Reported: own.GetReadsFormat() > 0, Question: questionFor(own)}, err
}

func questionFor(a *v1.Archive) facts.Question {
	q := a.GetQuestion()
	return facts.Question{AskedIn: q.GetAskedInBlock(), Expiring: q.GetExpiringBeforeIndex(), LastIndex: q.GetLastIndex()}
}

// Confirm implements archive.Registry.
func (r *Registry) Confirm(ctx context.Context, q facts.Question, found archive.Finding) error {
	request := &v1.ConfirmArchiveRequest{
		Id: found.ID, Epoch: found.Epoch, Branch: found.Branch, NextIndex: found.NextIndex, Arrives: found.Arrives,
		Question: &v1.ArchiveQuestion{LastIndex: q.LastIndex, AskedInBlock: q.AskedIn, ExpiringBeforeIndex: q.Expiring},
	}
	_, err := call(ctx, r.Cluster, patience, request, service.ConfirmArchive)
	return err
}

// ConfirmOthers implements archive.Registry.
func (r *Registry) ConfirmOthers(ctx context.Context, id string) error {
	if r.Open == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, facts.LookLife)
	defer cancel()
	registered, unseen := r.Cluster.Archives(ctx)
	own := slices.IndexFunc(registered, func(a *v1.Archive) bool { return a.GetId() == id })
	failures := make([]error, len(registered))
	var looking sync.WaitGroup
	for i, a := range registered {
		if own < 0 || i == own || a.GetQuestion() == nil {
			continue
		}
		looking.Go(func() {
			if err := r.confirmOther(ctx, a); err != nil {
				failures[i] = fmt.Errorf("the archive %s, as seen from here: %w", a.GetName(), err)
			}
		})
	}
	looking.Wait()
	return errors.Join(unseen, errors.Join(failures...))
}

func (r *Registry) confirmOther(ctx context.Context, a *v1.Archive) error {
	store, err := r.Open(a.GetLocation())
	if err == nil {
		err = archive.Probe(ctx, store, patience)
	}
	if err != nil {
		return err
	}
	if err := archive.CheckPlace(ctx, store, a.GetId()); err != nil {
		return err
	}
	found, err := archive.Look(ctx, store, a.GetId(), r.Cluster, a.GetQuestion().GetLastIndex())
	if err != nil {
		return err
	}
	return r.Confirm(ctx, questionFor(a), found)
}

// ConfirmDuring looks at the registered archives for a trim before an index, and answers for them while that runs.
// So the trim needs no writer. To the trim's error it adds why it could not look at some.
func (c *Cluster) ConfirmDuring(ctx context.Context, before uint64, open func(location string) (archive.Store, error),
	trim func() error,
) error {
	head, registered, unseen := c.currentArchives(ctx)
	var findings []archive.Finding
	for _, a := range registered {
		var found archive.Finding
		store, err := open(a.GetLocation())
		if err == nil {
			found, err = archive.Look(ctx, store, a.GetId(), c, before)
		}
		if err == nil && head.Last.Format < stream.Format6 && found.NextIndex < min(before, a.GetNextIndex()) {
			return facts.Lacks(a.GetName(), found.NextIndex).Err() // Cores of v0.4.0 would not ask.
		}
		if err == nil {
			err = archive.CheckPlace(ctx, store, a.GetId())
		}
		if err != nil {
			unseen = errors.Join(unseen, fmt.Errorf("the archive %s, as seen from here: %w", a.GetName(), err))
			continue
		}
		findings = append(findings, found)
	}
	ctx, stop := context.WithCancel(ctx)
	var answering sync.WaitGroup
	for _, found := range findings {
		answering.Go(func() { (&Registry{Cluster: c}).keepAnswering(ctx, found) })
	}
	due := time.Now().Add(answerPatience)
	err := trim()
	for err != nil && strings.Contains(err.Error(), facts.UnseenText) && time.Now().Before(due) {
		err = trim()
	}
	stop()
	answering.Wait()
	if err != nil {
		return errors.Join(err, unseen)
	}
	return nil
}

func (r *Registry) keepAnswering(ctx context.Context, found archive.Finding) {
	var answered uint64
	for wake.After(ctx, askEvery) == nil {
		standing, err := r.Standing(ctx, found.ID)
		standing.Question.Expiring = 0 // The look may be older than the retentions' question.
		if q := standing.Question; err == nil && q.AskedIn > answered && r.Confirm(ctx, q, found) == nil {
			answered = q.AskedIn
		}
	}
}
