package paxos

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// maxWindowBytes bounds a cursor's window.
const maxWindowBytes = 32 << 20

// maxEarlyBytes is the room for blocks ahead of their turn. It holds all that a Feed may
// send, since a block that is dropped comes again only after a timeout.
const maxEarlyBytes = 2 * (maxWindowBytes + stream.MaxBodyBytes + recordCostBytes)

// transfer takes finished blocks from a parent, for a core that is too far behind
// for slots, or has a hole. It keeps a cursor open on the parent's log, whatever the lag.
type transfer struct {
	// request was last sent to parent, at requestAt.
	request   FetchBlocks
	parent    Set
	requestAt time.Duration

	// early has the blocks that wait for their turn, and partial those that wait for pieces. Together they cost earlyBytes.
	early      map[uint64]stream.Block
	partial    map[uint64]*joiner
	earlyBytes int
	// base is a checkpoint as far as it has come, and baseFrom its sender once it is whole.
	base       record.Rebase
	baseBranch stream.Branch
	baseFrom   Set
}

// Transferring reports whether the core is far behind, and fetching blocks.
func (n *Node) Transferring() bool { return n.me.Opinion.Parent != 0 }

// moveCursor puts the cursor on the next block that the core lacks, which acknowledges those
// that have come. A request may be lost, so it is repeated.
func (n *Node) moveCursor() {
	t := &n.transfer
	parent, request := n.me.Opinion.Parent, FetchBlocks{Cursor: t.request.Cursor, From: n.seq.Last().Number + 1}
	if f := &n.filling; f.source != 0 {
		parent, request.From, request.Until = f.source, f.next, f.until
	}
	if parent != t.parent || (parent != 0 && request.Until != t.request.Until) {
		n.request(t.parent, request)
		t.parent, t.earlyBytes, n.gossip.due = parent, 0, true
		clear(t.early)
		clear(t.partial)
		request.Cursor = cmp.Or(request.Cursor, uint64(n.me.Run)) + 1
	}
	if parent == 0 {
		return
	}
	request.EarlyBytes, request.WindowBytes = min(t.earlyBytes, maxWindowBytes), min(fillWindowBytes, maxWindowBytes)
	if request.Until == 0 {
		_, holed := n.view.Peers[parent.First()].Holes.At(request.From)
		request.WindowBytes, request.Leap = min(max(n.plan.WindowBytes, 1), maxWindowBytes), holed && n.mustLeap()
		request.BytesPerSecond, request.Pieces = n.plan.FeedRate, true
	}
	if request != t.request || n.due(t.requestAt, n.planEvery()) {
		t.request, t.requestAt = request, n.now
		n.request(t.parent, request)
	}
}

// wants reports whether the cursor has yet to pass a block.
func (n *Node) wants(number uint64) bool {
	return number > n.seq.Last().Number || (n.filling.next <= number && number < n.filling.until)
}

func blockCost(b stream.Block) int { return len(b.Body) + recordCostBytes }

func (n *Node) receiveBlock(from record.Core, m Block) {
	n.observe(Sample{Kind: Transit, Peer: from, Time: n.view.Now - m.SentAt, Bytes: len(m.Body), FlightBytes: m.FlightBytes})
	if n.takes(m.Header, m.Epoch) {
		n.transfer.keep(m.Block)
	}
}

func (n *Node) receivePiece(from record.Core, m BlockPiece) {
	if !m.fits() {
		return
	}
	header := m.Whole.Header
	n.observe(Sample{
		Kind: Transit, Peer: from, Time: n.view.Now - m.SentAt, Bytes: m.cost(), FlightBytes: m.FlightBytes,
		Later: m.Offset > 0, InTurn: header.Number == n.seq.Last().Number+1,
	})
	if n.transfer.parent.Has(from) && n.takes(header, m.Whole.Epoch) {
		n.transfer.join(m)
	}
}

// takes reports whether a block is wanted, and of this core's history.
func (n *Node) takes(h stream.Header, epoch uint64) bool {
	foreign := h.Number <= n.seq.Last().Number && h.Contradicts(n.seq.Last())
	return n.wants(h.Number) && epoch == n.me.Epoch.Number && !n.undone(h) && !foreign
}

// join holds a piece until its block is whole.
func (t *transfer) join(m BlockPiece) {
	number := m.Whole.Header.Number
	if _, held := t.early[number]; held {
		return
	}
	j := t.dropPartial(number)
	if j == nil || j.whole != m.Whole {
		j = &joiner{whole: m.Whole, pieces: map[int][]byte{}}
	}
	if !j.add(m) {
		t.partial[number], t.earlyBytes = j, t.earlyBytes+j.cost
		t.makeRoom()
		return
	}
	if block, ok := j.block(); ok {
		t.keep(block)
	}
}

