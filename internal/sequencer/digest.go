package sequencer

import (
	"github.com/cespare/xxhash/v2"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Digest tells a repeat of a command from other bytes under its number. It need
// not withstand an attacker, since only an id's owner can send under it. No digest
// has a say in what is committed, so cores need not know the same ones.
type Digest uint64

// unknownDigest is that of a command which only a checkpoint of format 1 recalls.
const unknownDigest Digest = 0

// DigestOf returns the digest of a command: its XXH64, with the lowest bit set.
func DigestOf(data []byte) Digest { return Digest(xxhash.Sum64(data) | 1) }

// Known reports whether the digest says which bytes were committed. If not, a repeat
// cannot be acknowledged, and is as good as expired.
func (d Digest) Known() bool { return d != unknownDigest }

// restoreDigests works out the digests that a checkpoint of format 1 lacks, from the
// blocks before it. It stops at one that is trimmed or damaged, and after a
// second or so of reading.
func (t *table) restoreDigests(last uint64, read func(number uint64) (stream.Block, error)) {
	const mostBytes = 1 << 30
	for lacking, bytes := t.indexes, 0; lacking > 0 && last > 0 && bytes < mostBytes; last-- {
		block, err := read(last)
		if err != nil {
			return
		}
		bytes += len(block.Body) + replayCostBytes
		r := codec.NewReader(block.Body)
		for range block.Count {
			entry := stream.ReadEntry(r)
			if known := t.clients[entry.Client].from(entry.Seq); len(known) > 0 {
				known[0].Digest = DigestOf(entry.Data)
				lacking--
			}
		}
	}
}
