package paxos

import (
	"container/list"
	"time"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxLooseBytes holds all that seven cores can have open, and all that a
	// promise can name.
	maxLooseBytes = 128 << 20
	// looseLifetime ends the stay of a batch that nothing awaits. If its core
	// comes back and still wants it ordered, it is fetched again.
	looseLifetime = 5 * stream.DeliveryDeadline
)

// pool holds batches. One that a slot or its own core needs is pinned; the
// others are loose, and the oldest of those make room.
type pool struct {
	batches    map[record.BatchID]*pooled
	loose      list.List // of *pooled, oldest first
	looseBytes int
	// meanBytes follows the size of the latest batches.
	meanBytes int
}

type pooled struct {
	record.Batch
	// tree is what was left of its way when it came.
	tree Tree
	// reseats says that it is a metadata change to change the list of cores.
	reseats bool
	pins    int
	// accepts counts those in force that name the batch. The log holds it while
	// there are any.
	accepts int
	// While it is loose: its place in the list, and since when.
	place   *list.Element
	looseAt time.Duration
}

func (b *pooled) cost() int { return len(b.Entries) + len(b.Compressed) + recordCostBytes }

func (p *pool) holds(id record.BatchID) bool { return p.batches[id] != nil }

func (p *pool) holdsAll(v record.Value) bool {
	for _, id := range v.Batches {
		if !p.holds(id) {
			return false
		}
	}
	return true
}

func (p *pool) add(now time.Duration, batch record.Batch) {
	if !p.holds(batch.ID) {
		b := &pooled{Batch: batch, reseats: metadata.Reseats(batch.Entries)}
		const memory = 64
		p.batches[batch.ID], p.meanBytes = b, p.meanBytes+(b.cost()-p.meanBytes)/memory
		p.loosen(now, b)
	}
}

func (p *pool) loosen(now time.Duration, b *pooled) {
	b.place, b.looseAt = p.loose.PushBack(b), now
	p.looseBytes += b.cost()
}

func (p *pool) tighten(b *pooled) {
	p.loose.Remove(b.place)
	b.place = nil
	p.looseBytes -= b.cost()
}

func (p *pool) pin(id record.BatchID) *pooled {
	b := p.batches[id]
	if b.pins++; b.pins == 1 {
		p.tighten(b)
	}
	return b
}

func (p *pool) unpin(now time.Duration, id record.BatchID) *pooled {
	b := p.batches[id]
	assert.That(b.pins > 0, "a batch is unpinned once for each pin")
	if b.pins--; b.pins == 0 {
		p.loosen(now, b)
	}
	return b
}

// discard drops those of the batches that are loose.
func (n *Node) discard(batches []*pooled) {
	for _, b := range batches {
		if b.place == nil {
			continue
		}
		n.pool.tighten(b)
		assert.That(b.pins == 0 && b.accepts == 0, "no accept names a batch that is dropped")
		delete(n.pool.batches, b.ID)
		if c, ok := n.originOf(b.ID); ok && b.ID.Seq > n.settled(c) {
			n.me.Have[c] = min(n.me.Have[c], b.ID.Seq-1)
		}
	}
}

// renewAwaited keeps the batches that wait for others: a value needs all of its own at once, and a promise all of its
// values'. A core's batches are ordered in turn, and come by several connections. On a thin link the first to come
// would else be gone before the last.
func (n *Node) renewAwaited() {
	renew := func(a record.Accept) {
		for _, id := range a.Value.Batches {
			if b := n.pool.batches[id]; b != nil && b.place != nil && a.Slot > n.me.Applied {
				n.pool.tighten(b)
				n.pool.loosen(n.now, b)
			}
		}
	}
	var inLine []*pooled
	for e := n.pool.loose.Front(); e != nil; e = e.Next() {
		b, _ := e.Value.(*pooled)
		if c, ok := n.originOf(b.ID); ok && b.ID.Seq > n.settled(c) && n.view.Now-n.view.Peers[c].HeardAt < looseLifetime {
			inLine = append(inLine, b)
		}
	}
	for _, b := range inLine {
		n.pool.tighten(b)
		n.pool.loosen(n.now, b)
	}
	for _, s := range n.log.between(n.me.Applied+1, n.log.top) {
		renew(s.proposal)
	}
	for _, held := range n.promises {
		if held != nil {
			for _, a := range held.Promise.Accepts {
				renew(a)
			}
		}
	}
}

func (n *Node) expireLoose() {
	if oldest := n.pool.loose.Front(); oldest != nil && n.now-oldest.Value.(*pooled).looseAt >= looseLifetime {
		n.renewAwaited()
	}
	var expired []*pooled
	left := n.pool.looseBytes
	for e := n.pool.loose.Front(); e != nil; e = e.Next() {
		b, _ := e.Value.(*pooled)
		if left <= maxLooseBytes && n.now-b.looseAt < looseLifetime {
			break
		}
		expired, left = append(expired, b), left-b.cost()
	}
	n.discard(expired)
}
