// Package archivetest has a log in memory, from which tests make archives.
package archivetest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc64"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

// Start is the time before a Log's first block.
var Start = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

// Log is an archive.Log. It is safe for concurrent use.
type Log struct {
	mu          sync.Mutex
	bootstrap   record.Bootstrap
	blocks      []stream.Block // by number; the first is the zero one
	branch      uint64
	format      stream.Format
	first       uint64
	damaged     map[uint64]bool
	checkpoints map[uint64][]byte
	state       metadata.State
	contents    map[stream.Snapshot][]byte
}

// NewLog returns the empty log of a new cluster.
func NewLog() *Log {
	bootstrap := record.Bootstrap{
		Stage: record.Founded, Epoch: stream.Epoch{Number: 100, FirstIndex: 1}, Manifest: record.Manifest{Rank: 1},
	}
	return &Log{
		bootstrap: bootstrap, blocks: make([]stream.Block, 1), first: 1, damaged: map[uint64]bool{},
		checkpoints: map[uint64][]byte{}, contents: map[stream.Snapshot][]byte{},
	}
}

// Append adds a block, so long after the last.
func (l *Log) Append(after time.Duration, commands ...stream.Command) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.blocks[len(l.blocks)-1]
	block := stream.Block{Header: stream.Header{
		Format: max(last.Format, l.format, stream.Format5), Number: last.Number + 1,
		FirstIndex: last.NextIndex(), Count: uint64(len(commands)),
		Time: max(last.Time, stream.TimeOf(Start)).Add(after), Branch: last.Branch, LastClient: 1,
	}}
	for i, c := range commands {
		block.Body = stream.AppendSender(block.Body, 1, string(c.Sender), nil)
		block.Body = stream.AppendCommand(block.Body, block.FirstIndex+uint64(i), c.Key, c.Data)
	}
	block.Lease = stream.LeaseClock{
		Time: block.Time, Trail: crc64.Update(last.Lease.Trail+1, crc64.MakeTable(crc64.ISO), block.Body),
	}
	if l.branch > block.Branch.Number {
		block.Branch = block.Branch.Next(l.branch, block.Header)
	}
	l.blocks = append(l.blocks, block)
}

// Finalize gives the next blocks a format.
func (l *Log) Finalize(format stream.Format) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.format = format
}

// Grow adds blocks of two commands each, a second apart. A command's bytes are a word and its index.
func (l *Log) Grow(blocks int, word string) {
	for range blocks {
		index := l.Last().NextIndex()
		l.Append(time.Second, stream.Command{Data: fmt.Append(nil, word, index)},
			stream.Command{Data: fmt.Append(nil, word, index+1)})
	}
}

// MakeCheckpoint makes one at the last block.
func (l *Log) MakeCheckpoint() {
	l.mu.Lock()
	defer l.mu.Unlock()
	table := codec.AppendBytes([]byte{0, 5}, metadata.Table{State: l.state}.Encode())
	l.checkpoints[uint64(len(l.blocks)-1)] = table
}

// Publish makes content the only snapshot of an application, at the last command.
func (l *Log) Publish(application string, content []byte) stream.Snapshot {
	s := stream.Snapshot{
		Application: application, Index: l.Last().NextIndex() - 1, Size: int64(len(content)), Hash: sha256.Sum256(content),
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	lines := map[string]metadata.Line{}
	maps.Copy(lines, l.state.Lines)
	lines[application] = metadata.Line{{Snapshot: s}}
	l.state.Lines, l.contents[s] = lines, content
	return s
}

// Retire ends an application's line of snapshots.
func (l *Log) Retire(application string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state.Lines = maps.Clone(l.state.Lines)
	delete(l.state.Lines, application)
}

// Trim deletes the blocks before one.
func (l *Log) Trim(first uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.first = first
	maps.DeleteFunc(l.checkpoints, func(block uint64, _ []byte) bool { return block+1 < first })
}

// Damage spoils a block.
func (l *Log) Damage(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.damaged[number] = true
}

// RollBack returns the log that old copies of the disks go on with, after a block.
func (l *Log) RollBack(last uint64) *Log {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := NewLog()
	old.bootstrap, old.blocks, old.first = l.bootstrap, slices.Clone(l.blocks[:last+1]), l.first
	old.branch, old.checkpoints = max(l.branch, l.bootstrap.Epoch.Number)+100, maps.Clone(l.checkpoints)
	maps.DeleteFunc(old.checkpoints, func(block uint64, _ []byte) bool { return block > last })
	return old
}

// Restore returns the log of a cluster that was restored up to a block.
func (l *Log) Restore(last uint64) *Log {
	restored := l.RollBack(last)
	restored.bootstrap.Epoch = restored.bootstrap.Epoch.Restored(restored.Last().NextIndex())
	restored.bootstrap.Epoch.Number, restored.branch = restored.branch, 0
	restored.bootstrap.Manifest.Rank++
	restored.bootstrap.Opener = restored.after(last)
	restored.bootstrap.Opener.Branch = restored.Last().Branch
	return restored
}

// Source returns the log as a core with these credentials gives it, with the snapshots that it has now.
func (l *Log) Source(core *identity.Credentials) archive.LogSource {
	l.mu.Lock()
	defer l.mu.Unlock()
	source := archive.LogSource{
		Log: l, Cluster: core.Cluster(), Cores: core.Cores(), Credentials: core, Revocations: core.Revocations(),
		Await: func(ctx context.Context) error { return wake.After(ctx, 10*time.Millisecond) },
	}
	for _, s := range l.state.Snapshots() {
		source.Snapshots = append(source.Snapshots, s.Snapshot)
	}
	return source
}

// Bootstrap implements archive.Log.
func (l *Log) Bootstrap() record.Bootstrap { return l.bootstrap }

// First implements archive.Log.
func (l *Log) First() stream.Header {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.after(l.first - 1)
}

func (l *Log) after(number uint64) stream.Header {
	return stream.Header{Number: number + 1, FirstIndex: l.blocks[number].NextIndex()}
}

// Oldest implements archive.Log.
func (l *Log) Oldest() stream.Header { return l.First() }

// Last implements archive.Log.
func (l *Log) Last() stream.Header {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks[len(l.blocks)-1].Header
}

// ReadBlock implements archive.Log.
func (l *Log) ReadBlock(number uint64) (stream.Block, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if number < l.first || number >= uint64(len(l.blocks)) || l.damaged[number] {
		return stream.Block{}, fmt.Errorf("no block %d", number)
	}
	return l.blocks[number], nil
}

// Lacks implements archive.Log.
func (l *Log) Lacks(number uint64) (next stream.Header, lacks bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.after(max(number, l.first-1)), number < l.first || l.damaged[number]
}

// Checkpoints implements archive.Log.
func (l *Log) Checkpoints() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.checkpoints))
}

// ReadCheckpoint implements archive.Log.
func (l *Log) ReadCheckpoint(block uint64) (record.Rebase, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return record.Rebase{Header: l.blocks[block].Header, Table: l.checkpoints[block]}, nil
}

// ReadChunk implements archive.Log.
func (l *Log) ReadChunk(s stream.Snapshot, place int) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	content, found := l.contents[s]
	if !found {
		return nil, errors.New("no such snapshot")
	}
	return bytes.Clone(content[place*stream.ChunkBytes:][:s.ChunkSize(place)]), nil
}

// Block returns one as it was made, even if it has since been trimmed or damaged.
func (l *Log) Block(number uint64) stream.Block {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks[number]
}
