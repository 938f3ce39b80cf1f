package replica

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater.example/tidewater"
)

// rules are the part of a Store that a running replica uses.
type rules[V any] interface {
	Apply(context.Context, []tidewater.Command) ([]V, error)
	Snapshot(io.Writer) error
	Restore(context.Context, tidewater.Snapshot, io.Reader) error
}

// inMemory gives a State the methods of a Store.
type inMemory[V any] struct {
	State[V]
	// empty says that the state has no command in it, so that it is small enough to look at.
	empty    bool
	verdicts []V
}

func (m *inMemory[V]) Apply(_ context.Context, commands []tidewater.Command) ([]V, error) {
	m.empty, m.verdicts = false, m.verdicts[:0]
	for _, command := range commands {
		m.verdicts = append(m.verdicts, m.State.Apply(command))
	}
	return m.verdicts, nil
}

// Restore blames the snapshot for any failure but that of reading it, since memory does not fail.
// A decoder may fill in part of a value before it fails, and the log would be replayed onto that.
// So it checks that the state is as it was, if that is small or the snapshot is suspect.
func (m *inMemory[V]) Restore(_ context.Context, _ tidewater.Snapshot, state io.Reader) error {
	source := &watchedReader{Reader: state}
	buffered := bufio.NewReader(source)
	head, err := buffered.Peek(maxBlankBytes + 1)
	if source.failed {
		return err
	}
	// JSON decodes these into any struct without an error, and a table of leases in that would be empty.
	blank := isOneOf(head, "null", "{}")
	changed := func() bool { return false }
	if m.empty || blank {
		changed = watchForChange(m.Snapshot)
	}
	if blank {
		err = m.restoreBlank(buffered)
	} else {
		err = m.State.Restore(buffered)
	}
	switch {
	case err == nil:
		m.empty = false
		return nil
	case source.failed:
		return err
	case changed():
		return fmt.Errorf("%w; Restore has changed the state all the same, so the replica cannot go on without this snapshot: withdraw it", err)
	default:
		return fmt.Errorf("%w: %w", tidewater.ErrSnapshotUnusable, err)
	}
}

// restoreBlank tries an empty JSON value, and puts the state back unless that is how it writes itself.
func (m *inMemory[V]) restoreBlank(blank io.Reader) error {
	var was bytes.Buffer
	unsaved := m.Snapshot(&was)
	if err := m.State.Restore(blank); err != nil || m.writesBlank() {
		return err
	}
	if unsaved == nil {
		_ = m.State.Restore(&was) // the caller checks what has become of the state
	}
	return errors.New("it is an empty JSON value, which this state does not write")
}

func (m *inMemory[V]) writesBlank() bool {
	var written bytes.Buffer
	return m.Snapshot(&written) == nil && isOneOf(written.Bytes(), "null", "{}", "[]")
}

// maxBlankBytes leaves room for white space around an empty value.
const maxBlankBytes = 64

func isOneOf(text []byte, values ...string) bool {
	return len(text) <= maxBlankBytes && slices.Contains(values, string(bytes.TrimSpace(text)))
}

// watchedReader tells a snapshot that did not arrive from one that makes no sense.
type watchedReader struct {
	io.Reader
	failed bool
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	w.failed = w.failed || err != nil && err != io.EOF // a wrapped EOF is a failure
	return n, err
}
