package record

import "tidewater.example/tidewater/internal/base/codec"

// Spare is the authority's word that a new machine runs a core, in place of all that ran it before.
// The zero Spare is none.
type Spare struct {
	// Ticket is that of the core's seat.
	Ticket uint64
	// Since is the authority's time in Unix nanoseconds. It only orders the spares of a place.
	Since uint64
	// Address is empty if no machine is to run the core: its disk is declared lost.
	Address string
}

// Lost reports whether s only declares a disk lost.
func (s Spare) Lost() bool { return s.Since != 0 && s.Address == "" }

// Spares has the latest Spare of each place.
type Spares [MaxCores]Spare

// Replaces reports whether s has replaced a machine of the core with a ticket. since is 0 unless that is a spare too.
func (s Spare) Replaces(ticket, since uint64) bool { return s.Ticket == ticket && s.Since > since }

// Append appends the encoding of s: a count, and for each spare its place, ticket, since and address.
func (s *Spares) Append(b []byte) []byte {
	count := 0
	for _, spare := range s {
		if spare.Since != 0 {
			count++
		}
	}
	b = codec.AppendUint(b, count)
	for place, spare := range s {
		if spare.Since != 0 {
			b = codec.AppendUint(codec.AppendUint(b, place), spare.Ticket)
			b = codec.AppendBytes(codec.AppendFixed(b, spare.Since), spare.Address)
		}
	}
	return b
}

// ReadSpares reads what Spares.Append wrote.
func ReadSpares(r *codec.Reader) (s Spares) {
	for range r.Int(MaxCores) {
		place := ReadCore(r)
		spare := Spare{Ticket: r.Uint(), Since: r.Fixed(), Address: string(r.Bytes())}
		if spare.Since == 0 {
			r.Fail()
		}
		s[place] = spare
	}
	return s
}
