package relay

// A receiver reads large frames into its arena, and a block then stays where it
// landed while it is relayed and delivered. Its memory is reused once the last
// of its users has let go: the connection that read it, the machine, each send
// queue, and each cursor. A count belongs to one block and is never reused, so a
// use after the release panics and cannot pass on another block's bytes.

import (
	"errors"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/server/relay/arena"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxTransitBytes bounds the memory that all neighbors together can pin, in
	// blocks that wait to be sent and in frames that have not fully arrived. The
	// machine's bound is for each neighbor alone.
	maxTransitBytes = 32 << 20
	// arenaBytes leaves out only what stalled subscribers pin, a block each.
	// What does not fit goes to the heap.
	arenaBytes = gossip.MaxHeldBytes + maxTransitBytes
	// minArenaBytes keeps small frames on the heap, where they cost less.
	minArenaBytes = 16 << 10
	// historyAfter is how long a core has had a piece when it may wait for agreement's bytes.
	historyAfter = stream.DeliveryDeadline / 4
)

var errBacklog = errors.New("the neighbor holds up too much memory")

// link is a connection to a neighbor.
type link struct {
	*transport.Conn
	// arriving is the size of the frame that is being read, and of gathered.
	arriving atomic.Int64
	// gathered is the slices that have come of a piece. Only the goroutine that reads uses it.
	gathered []byte
	// unsliced is what is left to send of a piece. The relay's mutex guards it.
	unsliced []byte
	// remindedOf is the stamp of the last tick sent by remind. The relay's mutex guards it.
	remindedOf uint64
	// knows lists the signers whose warrants were sent. The relay's mutex guards it.
	knows []stream.SignerID
}

// lease is a buffer in an arena, with one user at first. A nil lease stands for
// memory on the heap.
type lease struct {
	arena  *arena.Arena
	buffer []byte
	others atomic.Int32 // its users, less one
}

func (l *lease) retain() {
	if l != nil && l.others.Add(1) <= 0 {
		panic("relay: a block is used after its release")
	}
}

func (l *lease) release() {
	if l != nil && l.others.Add(-1) == -1 {
		l.arena.Put(l.buffer)
	}
}

// held is a verified piece, as the machine holds it.
type held struct {
	*stream.Piece
	*lease
	// queues counts the send queues that it is in.
	queues atomic.Int32
	// parcel is the one that it came in, if any. The relay's mutex guards it.
	parcel *transport.Parcel
}

// size is what a block or piece takes on the wire, but for a few bytes.
func size(block *stream.Signed) int { return len(block.Body) + len(block.Keys) + stream.MaxHeadBytes }

// hold makes the machine a user of a piece, until it calls Release.
func hold(p *stream.Piece, memory *lease) gossip.Piece {
	memory.retain()
	return gossip.Piece{
		Number: p.Number, FirstIndex: p.FirstIndex, Count: p.Count, Part: p.Part, Parts: p.Parts, Skips: p.Skips(p.Part),
		Size: size(&p.Signed), Data: &held{Piece: p, lease: memory},
	}
}

// holdAll is hold for pieces that share their memory.
func holdAll(pieces []*stream.Piece, memory *lease) (block gossip.Block) {
	for _, p := range pieces {
		block = append(block, hold(p, memory))
	}
	return block
}

func (r *Relay) allocate(bytes int) ([]byte, *lease) {
	if bytes >= minArenaBytes {
		if buffer := r.arena.Get(bytes); buffer != nil {
			return buffer, &lease{arena: r.arena, buffer: buffer}
		}
	}
	return make([]byte, bytes), nil
}

// outgoing is a piece in one send queue.
type outgoing struct {
	relay *Relay
	piece *held
}

// Release implements transport.Shared.
func (o outgoing) Release() {
	if o.piece.queues.Add(-1) == 0 {
		o.relay.transitBytes.Add(-int64(len(o.piece.Body)))
	}
	o.piece.release()
}

// queue sends a piece, which counts once however many queues it is in. The
// caller holds the mutex.
func (r *Relay) queue(l *link, envelope gossip.Envelope, piece *held) {
	if piece.queues.Add(1) == 1 && r.transitBytes.Add(int64(len(piece.Body))) > maxTransitBytes {
		r.shed()
	}
	piece.retain()
	var pacer *transport.Pacer
	if envelope.Waited > historyAfter || stream.IsChunk(piece.Number) {
		pacer = r.config.Pacer
	}
	if piece.parcel == nil {
		piece.parcel = new(transport.Parcel)
	}
	r.keepPlace(l)
	if !l.SendParcel(pacer, outgoing{r, piece}, piece.parcel, pieceFrameHead(envelope, piece.Piece), piece.Body) {
		l.Abort(errBacklog)
	}
}

// incoming is a frame as it was read.
type incoming struct {
	bytes  []byte
	memory *lease
	parcel *transport.Parcel
	// beganAt is when it began to come.
	beganAt time.Duration
}

func (in *incoming) release() {
	in.parcel.Release()
	in.memory.release()
}

// nextFrame waits for a frame. The caller releases it, even after an error.
func (r *Relay) nextFrame(l *link) (in incoming, err error) {
	pinned := 0
	in.bytes, in.parcel, err = l.ReceiveParcel(func(bytes int) []byte {
		if bytes > maxFrameBytes {
			return nil
		}
		pinned, in.beganAt = bytes, time.Since(r.started)
		r.pin(l, bytes)
		in.bytes, in.memory = r.allocate(bytes)
		return in.bytes
	})
	r.pin(l, -pinned)
	return in, err
}

// pin counts so many more bytes as arriving on a link, or fewer.
func (r *Relay) pin(l *link, bytes int) {
	l.arriving.Add(int64(bytes))
	if r.transitBytes.Add(int64(bytes)) > maxTransitBytes && bytes > 0 {
		r.lock()
		r.shed()
		r.unlock()
	}
}

// shed drops the neighbor that pins the most. Its goroutine then tells the
// machine. The caller holds the mutex.
func (r *Relay) shed() {
	var worst *link
	most := 0
	for _, l := range r.links {
		if bytes := l.Queued() + int(l.arriving.Load()); bytes > most {
			worst, most = l, bytes
		}
	}
	if worst != nil {
		worst.Abort(errBacklog)
	}
}
