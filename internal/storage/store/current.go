package store

// A backup has only the core's folder, which may be read-only or hang at a write. So it asks
// whether the log is current by locking a file, and the core answers by rewriting that.

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// currentName holds: a random number 8 | the last block's number | checksum 4.
	currentName = "current"
	lookEvery   = stream.DeliveryDeadline / 100
)

// ErrStopped is AwaitCurrent's error for a folder from which no core runs.
var ErrStopped = errors.New("no core runs from it")

// AskedIfCurrent reports whether somebody waits in AwaitCurrent.
func (l *Log) AskedIfCurrent() (bool, error) {
	lock, err := l.fs.Lock(l.path(currentName))
	switch {
	case errors.Is(err, vfs.ErrLocked):
		return true, nil
	case errors.Is(err, fs.ErrNotExist):
		lock, err = l.fs.Create(l.path(currentName))
	}
	if err != nil {
		return false, l.explain(err)
	}
	return false, lock.Close()
}

// AnswerCurrent declares that the log has all that was acknowledged before the
// previous call returned, or before Begin.
func (l *Log) AnswerCurrent() error {
	file, err := l.fs.Create(l.path(currentName))
	if err == nil {
		answer := sealed(codec.AppendUint(codec.AppendFixed(nil, randomID()), l.Last().Number))
		err = errors.Join(file.WriteAt(0, answer), file.Close())
	}
	return l.explain(err)
}

// AwaitCurrent returns a block of a running core's log, up to which that has all that
// was acknowledged before the call. It writes nothing.
func AwaitCurrent(ctx context.Context, fs vfs.FS, dir string) (block uint64, err error) {
	f := folder{fs: fs, dir: dir}
	if _, err := f.readMeta(); err != nil {
		return 0, f.explain(err)
	}
	if lock, err := f.hold(); err == nil {
		return 0, errors.Join(ErrStopped, lock.Close())
	} else if !errors.Is(err, ErrInUse) {
		return 0, f.explain(err)
	}
	var lock io.Closer
	defer func() {
		if lock != nil {
			_ = lock.Close() // Nothing was written.
		}
	}()
	// The first answer that is new may have been under way already.
	for seen, answers := uint64(0), -1; answers < 2; {
		if lock == nil {
			lock, _ = fs.Lock(f.path(currentName)) // The core holds it for moments, and another backup for a while.
		}
		data, err := vfs.ReadFile(fs, f.path(currentName))
		r := unseal(data)
		id, number := r.Fixed(), r.Uint()
		if isNew := r.Close() == nil && id != seen; ignoreMissing(err) == nil && (isNew || answers < 0) {
			seen, block, answers = id, number, answers+1
		}
		if err := wake.After(ctx, lookEvery); err != nil {
			return 0, err
		}
	}
	return block, nil
}
