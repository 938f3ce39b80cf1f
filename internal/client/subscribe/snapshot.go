package subscribe

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// Snapshot is a snapshot with the epoch of its last command. Its chunks and its publisher also know the proof.
type Snapshot struct {
	stream.Snapshot
	Epoch uint64
	Proof string
}

// Proto returns s as the API has it, which is nil for none.
func (s Snapshot) Proto() *v1.Snapshot {
	if s.Index == 0 {
		return nil
	}
	return &v1.Snapshot{Application: s.Application, Index: s.Index, Epoch: s.Epoch, Proof: s.Proof, Size: uint64(s.Size), Sha256: s.Hash[:]}
}

// SnapshotOf is the inverse of Snapshot.Proto.
func SnapshotOf(p *v1.Snapshot) (Snapshot, error) {
	if p == nil {
		return Snapshot{}, nil
	}
	if p.GetIndex() == 0 || p.GetEpoch() == 0 || p.GetSize() > stream.MaxSnapshotBytes || len(p.GetSha256()) != sha256.Size {
		return Snapshot{}, errors.New("a snapshot is named by its index, epoch, size of up to 4 GiB, and sha256 of 32 bytes")
	}
	return Snapshot{stream.Snapshot{Application: p.GetApplication(), Index: p.GetIndex(), Size: int64(p.GetSize()), Hash: [sha256.Size]byte(p.GetSha256())},
		p.GetEpoch(), p.GetProof()}, nil
}

// nth returns a line's snapshot at a place, or the zero one.
func nth(line []Snapshot, place int) Snapshot {
	if place < len(line) {
		return line[place]
	}
	return Snapshot{}
}

