package sequencer

import (
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Shorten returns the next block as if it had ended with one of its commands. The Sequencer is then of no more use.
// The block keeps its times, and its trail: so the proofs of its readers up to that command still hold.
func (s *Sequencer) Shorten(block stream.Block, lastIndex uint64) (stream.Block, error) {
	if err := block.CheckEnd(lastIndex); err != nil {
		return stream.Block{}, err
	}
	short := block
	short.Count = lastIndex + 1 - block.FirstIndex
	short.Body = block.Body[:commandsEnd(block, short.Count)]
	if block.Format == 0 { // Its other entries all follow its commands.
		short.Body = slices.Concat(short.Body, block.Body[commandsEnd(block, block.Count):])
		return short, nil
	}
	s.upgrade()
	_, err := s.installEntries(short, nil)
	short.LastClient = s.table.lastID
	return short, err
}

// commandsEnd returns where so many of a block's commands end in its body.
func commandsEnd(block stream.Block, count uint64) int {
	r := codec.NewReader(block.Body)
	for count > 0 && r.Len() > 0 {
		kind := stream.KindCommand
		if block.Format == 0 {
			stream.ReadEntry(r)
		} else {
			kind, _ = stream.ReadKind(r)
		}
		if kind == stream.KindCommand {
			count--
		}
	}
	return len(block.Body) - r.Len()
}
