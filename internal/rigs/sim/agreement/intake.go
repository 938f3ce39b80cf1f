package agreement

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// maxWaitingEntries bounds a core's intake. Clients resend what does not fit.
const maxWaitingEntries = 256

// offer takes entries from a client.
func (c *core) offer(from *client, entries []sequencer.Submitted) {
	p := c.process
	if p == nil {
		return
	}
	p.do(func() {
		if !slices.Contains(p.callers, from) {
			p.callers = append(p.callers, from)
		}
		for _, e := range entries[:min(len(entries), max(maxWaitingEntries-len(p.waiting), 0))] {
			if e, ok := p.admit(e); ok {
				p.waiting, p.waitingBytes = append(p.waiting, e), p.waitingBytes+e.Bytes()
			}
		}
	})
}

func (p *process) submit(now time.Duration) {
	for len(p.waiting) > 0 {
		room, _ := p.node.Room(now, p.waitingBytes)
		if room == 0 {
			return
		}
		var batch []sequencer.Submitted
		bytes := 0
		for len(p.waiting) > 0 && (batch == nil || bytes+p.waiting[0].Bytes() <= room) {
			bytes += p.waiting[0].Bytes()
			batch, p.waiting = append(batch, p.waiting[0]), p.waiting[1:]
		}
		p.waitingBytes -= bytes
		entries := sequencer.EncodeBatch(p.stamps.stamp(batch), 0)
		p.node.SubmitCompressed(now, entries, p.w.compress(entries))
	}
}

// compress returns a batch's compressed form, or nil.
func (w *world) compress(entries []byte) []byte {
	if !w.options.Compressed {
		return nil
	}
	row := w.compressor.Append(nil, entries, compress.Level(w.rng.IntN(int(compress.Tight)+1)))
	if !compress.Pays(len(entries), len(row)) {
		return nil
	}
	return row
}

// search answers from the log what the cache could not. Commands stay Uncached only if a block cannot be read.
func (p *process) search(outcomes []sequencer.Outcome) (answers []sequencer.Outcome) {
	for _, o := range outcomes {
		if o.Verdict != sequencer.Uncached {
			answers = append(answers, o)
			continue
		}
		var unread error
		found := sequencer.Search(o, func(number uint64) (block stream.Block, err error) {
			block, unread = p.log.ReadBlock(number)
			return block, unread
		})
		for _, answer := range found {
			if answer.Verdict == sequencer.Expired && unread != nil {
				answer.Verdict = sequencer.Uncached
			}
			answers = append(answers, answer)
		}
		p.w.result.Searches++
	}
	return answers
}
