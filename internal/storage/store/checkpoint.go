package store

// A checkpoint is the client table and the metadata at the end of a block. Each has a file, which is equal on all cores.
// The log keeps the newest two, and the first in each segment, so that a trim finds one close by wherever it lands.
// A long log keeps fewer: see spacing.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// mostCheckpoints is about how many a log of a steady length keeps.
const mostCheckpoints = 2048

var errNoCheckpoint = fmt.Errorf("the log is %w: no checkpoint is left from which its blocks follow", ErrDamaged)

// checkpointFile is all that is kept in memory of a checkpoint, unless it is the newest.
type checkpointFile struct {
	block, nextIndex uint64
	bytes            int64
}

func (c checkpointFile) name() string {
	return fmt.Sprintf("%d-%d%s", c.block, c.nextIndex, checkpointSuffix)
}

// encodeCheckpoint returns a checkpoint's file, and one of its two equal halves:
//
//	header | client table as bytes | zeros | checksum
func encodeCheckpoint(c record.Rebase) (checkpointFile, []byte) {
	half := sealedHalf(codec.AppendBytes(c.Header.Append(nil), c.Table))
	return checkpointFile{c.Header.Number, c.Header.NextIndex(), 2 * int64(len(half))}, half
}

// splitCheckpoints returns those before a block, and the others.
func splitCheckpoints(all []checkpointFile, block uint64) (before, rest []checkpointFile) {
	i := sort.Search(len(all), func(i int) bool { return all[i].block >= block })
	return all[:i:i], all[i:]
}

func (l *Log) currentCheckpoints() []checkpointFile {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.checkpoints
}

// Checkpoints returns the blocks at which the log has one, in rising order. Block 0 needs none.
func (l *Log) Checkpoints() (blocks []uint64) {
	for _, c := range l.currentCheckpoints() {
		blocks = append(blocks, c.block)
	}
	return blocks
}

// ReadCheckpoint returns one of the Checkpoints. Its error matches ErrTrimmed if that is gone since, or ErrDamaged.
func (l *Log) ReadCheckpoint(block uint64) (record.Rebase, error) {
	_, rest := splitCheckpoints(l.currentCheckpoints(), block)
	if len(rest) > 0 && rest[0].block == block {
		c, err := l.readCheckpoint(rest[0])
		if err == nil || slices.Contains(l.currentCheckpoints(), rest[0]) {
			return c, err
		}
	}
	return record.Rebase{}, fmt.Errorf("the checkpoint of block %d is %w", block, ErrTrimmed)
}

// CheckpointFrom returns what lets a peer go on without a block: the first good checkpoint at that block or after it.
// Its error matches ErrNotYet if there is none.
func (l *Log) CheckpointFrom(block uint64) (record.Rebase, error) {
	_, rest := splitCheckpoints(l.currentCheckpoints(), block)
	for _, file := range rest {
		c, err := l.readCheckpoint(file)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		if first := l.First(); first.Number <= file.block {
			c.Oldest = first
		}
		return c, err
	}
	return record.Rebase{}, fmt.Errorf("a checkpoint after block %d is %w", block, ErrNotYet)
}

// readCheckpoint returns an error that matches ErrDamaged if neither half is good. Unless that is proven, it is a fault too.
func (f folder) readCheckpoint(file checkpointFile) (record.Rebase, error) {
	data, err := f.readTwice(file.name())
	if vfs.IsFault(err) {
		return record.Rebase{}, fmt.Errorf("the file %s is out of reach or %w: %w", file.name(), ErrDamaged, err)
	}
	if err != nil && !isDamage(err) {
		return record.Rebase{}, err
	}
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		r := unseal(half)
		c := record.Rebase{Header: stream.ReadHeader(r), Table: cloneOrNil(r.Bytes())}
		if r.Err() == nil && c.Header.Number == file.block && c.Header.NextIndex() == file.nextIndex {
			return c, nil
		}
	}
	return record.Rebase{}, fmt.Errorf("the file %s is %w", file.name(), ErrDamaged)
}

// AddCheckpoint stores a checkpoint, unless the log has a later one. The caller must know that this log and a quorum of
// cores have stored its block: from now on a start counts on the peers for any hole up to there. No Append waits for it.
func (l *Log) AddCheckpoint(c record.Checkpoint) error {
	assert.That(c.Header.Number <= l.Last().Number, "a checkpoint follows its block")
	return l.endIfFaulty(l.addCheckpoint(record.Rebase{Header: c.Header, Table: c.Table()}))
}

func (l *Log) addCheckpoint(c record.Rebase) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if err := l.writeCheckpoint(c); err != nil {
		return err
	}
	return errors.Join(l.thinCheckpoints(), l.trim(l.Oldest()))
}

