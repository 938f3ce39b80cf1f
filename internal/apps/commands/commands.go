// Package commands turns stored blocks into the commands that a subscriber would get.
package commands

import (
	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// Filter selects commands. It is for one goroutine.
type Filter struct {
	// From is the first index.
	From uint64
	Keys stream.Prefixes

	senders subscribe.Senders
	batch   []tidewater.Command
}

// Of returns the selected commands of a block, which they alias. The next call reuses the slice.
func (f *Filter) Of(epoch stream.Epoch, block stream.Block) []tidewater.Command {
	c := tidewater.Command{
		Epoch: epoch.NumberBefore(block.Branch, block.NextIndex()), Time: block.Time.UTC(), LeaseTime: block.Lease.Time.UTC(),
		Restores: block.Restores, Format: int(block.Format),
		Proof: history.Lineage{Epoch: epoch, Branch: block.Branch}.ProofText(block.Proof()),
	}
	f.batch = f.batch[:0]
	for index, e := range block.Commands {
		if index >= f.From && f.Keys.Select(e.Key) {
			c.Index, c.Client, c.Seq, c.GroupEnd = index, uint64(e.Client), e.Seq, e.GroupEnd
			c.Sender, c.Key, c.Data = f.senders.Name(e.Client, e.Sender), e.Key, e.Data
			f.batch = append(f.batch, c)
		}
	}
	return f.batch
}
