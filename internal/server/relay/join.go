package relay

import (
	"sync"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// sharedJoins is how far apart, in blocks, subscribers may be and still share the work of joining.
const sharedJoins = 4

// joined is a block as subscribers read it: whole, and decompressed. The first to want it does that
// work, without the relay's mutex.
type joined struct {
	// first is its first piece, which tells it from a block of the same number in another history.
	first *held
	// memory holds the block's body.
	memory *lease
	block  func() (*stream.Signed, error)
}

// join makes its caller, who holds the mutex, a user of a block's memory. The caller must then call block.
func (r *Relay) join(pieces gossip.Block) joined {
	first := pieces[0].Data.(*held)
	if len(pieces) == 1 && !first.Compressed() {
		first.retain()
		return joined{memory: first.lease, block: func() (*stream.Signed, error) { return &first.Signed, nil }}
	}
	if len(r.cursors) == 1 {
		return r.newJoined(pieces)
	}
	shared := &r.joins[first.Number%sharedJoins]
	if shared.first != first {
		shared.memory.release()
		*shared = r.newJoined(pieces)
	}
	shared.memory.retain()
	return *shared
}

func (r *Relay) newJoined(block gossip.Block) joined {
	pieces, leases, bytes := make([]*stream.Piece, len(block)), make([]*lease, len(block)), 0
	for i, p := range block {
		piece := p.Data.(*held)
		piece.retain()
		pieces[i], leases[i] = piece.Piece, piece.lease
		bytes += piece.PlainBytes()
	}
	buffer, memory := r.allocate(min(bytes, stream.MaxBodyBytes))
	return joined{first: block[0].Data.(*held), memory: memory, block: sync.OnceValues(func() (*stream.Signed, error) {
		whole, err := stream.Join(buffer, pieces...)
		for _, l := range leases {
			l.release()
		}
		return whole, err
	})}
}

// dropJoins frees the shared blocks. The caller holds the mutex.
func (r *Relay) dropJoins() {
	for _, shared := range r.joins {
		shared.memory.release()
	}
	clear(r.joins[:])
}
