package gossip

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// readAhead is how many of a lane's blocks are loaded before a child needs them,
	// and allReadAhead how many for all children together.
	readAhead    = 4
	allReadAhead = MaxHeldBytes / 2 / stream.MaxPieceBytes
	// reloadEvery is how often a child may have a piece loaded again that was evicted before
	// its turn came. The log would otherwise be read in circles when memory is short.
	reloadEvery = pulseEvery
	// maxLoads bounds the blocks that are being read, and maxFinds the indexes
	// that are being looked up.
	maxLoads = 64
	maxFinds = 64
	// A neighbor may have maxFinds indexes looked up at once, and one more for each findEvery. It asks again for the rest.
	findEvery = 2 * pulseEvery / maxFinds
)

// source is what only a core has.
type source struct {
	archive Archive
	live    bool
	// loading holds the blocks that are being read, with never, or that could not
	// be, with when they may be tried again.
	loading map[uint64]time.Duration
	// loads counts the first kind.
	loads int
	finds []find
}

// find is a Find that waits for the log.
type find struct {
	asker *Peer
	index uint64
}

// Publish spreads a source's next block. Numbers rise, and may jump.
func (m *Machine) Publish(now time.Duration, block Block) {
	m.begin(now)
	m.learnHead(block[0].Number)
	m.notePiece(&block[0])
	for _, piece := range block {
		if m.source.live { // a backlog that it makes up says nothing of the stream's rate
			m.intake.add(m.Now, float64(piece.Size))
		}
		if h := m.keep(piece, m.wall); h != nil {
			m.flood(h, nil)
		} else {
			m.out.Release(piece)
		}
	}
	m.makeRoom(never)
	m.settle()
}

// SetArchive says what a source can load.
func (m *Machine) SetArchive(archive Archive) {
	m.source.archive = archive
	m.learnHead(archive.Last)
	for lane := range Lanes {
		m.wakeFeeds(lane)
	}
}

// SetLive says whether a source is in touch with a majority, and current.
func (m *Machine) SetLive(now time.Duration, live bool) {
	m.begin(now)
	if m.source.live != live {
		if m.source.live = live; live {
			m.intake = steadyAt(m.Now, m.StreamRate)
		}
		m.routeChanged()
	}
	m.settle()
}

// load reads what a feed needs next from the log.
func (m *Machine) load(f *feed) {
	if f.found {
		if m.Now < f.child.reloadAt {
			return
		}
		f.found, f.child.reloadAt = false, m.Now+reloadEvery
	}
	last := f.until - 1
	if f.cursor.block() < FirstRunNumber {
		last = min(last, m.source.archive.Last)
	}
	// Only a large block has pieces in other lanes than its first's. The next block
	// that starts in this lane says whether one lies before it.
	next := firstIn(f.lane, f.cursor)
	if b := m.cache.blocks[next]; next > last || b != nil && b.pieces[0] != nil {
		for number := f.cursor.block(); number <= min(next, last); number++ {
			m.loadBlock(number)
		}
	}
	ahead := uint64(min(readAhead, allReadAhead/len(m.uplink.feeds)))
	for number := next; number <= min(last, next+ahead*Lanes); number += Lanes {
		m.loadBlock(number)
	}
}

func (m *Machine) loadBlock(number uint64) {
	s := &m.source
	if _, busy := s.loading[number]; !busy && s.loads < maxLoads && number >= s.archive.First && !m.cache.whole(number) {
		s.loading[number], s.loads = never, s.loads+1
		m.out.Load(number)
	}
}

// Loaded answers a Load. The block is empty if it could not be read: then the
// children that wait for it are sent away, to try another source.
func (m *Machine) Loaded(now time.Duration, number uint64, block Block) {
	m.begin(now)
	delete(m.source.loading, number)
	m.source.loads--
	age := maxSpan
	if number <= m.head {
		age = m.timeFor(m.head - number)
	}
	for _, piece := range block {
		if m.keep(piece, m.wall-age) == nil {
			m.out.Release(piece)
		}
	}
	if len(block) == 0 {
		m.source.loading[number] = m.Now + 2*pulseEvery
		m.dismiss(func(f *feed) bool {
			return f.cursor.block() <= number && number <= firstIn(f.lane, f.cursor) && m.cache.next(f.lane, f.cursor) == nil
		})
	}
	for lane := range Lanes {
		m.wakeFeeds(lane)
	}
	m.makeRoom(never)
	m.settle()
}

func (m *Machine) onFind(p *Peer, message *Find) {
	if p.findsPaidAt >= m.Now+maxFinds*findEvery {
		return
	}
	p.findsPaidAt = max(p.findsPaidAt, m.Now) + findEvery
	s := &m.source
	if !m.Source {
		if number := m.cache.find(message.Index); number > 0 {
			m.out.Send(p.conn, &Found{Index: message.Index, Number: number})
		}
	} else if f := (find{p, message.Index}); len(s.finds) < maxFinds && !slices.Contains(s.finds, f) {
		s.finds = append(s.finds, f)
		m.out.Locate(message.Index)
	}
}

// Located answers a Locate, with 0 if no block holds the index.
func (m *Machine) Located(now time.Duration, index, number uint64) {
	m.begin(now)
	m.source.finds = slices.DeleteFunc(m.source.finds, func(f find) bool {
		if f.index == index && number > 0 && m.conns[f.asker.conn] == f.asker {
			m.out.Send(f.asker.conn, &Found{Index: index, Number: number})
		}
		return f.index == index
	})
	m.settle()
}