// writeCheckpoint is for a caller that holds metaMu.
func (l *Log) writeCheckpoint(c record.Rebase) error {
	if c.Header.Number <= l.checkpoint.Header.Number || c.Header.Number < l.currentMeta().gone() {
		return nil
	}
	file, half := encodeCheckpoint(c)
	if err := l.writeInSteps(file.name(), slices.Concat(half, half)); err != nil {
		return err
	}
	l.checkpoint = record.Rebase{Header: c.Header, Table: c.Table}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, later := splitCheckpoints(l.checkpoints, file.block)
	assert.That(len(later) == 0, "checkpoints rise")
	between, _ := splitCheckpoints(l.passedOver, file.block)
	_, between = splitCheckpoints(between, l.meta.gone())
	_, l.passedOver = splitCheckpoints(l.passedOver, file.block+1)
	l.checkpoints = append(append(l.checkpoints, between...), file)
	return nil
}

// spacing returns how many segments share a checkpoint. The caller holds mu.
func (l *Log) spacing() int { return 1 + len(l.segments)/mostCheckpoints }

// thinCheckpoints removes the third newest, unless that is far enough from the one before. The caller holds metaMu.
func (l *Log) thinCheckpoints() error {
	all := l.currentCheckpoints()
	if len(all) < 4 {
		return nil
	}
	before, third := all[len(all)-4], all[len(all)-3]
	l.mu.Lock()
	far := l.segmentAfter(third.block)-l.segmentAfter(before.block) >= l.spacing()
	l.mu.Unlock()
	if far {
		return nil
	}
	return l.dropCheckpoint(third)
}

// segmentAfter returns the place of the first segment that begins after a block. The caller holds mu.
func (l *Log) segmentAfter(block uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].firstBlock > block })
}

func (l *Log) dropCheckpoint(file checkpointFile) error {
	l.mu.Lock()
	before, rest := splitCheckpoints(l.checkpoints, file.block)
	assert.That(len(rest) > 0 && rest[0].block == file.block, "the checkpoint to drop is listed")
	l.checkpoints = slices.Concat(before, rest[1:])
	l.mu.Unlock()
	return l.remove(file.name())
}

// mendCheckpoint reports whether a checkpoint's file is damaged or gone. It then writes
// that again, from its good half or from memory, or else does without it. One that it cannot read stays.
func (l *Log) mendCheckpoint(file checkpointFile) (damaged bool, _ error) {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if _, rest := splitCheckpoints(l.currentCheckpoints(), file.block); len(rest) == 0 || rest[0] != file {
		return false, nil
	}
	damaged, err := l.halvesDiffer(file.name())
	if !damaged || (err != nil && !isDamage(err)) {
		return false, err
	}
	c := l.checkpoint
	if file.block != c.Header.Number {
		c, err = l.readCheckpoint(file)
		if vfs.IsFault(err) {
			return false, err
		}
		if errors.Is(err, ErrDamaged) {
			return true, l.dropCheckpoint(file)
		}
		if err != nil {
			return true, err
		}
	}
	_, half := encodeCheckpoint(c)
	return true, l.writeFile(file.name(), half, half)
}

// loadCheckpoint finds the one to go on from: the newest that is good and within the segments. Only if
// there is none, and block 1 is trimmed, will a later one do. Its error is errNoCheckpoint if that fails too.
func (l *Log) loadCheckpoint() error {
	within, later := splitCheckpoints(l.checkpoints, l.last.Number+1)
	candidates := slices.Clone(within)
	slices.Reverse(candidates)
	if l.meta.gone() > 0 {
		candidates = append(candidates, later...)
	}
	for _, file := range candidates {
		c, err := l.readCheckpoint(file)
		if vfs.IsFault(err) && file.block <= l.last.Number {
			l.passedOver = slices.Insert(l.passedOver, 0, file)
		}
		stored, _, storedErr := l.readStored(file.block, nil)
		if errors.Is(err, ErrDamaged) || (err == nil && storedErr == nil && stored.Header != c.Header) {
			continue
		}
		l.checkpoint = c
		if c.Header.Number > l.last.Number {
			l.damage = cmp.Or(l.damage, errors.New("the segments after the last trim are missing"))
			l.moveTo(c.Header)
		}
		return err
	}
	if l.meta.gone() > 0 {
		return errNoCheckpoint
	}
	return nil
}

// rebase goes on after a peer's checkpoint. Its file comes first, and counts once the new segment does.
func (l *Log) rebase(r record.Rebase) error {
	w := &l.w
	assert.That(r.Header.Number >= w.last.Number, "a rebase leads forward")
	if err := l.flush(); err != nil {
		return err
	}
	// Agreement knows nothing of the kept blocks, so they are left to a trim, in the log or aside.
	leaps := r.Gone() <= w.last.Number || r.Gone() < w.end().Number
	var err error
	switch {
	case leaps && w.rewound() && w.replacesKept(r.Header):
		err = l.dropKept()
	case !leaps && (r.Keep || w.rewound()):
		err = l.keepAside()
	}
	if err != nil {
		return err
	}
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if err := l.writeCheckpoint(r); err != nil {
		return l.distrustUnlessFull(err)
	}
	w.moveTo(r.Header)
	if leaps {
		l.nextSegment++ // A start takes the gap for a missing segment, and so finds the hole.
		return l.roll()
	}
	return l.rollAfter(opening{last: r.Header, rebased: true, oldest: r.Oldest}, nil)
}
