package subscriptions

// All subscribers that take a whole block in one encoding get the same bytes. So the first makes them, and the others copy them.

import (
	"sync"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// Subscribers share responses while they are no further apart than so many bytes and blocks.
	sharedBytes  = 4 << 20
	sharedBlocks = 1024
)

// shared has the responses for the latest blocks that were read. It is safe for concurrent use.
type shared struct {
	// making keeps two readers from making the same at once. It goes by the block's number.
	making [16]sync.Mutex

	mu sync.RWMutex // guards all below
	// ring has the responses of each block in one piece. written counts all bytes that it has passed over.
	ring    []byte
	written uint64
	blocks  []sharedBlock // by number
}

// blockID tells a block from all others, also of other histories.
type blockID struct {
	epoch     stream.Epoch
	header    stream.Header
	signature stream.Signature
}

func idOf(block *stream.Signed) blockID { return blockID{block.Epoch, block.Header, block.Signature} }

// sharedBlock lies in the ring from one value of written to another.
type sharedBlock struct {
	id       blockID
	from, to uint64
}

// find returns nil if it lacks the block's responses. The caller holds the mutex.
func (s *shared) find(block *stream.Signed) []byte {
	if s.ring == nil {
		return nil
	}
	b := &s.blocks[block.Number%sharedBlocks]
	if b.to == 0 || s.written-b.from > sharedBytes || b.id != idOf(block) {
		return nil
	}
	return s.ring[b.from%sharedBytes:][:b.to-b.from]
}

func (s *shared) has(block *stream.Signed) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.find(block) != nil
}

// copyTo reports whether it had the block's responses.
func (s *shared) copyTo(o *outlet, block *stream.Signed) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	responses := s.find(block)
	o.add(responses)
	return responses != nil
}

// add keeps a copy of a block's responses, if they fit.
func (s *shared) add(block *stream.Signed, responses []byte) {
	size := uint64(len(responses))
	if size > sharedBytes {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ring == nil {
		s.ring, s.blocks = make([]byte, sharedBytes), make([]sharedBlock, sharedBlocks)
	}
	if left := sharedBytes - s.written%sharedBytes; left < size {
		s.written += left
	}
	copy(s.ring[s.written%sharedBytes:], responses)
	s.blocks[block.Number%sharedBlocks] = sharedBlock{idOf(block), s.written, s.written + size}
	s.written += size
}
