package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// Log is the part of a store.Log that an archive is made from.
type Log interface {
	Bootstrap() record.Bootstrap
	First() stream.Header
	Oldest() stream.Header
	Last() stream.Header
	ReadBlock(number uint64) (stream.Block, error)
	Lacks(number uint64) (next stream.Header, lacks bool)
	Checkpoints() []uint64
	ReadCheckpoint(block uint64) (record.Rebase, error)
	ReadChunk(s stream.Snapshot, place int) ([]byte, error)
}

// LogSource is the Source for a log in this process: a running core's, or that in a data folder.
type LogSource struct {
	Log     Log
	Cluster string
	// Cores is how many founded the cluster.
	Cores int
	// Credentials are a core's. Without them nothing is signed.
	Credentials *identity.Credentials
	// Snapshots and Revocations are as in a Head.
	Snapshots   []stream.Snapshot
	Revocations []byte
	// Await waits a moment for the log to grow, or says why it will not. It is nil for a log that is not running.
	Await func(context.Context) error
}

// RunSink takes runs while they are made.
type RunSink interface {
	// Add takes more of a run's content.
	Add(content ...[]byte) error
	// Seal ends the run.
	Seal(attestation []byte, lastBlock uint64) error
}

// Head implements Source. Only the caller can see to it that the log is current.
func (s LogSource) Head(context.Context, bool) (Head, error) {
	manifest := Manifest{Cluster: s.Cluster, Cores: s.Cores, Bootstrap: s.Log.Bootstrap()}
	if manifest.Bootstrap.Stage != record.Founded {
		return Head{}, errors.New("the log's core has not yet joined the others since it was formatted, restored or emptied")
	}
	if s.Credentials != nil {
		manifest.Authority = s.Credentials.AuthorityCertificate()
	}
	signed, err := s.sign(manifestKind, manifest.encode())
	return Head{
		Manifest: signed, First: s.first(), Oldest: s.Log.Oldest(), Last: s.Log.Last(),
		Snapshots: s.Snapshots, Revocations: s.Revocations,
	}, err
}

// first returns the first block that the log will keep. A running one deletes bit by bit, up to the last
// checkpoint before its oldest block.
func (s LogSource) first() stream.Header {
	first, checkpoints := s.Log.First(), s.Log.Checkpoints()
	passed, _ := slices.BinarySearch(checkpoints, s.Log.Oldest().Number)
	if s.Await == nil || passed == 0 {
		return first
	}
	last := s.Header(checkpoints[passed-1])
	if last.Number < first.Number {
		return first
	}
	return stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex()}
}

func (s LogSource) attest(statement []byte) ([]byte, error) {
	if s.Credentials == nil {
		return nil, nil
	}
	return s.Credentials.Attest(statement)
}

func (s LogSource) sign(kind string, content []byte) (Signed, error) {
	attestation, err := s.attest(statement(kind, content))
	return Signed{content, attestation}, err
}

func (s LogSource) checkEpoch(epoch uint64) error {
	if bootstrap := s.Log.Bootstrap(); bootstrap.Stage != record.Founded || bootstrap.Epoch.Number != epoch {
		return fmt.Errorf("the log is not of epoch %d", epoch)
	}
	return nil
}

// Runs implements Source.
func (s LogSource) Runs(ctx context.Context, r Range, take func(Signed, uint64) error) error {
	return s.Stream(ctx, r, &Collector{Take: take})
}

// Collector is the RunSink that hands over whole runs.
type Collector struct {
	Take    func(run Signed, lastBlock uint64) error
	content []byte
}

// Add implements RunSink.
func (c *Collector) Add(content ...[]byte) error {
	for _, part := range content {
		c.content = append(c.content, part...)
	}
	if len(c.content) > 2*runBytes {
		return errors.New("a run has no end")
	}
	return nil
}

// Seal implements RunSink.
func (c *Collector) Seal(attestation []byte, lastBlock uint64) error {
	whole := Signed{c.content, attestation}
	c.content = make([]byte, 0, len(c.content)+len(c.content)/8) // The next is much like it.
	return c.Take(whole, lastBlock)
}

