package latest

// Views of any prefixes share a line. Its newest snapshot is only ever replaced by one that has all its prefixes,
// so a view that could start from the line still can. Of several publishers, one does the work.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/replica"
)

// newest describes the newest snapshot of the line. It is zero if there is none.
type newest struct {
	index    uint64
	prefixes prefixes
}

// keepPublishing runs until the view ends.
func (s *Server) keepPublishing(v *view, receiver *tidewater.Receiver) {
	// Until a snapshot has all the prefixes, nothing keeps a trim from stranding new views. So that one does not wait.
	soon := min(stream.DeliveryDeadline, s.config.PublishEvery)
	var seen newest
	for patience := soon; ; {
		var err error
		seen, err = s.publishIfDue(v, receiver, seen)
		if v.life.Err() != nil || v.replica.Err() != nil {
			return
		}
		s.mu.Lock()
		news := err != nil && s.unpublished == nil
		s.unpublished = err
		s.mu.Unlock()
		if news {
			s.config.Logger.Warn("cannot publish the view of the latest commands", "error", err)
		}
		pause := s.config.PublishEvery
		switch {
		case err != nil:
			pause, patience = patience, min(2*patience, pause)
		case !seen.prefixes.coverAll(s.prefixes):
			pause = soon
		default:
			patience = soon
		}
		if wake.After(v.life, pause-rand.N(pause/8+1)) != nil {
			return
		}
		if err == nil && seen.index > 0 && !seen.prefixes.coverAll(s.prefixes) {
			s.awaitCommandAfter(v, seen.index)
		}
	}
}

// awaitCommandAfter waits for an index that a wider snapshot can have, for a period at most.
func (s *Server) awaitCommandAfter(v *view, index uint64) {
	ctx, cancel := context.WithTimeout(v.life, s.config.PublishEvery)
	defer cancel()
	s.config.Logger.Info("a snapshot with all of --latest needs a command after the last snapshot", "index", index)
	_ = v.replica.Await(ctx, func(p replica.Progress) bool { return p.Next.Index > index+1 }) // The next look meets any failure.
}

// publishIfDue returns the newest snapshot that it knows of. before is what it returned the last time.
func (s *Server) publishIfDue(v *view, receiver *tidewater.Receiver, before newest) (newest, error) {
	credentials, err := identity.Load(s.config.Credentials) // each time, since a renewal may change the right
	if err != nil || !credentials.Self().MayPublish(s.config.Application) {
		return newest{}, err
	}
	if err := v.replica.Sync(v.life); err != nil {
		return before, err
	}
	now, err := s.findNewest(v.life, receiver)
	switch {
	case err != nil:
		return before, err
	case now.prefixes.coverAll(s.prefixes) && now.index != before.index:
		return now, nil // Another view has published since the last look.
	case !s.prefixes.coverAll(now.prefixes):
		return now, fmt.Errorf("the snapshots of %q have the prefixes %.60q, which this view would drop: give all publishers the same --latest, "+
			"give this one its own --latest-snapshots, or retire those", s.config.Application, now.prefixes)
	}
	records, at, err := v.freeze(v.life, true)
	if err != nil {
		return before, err
	}
	defer records.close()
	if at.Index-1 <= now.index {
		return now, nil
	}
	if err := s.upload(v, credentials, records, at); errors.Is(err, tidewater.ErrSnapshotOutdated) {
		return now, nil
	} else if err != nil {
		return now, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.published = at.Index - 1
	return newest{s.published, s.prefixes}, nil
}

// findNewest reads only the start of the snapshot.
func (s *Server) findNewest(ctx context.Context, receiver *tidewater.Receiver) (found newest, err error) {
	errFound := errors.New("there is a snapshot")
	look := func(snapshot tidewater.Snapshot, state io.Reader) (err error) {
		found.index = snapshot.Index
		if _, found.prefixes, err = openSnapshot(state); errors.Is(err, errNoSnapshotOfAView) {
			return fmt.Errorf("the newest snapshot of %q is not a view's: withdraw it, or choose another --latest-snapshots", s.config.Application)
		} else if err != nil {
			return err
		}
		return errFound
	}
	for _, err = range receiver.Keys(s.prefixes...).ForApplication(s.config.Application).FromSnapshot(look).SubscribeUpdates(ctx, tidewater.From(1)) {
		break
	}
	_, trimmed := errors.AsType[*tidewater.TrimmedError](err)
	_, lost := errors.AsType[*tidewater.LostError](err)
	if errors.Is(err, errFound) {
		return found, nil
	} else if trimmed || lost {
		err = nil
	}
	return newest{}, err
}

// upload streams the records, since a temporary file may be in memory. So a core that fails midway fails the upload.
func (s *Server) upload(v *view, credentials *identity.Credentials, records frozen, at tidewater.Position) error {
	// The records pin old files, so the cores get a bounded time.
	ctx, cancel := context.WithTimeout(v.life, time.Hour)
	defer cancel()
	s.mu.Lock()
	cores := slices.Clone(s.cores)
	s.mu.Unlock()
	revocation.Follow(ctx, credentials, s.toCores, cores)
	state, w := io.Pipe()
	written := make(chan error)
	go func() {
		err := records.writeTo(w)
		w.CloseWithError(err)
		written <- err
	}()
	publisher := publish.Publisher{Credentials: credentials, Cores: cores, Network: s.toCores}
	_, err := publisher.Publish(ctx, s.config.Application, subscribe.Position(at), state)
	_ = state.Close() // it never fails
	_ = v.readFailed(<-written)
	return err
}
