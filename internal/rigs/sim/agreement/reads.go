package agreement

// Callers who ask every process for a read index, also a former machine's and one that has lost its seat.

import (
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

// read is a call that a process has yet to answer.
type read struct {
	round uint64
	// least is the highest index that any core had handed out when it was made.
	least uint64
	at    time.Duration
}

// startReads has callers come at random, at times close together, for as long as the process lives.
func (p *process) startReads() {
	w := p.w
	if !w.reading {
		return
	}
	rng := rand.New(rand.NewPCG(w.options.Seed, uint64(p.node.View().Me().Run)))
	var call func()
	call = func() {
		if !p.alive() {
			return
		}
		if w.loaded {
			p.do(func() { p.reads = append(p.reads, read{p.node.Read(), w.check.highestIndex, w.Now()}) })
		}
		gap := pick(rng, w.shape.beat, w.shape.sendEvery, 4*w.shape.sendEvery)
		w.After(time.Duration(rng.Int64N(int64(2*gap))), call)
	}
	w.After(0, call)
}

func (p *process) endReads(answer paxos.ReadIndex) {
	w := p.w
	for len(p.reads) > 0 && p.reads[0].round <= answer.Round {
		r := p.reads[0]
		if answer.Index < r.least || answer.Index > w.check.highestIndex {
			w.fail(CurrentRead, "core %d answers a read of %v with index %d; the stream ended at %d then, and ends at %d\n%s",
				p.id, r.at, answer.Index, r.least, w.check.highestIndex, w.describe())
		}
		if sealed := p.seq.Last().NextIndex() - 1; answer.Index > sealed {
			w.fail(CurrentRead, "core %d answers a read with index %d, whose epoch is still open; its blocks end at %d", p.id, answer.Index, sealed)
		}
		p.reads = p.reads[1:]
		w.result.Reads++
	}
}

func (c *core) answeredReads() bool { return c.gone || (c.process != nil && len(c.process.reads) == 0) }
