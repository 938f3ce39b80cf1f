package archive

// A snapshot's object is its chunks, each compressed and after its length (4). The metadata in the
// signed blocks have its SHA-256, so it needs no signature of its own.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"slices"

	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

var errWrongHash = errors.New("its bytes do not have the snapshot's SHA-256")

// chunkReader reads a snapshot's chunks, as render gives them. It withholds the last unless all have the right hash.
type chunkReader struct {
	snapshot stream.Snapshot
	next     func(place int) ([]byte, error)
	render   func(chunk []byte) []byte
	wrong    error

	hash   hash.Hash
	place  int
	unread []byte
	err    error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.advance()
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, r.err
}

func (r *chunkReader) advance() ([]byte, error) {
	if r.place == r.snapshot.Chunks() {
		return nil, io.EOF
	}
	chunk, err := r.next(r.place)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // which a store would take for the end
		return nil, r.wrong
	} else if err != nil {
		return nil, err
	}
	r.hash.Write(chunk)
	r.place++
	if r.place == r.snapshot.Chunks() && [sha256.Size]byte(r.hash.Sum(nil)) != r.snapshot.Hash {
		return nil, r.wrong
	}
	return r.render(chunk), nil
}

// compressSnapshot turns a snapshot's bytes into its object's.
func compressSnapshot(s stream.Snapshot, plain io.Reader) io.Reader {
	chunk, compressed := make([]byte, stream.ChunkBytes), make([]byte, 4)
	var compressor compress.Compressor
	return &chunkReader{
		snapshot: s, hash: sha256.New(), wrong: errWrongHash,
		next: func(place int) ([]byte, error) {
			n, err := io.ReadFull(plain, chunk[:s.ChunkSize(place)])
			return chunk[:n], err
		},
		render: func(chunk []byte) []byte {
			compressed = compressor.Append(compressed[:4], chunk, compress.Tight)
			binary.LittleEndian.PutUint32(compressed, uint32(len(compressed)-4))
			return compressed
		},
	}
}

// putSnapshot stores one, and closes its content.
func (e *epoch) putSnapshot(ctx context.Context, s stream.Snapshot, content io.ReadCloser) error {
	return errors.Join(e.store.Put(ctx, e.snapshot(s), compressSnapshot(s, content), -1), content.Close())
}

// openSnapshot reads one from an epoch's folder.
func openSnapshot(ctx context.Context, store Store, e epochFolder, s stream.Snapshot) (io.ReadCloser, error) {
	object, err := openObject(ctx, store, e.snapshot(s))
	if err != nil {
		return nil, err
	}
	damaged := &DamageError{e.snapshot(s), errWrongHash}
	chunk, compressed := make([]byte, stream.ChunkBytes), make([]byte, 2*stream.ChunkBytes)
	next := func(int) ([]byte, error) {
		var length uint32
		if err := binary.Read(object, binary.LittleEndian, &length); err != nil {
			return nil, err
		}
		if length > uint32(len(compressed)) {
			return nil, damaged
		}
		if _, err := io.ReadFull(object, compressed[:length]); err != nil {
			return nil, err
		}
		plain, err := compress.Decompress(chunk[:0], compressed[:length], len(chunk))
		if err != nil {
			return nil, damaged
		}
		return plain, nil
	}
	same := func(chunk []byte) []byte { return chunk }
	return struct {
		io.Reader
		io.Closer
	}{&chunkReader{snapshot: s, hash: sha256.New(), wrong: damaged, next: next, render: same}, object}, nil
}

// checkSnapshot reads all of one.
func checkSnapshot(ctx context.Context, store Store, e epochFolder, s stream.Snapshot) error {
	content, err := openSnapshot(ctx, store, e, s)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, content)
	return errors.Join(err, content.Close())
}

// holdersOf returns the epochs that have a copy of a snapshot, newest first. Its name has its hash, so any will do.
func (a *Archive) holdersOf(ctx context.Context, s stream.Snapshot) (holders []epochFolder, _ error) {
	for _, folder := range slices.Backward(a.epochs) {
		found, err := has(ctx, a.store, folder.snapshot(s))
		if err != nil {
			return nil, err
		}
		if found {
			holders = append(holders, folder)
		}
	}
	return holders, nil
}

// openGoodSnapshot opens a damaged copy only if there is no other.
func (a *Archive) openGoodSnapshot(ctx context.Context, s stream.Snapshot) (io.ReadCloser, error) {
	holders, err := a.holdersOf(ctx, s)
	if len(holders) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("the archive's snapshot at index %d: %w", s.Index, fs.ErrNotExist))
	}
	for ; len(holders) > 1; holders = holders[1:] {
		if err := checkSnapshot(ctx, a.store, holders[0], s); err == nil {
			break
		} else if !IsLoss(err) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return openSnapshot(ctx, a.store, holders[0], s)
}