// Snapshots is a place to read snapshots from.
type Snapshots interface {
	// Line returns the snapshots that the cluster keeps of an application, newest first. stale says
	// that no majority has confirmed them for stream.DeliveryDeadline, so that there may be others.
	Line(ctx context.Context, application string) (line []Snapshot, stale bool, err error)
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

// ReadChunk returns a chunk once its signed header shows it to be the one wanted.
func ReadChunk(ctx context.Context, cursor Cursor, s Snapshot, place int) (*Chunk, *stream.Signed, error) {
	want := s.ChunkHeader(place)
	block, err := cursor.Block(ctx, Position{Index: want.Number})
	if err != nil {
		return nil, nil, err
	}
	if block.Epoch.NumberBefore(block.Branch, s.Index+1) != s.Epoch { // It is of another history's snapshot.
		return nil, nil, &TrimmedError{Index: want.Number}
	}
	proof := s.ProofIn(block.Header)
	s.AddProof(&want, proof)
	s.Proof = history.Of(block).ProofText(proof)
	if want.Branch = block.Branch; block.Header != want || len(block.Body) != s.ChunkSize(place) {
		return nil, nil, fmt.Errorf("tidewater: wanted chunk %+v of a snapshot, got %+v", want, block.Header)
	}
	return &Chunk{Snapshot: s, Offset: int64(place) * stream.ChunkBytes, Data: block.Body}, block, nil
}

// loader lets a subscription leap over commands by way of a snapshot.
type loader struct {
	from        Snapshots
	application string
	// choosing says that the newest snapshot is to be considered before any command.
	choosing bool
	// beyond, unless 0, is how many commands a snapshot must spare the reader. The last choice was at choseAt.
	beyond  uint64
	choseAt time.Time
	// uninformed says that the choice waits for word from the cores.
	uninformed bool
	// gap is why commands will not do before the index gapEnd. It is nil if they would. Since gapAt, fresh word has named no bridge.
	gap    error
	gapEnd uint64
	gapAt  time.Time

	// unusable are the snapshots that the application has turned down.
	unusable []Snapshot
	// loading is the snapshot of the last chunk returned, and left is where the reader stood before it.
	loading Snapshot
	left    Position
	backlog *backlog // nil unless one is kept

	// witness reads the block at the reader's index, and vetted is the last position that one was sought for.
	// witnessed is the last that such a block has proved.
	witness           *Subscription
	vetted, witnessed Position

	// The snapshot being loaded, its next chunk, and the hash of those before.
	snapshot Snapshot
	place    int
	hash     hash.Hash
	cursor   Cursor // nil while none is being loaded
	// misses counts the times that a chunk was not to be had since a snapshot was last loaded.
	misses int
}

// UseSnapshots has a new subscription's Next return the chunks of a snapshot, in
// order, when use says so. After the last chunk it goes on with the next command.
// Any other run before that, or a chunk at offset 0, voids the chunks so far.
func (s *Subscription) UseSnapshots(from Snapshots, application string, use v1.SnapshotUse) {
	if use != v1.SnapshotUse_SNAPSHOT_USE_UNSPECIFIED {
		s.loader = &loader{from: from, application: application, choosing: use == v1.SnapshotUse_SNAPSHOT_USE_NEWEST}
	}
}

// OfferLapses is how long after a cut a node may still offer a snapshot: the time for a core to miss the others,
// and then for a receiver to miss its ticks.
const OfferLapses = 2 * stream.DeliveryDeadline

// leapEvery is how often a reader that lags looks for a snapshot to leap to.
const leapEvery = 5 * stream.DeliveryDeadline

// LeapBeyond has a subscription that uses the newest snapshot take it only if that spares it so many commands,
// and look again whenever it lags.
func (s *Subscription) LeapBeyond(commands uint64) {
	if s.loader != nil {
		s.loader.beyond = commands
	}
}

// considerLeap follows each run. The clock only says when to look, and the indexes decide.
func (l *loader) considerLeap(run Run) {
	if l.beyond > 0 && run.Count > 0 && time.Since(l.choseAt) > leapEvery && time.Since(run.Time.UTC()) > stream.DeliveryDeadline {
		l.choosing, l.gap, l.gapEnd = true, nil, 0
	}
}

// TurnDown says that the application cannot use the snapshot whose chunk Next has just
// returned. The subscription goes on from where it stood before, by the snapshot before
// that one or by the log.
func (s *Subscription) TurnDown() {
	l := s.loader
	l.backlog.drop()
	l.unusable = append(l.unusable, l.loading)
	s.at, l.choosing, l.gapAt = l.left, true, time.Now()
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
			if err := l.vet(ctx, s.source, &s.at); err != nil {
				return Run{}, err
			}
		case l.snapshot.Index > 0:
			if chunk, err := l.load(ctx, &s.at); chunk != nil || err != nil {
				s.unproved = s.unproved && err != nil // vet has checked all that can be
				return Run{Chunk: chunk}, err
			}
		default:
			l.close()
			run, err := s.next(ctx)
			if trimmed, ok := errors.AsType[*TrimmedError](err); ok {
				l.gapEnd = trimmed.Oldest
			} else if lost, ok := errors.AsType[*LostError](err); ok && lost.Next > lost.Index { // or the log has every command
				l.gapEnd = lost.Next
			} else if err != nil {
				return run, err
			} else {
				l.considerLeap(run)
				return run, nil
			}
			l.choosing, l.gap, l.gapAt = true, err, time.Now()
		}
	}
}

// choose looks at the newest usable snapshot. Word of a trim may come before word of the snapshot
// that allowed it, so it keeps looking until it has been in touch with the cores for stream.DeliveryDeadline.
func (l *loader) choose(ctx context.Context, at Position) error {
	line, stale, err := l.from.Line(ctx, l.application)
	if l.uninformed || stale {
		l.gapAt = time.Now()
	}
	l.uninformed = stale || err != nil
	if err != nil {
		return err
	}
	newest := nth(slices.DeleteFunc(line, func(s Snapshot) bool { return slices.Contains(l.unusable, s) }), 0)
	l.choseAt = time.Now()
	tooNear := newest.Index < at.Index || (l.gap == nil && newest.Index-at.Index+1 < l.beyond)
	if tooNear || newest.Epoch < at.Epoch || newest.Index+1 < l.gapEnd {
		switch {
		case l.gap == nil:
		case time.Since(l.gapAt) <= stream.DeliveryDeadline:
			return wake.After(ctx, stream.DeliveryDeadline/20)
		case isA[unconfirmed](l.gap): // the log is asked again
			l.gap, l.gapEnd = nil, 0
		default:
			return l.gap
		}
		newest = Snapshot{}
	}
	if stale && newest.Index > 0 { // it may have been withdrawn since
		return wake.After(ctx, stream.DeliveryDeadline/20)
	}
	if l.choosing = false; newest != l.snapshot {
		l.backlog.drop()
		l.snapshot, l.place, l.hash = newest, 0, sha256.New()
	}
	l.close()
	return nil
}

