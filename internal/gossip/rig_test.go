package gossip_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/sim"
	"tidewater.example/tidewater/internal/stream"
)

const (
	blockBytes    = 200 << 10
	blockCommands = 10
	// blockGap is the time between blocks, unless a test says otherwise.
	blockGap = 10 * time.Millisecond
)

// rig is one source and some receivers, on links that have a delay and seldom a limit.
// It is for what the fleet simulator leaves out: several readers, runs, trimming,
// leaving, and neighbors that a test plays itself. Every message goes through the
// wire's encoding, and every piece must be released exactly once.
type rig struct {
	sim.Kernel
	t      *testing.T
	nodes  []*rigNode
	source *rigNode
	// delay is that of every link, one way.
	delay    time.Duration
	settings forced.Settings
	// wrapPolicy changes each node's.
	wrapPolicy func(gossip.Policy) gossip.Policy
	// seed varies the nodes' random choices.
	seed uint64
	// bodyBytes gives the size of each block. Those of a run have blockBytes.
	bodyBytes func(number uint64) int
	grain     stream.Grain
	// unreadable are the blocks that the source fails to load.
	unreadable func(number uint64) bool
	// empty are the blocks that hold no command.
	empty   []uint64
	archive gossip.Archive
	conns   gossip.Conn
	// forgotten are the connections that lose all that is sent on them.
	forgotten map[gossip.Conn]bool
	// slower adds to the delay of some connections, and pieces counts those sent on each.
	slower map[gossip.Conn]time.Duration
	pieces map[gossip.Conn]int
}

type rigNode struct {
	*gossip.Machine
	rig     *rig
	name    string
	peers   map[gossip.Conn]*rigNode
	readers map[gossip.Reader]*rigReader
	// gone says that it hears nothing and does nothing.
	gone bool
	// reachesNoSource says that no call between it and the source gets through.
	reachesNoSource bool
	// heldBytes counts the pieces that it has not released, and loads its reads of the log.
	heldBytes, loads int
	dials            int
	// talkedBytes counts its messages, and tickAt is when it was last sent a tick.
	talkedBytes int
	tickAt      time.Duration
	// uplink, unless 0, is the bytes a second that it can send. That is busy until uplinkFreeAt.
	uplink       int
	uplinkFreeAt time.Duration
	// sliced has the piece that is under way in slices, on each connection.
	sliced map[gossip.Conn]gossip.Piece
	// tamper, if set, says what arrives here in place of each piece.
	tamper func(gossip.Piece) gossip.Piece
	// puppet is set in place of Machine on a neighbor that the test plays.
	puppet *puppet
}

type rigReader struct {
	numbers []uint64
	err     error
	// stalled says that it takes nothing when woken, and pace how long it takes over a block.
	stalled bool
	pace    time.Duration
	// readAt is when it last got a block, and longestGap the most time between two.
	readAt, longestGap time.Duration
}

// newRig starts a fleet and lets it settle. The options change the rig first.
func newRig(t *testing.T, receivers int, options ...func(*rig)) *rig {
	r := &rig{
		t: t, delay: time.Millisecond, pieces: map[gossip.Conn]int{}, archive: gossip.Archive{First: 1, FirstIndex: 1},
		bodyBytes: func(uint64) int { return blockBytes }, unreadable: func(uint64) bool { return false },
		wrapPolicy: func(p gossip.Policy) gossip.Policy { return p },
	}
	for _, option := range options {
		option(r)
	}
	r.source = r.add()
	r.source.SetArchive(r.archive)
	r.source.SetLive(0, true)
	r.After(time.Millisecond, r.tick)
	for range receivers {
		r.add()
	}
	r.run(2 * time.Second)
	t.Cleanup(r.checkReleases)
	return r
}

// withHistory has the source start with so many blocks in its log alone.
func withHistory(blocks uint64) func(*rig) { return func(r *rig) { r.archive.Last = blocks } }

func withBodies(bodyBytes func(number uint64) int) func(*rig) {
	return func(r *rig) { r.bodyBytes = bodyBytes }
}

