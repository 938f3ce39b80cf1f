package paxos

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// transferBytes is the most that one FetchBlocks may ask for.
	transferBytes = 32 << 20
	// So many stripes are under way at most. Blocks that come ahead of their turn
	// have room for two more.
	stripeBytes, maxStripes = transferBytes / 2, 4
	// maxStripeBlocks bounds the search for blocks that are missing.
	maxStripeBlocks = 1024
	// basePieceBytes is the size of the pieces of a checkpoint.
	basePieceBytes = 1 << 20
	// transferPatience is the least silence after which a transfer is given up. It
	// doubles each time that one comes after all: asking again only lengthened its queue.
	transferPatience, mostDoublings = stream.Promise / 4, 4
	// farLag is the share of the promise by which a core may lag before it gives up
	// on the batches that it is sent.
	farLag = stream.Promise / 2
	// triesPerHolder is how often in a row a core may fail to deliver old blocks
	// before a checkpoint will do instead.
	triesPerHolder = 3
)

// FarSlots is the lag from which blocks are a quicker way to catch up than
// slots: they take one round trip, not one for the values and several for the
// batches.
const FarSlots = 128

// transfer fetches finished blocks, for a core that was away or lags behind all
// that its peers keep in memory. It asks several cores at once, each for a
// stripe, so that no one line, disk or round trip sets the pace.
type transfer struct {
	// want is for the block wanted, the next one.
	want   want
	wanted uint64
	// stuckAt is a block that did not come, and is to be made from its slots.
	stuckAt uint64
	// inReach has the cores that are reachable, or were at reachedAt, if that was lately.
	inReach   Set
	reachedAt [record.MaxCores]time.Duration
	// stripes has what each core was asked for. The open ones are yet to answer,
	// and the failed ones left their last answer unfinished.
	stripes      [record.MaxCores]stripe
	open, failed Set
	busyAt       time.Duration // when one was last open
	// The last stripe to be answered was asked for at doneAskedAt, and took so long.
	doneAskedAt, took time.Duration
	doublings         int // of transferPatience
	// meanBytes follows the cost of the latest blocks.
	meanBytes int

	early      map[uint64]stream.Block
	earlyBytes int
	base       record.Rebase // as far as it has come
}

// stripe is what is left of one request. The answer's final block may come before
// last, or from a core of the first release, after it. What an answer leaves out is
// asked for anew.
type stripe struct {
	// It began at from, and the blocks before first have come, from wherever.
	from, first, last uint64
	askedAt, heardAt  time.Duration
	givenUp           bool
}

// Transferring reports whether the core is far behind, and fetching blocks.
func (n *Node) Transferring() bool { return n.transfer.want.holders != 0 }

// surveyReach lets a transfer outlast the gaps in which a full link delivers statuses.
// Starting over would ask again for all that is in its queue.
func (n *Node) surveyReach() {
	t, reachable := &n.transfer, n.reachable()
	for c := range reachable.All() {
		t.reachedAt[c] = n.now
	}
	t.inReach = reachable | t.inReach.Where(func(c record.Core) bool { return n.Transferring() && n.now-t.reachedAt[c] < transferPatience })
}

// blockHolders returns the cores to ask for blocks, or none if slots will do.
func (n *Node) blockHolders() Set {
	t, next, last, reachable := &n.transfer, n.me.Applied+1, n.seq.Last().Number, n.transfer.inReach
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
	// It does as a core does that it may be following: its batches would compete with those blocks.
	followed := reachable.Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return p.Dropped > n.me.Applied ||
			p.Opinion.Takes == NoCopy && (p.Applied > n.me.Applied || c < n.view.Self && p.Applied+FarSlots > n.me.Applied)
	})
	goesOn := n.Transferring() && (t.open != 0 || n.hasFarToGo() || followed != 0)
	begins := n.behindBy(FarSlots) && (n.missedProposal(next+FarSlots) || n.view.Lag > farLag || followed != 0)
	if !goesOn && !begins {
		return 0
	}
	return reachable.Where(func(c record.Core) bool {
		p := &n.view.Peers[c]
		return p.LastBlock > last && p.Disk.Base <= last
	})
}

func (n *Node) behindBy(slots uint64) bool {
	return n.transfer.inReach.Where(func(c record.Core) bool { return n.view.Peers[c].Applied > n.me.Applied+slots }) != 0
}

