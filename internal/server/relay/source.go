package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/server/compressor"
	"tidewater.example/tidewater/internal/stream"
)

// History is a core's log of blocks. All methods are safe for concurrent use.
type History interface {
	ReadBlock(number uint64) (stream.Block, error)
	// Parts returns how many pieces a block makes, without reading it.
	Parts(number uint64) (int, error)
	// FindBlock returns the number of the block that holds an index.
	FindBlock(index uint64) (uint64, error)
	// Last is the newest block, and Oldest the first that readers may have.
	Last() stream.Header
	Oldest() stream.Header
	// Epoch is zero while unknown.
	Epoch() stream.Epoch
}

const (
	// maxRecentBytes bounds both the blocks that wait to be signed and those
	// kept for local readers. What falls out is read from the log.
	maxRecentBytes = 16 << 20
	// logReaders bounds the log reads made at once for neighbors, so that
	// agreement keeps most of the disk and the processors.
	logReaders = 4
)

// recent is a run of blocks, bounded by dropping the oldest.
type recent struct {
	blocks []*stream.Signed
	bytes  int
}

func (q *recent) add(block *stream.Signed) {
	q.blocks, q.bytes = append(q.blocks, block), q.bytes+size(block)
	for q.bytes > maxRecentBytes {
		q.bytes -= size(q.blocks[0])
		q.blocks[0], q.blocks = nil, q.blocks[1:]
	}
}

// holding returns the block that holds an index, or nil.
func (q *recent) holding(index uint64) *stream.Signed {
	i := sort.Search(len(q.blocks), func(i int) bool { return q.blocks[i].NextIndex() > index })
	if i < len(q.blocks) && q.blocks[i].FirstIndex <= index {
		return q.blocks[i]
	}
	return nil
}

// source is what only a core's relay does: sign, tick, and read the log.
type source struct {
	relay   *Relay
	history History
	wake    wake.Signal
	reads   chan struct{} // a place for each of logReaders
	fetches fetches

	// withheld, if set, is why the log is not read.
	withheld atomic.Pointer[error]

	// trimmedBefore is what SetTrimmed was last told.
	trimmedBefore atomic.Uint64
	// catalogVersion is what SetCatalogVersion was last told.
	catalogVersion atomic.Uint64

	// lastSigned is the newest live block. Only step uses it.
	lastSigned *stream.Signed

	// mu guards the three fields below. It is all that the core's loop waits for.
	mu       sync.Mutex
	unsigned recent
	live     bool
	// sizes holds those of the latest blocks, which may not be in the log yet.
	sizes [256]blockSize

	// The relay's mutex guards these.
	signed  recent
	wasLive bool
	// clockLead is how far the fastest core's clock is ahead of this one's.
	clockLead time.Duration
	// remindedOf is the highest stamp that a neighbor has sent.
	remindedOf uint64
}

type blockSize struct {
	number uint64
	parts  int
}

func newSource(r *Relay) *source {
	return &source{relay: r, history: r.config.History, wake: wake.New(), reads: make(chan struct{}, logReaders)}
}

// Publish spreads a core's next block. Numbers rise, and may jump. The block
// need not be in the log yet. Publish never blocks.
func (r *Relay) Publish(block stream.Block) {
	s := r.source
	s.mu.Lock()
	s.unsigned.add(&stream.Signed{Block: block})
	s.sizes[block.Number%uint64(len(s.sizes))] = blockSize{block.Number, block.Grain.PartsOf(len(block.Body))}
	s.mu.Unlock()
	s.wake.Raise()
}

// SetLive says whether a core is in touch with a majority. One that is not goes
// quiet, so that its neighbors look elsewhere. SetLive is cheap and never blocks.
func (r *Relay) SetLive(live bool) {
	s := r.source
	s.mu.Lock()
	changed := s.live != live
	s.live = live
	s.mu.Unlock()
	if changed {
		s.wake.Raise()
	}
}