// giveUp has a loader that found no snapshot for a gap read commands again. l may be nil.
func (l *loader) giveUp() {
	if l != nil {
		l.backlog.drop()
		l.choosing, l.gap, l.gapEnd, l.snapshot = false, nil, 0, Snapshot{}
	}
}

// isChoosing reports whether the loader looks for a snapshot, and isUninformed whether it cannot tell of one. l may be nil.
func (l *loader) isChoosing() bool   { return l != nil && l.choosing }
func (l *loader) isUninformed() bool { return l.isChoosing() && l.uninformed }

// isLoading reports whether it has chosen one, and has yet to return its last chunk. l may be nil.
func (l *loader) isLoading() bool { return l != nil && !l.choosing && l.snapshot.Index > 0 }

// vet checks the position of a reader that is about to leap, if it has a proof or another epoch. A snapshot
// recalls only the latest forks, but the blocks at the reader's index are exact.
func (l *loader) vet(ctx context.Context, source Source, at *Position) (err error) {
	if at.Index > 1 && at.Epoch != 0 && (at.Epoch != l.snapshot.Epoch || at.Proof != "") {
		if l.witness == nil {
			if l.witness, err = Open(source, *at); err != nil {
				return err
			}
		}
		if _, err := l.witness.block(ctx); err == nil {
			*at, l.witnessed = l.witness.at, l.witness.at
		} else if !isGone(err) {
			return err
		}
	}
	l.close()
	l.vetted = *at
	return nil
}

// load returns the next chunk, and moves at past the snapshot with the last. It
// returns nil if the snapshot must be chosen anew.
func (l *loader) load(ctx context.Context, at *Position) (_ *Chunk, err error) {
	if l.cursor == nil {
		if l.cursor, err = l.from.OpenChunks(); err != nil {
			return nil, err
		}
		// A core that is cut off denies a snapshot that the others have, so each try begins at another node.
		if remote, ok := l.cursor.(*remoteCursor); ok {
			remote.node = (remote.node + l.misses) % len(remote.nodes())
		}
	}
	chunk, signed, err := ReadChunk(ctx, l.cursor, l.snapshot, l.place)
	if isA[*TrimmedError](err) {
		l.choosing, l.gapAt = true, time.Now()
		l.misses++
		return nil, wake.After(ctx, stream.DeliveryDeadline/20)
	}
	if err == nil && *at == l.witnessed {
		_, err = at.Admits(signed.Epoch, signed.Branch)
	} else if err == nil {
		err = at.Prove(signed.Epoch, signed.Branch) // a snapshot must not hide that the reader's effects were undone
	}
	if err != nil {
		return nil, history.Final(err)
	}
	after := Position{Index: chunk.Index + 1, Epoch: chunk.Epoch, Proof: chunk.Proof}
	if l.place == 0 {
		l.loading, l.left = l.snapshot, *at
		l.backlog.begin(after)
	}
	l.hash.Write(chunk.Data)
	if l.place++; chunk.Last() {
		if [sha256.Size]byte(l.hash.Sum(nil)) != chunk.Hash {
			return nil, fmt.Errorf("tidewater: the snapshot at index %d fails its hash", chunk.Index)
		}
		*at, l.snapshot, l.misses = after, Snapshot{}, 0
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