// dropPartial returns what had come of a block, or nil.
func (t *transfer) dropPartial(number uint64) *joiner {
	j := t.partial[number]
	if j != nil {
		t.earlyBytes -= j.cost
		delete(t.partial, number)
	}
	return j
}

// keep holds a block until its turn.
func (t *transfer) keep(block stream.Block) {
	if _, held := t.early[block.Number]; held {
		return
	}
	t.dropPartial(block.Number)
	t.early[block.Number] = block
	t.earlyBytes += blockCost(block)
	t.makeRoom()
}

// makeRoom drops the latest blocks while too much is held.
func (t *transfer) makeRoom() {
	for t.earlyBytes > maxEarlyBytes {
		latest := slices.Max(t.held())
		t.take(latest)
		t.dropPartial(latest)
	}
}

// held returns the numbers of the blocks of which anything is held.
func (t *transfer) held() []uint64 {
	return slices.AppendSeq(slices.Collect(maps.Keys(t.early)), maps.Keys(t.partial))
}

// take returns a block whose turn it is, if that has come.
func (t *transfer) take(number uint64) (stream.Block, bool) {
	block, held := t.early[number]
	if held {
		t.earlyBytes -= blockCost(block)
		delete(t.early, number)
	}
	return block, held
}

func (n *Node) installBlocks() {
	t := &n.transfer
	for n.mayCatchUp() {
		block, held := t.take(n.seq.Last().Number + 1)
		if !held || n.undone(block.Header) { // by the blocks that have come since
			break
		}
		if block.Branch.Replaces(n.seq.Last()) {
			n.out.Err = errReplacedBy(block.Branch)
			return
		}
		if n.out.Outcomes, n.out.Err = n.seq.Install(block, n.out.Outcomes); n.out.Err != nil {
			return
		}
		cut := sequencer.Cut{Header: block.Header, Parts: [][]byte{block.Body}, Runs: block.Runs}
		n.out.Blocks = append(n.out.Blocks, cut)
		n.storeBlock(record.Block{Header: block.Header, Body: block.Body, Runs: block.Runs})
		n.skipTo(block.LastSlot)
		n.gossip.due = true // a near core may be waiting to fetch it from here
	}
	for _, number := range t.held() {
		if !n.wants(number) {
			t.take(number)
			t.dropPartial(number)
		}
	}
}

func (n *Node) receiveBase(from record.Core, m Base) {
	t := &n.transfer
	n.observe(Sample{Kind: Transit, Peer: from, Time: n.view.Now - m.SentAt, Bytes: len(m.Piece)})
	if m.Offset == 0 {
		t.base, t.baseBranch, t.baseFrom = record.Rebase{Header: m.Header, Oldest: m.Oldest}, m.Branch, 0
	}
	if m.Header != t.base.Header || m.Offset != len(t.base.Table) {
		return
	}
	if t.base.Table = append(t.base.Table, m.Piece...); len(t.base.Table) >= m.Total {
		t.baseFrom = Only(from)
	}
}

// installBase takes a whole checkpoint, once its sender's status tells of the trim that led to it.
// One that leaves out no block after this log's last needs no trim, and the log stays.
func (n *Node) installBase() {
	t := &n.transfer
	base, from, last := t.base, t.baseFrom.First(), n.seq.Last()
	leaps := base.Gone() <= last.Number
	if t.baseFrom == 0 || !leaps && n.Transferring() && n.view.Peers[from].Disk.Base < base.Gone() {
		return
	}
	t.base, t.baseFrom = record.Rebase{}, 0
	// A checkpoint that blocks could have led to is not worth the history before it.
	if base.Header.Number <= last.Number || !n.Transferring() || n.undone(base.Header) {
		return
	}
	// The checkpoint's own branch may be too far on to tell whether it has replaced this log.
	doubtful := t.baseBranch.Number > last.Branch.Number && t.baseBranch.Forgets(last)
	if leaps && (base.Header.Branch.Replaces(last) || t.baseBranch.Replaces(last) || doubtful) {
		return
	}
	if leaps && (n.learnFrom(base.Header) || !n.confirmLeap()) {
		t.request.Cursor++ // The parent has gone on after the checkpoint.
		return
	}
	if err := n.seq.Rebase(base.Header, base.Table); err != nil {
		n.out.Err = err
		return
	}
	base.Keep = last.NextIndex() > n.view.DeletedBefore()
	n.store(base, len(base.Table))
	n.disk.checkpoints = nil
	n.filling.rebases++
	n.afterSync(func() { n.filling.rebases-- })
	n.cover(base.Header.LastSlot)
	n.skipTo(base.Header.LastSlot)
	n.followList()
}
