package core

import (
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/storage/snapshot"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/storage/trim"
	"tidewater.example/tidewater/internal/stream"
)

func (c *Core) newKeeper() *snapshot.Keeper {
	keeper := snapshot.New(snapshot.Config{
		Node: c.node, Log: c.log, Pacer: &c.history.pacer, Cores: func() facts.Cores { return c.seats.Load().Cores },
		Docket: c.seq.Docket(), Recovering: !c.machine.View().Me().Sure,
		Stored: c.storedFacts, Decide: c.decide,
		ReserveBytes: reserveBytes + reserveBytes/8, // so that no snapshot makes the core refuse submits
		Announce:     func(catalog stream.Catalog, fetching bool) { c.relay.OfferCatalog(catalog, fetching) },
		Away: func() string {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.whyAway(c.machine.View())
		},
		Survey: func() trim.Survey {
			c.mu.Lock()
			defer c.mu.Unlock()
			return trim.Take(c.machine)
		},
	})
	c.machine.AwaitSnapshots(keeper.OwesMajority)
	c.machine.CountSnapshots(keeper.Owes)
	return keeper
}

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

func (h readerHistory) Oldest() stream.Header { return h.core.trim.oldest(h.Log) }

func (h readerHistory) FindBlock(index uint64) (uint64, error) {
	number, err := h.history.FindBlock(index)
	if err == nil && index < h.Oldest().FirstIndex {
		return 0, store.ErrTrimmed
	}
	h.core.noteWanted(err)
	return number, err
}
