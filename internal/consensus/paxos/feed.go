package paxos

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// pieceBytes is the size of the pieces of a checkpoint or a block. Each is a sign of progress, so it must not take a thin line long.
const pieceBytes = 32 << 10

const (
	// maxBlockGap is the longest that a Feed waits between two blocks, whatever it is asked.
	maxBlockGap = stream.DeliveryDeadline / 16
	// paceSlack is how much unused time it saves up, since timers are late.
	paceSlack = 2 * time.Millisecond
	// lateSlack is the same while nothing but its pace holds it back, and so the time was lost waiting for a processor.
	lateSlack = 20 * time.Millisecond
)

// History is the part of the log that a Feed reads.
type History interface {
	Epoch() stream.Epoch
	First() stream.Header
	Holes() record.Holes
	CheckpointFrom(block uint64) (record.Rebase, error)
	Last() stream.Header
	ReadBlock(number uint64) (stream.Block, error)
}

// Feed is the parent's end of one core's cursor. It is apart from the Node because
// it reads the log. The zero Feed has nothing to send.
type Feed struct {
	request FetchBlocks
	// unacked has the cost of what was sent of each block, from request.From on.
	unacked      []int
	unackedBytes int
	// base is a checkpoint that is being sent, with the bytes that are left as its Piece.
	base *Base
	// cutter has the rest of the last of those blocks, or is nil. pieceCost is that of a piece of it, or 0 if it went whole.
	cutter    *cutter
	pieceCost int
	// readyAt is when the next block may leave.
	readyAt time.Duration
	// paced says that it last waited for that, and not for its window or the log.
	paced bool
}

// Move takes a request. They may come in any order, and more than once.
func (f *Feed) Move(m FetchBlocks) {
	if m.Cursor != f.request.Cursor || f.request.From == 0 {
		*f = Feed{request: m}
	}
	if m.From < f.request.From {
		m.From, m.EarlyBytes, m.Leap = f.request.From, 0, false
	}
	acked := min(m.From-f.request.From, uint64(len(f.unacked)))
	for _, bytes := range f.unacked[:acked] {
		f.unackedBytes -= bytes
	}
	f.unacked, f.request = f.unacked[acked:], m
	if len(f.unacked) == 0 {
		f.cutter = nil
	}
}

// Open reports whether the window has room. Unless it is closed it holds two messages of any
// size, so that the link does not idle while one is acknowledged.
func (f *Feed) Open() bool {
	lessThanTwo := len(f.unacked) < 2
	if f.pieceCost > 0 {
		lessThanTwo = f.flightBytes() < 2*f.pieceCost
	}
	return f.request.WindowBytes > 0 && (f.flightBytes() < f.request.WindowBytes || lessThanTwo)
}

func (f *Feed) flightBytes() int { return max(f.unackedBytes-f.request.EarlyBytes, 0) }

// ReadyAt returns the time before which Next sends nothing.
func (f *Feed) ReadyAt() time.Duration { return f.readyAt }

func (f *Feed) pace(now time.Duration, bytes int) {
	if rate := f.request.BytesPerSecond; rate > 0 {
		gap := time.Duration(uint64(bytes) * uint64(time.Second) / rate)
		slack := paceSlack
		if f.paced {
			slack = lateSlack
		}
		f.readyAt = max(f.readyAt, now-slack) + min(gap, maxBlockGap)
	}
}

// Next returns the next message, or nil if it is not yet due, the window is full or the log ends.
func (f *Feed) Next(log History, now time.Duration) (Message, error) {
	next := f.request.From + uint64(len(f.unacked))
	more := f.cutter != nil || next <= log.Last().Number && (f.request.Until == 0 || next < f.request.Until)
	wanted := f.Open() && more
	if !wanted || now < f.readyAt {
		f.paced = wanted
		return nil, nil
	}
	if f.cutter != nil {
		return f.nextBlockPiece(now), nil
	}
	if f.base == nil && f.request.Until == 0 {
		if err := f.skip(log, next); err != nil {
			return nil, err
		}
	}
	if f.base != nil {
		return f.nextBasePiece(now), nil
	}
	block, err := log.ReadBlock(next)
	if err != nil {
		return nil, err
	}
	f.unacked = append(f.unacked, 0)
	m := Block{Block: block, Compressed: block.Runs.Row(block.Body), Epoch: log.Epoch().Number, SentAt: now}
	if f.cuts(m) {
		f.cutter = newCutter(m)
		return f.nextBlockPiece(now), nil
	}
	f.pieceCost = 0
	m.FlightBytes = f.charge(now, blockCost(block))
	return m, nil
}

// cuts reports whether a block goes in pieces. The window then has no room for two of its size.
func (f *Feed) cuts(m Block) bool {
	payload, _ := Payload(m)
	return f.request.Pieces && len(payload) > 2*pieceBytes && 2*blockCost(m.Block) > f.request.WindowBytes
}

func (f *Feed) nextBlockPiece(now time.Duration) BlockPiece {
	m := f.cutter.next()
	if m.Offset == 0 {
		f.pieceCost = m.cost()
	}
	if f.cutter.done() {
		f.cutter = nil
	}
	m.SentAt, m.FlightBytes = now, f.charge(now, m.cost())
	return m
}

// charge counts a message against the window and the pace, and returns what is then on its way.
func (f *Feed) charge(now time.Duration, cost int) (flightBytes int) {
	f.unacked[len(f.unacked)-1] += cost
	f.unackedBytes += cost
	f.pace(now, cost)
	f.paced = f.paced && f.Open()
	return max(f.flightBytes(), cost)
}

// skip has a checkpoint take the place of the next block, if that is trimmed, or is in a hole that may be leapt.
func (f *Feed) skip(log History, next uint64) error {
	hole, holed := log.Holes().At(next)
	leaps := holed && f.request.Leap && next == f.request.From
	if !leaps && next >= log.First().Number {
		return nil
	}
	c, err := log.CheckpointFrom(next)
	if err != nil {
		return err
	}
	f.base = &Base{Header: c.Header, Oldest: c.Oldest, Branch: c.Header.Branch, Total: len(c.Table), Piece: c.Table}
	if !leaps {
		return nil
	}
	after, err := log.ReadBlock(hole.Next)
	if err == nil {
		f.base.Branch = after.Branch
	}
	return nil
}

// nextBasePiece goes on with a checkpoint, which takes the place of all blocks up to it.
func (f *Feed) nextBasePiece(now time.Duration) Base {
	m := *f.base
	m.SentAt, m.Piece = now, m.Piece[:min(pieceBytes, len(m.Piece))]
	f.base.Offset, f.base.Piece = m.Offset+len(m.Piece), f.base.Piece[len(m.Piece):]
	if len(f.base.Piece) == 0 {
		f.Move(FetchBlocks{Cursor: f.request.Cursor, From: m.Header.Number + 1, WindowBytes: f.request.WindowBytes, Pieces: f.request.Pieces})
		f.base = nil
	}
	return m
}
