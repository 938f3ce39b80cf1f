package stream

import (
	"math"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream/compress"
)

// MaxBodyBytes is the size of the largest block body.
const MaxBodyBytes = 2 << 20

const (
	// framedHeader follows two zeros in every header from format 5 on.
	framedHeader = 5
	// maxLaterBytes is the most that later formats may add to a header.
	maxLaterBytes = 64
	// maxHeaderBytes is the size of the longest header: its frame, format and grain, twelve numbers,
	// the trail, a branch's earlier forks, and later fields.
	maxHeaderBytes = 5 + 3 + 12*10 + 8 + maxEarlierBytes + maxLaterBytes
)

// Header places a block in the stream. It follows from the decided values
// alone, so it is the same on every core.
type Header struct {
	// Format never falls from one block to the next.
	Format Format
	// Number counts blocks from 1, without holes.
	Number uint64
	// FirstIndex is the index of the first command, or of the next command if
	// the block is empty.
	FirstIndex uint64
	// Count is the number of commands. It may be 0.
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
	// Restores rises in the block that opens a restored history, to its epoch's number. Up to v0.5.0 it was a count.
	Restores uint64
	// later holds the fields of a later format as they came, so that a signature holds through this node.
	later string
}

// NextIndex returns the FirstIndex of the following block. For the zero Header,
// which stands before block 1, that is 1.
func (h Header) NextIndex() uint64 { return max(h.FirstIndex, 1) + h.Count }

// Append appends the encoding of h:
//
//	0 | 0 | 5 | a run of fields: format, number, first index, count, grain, time, branch, clock of leases,
//	last slot, last client, restores, and whatever a later format adds
func (h Header) Append(b []byte) []byte {
	if h.Format == 0 {
		return h.appendUnframed(b)
	}
	return codec.AppendFields(append(b, 0, 0, framedHeader), func(b []byte) []byte {
		for _, v := range [...]uint64{uint64(h.Format), h.Number, h.FirstIndex, h.Count, uint64(h.Grain), uint64(h.Time)} {
			b = codec.AppendUint(b, v)
		}
		b = h.Lease.Append(h.Branch.Append(b))
		b = codec.AppendUint(codec.AppendUint(b, h.LastSlot), h.LastClient)
		return append(codec.AppendUint(b, h.Restores), h.later...)
	})
}

// ReadHeader reads what Header.Append wrote.
func ReadHeader(r *codec.Reader) Header {
	var h Header
	if r.Skip(0, 0, framedHeader) {
		r.Fields(func() { h = readHeaderFields(r) })
	} else {
		h = readUnframedHeader(r)
	}
	if h.Number == 0 && h != (Header{}) {
		r.Fail() // there is no block 0
	}
	return h
}

func readHeaderFields(r *codec.Reader) Header {
	h := Header{
		Format: Format(r.Int(math.MaxUint8)), Number: r.Uint(), FirstIndex: r.Uint(), Count: r.Uint(),
		Grain: ReadGrain(r), Time: Time(r.Uint()), Branch: ReadBranch(r), Lease: ReadLeaseClock(r),
		LastSlot: r.Uint(), LastClient: ClientID(r.Uint()), Restores: r.Uint(), later: string(r.Rest()),
	}
	if h.Format < Format5 || len(h.later) > maxLaterBytes {
		r.Fail()
	}
	return h
}

// Block is a run of committed commands.
type Block struct {
	Header
	// Body holds Count commands, and entries that only cores read. Nobody writes to it once the block exists.
	Body []byte
	// Runs are stretches of Body that this core happens to have compressed. They only save work, and differ between cores.
	Runs compress.Runs
}
