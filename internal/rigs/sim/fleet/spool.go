package fleet

import (
	"sort"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/server/relay/spool"
)

// spoolReadTime is how long a receiver takes to read from its spool.
const spoolReadTime = 2 * time.Millisecond

// spooled is the spool of a receiver's life. It implements gossip.Spool.
type spooled struct {
	node   *node
	pieces []spooledPiece
	bytes  int
}

type spooledPiece struct {
	*gossip.Piece
	at time.Duration
}

func (n *node) newSpool() gossip.Spool {
	if n.Kind != scenario.Receiver || n.fleet.options.Diskless {
		return nil
	}
	return &spooled{node: n}
}

func (s *spooled) Append(p gossip.Piece) {
	f := s.node.fleet
	if len(s.pieces) > 0 && !p.Span().Holds(s.pieces[len(s.pieces)-1].Span().Next) {
		s.pieces, s.bytes = nil, 0
	}
	s.pieces, s.bytes = append(s.pieces, spooledPiece{&f.blocks[p.Number-1].pieces[p.Part], f.Now()}), s.bytes+p.Size
	for len(s.pieces) > 1 && (s.bytes > spool.DefaultBytes || f.Now()-s.pieces[0].at > spool.MaxAge || s.pieces[0].Number <= f.trimmed) {
		s.pieces, s.bytes = s.pieces[1:], s.bytes-s.pieces[0].Size
	}
	s.node.life.SetSpooled(gossip.Span{From: s.pieces[0].Span().From, Next: p.Span().Next})
}

func (s *spooled) Read(ticket uint64, from gossip.Position) {
	var read []gossip.Piece
	i := sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].Span().Next > from })
	for bytes := 0; i < len(s.pieces) && bytes < gossip.SpoolReadBytes; i++ {
		read, bytes = append(read, *s.pieces[i].Piece), bytes+s.pieces[i].Size
	}
	s.node.later(spoolReadTime, func(l *life) { l.Unspooled(s.node.clock(), ticket, l.hold(read)) })
}
