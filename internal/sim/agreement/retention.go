package agreement

// Cores whose retentions differ, and the rule for what one without any may delete.

import (
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// operatorPatience is how long a core of a mended cluster says that it is stranded before an operator acts.
const operatorPatience = stream.Promise

// leastRetention is what every log is said to hold.
var leastRetention = paxos.Retention{Bytes: 1}

// retentionOf gives all cores the same in one run of two. Otherwise each has none, the least or a larger one.
func (w *world) retentionOf(id record.Core) paxos.Retention {
	if w.options.Seed%2 == 0 {
		return leastRetention
	}
	return paxos.Retention{Bytes: (w.options.Seed/2 + uint64(id)) % 3}
}

func (c *core) keepsAll() bool { return c.retention == paxos.Retention{} }

// checkRebases is for records that are about to be written.
func (p *process) checkRebases(records []record.Record) {
	oldest, next := max(p.log.Oldest().FirstIndex, 1), p.log.Last().NextIndex()
	for _, r := range records {
		switch r := r.(type) {
		case record.Voter:
			p.whole = r.Whole
			p.copied = p.copied && !r.Whole
		case record.Block:
			next = r.Header.NextIndex()
		case record.Rebase:
			if oldest = max(oldest, p.w.check.trimmedBefore); p.keepsAll() && !p.copied && oldest < next {
				p.w.fail(Durable, "core %d has no retention, and gives up the indexes %d to %d for a checkpoint", p.id, oldest, next-1)
			}
			oldest, next, p.copied = r.Header.NextIndex(), r.Header.NextIndex(), !p.whole
		}
	}
}

// tendStranded has the operator give a stranded core a retention, as the runbook says.
func (p *process) tendStranded(now time.Duration) {
	if p.w.faulty || p.retention == leastRetention || p.node.View().Stranded() == 0 {
		p.afloatAt = now
	} else if now-p.afloatAt > operatorPatience {
		p.w.tracef("core %d is stranded, and gets a retention", p.id)
		p.kill()
		p.retention = leastRetention
		p.start()
	}
}
