package agreement

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// A former machine may cut a block after the others have begun to vote for its slot in a later branch.
// Those votes neither prove the first cut nor take its proof away.
func TestOnlyVotesForTheFirstCutForbidItsRenaming(t *testing.T) {
	t.Parallel()
	const slot, laterBranch = 1 << 40, 7
	for _, c := range []struct {
		voters  int
		allowed bool
	}{{3, true}, {4, false}} {
		play(t, 20*time.Millisecond, func(w *world) {
			for i, machine := range w.cores {
				if i < c.voters {
					machine.disk.noteVote(record.Accept{Slot: slot, Ballot: record.Ballot{Round: 100}})
				}
				moved := record.Accept{Slot: slot, Ballot: record.Ballot{Round: 101}}
				moved.Value.Branch = laterBranch
				machine.disk.noteVote(moved)
			}
			block := stream.Block{Header: stream.Header{Number: 1, LastSlot: slot}}
			k := checker{w: w, blocks: []stream.Block{block}}
			block.Branch.Number = laterBranch
			k.allowRenaming(block)
			if allowed := k.blocks[0].Header == block.Header; allowed != c.allowed {
				t.Errorf("with %d of %d votes for the first cut, renaming is allowed: %v", c.voters, len(w.cores), allowed)
			}
		})
	}
}
