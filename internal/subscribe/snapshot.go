package subscribe

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/wake"
)

// Snapshot is a snapshot with the epoch of its last command.
type Snapshot struct {
	stream.Snapshot
	Epoch uint64
}

// Proto returns s as the API has it, which is nil for none.
func (s Snapshot) Proto() *v1.Snapshot {
	if s.Index == 0 {
		return nil
	}
	return &v1.Snapshot{Index: s.Index, Epoch: s.Epoch, Size: uint64(s.Size), Sha256: s.Hash[:]}
}

// SnapshotOf is the inverse of Snapshot.Proto.
func SnapshotOf(p *v1.Snapshot) (Snapshot, error) {
	if p == nil {
		return Snapshot{}, nil
	}
	if p.GetIndex() == 0 || p.GetEpoch() == 0 || p.GetSize() > stream.MaxSnapshotBytes || len(p.GetSha256()) != sha256.Size {
		return Snapshot{}, errors.New("a snapshot is named by its index, epoch, size of up to 4 GiB, and sha256 of 32 bytes")
	}
	return Snapshot{stream.Snapshot{Index: p.GetIndex(), Size: int64(p.GetSize()), Hash: [sha256.Size]byte(p.GetSha256())}, p.GetEpoch()}, nil
}

// Snapshots is a place to read snapshots from.
type Snapshots interface {
	// NewestSnapshot returns the zero Snapshot if the cluster has none.
	NewestSnapshot(ctx context.Context) (Snapshot, error)
	// OpenChunks returns a cursor whose indexes are the numbers of one snapshot's
	// chunks. It fails with a *TrimmedError if that snapshot is not to be had.
	OpenChunks() (Cursor, error)
}

// Chunk is a part of a snapshot. Its Data is lent, as a block is.
type Chunk struct {
	Snapshot
	Offset int64
	Data   []byte
}

// Last reports whether the chunk completes its snapshot.
func (p *Chunk) Last() bool { return p.Offset+int64(len(p.Data)) == p.Size }

func (p *Chunk) proto() *v1.SnapshotChunk {
	return &v1.SnapshotChunk{Snapshot: p.Proto(), Offset: uint64(p.Offset), Data: p.Data}
}

// readChunk returns a chunk once its signed header shows it to be the one wanted.
func readChunk(ctx context.Context, cursor Cursor, s Snapshot, place int) (*Chunk, *stream.Signed, error) {
	want := s.ChunkHeader(place)
	block, err := cursor.Block(ctx, Position{Index: want.Number})
	if err != nil {
		return nil, nil, err
	}
	if epoch := block.Epoch.NumberBefore(block.Branch, s.Index+1); epoch != s.Epoch {
		return nil, nil, &EpochError{Was: s.Epoch, Epoch: epoch, FirstIndex: 1}
	}
	if want.Branch = block.Branch; block.Header != want || len(block.Body) != s.ChunkSize(place) {
		return nil, nil, fmt.Errorf("tidewater: wanted chunk %+v of a snapshot, got %+v", want, block.Header)
	}
	return &Chunk{Snapshot: s, Offset: int64(place) * stream.ChunkBytes, Data: block.Body}, block, nil
}

// loader lets a subscription leap over commands by way of a snapshot.
type loader struct {
	from Snapshots
	// choosing says that the newest snapshot is to be considered before any command.
	choosing bool
	// gap, since gapAt, is why commands will not do before the index gapEnd. It is nil if they would.
	gap    error
	gapEnd uint64
	gapAt  time.Time

	// witness reads the block at the reader's index, and vetted is the last position that one has passed.
	witness *Subscription
	vetted  Position

	// The snapshot being loaded, its next chunk, and the hash of those before.
	snapshot Snapshot
	place    int
	hash     hash.Hash
	cursor   Cursor // nil while none is being loaded
}

// UseSnapshots has a new subscription's Next return the chunks of a snapshot, in
// order, when use says so. After the last chunk it goes on with the next command.
// Any other run before that, or a chunk at offset 0, voids the chunks so far.
func (s *Subscription) UseSnapshots(from Snapshots, use v1.SnapshotUse) {
	if use != v1.SnapshotUse_SNAPSHOT_USE_UNSPECIFIED {
		s.loader = &loader{from: from, choosing: use == v1.SnapshotUse_SNAPSHOT_USE_NEWEST}
	}
}