// missedProposal reports whether a slot's proposal is not even on its way. A core that
// hears the proposals is most likely being sent their batches.
func (n *Node) missedProposal(at uint64) bool {
	owner, won := n.view.Leader()
	l := &n.gossip.links[owner]
	unbroken := won && n.now-l.ours < returnGrace && n.now-l.resumedAt > stream.Promise
	return n.log.slots[at] == nil && !unbroken
}

// hasFarToGo reports whether a transfer is worth going on with. It runs to the end of a
// stream that stands still.
func (n *Node) hasFarToGo() bool {
	return n.behindBy(FarSlots/2) && n.view.Lag > farLag/2 || !n.view.Deciding()
}

// pullBlocks reports whether blocks are the way forward, and asks for them.
func (n *Node) pullBlocks() bool {
	t, next := &n.transfer, n.seq.Last().Number+1
	if t.wanted != next || !n.Transferring() {
		t.want, t.wanted = want{holders: t.want.holders, askedAt: n.now, blocks: true}, next
	}
	n.surveyReach()
	n.closeStripes()
	holders := n.blockHolders()
	if holders == 0 {
		t.want, t.open, t.failed, t.doublings = want{}, 0, 0, 0
		return false
	}
	// Those that have not trimmed the next block come first, but their copies of
	// it may all be damaged.
	whole := holders.Where(func(c record.Core) bool { return n.view.Peers[c].Disk.Base < next })
	if t.want.tries < triesPerHolder*whole.Len() {
		holders = whole
	}
	// The policy may be waiting for just the core that failed.
	if holders&^t.failed == 0 || t.open == 0 && n.now-t.busyAt > transferPatience {
		t.failed = 0
	}
	holders &^= t.failed
	// A core answers one request at a time. If all are busy, the next block goes
	// in place of a later stripe.
	t.want.holders = cmp.Or(holders&^t.open, holders)
	helpers := n.helpers(whole & holders)
	switch gap := t.firstGap(next, max(n.plan.FetchBlocks/min(max(helpers.Len(), 1), maxStripes), 1)); {
	case gap.first == next:
		n.askStripe(&t.want, gap)
	case gap.first <= gap.last && t.want.tries <= 1 && t.open.Len() < maxStripes && (n.hasFarToGo() || n.behindBy(2*FarSlots)):
		helpers = (helpers &^ t.open).Where(func(c record.Core) bool { return n.view.Peers[c].LastBlock > gap.last })
		n.askStripe(&want{holders: helpers, askedAt: t.want.askedAt, blocks: true}, gap)
	}
	return true
}

// helpers returns the holders to ask for later stripes. Everything else waits for the leader,
// but while the stream moves, a lone source would idle for a round trip after each stripe.
func (n *Node) helpers(holders Set) Set {
	fit := holders.Where(func(c record.Core) bool { return n.view.Peers[c].Opinion.Fit })
	if others := fit.Where(func(c record.Core) bool { return !n.view.Peers[c].Leading }); others.Len() > 1 || !n.view.Deciding() {
		return others
	}
	return fit
}

// closeStripes ends the requests that are answered, have gone silent, or are far
// slower than a later one was.
func (n *Node) closeStripes() {
	t := &n.transfer
	for c := range t.open.All() {
		s := &t.stripes[c]
		t.busyAt = n.now
		for s.first = max(s.first, t.wanted); t.holds(s.first); {
			s.first++
		}
		if s.first > s.last {
			t.open, t.failed = t.open&^Only(c), t.failed&^Only(c)
			t.doneAskedAt, t.took = s.askedAt, n.now-s.askedAt
			continue
		}
		patience := transferPatience
		if n.reachable().Has(c) {
			patience <<= t.doublings
		}
		if n.due(s.heardAt, patience) || s.askedAt < t.doneAskedAt && n.due(s.askedAt, patience/4+2*t.took) {
			t.open, t.failed, s.givenUp = t.open&^Only(c), t.failed|Only(c), true
		}
	}
}

func (t *transfer) holds(number uint64) bool {
	_, held := t.early[number]
	return held
}

