package store

import (
	"slices"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// First returns the Number and FirstIndex of the first block that can be read.
func (l *Log) First() stream.Header { return l.currentMeta().first() }

// Checkpoints returns the blocks of the base and of the checkpoint that the last segment opens with, rising.
func (l *Log) Checkpoints() []uint64 {
	newest, _ := l.checkpointBefore(l.Last().Number + 1) // It falls back on the base.
	blocks := slices.Compact([]uint64{l.Base().Header.Number, newest.Header.Number})
	return slices.DeleteFunc(blocks, func(block uint64) bool { return block == 0 })
}

// ReadCheckpoint returns one that Checkpoints has listed.
func (l *Log) ReadCheckpoint(block uint64) (record.Rebase, error) {
	return l.checkpointBefore(block + 1)
}