// Stream is Runs, block by block, so that a core sends no bursts.
func (s LogSource) Stream(ctx context.Context, r Range, sink RunSink) error {
	if err := s.checkEpoch(r.Epoch); err != nil {
		return err
	}
	last := s.Header(r.First - 1)
	for r.First <= r.Last {
		var err error
		last, err = s.streamRun(ctx, r, last, sink)
		if err != nil {
			return err
		}
		r.First = last.Number + 1
	}
	return nil
}

// Header returns that of a block, or the zero one if neither the block nor a checkpoint at it can be read.
func (s LogSource) Header(number uint64) stream.Header {
	if block, err := s.Log.ReadBlock(number); err == nil {
		return block.Header
	}
	if !slices.Contains(s.Log.Checkpoints(), number) {
		return stream.Header{}
	}
	if checkpoint, err := s.Log.ReadCheckpoint(number); err == nil && checkpoint.Header.Number == number {
		return checkpoint.Header
	}
	return stream.Header{}
}

// streamRun makes the first run of a range. Whatever cuts it short, the blocks so far are sealed, and the
// next run meets that.
func (s LogSource) streamRun(ctx context.Context, r Range, previous stream.Header, sink RunSink,
) (last stream.Header, _ error) {
	block, err := s.awaitBlock(ctx, r.First, time.Time{})
	if err != nil {
		return last, err
	}
	open, opening := beginRun(r.Epoch, previous)
	var due time.Time
	for branch := block.Branch; err == nil && block.Branch == branch; opening = nil {
		if err := sink.Add(opening, open.add(block), block.Body); err != nil {
			return last, err
		}
		if open.full || block.Number == r.Last {
			break
		}
		if open.hasCommands && due.IsZero() { // If the cores stop, no block will come to end the run.
			due = time.Now().Add(runSpan + stream.DeliveryDeadline)
		}
		block, err = s.awaitBlock(ctx, block.Number+1, due)
	}
	if err := s.checkEpoch(r.Epoch); err != nil {
		return last, err
	}
	attestation, err := s.attest(open.statement())
	if err != nil {
		return last, err
	}
	return open.last, sink.Seal(attestation, open.last.Number)
}

// awaitBlock waits until due at most, unless that is zero.
func (s LogSource) awaitBlock(ctx context.Context, number uint64, due time.Time) (stream.Block, error) {
	for number > s.Log.Last().Number {
		if s.Await == nil || (!due.IsZero() && time.Now().After(due)) {
			return stream.Block{}, fmt.Errorf("block %d is not in the log yet", number)
		}
		if err := s.Await(ctx); err != nil {
			return stream.Block{}, err
		}
	}
	block, err := s.Log.ReadBlock(number)
	if err == nil {
		return block, ctx.Err()
	}
	if next, lacks := s.Log.Lacks(number); lacks {
		return block, &LackError{End: pointBefore(next), Trimmed: number < s.Log.First().Number}
	}
	return block, err
}

// Checkpoint implements Source.
func (s LogSource) Checkpoint(_ context.Context, epoch, block, above uint64) (Signed, error) {
	blocks := s.Log.Checkpoints()
	after, _ := slices.BinarySearch(blocks, block+1)
	if len(blocks) == 0 || blocks[max(after-1, 0)] <= above {
		return Signed{}, nil
	}
	checkpoint, err := s.Log.ReadCheckpoint(blocks[max(after-1, 0)])
	if err := errors.Join(err, s.checkEpoch(epoch)); err != nil {
		return Signed{}, err
	}
	return s.sign(checkpointKind, encodeCheckpoint(epoch, checkpoint))
}

// AskForCheckpoint implements Source. A log cannot make one by itself.
func (LogSource) AskForCheckpoint(context.Context, uint64, uint64) error { return nil }

// Snapshot implements Source.
func (s LogSource) Snapshot(ctx context.Context, snapshot stream.Snapshot) (io.ReadCloser, error) {
	next := func(place int) ([]byte, error) {
		chunk, err := s.Log.ReadChunk(snapshot, place)
		return chunk, errors.Join(err, ctx.Err())
	}
	if _, err := next(0); err != nil {
		return nil, err
	}
	same := func(chunk []byte) []byte { return chunk }
	return io.NopCloser(&chunkReader{
		snapshot: snapshot, hash: sha256.New(), wrong: errWrongHash, next: next, render: same,
	}), nil
}
