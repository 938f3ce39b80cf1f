package relay

// An experiment: blocks are spread before their decision. A notice follows each
// tentative piece down the links that it took, and no reader gets it before that.

import (
	"os"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// EarlyBy is how long before its decision a core must know a block to spread it
// early. It is 0 while the experiment is off.
var EarlyBy, _ = time.ParseDuration(os.Getenv("EXPERIMENT_EARLY_BY"))

// undecided is what a node knows of a block that it had as a tentative one.
type undecided struct {
	pieces []*held
	from   gossip.Conn
	owed   []*link
	cutAt  time.Duration
}

func (r *Relay) undecidedAt(number uint64) *undecided {
	if r.undecided[number] == nil {
		r.undecided[number] = new(undecided)
	}
	return r.undecided[number]
}

// Propose is Publish for a block that is not decided yet.
func (r *Relay) Propose(block stream.Block) {
	s := r.source
	s.mu.Lock()
	s.unsigned.add(&stream.Signed{Block: block, Layout: stream.Layout{Tentative: true}})
	s.sizes[block.Number%uint64(len(s.sizes))] = blockSize{block.Number, len(block.Body)}
	s.mu.Unlock()
	s.wake.Raise()
}

func (s *source) propose(epoch stream.Epoch, block stream.Block) {
	r := s.relay
	now := r.lock()
	spread := false
	if block.Number > r.head && r.undecided[block.Number] == nil {
		r.undecidedAt(block.Number).cutAt, spread = now, s.lead >= EarlyBy
	}
	r.unlock()
	if !spread {
		return
	}
	_, pieces := s.cutAs(true, epoch, block)
	now = r.lock()
	defer r.unlock()
	all := holdAll(pieces)
	for _, p := range all {
		r.holdUndecided(0, p)
	}
	r.machine.Publish(now, all)
}

func (r *Relay) holdUndecided(from gossip.Conn, p gossip.Piece) {
	u := r.undecidedAt(p.Number)
	u.pieces, u.from = append(u.pieces, p.Data.(*held)), from
}

// decide releases or drops the tentative pieces of a block, and passes the notice on.
func (r *Relay) decide(now time.Duration, from gossip.Conn, n *stream.Notice) {
	// A lane that has moved to another parent gets no more notices from the old one.
	for number, u := range r.undecided {
		if number < n.Number && (n.Number-number)%stream.Lanes == 0 && len(u.pieces) > 0 && (u.from != from || r.source != nil) {
			r.void(func(other uint64) bool { return other == number })
		}
		if number+1000 < n.Number {
			delete(r.undecided, number)
		}
	}
	u := r.undecided[n.Number]
	if u == nil {
		return
	}
	if s := r.source; s != nil {
		s.lead += (now - u.cutAt - s.lead) / 16
	}
	wrong := false
	for _, h := range u.pieces {
		if p := n.Decide(h.Piece); p != nil {
			h.Piece = p
		} else {
			wrong = true
		}
	}
	if wrong {
		r.void(func(other uint64) bool { return other >= n.Number })
	}
	delete(r.undecided, n.Number)
	frame := n.Append([]byte{frameNotice})
	for _, l := range u.owed {
		if r.introduce(l, n.Signer) && !l.Send(frame) {
			l.Abort(errBacklog)
		}
	}
	r.signalCursors()
}

// void drops tentative pieces, which the machine then fetches again.
func (r *Relay) void(match func(number uint64) bool) {
	r.machine.Forget(func(p gossip.Piece) bool { return match(p.Number) && p.Data.(*held).Tentative })
	for number, u := range r.undecided {
		if match(number) {
			u.pieces = nil
		}
	}
}

func (r *Relay) owe(l *link, number uint64) {
	if u := r.undecidedAt(number); !slices.Contains(u.owed, l) {
		u.owed = append(u.owed, l)
	}
}

func decided(block gossip.Block) bool {
	return !slices.ContainsFunc(block, func(p gossip.Piece) bool { return p.Data.(*held).Tentative })
}
