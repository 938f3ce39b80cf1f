package archive

// A run is blocks of one branch that follow each other. Its content is:
//
//	epoch's number | the header before them, or the zero one if the log lacks that | for each: header, body as bytes
//
// A core attests the SHA-256 of the same, with each body's BLAKE3 hash in its place.

import (
	"crypto/sha256"
	"errors"
	"hash"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A run with commands ends with the first block after a multiple of runSpan, one without after a multiple
	// of idleRunSpan, and any at runBytes. All that follows from the log, so writers soon make the same runs
	// wherever they began.
	runSpan     = 2 * stream.DeliveryDeadline
	idleRunSpan = 15 * runSpan
	runBytes    = 32 << 20
)

// run is one that was decoded and checked. Its bodies alias its content.
type run struct {
	previous stream.Header
	blocks   []stream.Block
	signer   identity.Peer
}

func (r run) last() stream.Header { return r.blocks[len(r.blocks)-1].Header }

func (r run) name() runName {
	return runName{pointOf(r.last()), r.blocks[0].Number, r.blocks[0].FirstIndex}
}

// header returns that of one of its blocks, or of the one before, if it is known.
func (r run) header(number uint64) stream.Header {
	if number < r.blocks[0].Number {
		return r.previous
	}
	return r.blocks[number-r.blocks[0].Number].Header
}

// differ reports whether two headers are for one block, and not the same.
func differ(a, b stream.Header) bool { return a.Number == b.Number && a != b }

func (m Manifest) decodeRun(s Signed) (r run, err error) {
	in := codec.NewReader(s.Content)
	epoch := in.Uint()
	r.previous = stream.ReadHeader(in)
	digest, _ := beginRun(epoch, r.previous)
	for last := r.previous; in.Len() > 0 && in.Err() == nil; last = r.last() {
		block := stream.Block{Header: stream.ReadHeader(in), Body: in.Bytes()}
		if last.Number != 0 && (block.Number != last.Number+1 || block.FirstIndex != last.NextIndex()) {
			in.Fail()
		}
		digest.add(block)
		r.blocks = append(r.blocks, block)
	}
	if in.Close() != nil || len(r.blocks) == 0 || r.blocks[0].Branch != r.last().Branch {
		return r, errors.New("its blocks are malformed")
	}
	if epoch != m.Bootstrap.Epoch.Number {
		return r, errMisnamed
	}
	r.signer, err = m.signerOf(digest.statement(), s.Attestation)
	return r, err
}

// openRun is a run that is being made or checked.
type openRun struct {
	hash         hash.Hash
	last         stream.Header
	count, bytes int
	hasCommands  bool
	// full says that the run must end with the last block.
	full bool
}

// beginRun also returns the start of the content.
func beginRun(epoch uint64, previous stream.Header) (*openRun, []byte) {
	r, content := &openRun{hash: sha256.New(), last: previous}, previous.Append(codec.AppendUint(nil, epoch))
	r.hash.Write(content)
	return r, content
}

// add returns the content that goes before the block's body.
func (r *openRun) add(block stream.Block) []byte {
	head, body := codec.AppendUint(block.Append(nil), len(block.Body)), stream.HashBody(block.Body)
	r.hash.Write(head)
	r.hash.Write(body[:])
	r.count++
	r.bytes += len(head) + len(block.Body)
	r.hasCommands = r.hasCommands || block.Count > 0
	span := stream.Time(0).Add(idleRunSpan)
	if r.hasCommands {
		span = stream.Time(0).Add(runSpan)
	}
	r.full = r.bytes >= runBytes || block.Time/span != r.last.Time/span
	r.last = block.Header
	return head
}

func (r *openRun) statement() []byte { return r.hash.Sum([]byte(runKind)) }
