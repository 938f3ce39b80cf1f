package store

// A fill is a segment that has only blocks, which came for a hole. It is written at once, and read like any other.

import (
	"cmp"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// maxFillBytes bounds a fill. It has no index, so its first reader reads it all.
const maxFillBytes = 8 << 20

// Fill stores good copies of blocks up to Last, which come in rising order.
func (l *Log) Fill(blocks ...stream.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	assert.That(blocks[len(blocks)-1].Number <= l.Last().Number, "a fill lies within the log")
	if err := l.leaveHoles(); err != nil {
		return err
	}
	return l.endIfFaulty(l.writeFills(blocks))
}

// writeFills stores blocks in as few fills as it can.
func (l *Log) writeFills(blocks []stream.Block) error {
	var fills []segment
	for _, b := range blocks {
		fills = extendFills(fills, b.Number, int64(len(b.Body)))
	}
	for _, fill := range fills {
		count := fill.nextBlock - fill.firstBlock
		if err := l.writeFill(fill, blocks[:count]); err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}

// extendFills plans one more block into the last of some fills, or into a new one.
func extendFills(fills []segment, block uint64, bytes int64) []segment {
	if len(fills) > 0 {
		last := &fills[len(fills)-1]
		if last.nextBlock == block && last.bytes < maxFillBytes && block-last.firstBlock < maxSegmentBlocks {
			last.nextBlock++
			last.bytes += bytes
			return fills
		}
	}
	return append(fills, segment{firstBlock: block, nextBlock: block + 1, bytes: bytes})
}

func (l *Log) writeFill(fill segment, blocks []stream.Block) error {
	assert.That(blocks[0].Number == fill.firstBlock, "a fill has the blocks in its name")
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	file, err := l.publish(fill.name(), func(file vfs.File) (err error) {
		fill.bytes, err = writeBlocks(file, blocks)
		return err
	})
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.fills = append(slices.DeleteFunc(slices.Clone(l.fills), fill.sameFile), fill)
	l.mu.Unlock()
	l.readers.forget(fill)
	l.closeHole(blocks[0].Header, blocks[len(blocks)-1].Header)
	return file.Close()
}

// writeBlocks writes a fill's one frame, and returns its size.
func writeBlocks(file vfs.File, blocks []stream.Block) (int64, error) {
	w := writer{salt: randomID()}
	w.frame.reset(0)
	for _, b := range blocks {
		if err := w.addEntry(record.Block{Header: b.Header, Body: b.Body, Runs: b.Runs}); err != nil {
			return 0, err
		}
	}
	return w.frame.end, w.frame.writeTo(file, w.salt)
}

func (l *Log) currentFills() []segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fills
}

// readFilled reads a block from any fill that has it. If its segment has the header left, that is the one to have.
func (l *Log) readFilled(number uint64, left stream.Header, buffer *[]byte) (_ stream.Block, bodyBytes int, _ error) {
	for _, fill := range l.currentFills() {
		if !fill.covers(number) {
			continue
		}
		block, bodyBytes, err := l.readAt(place{segment: fill}, number, buffer)
		if isDamage(err) || (err == nil && left.Number == number && left != block.Header) {
			continue
		}
		return block, bodyBytes, err
	}
	return stream.Block{}, 0, errBadFrame
}

func byFirstBlock(a, b segment) int { return cmp.Compare(a.firstBlock, b.firstBlock) }

// adoptFiles takes the fills and the checkpoints in a listing that no trim has passed. It is for a log that has not begun.
func (l *Log) adoptFiles(files listing) {
	l.fills, l.checkpoints = files.fills, files.checkpoints
	for _, s := range files.resent {
		l.resent[s.number] = s.bytes
	}
	slices.SortFunc(l.fills, byFirstBlock)
	slices.SortFunc(l.checkpoints, func(a, b checkpointFile) int { return cmp.Compare(a.block, b.block) })
	l.putInForce(l.meta)
}

// dropPastEnd durably takes from the fills the blocks past the end of the segments, since other blocks may get their
// numbers. It also removes the checkpoints that the log is known not to go on from. It is for the writer.
func (l *Log) dropPastEnd() error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	next := l.w.end().Number + 1
	var fills []segment
	var unwanted []string
	for _, fill := range l.currentFills() {
		name := fill.name()
		if fill.firstBlock >= next {
			unwanted = append(unwanted, name)
			continue
		}
		if fill.nextBlock > next {
			fill.nextBlock = next
			if err := l.install(l.path(name), fill.name()); err != nil {
				return err
			}
		}
		fills = append(fills, fill)
	}
	checkpoints, later := splitCheckpoints(l.currentCheckpoints(), l.checkpoint.Header.Number+1)
	_, passedOver := splitCheckpoints(l.passedOver, l.checkpoint.Header.Number+1)
	l.passedOver, _ = splitCheckpoints(passedOver, next)
	for _, c := range slices.Concat(later, passedOver) {
		if !slices.Contains(l.passedOver, c) {
			unwanted = append(unwanted, c.name())
		}
	}
	l.mu.Lock()
	l.fills, l.checkpoints = fills, checkpoints
	l.mu.Unlock()
	if len(unwanted) == 0 {
		return nil
	}
	if l.unread != nil { // The segments may go on.
		return l.setAside(unwanted...)
	}
	return errors.Join(l.remove(unwanted...), l.fs.SyncDir(l.dir))
}
