package stream

// This file has the headers and entries of formats 1 to 4. Their blocks keep their bytes for ever,
// since backups, snapshots and stored positions refer to them.

import "tidewater.example/tidewater/internal/base/codec"

// clockedHeader follows two zeros in a header of format 3 or 4.
const clockedHeader = 3

// appendUnframed appends number, first index, count, last slot and last client. If h has
// a time or a branch, these go before them: a zero, the time plus one, and the branch.
// That cannot be mistaken for the start of a header of format 1, where Number is 0
// only if all fields are. A header of format 3 begins, before all that, with two zeros,
// a 3, the clock of leases and the grain.
func (h Header) appendUnframed(b []byte) []byte {
	if h.Lease != (LeaseClock{}) || h.Grain != 0 {
		b = codec.AppendUint(h.Lease.Append(append(b, 0, 0, clockedHeader)), h.Grain)
	}
	if h.Time != 0 || h.Branch.Number != 0 {
		b = h.Branch.Append(codec.AppendUint(append(b, 0), h.Time+1))
	}
	for _, v := range [...]uint64{h.Number, h.FirstIndex, h.Count, h.LastSlot, uint64(h.LastClient)} {
		b = codec.AppendUint(b, v)
	}
	return b
}

func readUnframedHeader(r *codec.Reader) (h Header) {
	if r.Skip(0, 0, clockedHeader) {
		h.Lease, h.Grain = ReadLeaseClock(r), ReadGrain(r)
	}
	h.Number, h.FirstIndex = r.Uint(), r.Uint()
	if h.Number == 0 && h.FirstIndex != 0 {
		h.Time, h.Branch = Time(h.FirstIndex-1), ReadBranch(r)
		h.Number, h.FirstIndex = r.Uint(), r.Uint()
	}
	h.Count, h.LastSlot, h.LastClient = r.Uint(), r.Uint(), ClientID(r.Uint())
	return h
}

// Entry is an entry of formats 1 to 4. A block has its commands first.
//
//	client uvarint | seq uvarint | length uvarint | data
type Entry struct {
	// Client is 0 for what is no command, such as a request to register.
	Client ClientID
	// Seq counts a client's commands from 1. In a request to register it is a
	// random number by which the asker knows its answer.
	Seq  uint64
	Data []byte
}

// AppendEntry appends the encoding of e.
func AppendEntry(b []byte, e Entry) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, e.Client), e.Seq), e.Data)
}

// ReadEntry reads one entry. Its Data aliases the reader's input.
func ReadEntry(r *codec.Reader) Entry {
	return Entry{Client: ClientID(r.Uint()), Seq: r.Uint(), Data: r.Take(r.Int(MaxCommandBytes))}
}