func (r *rig) checkReleases() {
	for _, n := range r.nodes {
		if n.Discard(); n.heldBytes != 0 {
			r.t.Errorf("%s never released %d bytes", n.name, n.heldBytes)
		}
	}
}

func (r *rig) tick() {
	r.After(time.Second, r.tick)
	r.source.ReceiveTick(r.Now(), gossip.Tick{Stamp: uint64(r.Now()), Number: r.archive.Last, NextIndex: r.firstIndex(r.archive.Last + 1)})
}

func (r *rig) add() *rigNode {
	n := &rigNode{rig: r, name: fmt.Sprint(len(r.nodes)), peers: map[gossip.Conn]*rigNode{}, readers: map[gossip.Reader]*rigReader{}}
	n.sliced = map[gossip.Conn]gossip.Piece{}
	random := rand.New(rand.NewPCG(uint64(len(r.nodes)), r.seed))
	n.Machine = gossip.New(r.Now(), gossip.Config{
		Address: n.name, Seeds: []string{"0"}, Source: len(r.nodes) == 0, Policy: r.wrapPolicy(forced.Gossip(r.settings, random)), Rand: random, Actions: n,
	})
	r.nodes = append(r.nodes, n)
	return n
}

func (r *rig) receivers() []*rigNode { return r.nodes[1:] }

func (r *rig) run(d time.Duration) {
	for end := r.Now() + d; r.Now() < end; r.RunUntil(r.Now() + time.Millisecond) {
		for _, n := range r.nodes {
			if !n.gone && n.Deadline() <= r.Now() {
				n.Advance(r.Now())
			}
			if n.heldBytes > gossip.MaxHeldBytes {
				r.t.Fatalf("%s holds %d bytes", n.name, n.heldBytes)
			}
		}
	}
}

// timeUntil runs until a condition holds, and returns how long that took.
func (r *rig) timeUntil(holds func() bool) time.Duration {
	r.t.Helper()
	began := r.Now()
	for ; !holds(); r.run(blockGap) {
		if r.Now()-began > time.Minute {
			r.t.Fatal("it has not happened in a minute")
		}
	}
	return r.Now() - began
}

func firstIndexOf(number uint64) uint64 { return (number-1)*blockCommands + 1 }

// firstIndex is firstIndexOf for a stream that may have empty blocks.
func (r *rig) firstIndex(number uint64) uint64 {
	before, _ := slices.BinarySearch(r.empty, number)
	return firstIndexOf(number - uint64(before))
}

// block cuts a block as a core does.
func (r *rig) block(number uint64) (block gossip.Block) {
	if number >= gossip.FirstRunNumber {
		return gossip.Block{{Number: number, FirstIndex: number, Count: 1, Parts: 1, Skips: gossip.Lanes - 1, Size: blockBytes}}
	}
	layout := stream.NewLayout(r.grain.PartsOf(r.bodyBytes(number)), func(n int) int {
		if number < r.archive.First+uint64(n) {
			return stream.MaxParts
		}
		return r.grain.PartsOf(r.bodyBytes(number - uint64(n)))
	})
	for part := range layout.Parts {
		from, to := r.grain.PartRange(r.bodyBytes(number), part)
		block = append(block, gossip.Piece{
			Number: number, FirstIndex: r.firstIndex(number), Count: r.firstIndex(number+1) - r.firstIndex(number),
			Part: part, Parts: layout.Parts, Skips: layout.Skips(part), Size: to - from,
		})
	}
	return block
}

func (r *rig) publish(blocks int) { r.publishEvery(blocks, blockGap) }

func (r *rig) publishEvery(blocks int, gap time.Duration) {
	for range blocks {
		r.archive.Last++
		r.source.Publish(r.Now(), r.source.hold(r.block(r.archive.Last)...))
		r.source.SetArchive(r.archive)
		r.run(gap)
	}
}

// trim has the source's log start at a block.
func (r *rig) trim(first uint64) {
	r.archive.First, r.archive.FirstIndex = first, r.firstIndex(first)
	r.source.SetArchive(r.archive)
}

