package core

import (
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// readerHistory is the history as gossip and subscribers see it, in which snapshots' chunks are blocks.
type readerHistory struct {
	*history
	core *Core
}

func (h readerHistory) ReadBlock(number uint64) (stream.Block, error) {
	if stream.IsChunk(number) {
		return h.core.keeper.ReadBlock(number)
	}
	block, err := h.history.ReadBlock(number)
	h.core.noteWanted(err)
	return block, err
}

func (h readerHistory) Oldest() stream.Header { return h.core.trim.Oldest(h.Log) }

func (h readerHistory) FindBlock(index uint64) (uint64, error) {
	number, err := h.history.FindBlock(index)
	if err == nil && index < h.Oldest().FirstIndex {
		return 0, store.ErrTrimmed
	}
	h.core.noteWanted(err)
	return number, err
}
