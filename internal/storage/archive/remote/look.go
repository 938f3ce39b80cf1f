package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/storage/archive"
)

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
	outcomes := map[*v1.Archive]chan error{}
	for i, a := range registered {
		if own >= 0 && i != own && a.GetQuestion() != nil {
			outcome := make(chan error, 1)
			outcomes[a] = outcome
			go func() { outcome <- r.confirmOther(ctx, a) }() // On a mount that hangs, this outlasts its context.
		}
	}
	for a, outcome := range outcomes {
		select {
		case err := <-outcome:
			unseen = errors.Join(unseen, seenFromHere(a, err))
		case <-ctx.Done():
			return errors.Join(unseen, seenFromHere(a, ctx.Err()))
		}
	}
	return unseen
}

func seenFromHere(a *v1.Archive, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the archive %s, as seen from here: %w", a.GetName(), err)
}

func (r *Registry) confirmOther(ctx context.Context, a *v1.Archive) error {
	store, err := r.Open(a.GetLocation())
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
