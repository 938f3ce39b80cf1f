package remote

import (
	"context"
	"errors"
	"fmt"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/storage/archive"
)

// ConfirmOthers implements archive.Registry. No store holds up the answer for another.
func (r *Registry) ConfirmOthers(ctx context.Context, id string) (asked bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, metadata.LookLife)
	defer cancel()
	registered, unread := r.Cluster.Archives(ctx)
	if own, _ := r.find(id, registered); own == nil || r.Open == nil {
		return false, unread
	}
	var pending int
	outcomes := make(chan error, len(registered))
	for _, a := range registered {
		if a.GetId() != id && a.GetQuestion() != nil {
			pending++
			go func() { outcomes <- r.confirmOther(ctx, a) }() // On a mount that hangs, this outlasts its context.
		}
	}
	for range pending {
		select {
		case err := <-outcomes:
			unread = errors.Join(unread, err)
		case <-ctx.Done():
			return true, errors.Join(unread, fmt.Errorf("another archive's store does not answer: %w", ctx.Err()))
		}
	}
	return pending > 0, unread
}

func (r *Registry) confirmOther(ctx context.Context, a *v1.Archive) error {
	store, err := r.Open(a.GetLocation())
	if err == nil {
		err = (&archive.Writer{Store: store, Source: r.Cluster, Registry: r}).AnswerFor(ctx, a.GetId(), questionFor(a))
	}
	if err != nil {
		return fmt.Errorf("the archive %s, as seen from here: %w", a.GetName(), err)
	}
	return nil
}
