package store

import (
	"math"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// kind says what an item of a frame is.
type kind uint8

const (
	kindOpening         kind = iota + 1 // An opening; data: the previous segment's index.
	kindCheckpoint                      // A header; data: the client table. Only in formats 1 to 4.
	kindVoter                           // A record.Voter.
	kindBatch                           // A batch id; data: entries.
	kindAccept                          // A record.Accept.
	kindBody                            // Data: entries that the next block refers to.
	kindBlock                           // Data: a blockEntry.
	kindPlace                           // The header of the block that is now the last: see rewind.go.
	kindCompressedBatch                 // A batch id; data: entries, as a row of package compress.
	kindGap                             // A gapItem: see parked.go. Since format 7.
	lastKind            = kindGap
)

func (k kind) isBatch() bool { return k == kindBatch || k == kindCompressedBatch }

// position is the end of a frame. The salt tells one history from another.
type position struct {
	segment, salt uint64
	end           int64
}

func (p position) append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendFixed(codec.AppendFixed(b, p.segment), p.salt), uint64(p.end))
}

func readPosition(r *codec.Reader) position {
	return position{segment: r.Fixed(), salt: r.Fixed(), end: int64(r.Fixed())}
}

// reaches reports whether a log that is good up to p holds all up to o.
func (p position) reaches(o position) bool {
	return p.segment == o.segment && p.salt == o.salt && p.end >= o.end
}

// opening is the first item of a segment. The voter, and the
// batches and accepts in force follow it in the same frame.
type opening struct {
	previous position
	last     stream.Header // The block before the segment's first.
	rebased  bool          // No earlier segment counts.
	oldest   stream.Header // As in the record.Rebase.
	logID    uint64        // That of the log which wrote the segment; 0 if an earlier release did.
}

// append appends the fields of the item. Its data is a count, and the offset and length of each block item's data in the previous segment.
//
//	previous segment's number (8), salt (8) and length (8) | last block's header | rebased (1) |
//	the oldest block's header, or an empty one | log id (8)
func (o opening) append(b []byte) []byte {
	if !o.rebased {
		o.oldest = stream.Header{}
	}
	return codec.AppendFixed(o.oldest.Append(codec.AppendBool(o.last.Append(o.previous.append(b)), o.rebased)), o.logID)
}

func readOpening(r *codec.Reader) opening {
	o := opening{previous: readPosition(r), last: stream.ReadHeader(r), rebased: r.Bool()}
	if r.Len() > 0 {
		o.oldest = stream.ReadHeader(r)
	}
	if r.Len() > 0 {
		o.logID = r.Fixed()
	}
	return o
}

// sparesFollow is a byte that no voter of an older format has after its branch.
const sparesFollow = 2

// appendVoter appends the fields of a kindVoter:
//
//	promised ballot | seven incarnations | whole (1) | highest branch number drawn | sparesFollow | spares
func appendVoter(b []byte, v record.Voter) []byte {
	b = codec.AppendUint(codec.AppendBool(v.Incarnations.Append(v.Promised.Append(b)), v.Whole), v.Branch)
	return v.Spares.Append(append(b, sparesFollow))
}

func readVoter(r *codec.Reader) record.Voter {
	v := record.Voter{Promised: record.ReadBallot(r), Incarnations: record.ReadIncarnations(r), Whole: r.Bool()}
	if r.Len() > 0 { // Format 1 ends here.
		v.Branch = r.Uint()
	}
	if r.Skip(sparesFollow) {
		v.Spares = record.ReadSpares(r)
	}
	r.Rest() // Formats 3 and 4 noted here where a refill came from.
	return v
}

func appendSpans(b []byte, spans []span) []byte {
	b = codec.AppendUint(b, len(spans))
	for _, s := range spans {
		b = codec.AppendUint(codec.AppendUint(b, s.offset), s.length)
	}
	return b
}

// readSpans reads spans, none of which is longer than a block's body may be.
func readSpans(r *codec.Reader) []span {
	spans := make([]span, r.Count())
	for i := range spans {
		spans[i] = span{offset: uint32(r.Int(math.MaxInt32)), length: uint32(r.Int(stream.MaxBodyBytes))}
	}
	return spans
}

// blockEntry says where in its segment a block's body lies. It has checksums of
// its own, so that a block can be read without the frames around it.
type blockEntry struct {
	header  stream.Header
	bodySum uint32
	body    []stretch
}

// encode returns the data of a kindBlock, whose only field is the segment's salt (8):
//
//	header | the body's checksum, as a uvarint | count, and the offset and length of each stretch of the body |
//	if any is compressed: count, and each one's decompressed offset and length, or zeros | checksum
func (e blockEntry) encode() []byte {
	b := e.header.Append(make([]byte, 0, 48+8*len(e.body)))
	return sealed(appendStretches(codec.AppendUint(b, e.bodySum), e.body))
}

func decodeBlockEntry(b []byte) (blockEntry, error) {
	r := unseal(b)
	e := blockEntry{header: stream.ReadHeader(r), bodySum: uint32(r.Uint()), body: readStretches(r)}
	if e.bodyBytes() > stream.MaxBodyBytes {
		r.Fail()
	}
	return e, r.Close()
}

func (e blockEntry) bodyBytes() (n int) {
	for _, s := range e.body {
		n += s.bodyBytes()
	}
	return n
}

// following returns the Number and FirstIndex of the block after h.
func following(h stream.Header) stream.Header {
	return stream.Header{Number: h.Number + 1, FirstIndex: h.NextIndex()}
}