// firstGap returns the first run of blocks that is neither held nor asked for, up
// to a stripe. It is empty if that lies too far ahead to keep.
func (t *transfer) firstGap(next uint64, most int) stripe {
	blocks := uint64(min(stripeBytes/t.meanBytes+1, maxStripeBlocks, most))
	gap := stripe{first: next}
	for skipped := true; skipped; {
		if skipped = t.holds(gap.first); skipped {
			gap.first++
		}
		for c := range t.open.All() {
			if s := t.stripes[c]; s.first <= gap.first && gap.first <= s.last {
				gap.first, skipped = s.last+1, true
			}
		}
	}
	if gap.first >= next+maxStripes*blocks {
		return gap
	}
	gap.last = gap.first + blocks - 1
	for c := range t.open.All() {
		if s := t.stripes[c]; s.first > gap.first {
			gap.last = min(gap.last, s.first-1)
		}
	}
	for at := gap.first + 1; at <= gap.last; at++ {
		if t.holds(at) {
			gap.last = at - 1
		}
	}
	return gap
}

func (n *Node) askStripe(w *want, s stripe) {
	t := &n.transfer
	from, ok := n.ask(w)
	if !ok {
		return
	}
	if n.plan.Guides.Has(from) {
		s = t.firstGap(t.wanted, maxStripeBlocks)
	}
	// The bytes bound the queue where blocks are far larger than of late.
	bytes := int(s.last-s.first+1) * t.meanBytes * 3 / 2
	s.from, s.askedAt, s.heardAt = s.first, n.now, n.now
	t.stripes[from], t.open = s, t.open|Only(from)
	n.send(Only(from), fetchRange(s.first, s.last, bytes))
}

// sawBatch notes a batch from a core, behind which its blocks may be queued.
func (t *transfer) sawBatch(now time.Duration, from record.Core) {
	s := &t.stripes[from]
	s.heardAt = max(s.heardAt, min(now, s.askedAt+stream.Promise))
}

func (t *transfer) noteSize(bodyBytes int) {
	const memory = 16
	t.meanBytes += (bodyBytes + recordCostBytes - t.meanBytes) / memory
}

func blockCost(b stream.Block) int { return len(b.Body) + recordCostBytes }

func (n *Node) receiveBlock(from record.Core, m Block) {
	t, s := &n.transfer, &n.transfer.stripes[from]
	if t.open.Has(from) {
		n.observe(Sample{Kind: Stripe, Peer: from, Time: n.now - s.askedAt, Bytes: len(m.Body)})
	} else if s.givenUp {
		s.givenUp, t.doublings = false, min(t.doublings+1, mostDoublings)
	}
	t.noteSize(len(m.Body))
	if s.heardAt = n.now; m.Last && m.Number >= s.from {
		s.last = m.Number
	}
	if m.Number > n.seq.Last().Number && m.Epoch == n.me.Epoch.Number {
		t.keep(m.Block)
	}
}

// keep holds a block until its turn.
func (t *transfer) keep(block stream.Block) {
	if t.holds(block.Number) {
		return
	}
	if t.early == nil {
		t.early = map[uint64]stream.Block{}
	}
	t.early[block.Number] = block
	t.earlyBytes += blockCost(block)
	for t.earlyBytes > (maxStripes+2)*stripeBytes && len(t.early) > 1 {
		latest := slices.Max(slices.Collect(maps.Keys(t.early)))
		t.earlyBytes -= blockCost(t.early[latest])
		delete(t.early, latest)
	}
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
		n.gossip.due = true // a near core may be waiting to fetch it from here
	}
	maps.DeleteFunc(t.early, func(number uint64, block stream.Block) bool {
		done := number <= n.seq.Last().Number
		if done {
			t.earlyBytes -= blockCost(block)
		}
		return done
	})
}

func (n *Node) receiveBase(from record.Core, m Base) {
	t := &n.transfer
	t.stripes[from].heardAt = n.now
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
	Epoch() stream.Epoch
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
		// The log may grow meanwhile, on a core that is catching up too.
		for left, last := max(m.Bytes, 1), from > log.Last().Number; !last; from++ {
			block, err := log.ReadBlock(from)
			if err != nil {
				yield(nil, err)
				return
			}
			left -= blockCost(block)
			last = left <= 0 || from >= log.Last().Number || m.endsAt(from)
			if !yield(Block{Block: block, Last: last, Epoch: log.Epoch().Number}, nil) {
				return
			}
		}
	}
}
