package latest

// A snapshot is a list of byte strings, each after its length as a varint:
//
//	snapshotMagic | prefix ... | 0xff | key | record | key | record ... | 0xff
//
// It names its prefixes, so that no view takes it for more than it is.

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

const (
	snapshotMagic = "tidewater latest 1"
	// endOfList is no key, since it is not UTF-8.
	endOfList      = "\xff"
	maxRecordBytes = stream.MaxCommandBytes + 4<<10
	// partBytes is how much of a snapshot is read from the database, or written to it, at a time.
	partBytes = 512 << 10
)

var errNoSnapshotOfAView = fmt.Errorf("%w: it is not that of a view of the latest commands, or is of a later release", tidewater.ErrSnapshotUnusable)

func (s *store) Snapshot(w io.Writer) error {
	f := s.freeze()
	defer f.close()
	return f.writeTo(w)
}

// writeTo holds no iterator while it waits for w, since that would pin memory tables.
func (f frozen) writeTo(w io.Writer) error {
	var part []byte
	for _, text := range slices.Concat([]string{snapshotMagic}, f.prefixes, []string{endOfList}) {
		part = codec.AppendBytes(part, text)
	}
	for after, more := "", true; more; part = part[:0] {
		more = false
		err := f.scan("", after, func(key, value []byte) bool {
			if part = codec.AppendBytes(codec.AppendBytes(part, key), value); len(part) >= partBytes {
				after, more = string(key), true
			}
			return !more
		})
		if err != nil {
			return err
		}
		if !more {
			part = codec.AppendBytes(part, endOfList)
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// snapshotReader keeps its first error, and returns endOfList from then on.
type snapshotReader struct {
	from   *bufio.Reader
	buffer []byte
	err    error
}

// next lends the next string.
func (r *snapshotReader) next(limit int) []byte {
	if r.err != nil {
		return []byte(endOfList)
	}
	head, err := r.from.Peek(binary.MaxVarintLen32)
	size, used := binary.Uvarint(head)
	if (err == nil || errors.Is(err, io.EOF)) && used > 0 && size <= uint64(limit) {
		_, _ = r.from.Discard(used) // they are buffered
		r.buffer = slices.Grow(r.buffer[:0], int(size))[:size]
		if _, err = io.ReadFull(r.from, r.buffer); err == nil {
			return r.buffer
		}
	}
	if r.err = err; err == nil || err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // a wrapped EOF is a failure of the source
		r.err = errNoSnapshotOfAView
	}
	return []byte(endOfList)
}

// openSnapshot reads up to the first record.
func openSnapshot(state io.Reader) (r *snapshotReader, keys prefixes, err error) {
	r = &snapshotReader{from: bufio.NewReaderSize(state, 64<<10)}
	if string(r.next(len(snapshotMagic))) != snapshotMagic && r.err == nil {
		return nil, nil, errNoSnapshotOfAView
	}
	for prefix := string(r.next(stream.MaxKeyBytes)); prefix != endOfList; prefix = string(r.next(stream.MaxKeyBytes)) {
		if keys = append(keys, prefix); len(keys) > stream.MaxPrefixes {
			return nil, nil, errNoSnapshotOfAView
		}
	}
	return r, prefixesOf(keys), r.err
}

// Restore takes the snapshot of any view that has all of this one's keys. If it fails, the store is as it was.
func (s *store) Restore(_ context.Context, snapshot tidewater.Snapshot, state io.Reader) error {
	r, keys, err := openSnapshot(state)
	if err != nil {
		return err
	}
	if !keys.coverAll(s.prefixes) {
		return fmt.Errorf("%w: it has the prefixes %.60q, and this view needs %.60q", tidewater.ErrSnapshotUnusable, keys, s.prefixes)
	}
	s.loading.Store(true)
	defer s.loading.Store(false)
	loaded := s.head
	loaded.position, loaded.generation = snapshot.Next(), s.head.generation^1
	if err := s.load(r, loaded.generation); err != nil {
		if stuck := s.switchTo(s.head); stuck != nil {
			return stuck
		}
		return err
	}
	return s.switchTo(loaded)
}

func (s *store) load(r *snapshotReader, generation byte) error {
	for key := ""; key != endOfList; {
		batch := s.db.NewBatch()
		for batch.Len() < partBytes {
			if key = string(r.next(stream.MaxKeyBytes)); key == endOfList {
				break
			}
			if value := r.next(maxRecordBytes); r.err == nil && s.prefixes.cover(key) {
				if _, _, err := readRecord(key, value); err != nil || key == "" || stream.CheckKey(key) != nil {
					r.err = errNoSnapshotOfAView
				}
				_ = batch.Set(append([]byte{generation}, key...), value, nil)
			}
		}
		// With a head, so that it is counted.
		if err := s.commit(batch, s.head); err != nil {
			return err
		}
	}
	if r.err != nil {
		return r.err
	}
	if _, err := r.from.ReadByte(); err == nil {
		return errNoSnapshotOfAView
	} else if err != io.EOF {
		return err
	}
	return nil
}
