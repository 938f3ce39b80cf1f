package archive

// A removal revokes a core, and what that core has signed in its time must stay good. So a removed signer counts for
// commands from before its removal. One that an operator has revoked may have been stolen long before, and a block's time
// is its signer's word, so it counts for none. Both count for commands after which a core in good standing has gone on.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// RevokedError says that a history ends with commands for which only a core vouches that may have been revoked by then.
type RevokedError struct {
	Core string
	// Last is the last block that has some.
	Last stream.Header
}

func (e *RevokedError) Error() string {
	return fmt.Sprintf("the archive's end may be forged: its command %d, of %s, is signed only by %s, whose revocation "+
		"covers that date. Run 'tidewater archive', so that a core in good standing signs its "+
		"end. If no cluster writes it any more and you trust the store, read it without credentials",
		e.Last.NextIndex()-1, e.Last.Time.UTC().Format(time.RFC3339), e.Core)
}

// Trust returns nil if the history is signed by the cluster that some credentials belong to, as far as their
// revocations tell.
func (h *History) Trust(ctx context.Context, credentials *identity.Credentials) error {
	if err := h.CheckAuthority(credentials); err != nil || credentials.RevokedNames() == 0 {
		return err
	}
	for _, p := range slices.Backward(h.parts) {
		if vouched, err := p.checkLastSigners(ctx, credentials); vouched || err != nil {
			return err
		}
	}
	return nil
}

// renewTrust stores one more block at once, if a revocation has left the archive's end without a good signer. In a quiet
// stream, a follower's next run may be idleRunSpan away.
func (s *session) renewTrust(ctx context.Context, head Head) error {
	last := s.reach()
	if s.Registry == nil || last.Number == 0 || bytes.Equal(head.Revocations, s.trusted) {
		return nil
	}
	credentials := s.Registry.Caller()
	if _, err := credentials.AddRevocations(head.Revocations); err != nil {
		return err
	}
	h, err := s.current(ctx)
	if err == nil {
		err = h.Trust(ctx, credentials)
	}
	if isA[*RevokedError](err) {
		if _, err = s.Source.Head(ctx, true); err == nil { // That causes a block.
			err = s.copyBlocks(ctx, pointOf(last), last, Point{Block: last.Number + 1}, func(stream.Header) {},
				func(_ Gap, lack *LackError) error { return lack })
		}
	}
	if err == nil {
		s.trusted = head.Revocations
	}
	return err
}

// checkLastSigners goes back through the runs, until one has a signer that was not revoked at its time.
func (p part) checkLastSigners(ctx context.Context, credentials *identity.Credentials) (vouched bool, _ error) {
	for number := p.end.Block; number > p.after.Block; {
		short, name, err := p.runsAround(ctx, p.of, blockTarget(number))
		if err != nil {
			return false, err
		}
		number = short.end.Block
		if name == (runName{}) {
			continue
		}
		r, err := p.readRun(ctx, p.of, name, new(buffers))
		if err == nil {
			vouched, err = r.checkSigner(credentials)
		}
		if vouched || (err != nil && !IsLoss(err) && !isA[*ExpiredError](err)) { // Readers meet those by themselves.
			return vouched, err
		}
	}
	return false, nil
}

// standsUntil returns the time of the last block for which a signer's word counts.
func standsUntil(signer identity.Peer, credentials *identity.Credentials) stream.Time {
	revocations := credentials.RevocationsByName()
	ending := identity.EndingOf(revocations, signer.Name, signer.Issued)
	latest, dated := revocations[identity.FoldName(signer.Name)].Effective()
	switch {
	case ending.Revoked:
		return 0
	case !ending.Removed.IsZero():
		return stream.TimeOf(ending.Removed)
	case dated && credentials.CheckRevoked(signer) != nil: // A removal gets its ending only once it is complete.
		return stream.TimeOf(latest)
	default:
		return math.MaxUint64
	}
}

func (r run) checkSigner(credentials *identity.Credentials) (vouched bool, _ error) {
	until := standsUntil(r.signer, credentials)
	for _, block := range slices.Backward(r.blocks) {
		if until > 0 && block.Time <= until {
			return true, nil
		}
		if block.Count > 0 {
			return false, &RevokedError{r.signer.Name, block.Header}
		}
	}
	return false, nil
}

// CheckAuthority returns nil if the epoch is signed by the cluster that some credentials belong to. Without
// this check, whoever can write to an archive could replace all of it, the authority included.
func (m Manifest) CheckAuthority(credentials *identity.Credentials) error {
	switch {
	case len(m.Authority) == 0:
		return errors.New("the archive is not signed, since it was made from a data folder; read it without credentials")
	case !bytes.Equal(m.Authority, credentials.AuthorityCertificate()):
		return fmt.Errorf("the archive is signed by the authority of %.80q, and not by that of %s", m.Cluster,
			credentials.Cluster())
	default:
		return nil
	}
}
