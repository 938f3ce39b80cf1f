package agreement

// Cores whose retentions differ, the rule for what each may give up, and when it may wait for an operator.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// operatorPatience is how long a core of a mended cluster says that it is stranded before an operator acts.
const operatorPatience = stream.Promise

// Retentions says which the cores of a run have. Those with one are trimmed at random, so any of their logs may begin late.
type Retentions string

// The kinds of run.
const (
	// Nominal retentions are the least, which every log is said to just hold, or more than that, or none.
	Nominal Retentions = ""
	// None is the product's default: only an operator's trim deletes.
	None Retentions = "none"
	// Measured retentions are sizes and ages, and the cores tell the true ones of their logs.
	Measured Retentions = "measured"
)

// leastRetention is one that every log holds.
var leastRetention = paxos.Retention{Bytes: 1}

var measuredRetentions = []paxos.Retention{{}, {Bytes: 2 << 10}, {Age: time.Second}, {Bytes: 32 << 10}, {Age: 8 * time.Second}, {Bytes: 8 << 10, Age: 3 * time.Second}, {Age: time.Hour}}

// retentionOf gives all cores the same in one run of two.
func (w *world) retentionOf(id record.Core) paxos.Retention {
	alike, choice := w.options.Seed%2 == 0, w.options.Seed/2
	if !alike {
		choice += uint64(id)
	}
	switch kind := w.options.Retentions; {
	case kind == None:
		return paxos.Retention{}
	case kind == Measured:
		return measuredRetentions[choice%uint64(len(measuredRetentions))]
	case kind != Nominal:
		panic("unknown retentions: " + kind)
	case alike:
		return leastRetention
	default:
		return paxos.Retention{Bytes: choice % 3}
	}
}

// measure returns what a core tells of its log's size, and of the time at which that begins.
func (p *process) measure() (bytes uint64, baseTime stream.Time) {
	if p.w.options.Retentions != Measured {
		return leastRetention.Bytes, 0
	}
	return uint64(p.log.BytesFrom(p.log.Oldest().Number)), p.log.Base().Header.Time
}

// covers reports whether a core's retention would delete, by a time, all that comes before a log.
func (c *core) covers(bytes uint64, baseTime, now stream.Time) bool {
	r := c.retention
	return r.Bytes > 0 && bytes >= r.Bytes || r.Age > 0 && baseTime > 0 && baseTime.Add(r.Age) < now
}

// coversLogOf is covers for the log that a running core has now.
func (c *core) coversLogOf(holder *core) bool {
	bytes, baseTime := holder.process.measure()
	return c.covers(bytes, baseTime, c.wallClock())
}

func (c *core) keepsAll() bool { return c.retention == paxos.Retention{} }

// refill is what the simulator knows of where a log's commands came from.
type refill struct {
	// whole is as last written, and copied says that the log has nothing from before its refill.
	whole, copied bool
	// loans has the first block from each core since the start or the last checkpoint. resumed says that the log has older commands.
	loans   []loan
	resumed bool
}

type loan struct {
	from       *core
	firstIndex uint64
}

func newRefill(voter record.Voter, lastIndex uint64) refill {
	return refill{whole: voter.Whole, copied: !voter.Whole && (voter.Refilling || lastIndex == 0), resumed: lastIndex > 0}
}

// noteLoan is for a message that the core is about to receive.
func (p *process) noteLoan(from *core, m paxos.Message) {
	block, ok := m.(paxos.Block)
	if ok && block.Number > p.seq.Last().Number && !slices.ContainsFunc(p.loans, func(l loan) bool { return l.from == from }) {
		p.loans = append(p.loans, loan{from, block.FirstIndex})
	}
}

// mayDropBefore reports whether the commands before an index are copies whose originals a retention deletes, or an operator has removed.
func (p *process) mayDropBefore(next uint64) bool {
	return p.copied && all(p.loans, func(l loan) bool {
		deletes := l.from.retention.Age > 0 || l.from.covers(p.w.check.largestLog, 0, 0)
		return l.firstIndex >= next || deletes || !p.node.Cores().Holds(l.from.id, l.from.ticket)
	})
}

// checkRebases is for records that are about to be written.
func (p *process) checkRebases(records []record.Record) {
	oldest, last := max(p.log.Oldest().FirstIndex, 1), p.log.Last()
	for _, r := range records {
		switch r := r.(type) {
		case record.Voter:
			p.whole = r.Whole
			p.copied = p.copied && !r.Whole
		case record.Block:
			last = r.Header
		case record.Rebase:
			next := last.NextIndex()
			if oldest = max(oldest, p.w.check.trimmedBefore); oldest < next && !p.covers(p.w.check.largestLog, last.Time, p.latestClock) && !p.mayDropBefore(next) {
				p.w.fail(Durable, "core %d has the retention %+v, and gives up the indexes %d to %d for a checkpoint", p.id, p.retention, oldest, next-1)
			}
			oldest, last = r.Header.NextIndex(), r.Header
			p.copied, p.resumed = !p.whole, false
			p.loans = slices.DeleteFunc(p.loans, func(l loan) bool { return l.firstIndex < oldest })
		}
	}
}

// checkOldest requires that where no core has a retention, every log begins no later than an operator's trim.
func (p *process) checkOldest() {
	if oldest := p.log.Oldest().FirstIndex; p.w.options.Retentions == None && oldest > max(p.w.check.trimmedBefore, 1) {
		p.w.fail(Durable, "core %d's log begins at %d, and only the indexes before %d were trimmed", p.id, oldest, p.w.check.trimmedBefore)
	}
}

// needsOperator judges by the disks and the links, and not by the core's own view, whether it is right to wait. It is if retentions have
// taken its next block from all its neighbors, and a checkpoint would cost commands that it has, or that a core out of its reach has.
func (p *process) needsOperator() bool {
	w, last, trimmed := p.w, p.seq.Last().Number, max(p.w.check.trimmedBefore, 1)
	var near, far []uint64 // the bases of the cores that are ahead
	for _, c := range w.cores {
		if c.process == nil || c.process.log.Last().Number <= last {
			continue
		}
		switch log := c.process.log; {
		case w.net.links[c.id][p.id].cuts > 0:
			far = append(far, log.Base().Gone())
		case log.Base().Gone() <= last || log.Oldest().FirstIndex <= trimmed || p.coversLogOf(c):
			return false
		default:
			near = append(near, log.Base().Gone())
		}
	}
	next := p.seq.LastIndex() + 1
	overtaken := !p.resumed && p.copied && all(p.loans, func(l loan) bool { return l.from.process != nil && l.from.coversLogOf(l.from) })
	atStake := next > max(p.log.Oldest().FirstIndex, trimmed) && !overtaken
	return len(near) > 0 && (atStake || len(far) > 0 && slices.Min(far) < slices.Min(near))
}

// tendStranded has the operator give a stranded core a retention, as the runbook says. One that is stranded without cause gets no help.
func (p *process) tendStranded(now time.Duration) {
	if p.w.faulty || p.retention == leastRetention || p.node.View().Stranded() == 0 || !p.needsOperator() {
		p.afloatAt = now
	} else if now-p.afloatAt > operatorPatience {
		p.w.tracef("core %d is stranded, and gets a retention", p.id)
		p.w.result.Stranded++
		p.kill()
		p.retention = leastRetention
		p.start()
	}
}
