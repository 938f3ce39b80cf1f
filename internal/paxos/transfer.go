package paxos

import (
	"iter"
	"maps"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// transferBytes is the most that one FetchBlocks asks for. Blocks that come
	// ahead of their turn may take up twice that.
	transferBytes  = 32 << 20
	basePieceBytes = 1 << 20
	// transferPatience is the least silence after which a transfer is given up.
	transferPatience = stream.Promise / 4
	// triesPerHolder is how often in a row a core may fail to deliver old blocks
	// before a checkpoint will do instead.
	triesPerHolder = 3
)

// FarSlots is the lag from which blocks are a quicker way to catch up than
// slots: they take one round trip, not one for the values and several for the
// batches.
const FarSlots = 128

// transfer fetches finished blocks, for a core that was away or lags behind all
// that its peers keep in memory.
type transfer struct {
	want want
	// While a request is open, until is its last block, or 0 if that is not known.
	open  bool
	until uint64
	// stuckAt is a block that did not come, and is to be made from its slots.
	stuckAt uint64

	early      map[uint64]stream.Block
	earlyBytes int
	base       record.Rebase // as far as it has come
}

// Transferring reports whether the core is far behind, and fetching blocks.
func (n *Node) Transferring() bool { return n.transfer.want.holders != 0 }

// blockHolders returns the cores to ask for blocks, or none if slots will do.
func (n *Node) blockHolders() Set {
	t, next, last, reachable := &n.transfer, n.me.Applied+1, n.seq.Last().Number, n.reachable()
	inMemory := (n.knowers(next) & reachable).Where(func(c record.Core) bool { return n.view.Peers[c].Applied >= next })
	if inMemory == 0 {
		return reachable.Where(func(c record.Core) bool { return n.view.Peers[c].Dropped >= next })
	}
	if t.want.tries >= triesPerHolder {
		t.stuckAt = last + 1
	}
	if t.stuckAt == last+1 {
		return 0
	}
	// A core that heard the proposals is most likely being sent their batches.
	away, underWay := n.log.slots[next+FarSlots] == nil, t.open && t.want.holders != 0
	return reachable.Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return (underWay || away && p.Applied >= next+FarSlots) && p.LastBlock > last && p.Disk.Base <= last
	})
}

// pullBlocks reports whether blocks are the way forward, and asks for them.
func (n *Node) pullBlocks() bool {
	t, last := &n.transfer, n.seq.Last().Number
	if t.open && t.until > 0 && last >= t.until {
		t.open, t.want = false, want{}
	}
	holders := n.blockHolders()
	if holders == 0 {
		t.want = want{}
		return false
	}
	// Those that have not trimmed the next block come first, but their copies of
	// it may all be damaged.
	whole := holders.Where(func(c record.Core) bool { return n.view.Peers[c].Disk.Base <= last })
	if t.want.tries < triesPerHolder*whole.Len() {
		holders = whole
	}
	t.want.holders = holders
	if t.open && !n.due(t.want.askedAt, transferPatience) {
		return true
	}
	if from, ok := n.ask(&t.want); ok {
		t.open, t.until = true, 0
		n.send(Only(from), FetchBlocks{From: last + 1, Bytes: transferBytes})
	}
	return true
}

func blockCost(b stream.Block) int { return len(b.Body) + recordCostBytes }

func (n *Node) receiveBlock(m Block) {
	t := &n.transfer
	t.want.askedAt = n.now
	if m.Last {
		t.until = m.Number
	}
	next := n.seq.Last().Number + 1
	if _, held := t.early[m.Number]; held || m.Number < next || m.Number > next && t.earlyBytes >= 2*transferBytes {
		return
	}
	if t.early == nil {
		t.early = map[uint64]stream.Block{}
	}
	t.early[m.Number] = m.Block
	t.earlyBytes += blockCost(m.Block)
}

func (n *Node) installBlocks() {
	t := &n.transfer
	for !n.backlogged() {
		block, held := t.early[n.seq.Last().Number+1]
		if !held {
			break
		}
		if n.out.Outcomes, n.out.Err = n.seq.Install(block, n.out.Outcomes); n.out.Err != nil {
			return
		}
		n.out.Blocks = append(n.out.Blocks, sequencer.Cut{Header: block.Header, Parts: [][]byte{block.Body}})
		n.storeBlock(record.Block{Header: block.Header, Body: block.Body})
		n.skipTo(block.LastSlot)
	}
	maps.DeleteFunc(t.early, func(number uint64, block stream.Block) bool {
		done := number <= n.seq.Last().Number
		if done {
			t.earlyBytes -= blockCost(block)
		}
		return done
	})
}

func (n *Node) receiveBase(m Base) {
	t := &n.transfer
	t.want.askedAt = n.now
	if m.Offset == 0 {
		t.base = record.Rebase{Header: m.Header}
	}
	if m.Header != t.base.Header || m.Offset != len(t.base.Table) {
		return
	}
	if t.base.Table = append(t.base.Table, m.Piece...); len(t.base.Table) < m.Total {
		return
	}
	base := t.base
	t.base = record.Rebase{}
	// A checkpoint that blocks could have led to is not worth the history before it.
	if base.Header.Number <= n.seq.Last().Number || !n.Transferring() {
		return
	}
	if err := n.seq.Rebase(base.Header, base.Table); err != nil {
		n.out.Err = err
		return
	}
	n.store(base, len(base.Table))
	n.cover(base.Header.LastSlot)
	n.skipTo(base.Header.LastSlot)
}

// History is the part of the log that answers FetchBlocks.
type History interface {
	Base() record.Rebase
	Last() stream.Header
	ReadBlock(number uint64) (stream.Block, error)
}

// Answer yields the messages that answer a Serve, and ends with the first error.
func Answer(log History, m FetchBlocks) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		from := m.From
		if base := log.Base(); from <= base.Header.Number {
			for at, total := 0, len(base.Table); at == 0 || at < total; at += basePieceBytes {
				piece := base.Table[at:min(at+basePieceBytes, total)]
				if !yield(Base{Header: base.Header, Offset: at, Total: total, Piece: piece}, nil) {
					return
				}
			}
			from = base.Header.Number + 1
		}
		for last, left := log.Last().Number, max(m.Bytes, 1); from <= last && left > 0; from++ {
			block, err := log.ReadBlock(from)
			if err != nil {
				yield(nil, err)
				return
			}
			left -= blockCost(block)
			if !yield(Block{Block: block, Last: from == last || left <= 0}, nil) {
				return
			}
		}
	}
}
