package sequencer

// A repeat is answered with its command's index, if it has that command's bytes. Neither has a say in what
// is committed, so a checkpoint lists neither, and cores need not know the same ones. Each core caches
// them as it applies commands. What it lacks, as after a start, it can look up in its log.

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tidewater.example/tidewater/internal/stream"
)

// searchBytes is how much of the log a search reads at most, which takes a second or so.
const searchBytes = 1 << 30

// Digest tells a repeat of a command from other bytes under its number. It need
// not withstand an attacker, since only an id's owner can send under it.
type Digest uint64

// DigestOf returns the digest of a command, which is never 0.
func DigestOf(key, data []byte) Digest {
	sum := xxhash.Sum64(data)
	if len(key) > 0 {
		sum = 31*sum + xxhash.Sum64(key)
	}
	return Digest(sum | 1)
}

// cached is what has used a number. The index is 0 if that was rejected.
type cached struct {
	index  uint64
	digest Digest
}

// cache holds a client's latest commands.
type cache struct {
	// latest ends with the client's last number.
	latest []cached
	// restBlock is a block that no command before those lies after.
	restBlock uint64
	// unswept counts those added since the last sweep.
	unswept int
}

func (c *cache) add(command cached, window int) {
	c.latest, c.unswept = append(c.latest, command), c.unswept+1
	if len(c.latest) > window {
		c.latest = c.latest[1:]
	}
}

// sweep bounds the caches: once they have taken half of what they may hold, they drop all before that half.
func (t *table) sweep(last stream.Header) {
	if t.unswept < t.limits.Indexes/2 {
		return
	}
	for _, c := range t.clients {
		if old := len(c.cache.latest) - c.cache.unswept; old > 0 {
			kept := slices.Concat(c.cache.latest[old:]) // a copy, which frees the rest
			c.cache = cache{latest: kept, restBlock: min(c.lastBlock, t.sweptAt.Number)}
		}
		c.cache.unswept = 0
	}
	t.sweptAt, t.unswept = last, 0
}

// Search looks for the commands of an Uncached outcome in the log, from its block back. It returns the outcomes
// that stand in for that one. A command that it does not find, or cannot read, is Expired.
func Search(miss Outcome, read func(number uint64) (stream.Block, error)) (outcomes []Outcome) {
	found := make([]cached, miss.Count)
	for number, spent := miss.Block, 0; number > 0 && spent < searchBytes && found[0].digest == 0; number-- {
		block, err := read(number)
		if err != nil {
			break
		}
		spent += len(block.Body) + replayCostBytes
		for index, command := range block.Commands {
			if command.Client == miss.Client && command.Seq-miss.Seq < miss.Count {
				found[command.Seq-miss.Seq] = cached{index, DigestOf(command.Key, command.Data)}
			}
		}
		searchMarks(block, miss, found)
	}
	for i, command := range found {
		next := Outcome{Holder: miss.Holder, Client: miss.Client, Turn: miss.Turn, Seq: miss.Seq + uint64(i)}
		next.Index = command.index
		if command.digest == 0 {
			next.Verdict = Expired
		} else if command.index == 0 {
			next.Verdict = Rejected
		}
		outcomes = appendOutcome(outcomes, &next, command.digest)
	}
	return outcomes
}