// Withhold has a core's readers and neighbors get an error in place of its history,
// until it is called with nil. It is cheap and never blocks.
func (r *Relay) Withhold(reason error) { r.source.withheld.Store(&reason) }

func (s *source) refusal() error {
	if reason := s.withheld.Load(); reason != nil {
		return *reason
	}
	return nil
}

func (s *source) run() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tick := true; ; {
		s.step(tick)
		select {
		case <-s.wake:
			tick = false
		case <-ticker.C:
			tick = true
		case <-s.relay.life.Done():
			return
		}
	}
}

// step publishes what waits, and ticks if asked to or if the core has just come
// back. Only step changes a core's epoch.
func (s *source) step(tick bool) {
	r, epoch := s.relay, s.history.Epoch()
	if epoch.Number == 0 {
		return
	}
	s.mu.Lock()
	waiting, waitingBytes, live := s.unsigned.blocks, s.unsigned.bytes, s.live
	s.unsigned = recent{}
	s.mu.Unlock()
	trimmedBefore := s.trimmedBefore.Load() // first, so that oldest allows for it
	last, oldest := s.history.Last(), s.history.Oldest()

	now := r.lock()
	if epoch != r.epoch {
		r.enterEpoch(now, epoch)
		s.signed, s.wasLive = recent{}, false
	}
	archive := gossip.Archive{First: max(oldest.Number, 1), Last: last.Number, FirstIndex: max(oldest.FirstIndex, 1)}
	if len(waiting) > 0 && waiting[0].Number <= last.Number {
		// The log is ahead. Told so now, the machine would load what waits, and have it compressed and signed twice.
		archive.Last = waiting[0].Number - 1
		s.wake.Raise()
	}
	if s.refusal() != nil {
		archive.FirstIndex = 0 // so that no neighbor's reader waits for this log
	}
	archive.Elsewhere = s.keptBefore(archive.FirstIndex)
	r.machine.SetArchive(archive)
	was := r.trim
	r.trim.Before, r.trim.Oldest = trimmedBefore, cmp.Or(s.keptBefore(oldest.FirstIndex), oldest.FirstIndex)
	tick = tick || goneBefore(r.trim) != goneBefore(was)
	changed := live != s.wasLive
	if changed {
		s.wasLive, tick = live, true
		r.machine.SetLive(now, live)
	}
	var blockCompressor *compressor.Compressor
	if r.machine.KnowsReceivers() {
		blockCompressor = r.config.BlockCompressor
	}
	r.unlock()

	for _, unsigned := range waiting {
		waitingBytes -= size(unsigned)
		blockCompressor.SetBacklog(waitingBytes + s.unsignedBytes())
		if !s.follows(unsigned.Number) {
			continue // it is read from the log, once that has the blocks before it
		}
		block, pieces := s.cut(epoch, unsigned.Block, s.lastSigned, blockCompressor)
		s.lastSigned = block
		r.config.Trace(trace.Event{Kind: trace.Signed, Block: block.Number})
		now = r.lock()
		s.signed.add(block)
		r.reach(now, block.Number, block.NextIndex(), block.Branch)
		r.noteIdle(block)
		r.machine.Publish(now, holdAll(pieces, nil))
		r.unlock()
	}

	now = r.lock()
	defer r.unlock()
	r.reach(now, last.Number, last.NextIndex(), last.Branch)
	r.signalCursors()
	if tick && live {
		s.tick(now)
	}
	if changed { // Those that came meanwhile may know no epoch, and would wait for their next status.
		for _, l := range r.links {
			r.tellEpoch(l)
		}
	}
}

func (s *source) unsignedBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unsigned.bytes
}

var errEpochMoved = errors.New("the log is in another epoch now")

// load reads a block from the log, and compresses and signs it for a neighbor.
func (s *source) load(epoch stream.Epoch, number uint64) (*stream.Signed, []*stream.Piece, error) {
	s.reads <- struct{}{}
	defer func() { <-s.reads }()
	return s.loadInPlace(epoch, number, s.relay.config.HistoryCompressor)
}

