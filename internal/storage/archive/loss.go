package archive

// "Damaged" and "missing" lead people to give data up, so they need evidence: all of an object's bytes, or the
// store's word that it has none while the archive should. Any other failure says nothing about the archive.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

var errMissing = errors.New("it is missing")

// IsLoss tells what an archive has lost from what has expired, and from a failure to read it.
func IsLoss(err error) bool { return isA[*DamageError](err) || isA[*GapError](err) }

// missed makes damage of the absence of an object that must exist.
func missed(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return &DamageError{name, errMissing}
	}
	return err
}

func isMissing(err error) bool {
	damage, is := errors.AsType[*DamageError](err)
	return is && errors.Is(damage.Cause, errMissing)
}

// has reports whether an object exists.
func has(ctx context.Context, s Store, name string) (bool, error) {
	content, _, err := s.Get(ctx, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	default:
		return true, content.Close()
	}
}

// download is an open object. Only its true end is an io.EOF, and no failure passes for an end or an absence.
type download struct {
	io.ReadCloser
	name string
	// size is -1 if it is unknown.
	size, read int64
}

func openObject(ctx context.Context, s Store, name string) (*download, error) {
	content, size, err := s.Get(ctx, name)
	return &download{ReadCloser: content, name: name, size: size}, err
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	d.read += int64(n)
	if err == nil || (err == io.EOF && d.read >= d.size) {
		return n, err
	}
	return n, fmt.Errorf("reading the archive's object %s broke off after %d bytes: %s", d.name, d.read, err.Error())
}

// confirm returns a loss only if the epoch should still have a block. If the retention has passed that since the
// epoch was loaded, it returns an *ExpiredError. Any other error stays as it is.
func (e *epoch) confirm(ctx context.Context, loss error, block uint64) error {
	if !IsLoss(loss) {
		return loss
	}
	now, err := e.readStart(ctx)
	if err != nil {
		return err
	}
	if now != (start{}) {
		if now != e.begins && now.first.Block >= block {
			return &ExpiredError{now.oldest.NextIndex}
		}
		return loss
	}
	a, err := Open(ctx, e.store) // It fails if the store is no longer mounted.
	if err != nil {
		return err
	}
	if slices.Contains(a.epochs, e.epochFolder) {
		return loss
	}
	next, err := a.openEpoch(ctx, a.epochs[0])
	if err != nil {
		return err
	}
	return &ExpiredError{next.bounds().oldest.NextIndex}
}

// doubt returns why a history that is all of an epoch's may have gone further than it does.
func (e *epoch) doubt(ctx context.Context, h *History) (doubt, _ error) {
	if e.lostEnd == nil || h.End.Block > h.First.Block {
		return e.lostEnd, nil
	}
	used, err := has(ctx, e.store, e.receipt())
	if !used { // A writer is beginning it, or removing it.
		return nil, err
	}
	return e.lostEnd, nil
}
