package record

import (
	"slices"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/codec"
)

// MaxStretches bounds those of a Gap.
const MaxStretches = 256

// Mark says that all slots up to one are decided, and what Value.Trail their values have.
type Mark struct{ Slot, Trail uint64 }

// Stretch is the end of a gap, and the slots that are parked after it. From and To are equal if there are none.
type Stretch struct{ From, To Mark }

// Gap says which decided slots a core's vote has passed, and which later ones it has parked.
// As a record it replaces the last, and is in force until a block or a Rebase covers its end.
type Gap struct {
	// Branch is the number of the stream.Branch that all those slots are in.
	Branch uint64
	// Stretches are by rising slot. They are replaced, and never changed.
	Stretches []Stretch
}

// Parked is a run of decided slots, with their batches.
type Parked struct {
	After   Mark
	Values  []Value
	Batches []Batch
}

// Park moves slots out of force, into a file that stays until a block or a Rebase covers them. Gap has them.
type Park struct {
	Gap    Gap
	Parked Parked
}

// Forsake ends the Gap, and all accepts after a slot.
type Forsake struct{ After uint64 }

func (Gap) isRecord()     {}
func (Park) isRecord()    {}
func (Forsake) isRecord() {}

// End returns the last slot that was passed or parked, or zero.
func (g Gap) End() Mark {
	if len(g.Stretches) == 0 {
		return Mark{}
	}
	return g.Stretches[len(g.Stretches)-1].To
}

// After returns g without the stretches that end by a slot.
func (g Gap) After(slot uint64) Gap {
	i := slices.IndexFunc(g.Stretches, func(s Stretch) bool { return s.To.Slot > slot })
	if i < 0 {
		return Gap{}
	}
	return Gap{Branch: g.Branch, Stretches: g.Stretches[i:]}
}

// Parks reports whether a slot is parked.
func (g Gap) Parks(slot uint64) bool {
	return slices.ContainsFunc(g.Stretches, func(s Stretch) bool { return s.From.Slot < slot && slot <= s.To.Slot })
}

// MarkAfter returns the first mark after a slot.
func (g Gap) MarkAfter(slot uint64) (Mark, bool) {
	rest := g.After(slot).Stretches
	switch {
	case len(rest) == 0:
		return Mark{}, false
	case rest[0].From.Slot > slot:
		return rest[0].From, true
	default:
		return rest[0].To, true
	}
}

// Passing returns g with one more gap.
func (g Gap) Passing(branch uint64, end Mark) Gap {
	assert.That(end.Slot > g.End().Slot, "a gap's end only rises")
	assert.That(len(g.Stretches) == 0 || g.Branch == branch, "all gaps lie in one branch")
	return Gap{Branch: branch, Stretches: append(slices.Clip(g.Stretches), Stretch{From: end, To: end})}
}

// Parking returns g with more parked slots at its end.
func (g Gap) Parking(p Parked) Gap {
	assert.That(len(g.Stretches) > 0 && p.After == g.End(), "parked slots follow a gap, or other parked slots")
	g.Stretches = slices.Clone(g.Stretches)
	g.Stretches[len(g.Stretches)-1].To = p.markAfter(len(p.Values))
	return g
}

// Last returns the last slot of the run.
func (p Parked) Last() uint64 { return p.After.Slot + uint64(len(p.Values)) }

func (p Parked) markAfter(count int) Mark {
	mark := p.After
	for _, value := range p.Values[:count] {
		mark = Mark{Slot: mark.Slot + 1, Trail: value.Trail(mark.Trail)}
	}
	return mark
}

// Following returns the values after a mark, if the run has any, and is of the same history.
func (p Parked) Following(mark Mark) ([]Value, bool) {
	if mark.Slot < p.After.Slot || mark.Slot >= p.Last() {
		return nil, false
	}
	before := int(mark.Slot - p.After.Slot)
	return p.Values[before:], p.markAfter(before) == mark
}

// Append appends the encoding of m: slot uvarint | trail 8 bytes.
func (m Mark) Append(b []byte) []byte { return codec.AppendFixed(codec.AppendUint(b, m.Slot), m.Trail) }

// ReadMark reads what Mark.Append wrote.
func ReadMark(r *codec.Reader) Mark { return Mark{Slot: r.Uint(), Trail: r.Fixed()} }

// Append appends the encoding of g: branch uvarint | count uvarint | two marks for each stretch.
func (g Gap) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, g.Branch), len(g.Stretches))
	for _, s := range g.Stretches {
		b = s.To.Append(s.From.Append(b))
	}
	return b
}

// ReadGap reads what Gap.Append wrote.
func ReadGap(r *codec.Reader) Gap {
	g := Gap{Branch: r.Uint()}
	for n := r.Int(min(MaxStretches, r.Len())); n > 0 && r.Err() == nil; n-- {
		g.Stretches = append(g.Stretches, Stretch{From: ReadMark(r), To: ReadMark(r)})
	}
	return g
}