// total sums the counters of all nodes.
func (r *rig) total() (sum gossip.Counters) {
	for _, n := range r.nodes {
		c := n.Counters()
		sum.BytesIn, sum.DuplicateBytes = sum.BytesIn+c.BytesIn, sum.DuplicateBytes+c.DuplicateBytes
		sum.PullsSent, sum.Misbehaviors = sum.PullsSent+c.PullsSent, sum.Misbehaviors+c.Misbehaviors
	}
	return sum
}

func (n *rigNode) hold(pieces ...gossip.Piece) gossip.Block {
	for _, p := range pieces {
		n.heldBytes += p.Size
	}
	return pieces
}

func (n *rigNode) report() gossip.Report { return n.Report(n.rig.Now()) }

func (n *rigNode) neighbor(other *rigNode) (gossip.NeighborReport, bool) {
	for _, neighbor := range n.report().Neighbors {
		if neighbor.Address == other.name {
			return neighbor, true
		}
	}
	return gossip.NeighborReport{}, false
}

// hear hands a node a message as if a neighbor had sent it.
func (n *rigNode) hear(from *rigNode, message gossip.Message) {
	n.rig.t.Helper()
	neighbor, linked := n.neighbor(from)
	if !linked {
		n.rig.t.Fatalf("%s has no link to %s", n.name, from.name)
	}
	n.Receive(n.rig.Now(), neighbor.Conn, message)
}

func (n *rigNode) open(id gossip.Reader, index uint64) *rigReader {
	n.OpenReader(n.rig.Now(), id, index)
	return n.startReading(id)
}

func (n *rigNode) openRun(id gossip.Reader, first, count uint64) *rigReader {
	n.OpenRun(n.rig.Now(), id, first, count)
	return n.startReading(id)
}

func (n *rigNode) startReading(id gossip.Reader) *rigReader {
	n.readers[id] = &rigReader{readAt: n.rig.Now()}
	n.Wake(id)
	return n.readers[id]
}

func (r *rigReader) reached(number uint64) bool {
	return len(r.numbers) > 0 && r.numbers[len(r.numbers)-1] >= number
}

// expect checks that a reader got exactly the blocks from first to last.
func (n *rigNode) expect(id gossip.Reader, first, last uint64) {
	n.rig.t.Helper()
	got := n.readers[id]
	for i, number := range got.numbers {
		if number != first+uint64(i) {
			n.rig.t.Errorf("reader %d on %s got block %d in place of %d", id, n.name, number, first+uint64(i))
			return
		}
	}
	if uint64(len(got.numbers)) != last+1-first || got.err != nil {
		n.rig.t.Errorf("reader %d on %s got %d blocks and %v, not blocks %d to %d", id, n.name, len(got.numbers), got.err, first, last)
	}
}

func (n *rigNode) send(conn gossip.Conn, deliver func(to *rigNode, now time.Duration)) {
	r, to := n.rig, n.peers[conn]
	r.After(max(n.uplinkFreeAt-r.Now(), 0)+r.delay+r.slower[conn], func() {
		if !to.gone && !r.forgotten[conn] {
			deliver(to, r.Now())
		}
	})
}

func (n *rigNode) Send(conn gossip.Conn, message gossip.Message) {
	wire := gossip.AppendMessage(nil, message)
	n.talkedBytes += len(wire)
	message, err := gossip.ParseMessage(wire)
	if err != nil {
		n.rig.t.Fatalf("%s sent an unreadable %T: %v", n.name, message, err)
	}
	n.send(conn, func(to *rigNode, now time.Duration) {
		if to.puppet != nil {
			to.puppet.receive(message)
		} else {
			to.Receive(now, conn, message)
		}
	})
}

func (n *rigNode) occupyUplink(bytes int) (took time.Duration) {
	if n.uplink > 0 {
		took = time.Duration(bytes) * time.Second / time.Duration(n.uplink)
		n.uplinkFreeAt = max(n.uplinkFreeAt, n.rig.Now()) + took
	}
	return took
}

