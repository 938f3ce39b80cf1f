// Package commands turns stored blocks into the commands that a subscriber would get.
package commands

import (
	"iter"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
)

// Filter selects commands. It is for one goroutine.
type Filter struct {
	// From is the first index.
	From uint64
	Keys stream.Prefixes

	senders subscribe.Senders
}

// Of yields the selected commands of a block, which they alias.
func (f *Filter) Of(epoch stream.Epoch, block stream.Block) iter.Seq[tidewater.Command] {
	return func(yield func(tidewater.Command) bool) {
		c := tidewater.Command{
			Epoch: epoch.NumberBefore(block.Branch, block.NextIndex()), Proof: subscribe.ProofText(block.Proof()),
			Time: block.Time.UTC(), LeaseTime: block.Lease.Time.UTC(), Restores: block.Restores,
		}
		for index, e := range block.Commands {
			if index < f.From || !f.Keys.Select(e.Key) {
				continue
			}
			c.Index, c.Client, c.Seq = index, uint64(e.Client), e.Seq
			c.Sender, c.Key, c.Data = f.senders.Name(e.Client, e.Sender), e.Key, e.Data
			if !yield(c) {
				return
			}
		}
	}
}
