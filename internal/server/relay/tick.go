package relay

// A node takes only a tick whose stamp is higher than all before, and the cores'
// clocks need not agree. So whoever holds a tick that is well ahead of a core's
// own sends it to that core, which then stamps as if its clock were as fast.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const tickInterval = stream.DeliveryDeadline / 2

// isNews spares the check of a tick that could change nothing.
func (r *Relay) isNews(t stream.Tick) bool {
	r.lock()
	defer r.unlock()
	return t.Epoch != r.epoch || t.Branch != r.branch || t.Stamp > r.tick.Stamp
}

// receiveTick takes a neighbor's checked tick. The caller holds the mutex, as for all below.
func (r *Relay) receiveTick(now time.Duration, t stream.Tick) {
	if s := r.source; s != nil {
		s.clockLead = max(s.clockLead, time.Until(time.Unix(0, int64(t.Stamp))))
		s.remindedOf = max(s.remindedOf, t.Stamp)
	} else if t.Stamp > r.tick.Stamp && r.tick.Format <= stream.Latest {
		r.offer.hear(now, t)
		if r.hearLoss(t.Lost); t.Lost != (stream.Indexes{}) {
			r.lossTick = t
		}
		r.hearTrim(t)
		r.hearFormat(t.Format)
		r.takeTick(now, t)
		r.vetInherited()
	}
}

func (r *Relay) takeTick(now time.Duration, t stream.Tick) {
	r.tick = t
	r.hear(now)
	r.trust.noteStamp(now, t.Stamp)
	r.remindAskers(now)
	r.reach(now, t.Last, t.NextIndex, t.Branch)
	r.machine.ReceiveTick(now, gossip.Tick{Stamp: t.Stamp, Number: t.Last, NextIndex: t.NextIndex, Data: t})
}

// remind sends the newest tick to a core whose own, stamped so, is too old.
func (r *Relay) remind(l *link, stamp uint64) {
	if l.Peer().Role == identity.Core && stamp > 0 && stamp+uint64(tickInterval) < r.tick.Stamp && l.remindedOf < r.tick.Stamp {
		l.remindedOf = r.tick.Stamp
		r.sendTick(l, r.tick)
	}
}

// tick signs and spreads the core's word that the stream is alive.
func (s *source) tick(now time.Duration) {
	r := s.relay
	stamp := max(uint64(time.Now().Add(s.clockLead).UnixNano()), r.tick.Stamp+1)
	if r.offerLags() {
		// The other cores' ticks have the catalog, so their next must outrank this one, whatever the clocks say.
		// Yet a receiver may hear no other core. So it passes their last, and goes on at half their pace.
		stamp = max(r.tick.Stamp+uint64(now-r.rivals.tickedAt)/2, s.remindedOf) + 1
	}
	r.takeTick(now, stream.SignTick(r.credentials().StreamSigner(), stream.Tick{
		Epoch: r.epoch, Last: r.head, NextIndex: max(r.nextIndex, 1), Stamp: stamp, Branch: r.branch,
		Catalog: r.offer.Catalog, CatalogPending: r.offer.outdated || r.offerLags(), Lost: r.lost(), Trim: r.trim,
		Format: s.history.Last().Format,
	}))
}
