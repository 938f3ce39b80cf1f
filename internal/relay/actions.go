package relay

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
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

func (a actions) SendBlock(id gossip.Conn, envelope gossip.Envelope, b gossip.Block) {
	if l := a.links[id]; l != nil && a.introduceBlock(l, b.Data.(*held).Signed) {
		a.queue(l, envelope, b)
	}
}

func (a actions) Recall(id gossip.Conn, recall func(gossip.Envelope, gossip.Block) bool) {
	if l := a.links[id]; l != nil {
		l.Recall(func(shared transport.Shared) bool {
			o := shared.(*outgoing)
			return recall(o.envelope, o.block)
		})
	}
}

func (a actions) Dial(address string) {
	if a.closed {
		return
	}
	asker := a.machine
	a.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(a.life, 2*stream.Promise)
		conn, err := a.config.Node.Dial(ctx, address, node.Gossip)
		cancel()
		if err == nil {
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
		ctx, cancel := context.WithTimeout(context.Background(), stream.Promise/4)
		defer cancel()
		conn.Finish(ctx)
	})
}

func (a actions) Load(number uint64) {
	asker, epoch := a.machine, a.epoch
	a.tasks.Go(func() {
		block, err := a.source.load(epoch, number)
		a.report(asker, func(now time.Duration) {
			if err != nil {
				asker.LoadFailed(now, number)
			} else {
				asker.Loaded(now, hold(block, nil))
			}
		})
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
		c.wake.Raise()
	}
}

func (a actions) Release(b gossip.Block) { b.Data.(*held).release() }

// report gives a machine the result of slow work, unless it has been replaced
// or closed meanwhile.
func (r *Relay) report(asker *gossip.Machine, tell func(now time.Duration)) {
	now := r.lock()
	defer r.unlock()
	if r.machine == asker && !r.closed {
		tell(now)
	}
}
