package transport

// HTTP writes through TLS, which makes a system call for each record, and two for a frame of HTTP/2 that has 16 KiB.
// So the records of a large response are gathered, and go to the socket together. No record waits for long, whatever
// the writer does: it may be waiting for the peer to open its window, and the peer for those very records.
//
// The reasons are in journal/decisions: 7500.

import (
	"sync"
	"time"
)

const (
	// GatherBytes is how much a writer should hand over at a time. It is half of HTTP/2's first window, so that the peer
	// has enough to open that again.
	GatherBytes = 32 << 10
	// Records go once they carry one such write. For a fast peer they carry manyWrites.
	manyWrites = 4
	// A gathering that lasts gatherFor may be too large for the peer's window. There is none of its size for waryFor.
	gatherFor = 5 * time.Millisecond
	waryFor   = time.Second
	// framingBytes is room for the headers of frames and records.
	framingBytes = 1 << 10
)

var fewRecords, manyRecords = recordPool(1), recordPool(manyWrites)

func recordPool(writes int) *sync.Pool {
	return &sync.Pool{New: func() any { return new(make([]byte, 0, writes*GatherBytes+framingBytes)) }}
}

// gatherer takes all records of a wire.
type gatherer struct {
	wire *wire

	// turn guards the fields below. It is held while the socket blocks, which a mutex may not be in virtual time.
	turn    chan struct{}
	records *[]byte // from pool, and nil between gatherings
	pool    *sync.Pool
	timer   *time.Timer
	// These are when the timer last ended a gathering, and one of few records.
	waitedAt, fewWaitedAt time.Time
}

// Gather precedes a large write to a response of HTTP. What the session carries then waits for what follows, until
// EndGathering at the latest. Both are safe for concurrent use. The writer's backlog may be nil.
func (s *Session) Gather(b *Backlog) {
	if s.wire.gatherer.Load() == nil {
		s.wire.gatherer.CompareAndSwap(nil, &gatherer{wire: s.wire, turn: make(chan struct{}, 1)})
	}
	g := s.wire.gatherer.Load()
	g.lock()
	defer g.unlock()
	if g.records != nil && g.room() >= GatherBytes {
		return
	}
	_ = g.end(nil) // all later writes fail too
	switch {
	case b.isFast() && time.Since(g.waitedAt) > waryFor:
		g.pool = manyRecords
	case time.Since(g.fewWaitedAt) > waryFor:
		g.pool = fewRecords
	default:
		return
	}
	g.records = g.pool.Get().(*[]byte)
	if g.timer == nil {
		g.timer = time.AfterFunc(gatherFor, g.expire)
	} else {
		g.timer.Reset(gatherFor)
	}
}

// EndGathering writes what waits.
func (s *Session) EndGathering() {
	if g := s.wire.gatherer.Load(); g != nil {
		g.lock()
		defer g.unlock()
		_ = g.end(nil) // all later writes fail too
	}
}

func (g *gatherer) lock()   { g.turn <- struct{}{} }
func (g *gatherer) unlock() { <-g.turn }

func (g *gatherer) expire() {
	g.lock()
	defer g.unlock()
	if g.waitedAt = time.Now(); g.pool == fewRecords {
		g.fewWaitedAt = g.waitedAt
	}
	_ = g.end(nil) // all later writes fail too
}

func (g *gatherer) room() int { return cap(*g.records) - len(*g.records) }

// end writes the records, and then one more. It closes the connection if that fails, since TLS takes them for sent.
func (g *gatherer) end(last []byte) (err error) {
	if g.records == nil {
		return nil
	}
	g.timer.Stop()
	if err = g.wire.writeAny(*g.records, last); err != nil {
		_ = g.wire.Close() // the write's error says more
	}
	*g.records = (*g.records)[:0]
	g.pool.Put(g.records)
	g.records = nil
	return err
}

func (g *gatherer) Write(record []byte) (int, error) {
	g.lock()
	defer g.unlock()
	switch {
	case g.records == nil:
		return g.wire.write(nil, record)
	case len(record) > g.room():
		return len(record), g.end(record)
	default:
		*g.records = append(*g.records, record...)
		return len(record), nil
	}
}
