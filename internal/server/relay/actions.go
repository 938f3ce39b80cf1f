package relay

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// actions does what the machine asks for, under the relay's mutex.
type actions struct{ *Relay }

func (a actions) send(id gossip.Conn, frame []byte) {
	if conn := a.links[id]; conn != nil && !conn.Send(frame) {
		conn.Abort(errBacklog) // its reader then tells the machine
	}
}

func (a actions) Send(id gossip.Conn, m gossip.Message) { a.send(id, messageFrame(m)) }

func (a actions) SendTick(id gossip.Conn, t gossip.Tick) {
	a.sendTick(a.links[id], t.Data.(stream.Tick))
}

func (a actions) SendPiece(id gossip.Conn, envelope gossip.Envelope, p gossip.Piece) {
	piece := p.Data.(*held)
	if l := a.links[id]; l != nil && a.announce(l, piece) {
		a.queue(l, envelope, piece)
	}
}

// announce prepares a link for a piece, counts that, and reports whether it can be sent.
func (a actions) announce(l *link, piece *held) bool {
	ok := a.introduceBlock(l, &piece.Signed)
	if ok && stream.IsChunk(piece.Number) {
		a.snapshotBytes.Add(uint64(len(piece.Body)))
	}
	return ok
}

func (a actions) Dial(address string) {
	if a.closed {
		return
	}
	asker, ctx := a.machine, a.dialContext(address)
	a.tasks.Go(func() {
		conn, err := a.config.Node.Dial(ctx, address, node.Gossip)
		if err == nil {
			a.endOnceLevel(conn)
			a.serve(conn, asker, address)
			return
		}
		a.report(asker, func(now time.Duration) {
			a.dialError = err
			asker.DialFailed(now, address)
		})
	})
}

func (a actions) Close(id gossip.Conn) {
	conn := a.links[id]
	if conn == nil {
		return
	}
	delete(a.links, id)
	a.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), stream.DeliveryDeadline/4)
		defer cancel()
		conn.Finish(ctx)
	})
}

func (a actions) Load(number uint64) {
	asker, epoch := a.machine, a.epoch
	a.tasks.Go(func() {
		_, pieces, _ := a.source.load(epoch, number) // the history reports what it cannot read
		a.report(asker, func(now time.Duration) { asker.Loaded(now, number, holdAll(pieces, nil)) })
	})
}

func (a actions) Locate(index uint64) {
	asker := a.machine
	a.tasks.Go(func() {
		number, err := a.source.history.FindBlock(index)
		if err != nil {
			number = 0
		}
		a.report(asker, func(now time.Duration) { asker.Located(now, index, number) })
	})
}

func (a actions) Wake(reader gossip.Reader) {
	if c := a.cursors[reader]; c != nil {
		c.signalBlock()
	}
}

func (a actions) Release(p gossip.Piece) { p.Data.(*held).release() }

// report gives a machine the result of slow work, unless it has been replaced
// or closed meanwhile.
func (r *Relay) report(asker *gossip.Machine, tell func(now time.Duration)) {
	now := r.lock()
	defer r.unlock()
	if r.machine == asker && !r.closed {
		tell(now)
	}
}