// nextOrChunk is next, for a subscription that may use snapshots.
func (s *Subscription) nextOrChunk(ctx context.Context) (Run, error) {
	l := s.loader
	if l == nil {
		return s.next(ctx)
	}
	for {
		switch {
		case l.choosing:
			if err := l.choose(ctx, s.at); err != nil {
				return Run{}, err
			}
		case l.snapshot.Index > 0 && l.gap == nil && s.at != l.vetted:
			if err := l.vet(ctx, s.source, s.at); err != nil {
				return Run{}, err
			}
		case l.snapshot.Index > 0:
			if chunk, err := l.load(ctx, &s.at); chunk != nil || err != nil {
				return Run{Chunk: chunk}, err
			}
		default:
			l.close()
			run, err := s.next(ctx)
			if trimmed, ok := errors.AsType[*TrimmedError](err); ok {
				l.gapEnd = trimmed.Oldest
			} else if lost, ok := errors.AsType[*LostError](err); ok {
				l.gapEnd = lost.Next
			} else {
				return run, err
			}
			l.choosing, l.gap, l.gapAt = true, err, time.Now()
		}
	}
}

// choose looks at the newest snapshot. Word of a trim may come before word of the snapshot
// that allowed it, so it keeps looking for stream.Promise.
func (l *loader) choose(ctx context.Context, at Position) error {
	newest, err := l.from.NewestSnapshot(ctx)
	if err != nil {
		return err
	}
	if newest.Index < at.Index || newest.Epoch < at.Epoch || newest.Index+1 < l.gapEnd {
		if l.gap != nil && time.Since(l.gapAt) > stream.Promise {
			return l.gap
		} else if l.gap != nil {
			return wake.After(ctx, stream.Promise/20)
		}
		newest = Snapshot{}
	}
	if l.choosing = false; newest != l.snapshot {
		l.snapshot, l.place, l.hash = newest, 0, sha256.New()
	}
	l.close()
	return nil
}

// vet checks the position of a reader that is about to leap into another epoch. A snapshot
// knows only the branch before its own, but the block at the reader's index is exact.
func (l *loader) vet(ctx context.Context, source Source, at Position) (err error) {
	if at.Index > 1 && at.Epoch != 0 && at.Epoch != l.snapshot.Epoch {
		if l.witness == nil {
			if l.witness, err = Open(source, at); err != nil {
				return err
			}
		}
		if _, err := l.witness.next(ctx); err != nil && !isA[*TrimmedError](err) && !isA[*LostError](err) {
			return err
		}
	}
	l.close()
	l.vetted = at
	return nil
}

// load returns the next chunk, and moves at past the snapshot with the last. It
// returns nil if the snapshot must be chosen anew.
func (l *loader) load(ctx context.Context, at *Position) (_ *Chunk, err error) {
	if l.cursor == nil {
		if l.cursor, err = l.from.OpenChunks(); err != nil {
			return nil, err
		}
	}
	chunk, signed, err := readChunk(ctx, l.cursor, l.snapshot, l.place)
	if isA[*TrimmedError](err) || isA[*EpochError](err) {
		l.choosing, l.gapAt = true, time.Now()
		return nil, wake.After(ctx, stream.Promise/20)
	}
	if err == nil {
		_, err = at.Admits(signed.Epoch, signed.Branch) // a snapshot must not hide that the reader's effects were undone
	}
	if err != nil {
		return nil, err
	}
	l.hash.Write(chunk.Data)
	if l.place++; chunk.Last() {
		if [sha256.Size]byte(l.hash.Sum(nil)) != chunk.Hash {
			return nil, fmt.Errorf("tidewater: the snapshot at index %d fails its hash", chunk.Index)
		}
		*at, l.snapshot = Position{Index: chunk.Index + 1, Epoch: chunk.Epoch}, Snapshot{}
	}
	return chunk, nil
}

func isA[E error](err error) bool {
	_, is := errors.AsType[E](err)
	return is
}

// close frees the loader's cursors. l may be nil.
func (l *loader) close() {
	if l != nil && l.witness != nil {
		l.witness.Close()
		l.witness = nil
	}
	if l != nil && l.cursor != nil {
		l.cursor.Close()
		l.cursor = nil
	}
}
