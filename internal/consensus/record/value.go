package record

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxCores is the size of the largest cluster.
	MaxCores = 7
	// MaxValueBatches is the most batches that one slot orders.
	MaxValueBatches = 256
)

// Core is a core's place in the cluster's list of cores, from 0.
type Core uint8

// Run is a random number that names one run of one core's process.
type Run uint64

// Incarnations holds, for each core, the number of its latest known recovery.
type Incarnations [MaxCores]uint64

// Ballot is a term of leadership. It belongs to one run of one core, so no
// restart and no lost disk can lead to its being used twice.
type Ballot struct {
	Round uint64
	Core  Core
	Run   Run
}

// Compare orders ballots like cmp.Compare.
func (b Ballot) Compare(o Ballot) int {
	return cmp.Or(cmp.Compare(b.Round, o.Round), cmp.Compare(b.Core, o.Core), cmp.Compare(b.Run, o.Run))
}

// BatchID names a batch for ever: the run that made it, and its number there.
type BatchID struct {
	Run Run
	Seq uint64
}

// Value is what a slot decides. The zero Value does nothing.
type Value struct {
	Batches []BatchID
	// Seal ends the current block after these batches.
	Seal bool
	// Time is when the value was first proposed, by the cores' clocks.
	Time stream.Time
	// Branch begins a stream.Branch with the current block, if it is above the last one's number.
	Branch uint64
	// Step moves the clock of leases.
	Step Step
	// Grain cuts the current block at least this finely.
	Grain stream.Grain
}

// Equal reports whether two values are the same.
func (v Value) Equal(o Value) bool {
	return v.Seal == o.Seal && v.Time == o.Time && v.Branch == o.Branch && v.Step == o.Step && v.Grain == o.Grain &&
		slices.Equal(v.Batches, o.Batches)
}

// The flags in the first byte of an encoded Value.
const (
	flagSeal = 1 << iota
	flagTime
	flagBranch
	flagStep
	flagGrain
)

// Append appends the encoding of v: seven uvarints.
func (v Incarnations) Append(b []byte) []byte {
	for _, n := range v {
		b = codec.AppendUint(b, n)
	}
	return b
}

// ReadIncarnations reads what Incarnations.Append wrote.
func ReadIncarnations(r *codec.Reader) (v Incarnations) {
	for i := range v {
		v[i] = r.Uint()
	}
	return v
}

// ReadCore reads a Core that was written as a uvarint.
func ReadCore(r *codec.Reader) Core { return Core(r.Int(MaxCores - 1)) }

// Append appends the encoding of b: round uvarint | core uvarint | run 8 bytes.
func (b Ballot) Append(to []byte) []byte {
	return codec.AppendFixed(codec.AppendUint(codec.AppendUint(to, b.Round), b.Core), uint64(b.Run))
}

// ReadBallot reads what Ballot.Append wrote.
func ReadBallot(r *codec.Reader) Ballot {
	return Ballot{Round: r.Uint(), Core: ReadCore(r), Run: Run(r.Fixed())}
}

// Append appends the encoding of id: run 8 bytes | seq uvarint.
func (id BatchID) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendFixed(b, uint64(id.Run)), id.Seq)
}

// ReadBatchID reads what BatchID.Append wrote.
func ReadBatchID(r *codec.Reader) BatchID { return BatchID{Run: Run(r.Fixed()), Seq: r.Uint()} }

// Append appends the encoding of v: flags byte | time, branch, step and grain, unless 0 | count uvarint | batch ids.
func (v Value) Append(b []byte) []byte {
	var flags byte
	if v.Seal {
		flags = flagSeal
	}
	if v.Branch != 0 {
		flags |= flagBranch
	}
	if v.Step != (Step{}) {
		flags |= flagStep
	}
	if v.Grain != 0 {
		flags |= flagGrain
	}
	if v.Time == 0 {
		b = append(b, flags)
	} else {
		b = codec.AppendUint(append(b, flags|flagTime), v.Time)
	}
	if v.Branch != 0 {
		b = codec.AppendUint(b, v.Branch)
	}
	if flags&flagStep != 0 {
		b = v.Step.append(b)
	}
	if v.Grain != 0 {
		b = codec.AppendUint(b, v.Grain)
	}
	b = codec.AppendUint(b, len(v.Batches))
	for _, id := range v.Batches {
		b = id.Append(b)
	}
	return b
}

// ReadValue reads what Value.Append wrote.
func ReadValue(r *codec.Reader) Value {
	flags := r.Int(flagSeal | flagTime | flagBranch | flagStep | flagGrain)
	v := Value{Seal: flags&flagSeal != 0}
	if flags&flagTime != 0 {
		v.Time = stream.Time(r.Uint())
	}
	if flags&flagBranch != 0 {
		v.Branch = r.Uint()
	}
	if flags&flagStep != 0 {
		v.Step = readStep(r)
	}
	if flags&flagGrain != 0 {
		v.Grain = stream.ReadGrain(r)
	}
	for n := r.Int(MaxValueBatches); n > 0 && r.Err() == nil; n-- {
		v.Batches = append(v.Batches, ReadBatchID(r))
	}
	return v
}

// Append appends the encoding of a: slot uvarint | ballot | value.
func (a Accept) Append(b []byte) []byte {
	return a.Value.Append(a.Ballot.Append(codec.AppendUint(b, a.Slot)))
}

// ReadAccept reads what Accept.Append wrote.
func ReadAccept(r *codec.Reader) Accept {
	return Accept{Slot: r.Uint(), Ballot: ReadBallot(r), Value: ReadValue(r)}
}
