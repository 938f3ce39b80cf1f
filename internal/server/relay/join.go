package relay

import (
	"sync"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// Subscribers share the work of joining while they are no further apart than so many blocks and bytes.
const (
	sharedJoins     = 512
	sharedJoinBytes = 2 * stream.MaxBodyBytes
)

// joined is a block as subscribers read it: whole, and decompressed. The first to want it does that work.
type joined struct {
	// memory holds the block's body.
	memory *lease
	bytes  int
	block  func() (*stream.Signed, error)
}

// joins are the latest joined blocks. Each goes by its first piece, which tells it from
// a block of the same number in another history.
type joins struct {
	mu      sync.Mutex // guards all below
	byFirst map[*held]joined
	order   []*held
	bytes   int
}

// join makes its caller a user of a block's memory. The caller must then call block.
func (r *Relay) join(pieces gossip.Block, alone bool) joined {
	first := pieces[0].Data.(*held)
	if len(pieces) == 1 && !first.Compressed() {
		first.retain()
		return joined{memory: first.lease, block: func() (*stream.Signed, error) { return &first.Signed, nil }}
	}
	if alone {
		return r.newJoined(pieces)
	}
	all := &r.joins
	all.mu.Lock()
	defer all.mu.Unlock()
	shared, found := all.byFirst[first]
	if !found {
		shared = r.newJoined(pieces)
		all.trim(sharedJoins-1, sharedJoinBytes-shared.bytes)
		all.byFirst[first], all.order, all.bytes = shared, append(all.order, first), all.bytes+shared.bytes
	}
	shared.memory.retain()
	return shared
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
	return joined{memory: memory, bytes: len(buffer), block: sync.OnceValues(func() (*stream.Signed, error) {
		whole, err := stream.Join(buffer, pieces...)
		for _, l := range leases {
			l.release()
		}
		return whole, err
	})}
}

// trim frees the oldest until the rest fit. The caller holds the mutex.
func (all *joins) trim(blocks, bytes int) {
	for len(all.order) > blocks || all.bytes > bytes {
		oldest := all.byFirst[all.order[0]]
		delete(all.byFirst, all.order[0])
		all.order[0], all.order, all.bytes = nil, all.order[1:], all.bytes-oldest.bytes
		oldest.memory.release()
	}
}

func (all *joins) drop() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.trim(0, 0)
}
