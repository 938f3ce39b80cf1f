package stream

import "tidewater.example/tidewater/internal/codec"

// MaxBodyBytes is the size of the largest block body.
const MaxBodyBytes = 2 << 20

const (
	headerFormat = 3
	// maxFormat3Bytes is the most that the clock of leases and the grain add to a header.
	maxFormat3Bytes = 3 + 10 + 8 + 1
)

// Header places a block in the stream. It follows from the decided values
// alone, so it is the same on every core.
type Header struct {
	// Number counts blocks from 1, without holes.
	Number uint64
	// FirstIndex is the index of the first entry, or of the next command if
	// the block is empty.
	FirstIndex uint64
	// Count is the number of entries. It may be 0.
	Count uint64
	// LastSlot is the last agreement slot whose effects the block holds.
	LastSlot uint64
	// LastClient is the highest client id handed out so far.
	LastClient ClientID
	// Time is that of all its commands. No later block has an earlier one.
	Time Time
	// Branch is the stretch of the history that the block lies in.
	Branch Branch
	// Lease is the clock of leases for all its commands. It never goes back either.
	Lease LeaseClock
	// Grain is how finely the block is cut.
	Grain Grain
}

// NextIndex returns the FirstIndex of the following block. For the zero Header,
// which stands before block 1, that is 1.
func (h Header) NextIndex() uint64 { return max(h.FirstIndex, 1) + h.Count }

// Append appends the encoding of h: its first five fields as uvarints. If it has
// a time or a branch, these go before them: a zero, the time plus one, and the branch.
// That cannot be mistaken for the start of a header of format 1, where Number is 0
// only if all fields are. A header of format 3 begins, before all that, with two zeros,
// a 3, the clock of leases and the grain.
func (h Header) Append(b []byte) []byte {
	if h.Lease != (LeaseClock{}) || h.Grain != 0 {
		b = codec.AppendUint(h.Lease.Append(append(b, 0, 0, headerFormat)), h.Grain)
	}
	if h.Time != 0 || h.Branch.Number != 0 {
		b = h.Branch.Append(codec.AppendUint(append(b, 0), h.Time+1))
	}
	for _, v := range [...]uint64{h.Number, h.FirstIndex, h.Count, h.LastSlot, uint64(h.LastClient)} {
		b = codec.AppendUint(b, v)
	}
	return b
}

// ReadHeader reads what Header.Append wrote.
func ReadHeader(r *codec.Reader) Header {
	var h Header
	if r.Skip(0, 0, headerFormat) {
		h.Lease, h.Grain = ReadLeaseClock(r), ReadGrain(r)
	}
	if h.Number, h.FirstIndex = r.Uint(), r.Uint(); h.Number == 0 && h.FirstIndex != 0 {
		h.Time, h.Branch = Time(h.FirstIndex-1), ReadBranch(r)
		h.Number, h.FirstIndex = r.Uint(), r.Uint()
	}
	h.Count, h.LastSlot, h.LastClient = r.Uint(), r.Uint(), ClientID(r.Uint())
	if h.Number == 0 && h != (Header{}) {
		r.Fail() // there is no block 0
	}
	return h
}

// Block is a run of committed commands.
type Block struct {
	Header
	// Body is Count commands, and then the requests to register that were granted,
	// which only cores read. Nobody writes to it once the block exists.
	Body []byte
}
