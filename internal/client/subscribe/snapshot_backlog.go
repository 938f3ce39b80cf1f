package subscribe

// A snapshot may take longer to load than the cores keep the commands after it. Its
// reader would then load the next, and never reach the stream. So it reads those
// commands meanwhile, and keeps them in a file until it has caught up with them.

import (
	"context"
	"encoding/binary"
	"os"
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/loan"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A backlog takes at most maxBacklogBytes, and half of what is free on its disk.
	maxBacklogBytes = 16 << 30
	lengthBytes     = 4
)

// backlog is a Cursor that yields the blocks it has kept before any of its own Cursor's.
type backlog struct {
	Cursor
	source Source

	// file is nil while nothing is kept. It has each block's length, and then the block.
	file    *vfs.Scratch
	read    int64
	buffer  []byte
	stop    context.CancelFunc
	filling sync.WaitGroup
}

// KeepBacklog has a subscription that uses snapshots keep the commands which follow
// one in a temporary file, while that is being loaded.
func (s *Subscription) KeepBacklog() {
	if s.loader != nil {
		s.loader.backlog = &backlog{Cursor: s.cursor, source: s.source}
		s.cursor = s.loader.backlog
	}
}

// begin keeps the blocks from a position on, as far as it can. The cores may still have
// those that it cannot keep, so no failure is the subscription's. b may be nil, as for drop.
func (b *backlog) begin(from Position) {
	if b.drop(); b == nil {
		return
	}
	limit := int64(maxBacklogBytes)
	free, err := vfs.OS{}.Free(os.TempDir())
	if err == nil { // not every system tells
		limit = min(limit, free/2)
	}
	if b.file, err = vfs.NewScratch("tidewater-backlog-"); err != nil {
		return
	}
	var ctx context.Context
	ctx, b.stop = context.WithCancel(context.Background())
	b.filling.Go(func() { _ = b.fill(ctx, from, limit) })
}

func (b *backlog) fill(ctx context.Context, from Position, limit int64) error {
	ahead, err := Open(b.source, from)
	if err != nil {
		return err
	}
	defer ahead.Close()
	for entry := make([]byte, lengthBytes); b.file.Size() < limit; {
		run, err := ahead.next(ctx)
		if err != nil {
			return err
		}
		if run.Count == 0 {
			continue
		}
		entry = append(run.AppendHead(entry[:lengthBytes]), run.Body...)
		binary.LittleEndian.PutUint32(entry, uint32(len(entry)-lengthBytes))
		if _, err := b.file.Write(entry); err != nil {
			return err
		}
	}
	return nil
}

func (b *backlog) Block(ctx context.Context, at Position) (*stream.Signed, error) {
	loan.End(b.buffer)
	if b.file != nil && b.read == b.file.Size() {
		b.stop() // the reader has caught up, but for a block that is being written
		b.filling.Wait()
	}
	if b.file != nil {
		if block, err := b.take(); err == nil {
			return block, nil
		}
	}
	b.drop() // it has ended, or is damaged
	return b.Cursor.Block(ctx, at)
}

func (b *backlog) take() (*stream.Signed, error) {
	var length [lengthBytes]byte
	if _, err := b.file.ReadAt(length[:], b.read); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(length[:]))
	b.buffer = slices.Grow(b.buffer[:0], size)[:size]
	if _, err := b.file.ReadAt(b.buffer, b.read+lengthBytes); err != nil {
		return nil, err
	}
	b.read += int64(lengthBytes + size)
	r := codec.NewReader(b.buffer)
	return stream.ReadSigned(r), r.Close()
}

// drop forgets what is kept.
func (b *backlog) drop() {
	if b == nil || b.file == nil {
		return
	}
	b.stop()
	b.filling.Wait()
	_ = b.file.Close() // nothing in it is wanted any more
	b.file, b.read, b.buffer = nil, 0, nil
}

func (b *backlog) Close() {
	b.drop()
	b.Cursor.Close()
}