// loadInPlace is load for a caller that has a place in reads.
func (s *source) loadInPlace(epoch stream.Epoch, n uint64, p *compressor.Compressor) (*stream.Signed, []*stream.Piece, error) {
	if err := s.refusal(); err != nil {
		return nil, nil, err
	}
	block, err := s.history.ReadBlock(n)
	if err != nil {
		return nil, nil, err
	}
	if epoch.Number == 0 || s.history.Epoch() != epoch {
		return nil, nil, errEpochMoved
	}
	whole, pieces := s.cut(epoch, block, nil, p)
	return whole, pieces, nil
}

// cut signs a block and cuts it into pieces. Its layout depends on the sizes of
// the few blocks before it. previous may be nil.
func (s *source) cut(
	epoch stream.Epoch, block stream.Block, previous *stream.Signed, p *compressor.Compressor,
) (*stream.Signed, []*stream.Piece) {
	layout := stream.NewLayout(block.Grain.PartsOf(len(block.Body)), func(n int) int {
		number := block.Number - uint64(n)
		if block.Number >= gossip.FirstRunNumber {
			return 1
		}
		if parts, ok := s.publishedParts(number); ok {
			return parts
		}
		if parts, err := s.history.Parts(number); err == nil && number < block.Number {
			return parts
		}
		return stream.MaxParts
	})
	signer := s.relay.credentials().StreamSigner().After(previous)
	if block.Count > 0 { // noteIdle takes an empty block's piece for the block
		if row := p.Compress(block.Body, block.Runs, block.Cuts()...); row != nil {
			return stream.CutCompressed(signer, epoch, block, layout, row)
		}
	}
	return stream.Cut(signer, epoch, block, layout)
}

func (s *source) publishedParts(number uint64) (parts int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.sizes[number%uint64(len(s.sizes))]
	return known.parts, known.number == number && number > 0
}

// follows reports whether the sizes of the blocks right before one can be had.
func (s *source) follows(number uint64) bool {
	for before := max(number, stream.Lanes) - stream.Lanes + 1; before < number; before++ {
		if _, ok := s.publishedParts(before); !ok && before > s.history.Last().Number {
			return false
		}
	}
	return true
}

// read returns the block at a position for a local reader, or nil if a signal
// will follow or ctx has ended.
func (s *source) read(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if err := s.refusal(); err != nil {
		return nil, err
	}
	r := s.relay
	r.lock()
	epoch, block := r.epoch, s.signed.holding(at.Index)
	ok, err := r.admits(at)
	r.unlock()
	if !ok {
		return nil, err
	}
	if err := s.trimmed(at.Index); err != nil {
		return nil, err
	}
	if block != nil || at.Index >= s.history.Last().NextIndex() {
		return block, nil
	}
	block, err = s.fetch(ctx, epoch, at.Index, func() (block *stream.Signed, err error) {
		number, err := s.history.FindBlock(at.Index)
		if err == nil {
			block, _, err = s.loadInPlace(epoch, number, nil)
		}
		return block, err
	})
	if err != nil {
		return nil, cmp.Or(s.trimmed(at.Index), fmt.Errorf("read index %d from the log: %w", at.Index, err))
	}
	if block != nil {
		r.config.Pacer.Wait(ctx.Done(), len(block.Body))
		r.lock()
		delete(r.stalls, at.Index)
		r.unlock()
	}
	return block, nil
}

func (s *source) trimmed(index uint64) error {
	oldest := s.history.Oldest().FirstIndex
	if index >= oldest {
		return nil
	}
	kept := s.keptBefore(oldest)
	if 0 < kept && kept <= index {
		return subscribe.KeptElsewhereError{TrimmedError: &subscribe.TrimmedError{Index: index, Oldest: oldest}}
	}
	return &subscribe.TrimmedError{Index: index, Oldest: cmp.Or(kept, oldest)}
}