func (n *rigNode) SendSlice(conn gossip.Conn, envelope gossip.Envelope, slice gossip.Slice) {
	if _, begun := n.sliced[conn]; begun == (slice.Of != nil) {
		n.rig.t.Fatalf("%s mixes the slices of two pieces", n.name)
	} else if !begun {
		n.sliced[conn] = *slice.Of
	}
	if slice.Last {
		n.SendPiece(conn, envelope, n.sliced[conn])
		delete(n.sliced, conn)
		return
	}
	n.occupyUplink(slice.Bytes)
	n.send(conn, func(to *rigNode, now time.Duration) {
		if to.puppet == nil {
			to.ReceiveSlice(now, conn, envelope, slice.Bytes)
		} else if envelope.Timed {
			to.puppet.acknowledge()
		}
	})
}

func (n *rigNode) SendPiece(conn gossip.Conn, envelope gossip.Envelope, piece gossip.Piece) {
	n.rig.pieces[conn]++
	arriving := n.occupyUplink(piece.Size - envelope.SlicedBytes)
	n.send(conn, func(to *rigNode, now time.Duration) {
		if to.puppet != nil {
			to.puppet.receivePiece(envelope, piece)
			return
		}
		if to.tamper != nil {
			piece = to.tamper(piece)
		}
		to.ReceivePiece(now, conn, envelope, to.hold(piece)[0], arriving)
	})
}

func (n *rigNode) SendTick(conn gossip.Conn, tick gossip.Tick) {
	n.send(conn, func(to *rigNode, now time.Duration) {
		if to.puppet == nil {
			to.tickAt = now
			to.ReceiveTick(now, tick)
		}
	})
}

func (n *rigNode) Close(conn gossip.Conn) {
	n.send(conn, func(to *rigNode, now time.Duration) {
		if to.puppet != nil {
			to.puppet.closed = true
		} else {
			to.Closed(now, conn)
		}
	})
}

// Dial takes the round trips of TCP and of TLS.
func (n *rigNode) Dial(address string) {
	n.dials++
	r := n.rig
	r.After(4*r.delay, func() {
		i := slices.IndexFunc(r.nodes, func(other *rigNode) bool { return other.name == address && !other.gone })
		if i < 0 || n.gone || i == 0 && n.reachesNoSource || n == r.source && r.nodes[i].reachesNoSource {
			n.DialFailed(r.Now(), address)
			return
		}
		r.conns++
		to := r.nodes[i]
		n.peers[r.conns], to.peers[r.conns] = to, n
		n.Connected(r.Now(), r.conns, address, "", to == r.source)
		to.Connected(r.Now(), r.conns, "", "", n == r.source)
	})
}

func (n *rigNode) Load(number uint64) {
	r := n.rig
	n.loads++
	r.After(time.Millisecond, func() {
		var block gossip.Block
		if !r.unreadable(number) && number >= r.archive.First && (number <= r.archive.Last || number >= gossip.FirstRunNumber) {
			block = n.hold(r.block(number)...)
		}
		n.Loaded(r.Now(), number, block)
	})
}

func (n *rigNode) Locate(index uint64) {
	number := (index-1)/blockCommands + 1
	for n.rig.firstIndex(number+1) <= index {
		number++
	}
	if number < n.rig.archive.First || number > n.rig.archive.Last {
		number = 0
	}
	n.rig.After(time.Millisecond, func() { n.Located(n.rig.Now(), index, number) })
}

func (n *rigNode) Wake(id gossip.Reader) { n.rig.After(0, func() { n.read(id) }) }

func (n *rigNode) read(id gossip.Reader) {
	r := n.rig
	for reader := n.readers[id]; reader != nil && !reader.stalled; {
		if busyUntil := reader.readAt + reader.pace; busyUntil > r.Now() {
			r.After(busyUntil-r.Now(), func() { n.read(id) })
			return
		}
		block, err := n.Next(r.Now(), id, nil)
		if reader.err = err; len(block) == 0 {
			return
		}
		for part, p := range block {
			if p.Number != block[0].Number || p.Part != part || p.Parts != len(block) {
				r.t.Errorf("%s got a block of the pieces %+v", n.name, block)
			}
		}
		reader.numbers = append(reader.numbers, block[0].Number)
		reader.readAt, reader.longestGap = r.Now(), max(reader.longestGap, r.Now()-reader.readAt)
	}
}

func (n *rigNode) Release(p gossip.Piece) { n.heldBytes -= p.Size }
