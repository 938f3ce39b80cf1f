package record

import (
	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Stage is how far a log has come in the founding of its epoch.
type Stage uint8

const (
	// Blank is a log that began empty, and has joined no epoch yet.
	Blank Stage = iota
	// Drafted is a log that was formatted or restored. Its epoch has no number yet.
	Drafted
	// Pledged is a log that has taken a number, which a majority may not have.
	Pledged
	// Founded is a log whose number a majority has stored. Only then does the
	// core vote, sign or serve.
	Founded
)

// Charter says which history a log holds. Package paxos has the rules by which
// it goes from stage to stage.
type Charter struct {
	Stage Stage
	Epoch stream.Epoch
	// Opener is the empty block that follows the backup in a restored epoch. It is
	// zero in any other.
	Opener stream.Header
	// Founders has the id of each log that was drafted for this epoch, by core.
	// A Drafted log knows only its own.
	Founders [MaxCores]uint64
}

// Append appends the encoding of c.
func (c Charter) Append(b []byte) []byte {
	b = c.Opener.Append(c.Epoch.Append(codec.AppendUint(b, c.Stage)))
	for _, id := range c.Founders {
		b = codec.AppendUint(b, id)
	}
	return b
}

// ReadCharter reads what Charter.Append wrote.
func ReadCharter(r *codec.Reader) Charter {
	c := Charter{Stage: Stage(r.Int(int(Founded))), Epoch: stream.ReadEpoch(r), Opener: stream.ReadHeader(r)}
	for i := range c.Founders {
		c.Founders[i] = r.Uint()
	}
	return c
}
