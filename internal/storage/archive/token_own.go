package archive

// Until the log names a token, a running writer passes one by itself, and so notices a clone that is mounted under it.
// Its copying would soon make that clone look current to the next writer, so it first marks the clone as outdated.
// Nobody releases commands by a store with that mark.

import (
	"context"
	"fmt"
	"slices"
)

// outdatedFolder has the marks. Each is named after a token that the store should have had.
const outdatedFolder = "outdated"

func (t token) mark() string { return outdatedFolder + "/" + string(t) }

// passOwnToken is the exchange in format 6.
func (s *session) passOwnToken(ctx context.Context, standing Standing) error {
	if !standing.Reported {
		return nil
	}
	if err := s.checkID(ctx); err != nil {
		return err
	}
	if err := s.checkOwnToken(ctx, standing); err != nil {
		return err
	}
	stored, err := listAll(ctx, s.store, tokensFolder, parseToken)
	if err != nil {
		return err
	}
	next := slices.Max(append(stored, "")).next(0, 0)
	if put(ctx, s.store, next.object(), nil) != nil {
		return nil // A store that takes none is still known by the last.
	}
	if err := s.markIfOutdated(ctx, next); err != nil { // A clone may have been mounted just before that.
		return err
	}
	if err := s.checkUnmarked(ctx); err != nil {
		return err
	}
	s.own.Store(&next)
	s.deleteTokens(ctx, stored)
	return nil
}

// checkOwnToken fails for a store that this writer or another has found to be a clone, unless the operator takes that.
func (s *session) checkOwnToken(ctx context.Context, standing Standing) error {
	if err := s.markIfOutdated(ctx, ""); err != nil {
		return err
	}
	if !standing.Replace || !s.pass.at.IsZero() {
		return s.checkUnmarked(ctx)
	}
	missed, err := listAll(ctx, s.store, outdatedFolder, parseToken)
	for _, t := range missed {
		if err := put(ctx, s.store, t.object(), nil); err != nil { // Its writer may still run.
			return err
		}
		if err := s.store.Delete(ctx, t.mark()); err != nil {
			return err
		}
	}
	return err
}

// markIfOutdated marks a store that lacks the writer's own token. One that has just been put there proves nothing.
func (w *Writer) markIfOutdated(ctx context.Context, fresh token) error {
	own := w.own.Load()
	if own == nil {
		return nil
	}
	for range 2 { // A listing may miss both tokens of another exchange.
		stored, err := listAll(ctx, w.Store, tokensFolder, parseToken)
		if err != nil || own.isHeldBy(slices.DeleteFunc(stored, func(t token) bool { return t == fresh })) {
			return err
		}
	}
	if err := w.checkID(ctx); err != nil {
		return err
	}
	return put(ctx, w.Store, own.mark(), nil)
}

func (w *Writer) checkUnmarked(ctx context.Context) error {
	marks, err := listAll(ctx, w.Store, outdatedFolder, parseToken)
	if len(marks) > 0 {
		return fmt.Errorf("%s %w", w.Store, errTokenLost)
	}
	return err
}
