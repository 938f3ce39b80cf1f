package compress

import (
	"math"

	"tidewater.example/tidewater/internal/base/codec"
)

// LongRunBytes is the length from which a run compresses nearly as well as any: dispatch commands shrink
// by 3.5 in such runs, and by 4.2 in the longest.
const LongRunBytes = 8 << 10

// Run is the compressed form of the bytes From up to To of something.
type Run struct {
	From, To int
	// Level is None if they are stored as they are.
	Level Level
	Row   []byte
}

// Runs are in order and do not overlap. There may be gaps between them.
type Runs []Run

// RunsOf returns those of a row, as far as it is well formed. They alias it.
func RunsOf(row []byte) (runs Runs) {
	for at := 0; len(row) > 0; {
		r := codec.NewReader(row)
		next := readRun(r, math.MaxInt32-at)
		if r.Err() != nil {
			break
		}
		size := len(row) - r.Len()
		runs = append(runs, Run{From: at, To: at + next.plainBytes, Level: next.level, Row: row[:size:size]})
		at, row = at+next.plainBytes, row[size:]
	}
	return runs
}

// Slice returns the runs that lie wholly within from and to, for those bytes moved to start at another place.
func (runs Runs) Slice(from, to, at int) (within Runs) {
	for _, r := range runs {
		if from <= r.From && r.To <= to {
			r.From, r.To = r.From-from+at, r.To-from+at
			within = append(within, r)
		}
	}
	return within
}

// Row returns a row that holds plain and has all the runs, or nil unless that is shorter. It compresses nothing.
func (runs Runs) Row(plain []byte) []byte {
	if len(runs) == 0 {
		return nil
	}
	row := new(Compressor).Reuse(nil, plain, runs, None)
	if len(row) >= len(plain) {
		return nil
	}
	return row
}

// Reuse appends a row that holds plain. It copies those of the known runs that are good enough for the level.
func (p *Compressor) Reuse(b, plain []byte, known Runs, level Level) []byte {
	done := 0
	for _, r := range known {
		whole, long := r.To-r.From == len(plain), r.To-r.From >= LongRunBytes
		if r.Level > level || (r.Level == level && long) || (r.Level == min(level, Tight) && whole) {
			b = append(p.Append(b, plain[done:r.From], level), r.Row...)
			done = r.To
		}
	}
	return p.Append(b, plain[done:], level)
}
