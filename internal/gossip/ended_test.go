package gossip_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// The rig's one source plays both the core that is stranded, and one that tells of it.
func TestAReaderGetsAllOfALogThatHasEndedAndThenHearsOfTheTrim(t *testing.T) {
	const last, head = 10, 100
	for from := uint64(last - gossip.Lanes); from <= last; from++ {
		r := newRig(t, 1, withHistory(head), withBodies(func(uint64) int { return 1 << 20 }))
		r.archive.Last, r.archive.Ended, r.archive.FirstIndex = last, true, firstIndexOf(head)
		r.archive.Apart = []stream.Indexes{{First: 1, Next: firstIndexOf(last + 1)}}
		r.source.SetArchive(r.archive)
		r.source.SetLive(r.Now(), false)
		r.run(2 * time.Second)
		reader := r.nodes[1].open(1, firstIndexOf(from))
		r.run(5 * time.Second)
		if _, trimmed := errors.AsType[*gossip.TrimmedError](reader.err); !trimmed || len(reader.numbers) != int(last-from+1) || reader.numbers[0] != from {
			t.Errorf("from block %d, the reader got %v and then %v", from, reader.numbers, reader.err)
		}
	}
}
