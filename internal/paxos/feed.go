package paxos

import (
	"time"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// basePieceBytes is the size of the pieces of a checkpoint. Each is a sign of progress, so it must not take a thin line long.
const basePieceBytes = 32 << 10

// History is the part of the log that a Feed reads.
type History interface {
	Epoch() stream.Epoch
	Base() record.Rebase
	Last() stream.Header
	ReadBlock(number uint64) (stream.Block, error)
}

// Feed is the parent's end of one core's cursor. It is apart from the Node because
// it reads the log. The zero Feed has nothing to send.
type Feed struct {
	request FetchBlocks
	// unacked has the cost of each block that was sent, from request.From on.
	unacked      []int
	unackedBytes int
	// base is a checkpoint that is being sent, and baseAt its next byte.
	base   *record.Rebase
	baseAt int
}

// Move takes a request. They may come in any order, and more than once.
func (f *Feed) Move(m FetchBlocks) {
	if m.Cursor != f.request.Cursor || f.request.From == 0 {
		*f = Feed{request: m}
	}
	if m.From < f.request.From {
		m.From, m.EarlyBytes = f.request.From, 0
	}
	acked := min(m.From-f.request.From, uint64(len(f.unacked)))
	for _, bytes := range f.unacked[:acked] {
		f.unackedBytes -= bytes
	}
	f.unacked, f.request = f.unacked[acked:], m
}

// Open reports whether the window has room. Unless it is closed it holds two blocks of any
// size, so that the link does not idle while one is acknowledged.
func (f *Feed) Open() bool {
	return f.request.WindowBytes > 0 && (f.flightBytes() < f.request.WindowBytes || len(f.unacked) < 2)
}

func (f *Feed) flightBytes() int { return max(f.unackedBytes-f.request.EarlyBytes, 0) }

// Leap has a checkpoint take the place of the next block, which no core has and is its Oldest, and of those up to it.
func (f *Feed) Leap(to record.Rebase) { f.base, f.baseAt = &to, 0 }

// Next returns the next message, or nil if the window is full or the log ends.
func (f *Feed) Next(log History, now time.Duration) (Message, error) {
	next := f.request.From + uint64(len(f.unacked))
	if !f.Open() || next > log.Last().Number {
		return nil, nil
	}
	if f.base == nil {
		if base := log.Base(); next <= base.Gone() {
			f.base, f.baseAt = &base, 0
		}
	}
	if f.base != nil {
		return f.nextPiece(now), nil
	}
	block, err := log.ReadBlock(next)
	if err != nil {
		return nil, err
	}
	f.unacked, f.unackedBytes = append(f.unacked, blockCost(block)), f.unackedBytes+blockCost(block)
	return Block{Block: block, Epoch: log.Epoch().Number, SentAt: now, FlightBytes: max(f.flightBytes(), blockCost(block))}, nil
}

// nextPiece goes on with a checkpoint, which takes the place of all blocks up to it.
func (f *Feed) nextPiece(now time.Duration) Base {
	table := f.base.Table
	m := Base{Header: f.base.Header, Oldest: f.base.Oldest, Offset: f.baseAt, Total: len(table), SentAt: now, Piece: table[f.baseAt:min(f.baseAt+basePieceBytes, len(table))]}
	if f.baseAt += basePieceBytes; f.baseAt >= len(table) {
		f.Move(FetchBlocks{Cursor: f.request.Cursor, From: m.Header.Number + 1, WindowBytes: f.request.WindowBytes})
		f.base = nil
	}
	return m
}

// MustLeap reports whether a core's log ends before a block that no log has, and nothing else can bring
// that block back: neither slots in a core's memory, nor the votes of a majority that has yet to cut it.
func (v *View) MustLeap(c record.Core, lost uint64) bool {
	theirs := &v.Peers[c]
	awaited, _ := v.Awaited()
	recalling := (awaited | Only(v.Self)).Where(func(p record.Core) bool {
		return v.Peers[p].Dropped <= theirs.Applied && theirs.Applied < v.Peers[p].Applied
	})
	behind := awaited.Where(func(p record.Core) bool { return v.Peers[p].Sure && v.Peers[p].LastBlock < lost })
	return theirs.LastBlock+1 == lost && recalling == 0 && !v.majorityIn(behind)
}

// LeadsTo reports whether a branch shows that it goes on from a core's last block.
func (v *View) LeadsTo(c record.Core, branch stream.Branch) bool {
	last := v.Peers[c].last()
	return !branch.Replaces(last) && (branch.Number <= last.Branch.Number || !branch.Forgets(last))
}
