package record

import "tidewater.example/tidewater/internal/codec"

// Rival is a core whose history keeps this one's from going on. The zero Rival is none.
type Rival struct {
	Name   string
	Ticket uint64
}

// Rivals has one for each place. Package paxos has the rules for them.
type Rivals [MaxCores]Rival

// Append appends the encoding of r: a count of places, and for each the name as bytes and the ticket. None are a zero.
func (r Rivals) Append(b []byte) []byte {
	if r == (Rivals{}) {
		return append(b, 0)
	}
	b = codec.AppendUint(b, len(r))
	for _, rival := range r {
		b = codec.AppendUint(codec.AppendBytes(b, rival.Name), rival.Ticket)
	}
	return b
}

// ReadRivals reads what Rivals.Append wrote.
func ReadRivals(r *codec.Reader) (rivals Rivals) {
	for place := range r.Int(MaxCores) {
		rivals[place] = Rival{Name: string(r.Bytes()), Ticket: r.Uint()}
	}
	return rivals
}
