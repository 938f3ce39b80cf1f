package sequencer

import (
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream/compress"
)

// span is some bytes of a batch.
type span struct{ from, to int }

// pieces are slices of batches.
type pieces struct {
	bytes   int
	extents []record.Extent
	parts   [][]byte
	runs    compress.Runs
}

func (p *pieces) keep(batch record.Batch, s span) {
	if s.from < s.to {
		p.extents = append(p.extents, record.Extent{Batch: batch.ID, Offset: s.from, Length: s.to - s.from})
		p.parts = append(p.parts, batch.Entries[s.from:s.to])
		p.runs = append(p.runs, compress.RunsOf(batch.Compressed).Slice(s.from, s.to, p.bytes)...)
		p.bytes += s.to - s.from
	}
}

// extend returns the span that is yet to be kept: both, if next follows on, and else next alone.
func (p *pieces) extend(batch record.Batch, pending, next span) span {
	if pending.to == next.from {
		return span{pending.from, next.to}
	}
	p.keep(batch, pending)
	return next
}

func (p pieces) and(more pieces) pieces {
	if more.bytes == 0 {
		return p
	}
	return pieces{p.bytes + more.bytes, slices.Concat(p.extents, more.extents), slices.Concat(p.parts, more.parts), p.runs}
}
