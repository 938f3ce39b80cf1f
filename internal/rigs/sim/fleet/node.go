package fleet

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// diskTime is how long a core takes to read a block.
	diskTime = 300 * time.Microsecond
	// resumeTrips is how many round trips to the cores a restarted receiver takes to open its reader, in the lab.
	resumeTrips = 7
	// decodeBelow is the size of fleet up to which messages go through their decoder.
	decodeBelow = 64
	// driftParts bounds a clock's drift: one part in so many, either way.
	driftParts = 10_000
	// usualSockets is what a node may have open to other nodes under the systemd unit.
	usualSockets = 16384
)

// node is a core or a receiver, across its restarts. It is its machine's driver.
type node struct {
	scenario.Member
	fleet *fleet
	// life is nil while it is down; silent then says that it lost power.
	life           *life
	silent, paused bool
	undialable     bool
	bootAt         time.Duration
	// backlog is what happened while it was paused.
	backlog  []func()
	up, down line
	shared   *sharedLine
	delay    time.Duration
	tune     *scenario.Event
	vice     Vice

	process
	core
	application
	usage
	inquiry
}

// life is one run of a node's process.
type life struct {
	*gossip.Machine
	policy *forced.GossipPolicy
	ends   map[gossip.Conn]*end
	bornAt time.Duration
	drift  float64
	// wakeAt is when its timer is set for.
	wakeAt     time.Duration
	powerCutAt time.Duration
	// stallBytes is what its sockets hold for the times when it does not run.
	stallBytes int
	// held is the size of the blocks that the machine has not released.
	held  int
	woken bool
	loading
}

func (n *node) clock() time.Duration {
	age := n.fleet.Now() - n.life.bornAt
	return age + time.Duration(n.life.drift*float64(age))
}

// conform makes the node match the world.
func (n *node) conform() {
	f := n.fleet
	state := f.world.Line(n.ID)
	n.up.setMbit(state.UpMbit)
	n.down.setMbit(state.DownMbit)
	n.delay, n.throttle = state.Delay, f.world.Throttle(n.ID)
	n.confine(f.world.Processors(n.ID))
	n.readRate, n.slow = f.world.ReadRate(n.ID)
	switch down := f.world.Down(n.ID) || f.Now() < n.bootAt; {
	case down && n.life != nil:
		n.die(f.world.Killed(n.ID))
	case !down && n.life == nil:
		n.boot()
	}
	if n.life == nil {
		return
	}
	if tune := f.world.Tune(n.ID); tune != n.tune {
		n.tune = tune
		n.life.policy.Set(f.settings(n))
	}
	if n.paused = f.world.Paused(n.ID); !n.paused {
		n.resume()
	}
}

func (n *node) resume() {
	for _, do := range n.backlog {
		n.fleet.at(0, do)
	}
	n.backlog = nil
	if l := n.life; l != nil {
		n.input(l, func() { l.woken = n.Kind == scenario.Receiver })
	}
}

func (n *node) boot() {
	f := n.fleet
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	n.life = &life{
		policy: forced.Gossip(f.settings(n), random), ends: map[gossip.Conn]*end{},
		bornAt: f.Now(), drift: (2*random.Float64() - 1) / driftParts,
	}
	n.silent, n.tune, n.seen, n.live = false, f.world.Tune(n.ID), gossip.Counters{}, false
	n.life.Machine = gossip.New(0, gossip.Config{
		Address: n.Name, Seeds: f.seeds(), Zone: f.scenario.Zone(n.Member), Source: n.Kind == scenario.Core,
		Policy: n.life.policy, Rand: random, Actions: n, Spool: n.newSpool(),
		Processors: int(math.Ceil(n.host.processors)), Sockets: cmp.Or(f.options.Sockets, usualSockets),
	})
	n.timeHost(n.life, rand.New(rand.NewPCG(uint64(f.scenario.Seed), uint64(n.ID))))
	if n.Kind == scenario.Receiver {
		n.number = 0
		n.openReader()
	} else {
		n.archive(n.published)
	}
}

// openReader starts the application. One that resumes first waits for a core's word on the history.
func (n *node) openReader() {
	if f := n.fleet; n.index == 1 && f.timing() && f.chunks() > 0 {
		n.loadSnapshot(true)
	}
	if n.index == 1 {
		n.life.OpenReader(0, 1, 1)
		return
	}
	n.later(resumeTrips*2*n.fleet.delay(n, n.fleet.leader), func(l *life) {
		l.OpenReader(n.clock(), 1, n.index)
		l.woken = true
	})
}

// die ends the process, by a kill event or, without one, because it left.
func (n *node) die(kill *scenario.Event) {
	l := n.life
	n.life, n.paused, n.silent = nil, false, kill != nil && kill.Silent
	if n.silent {
		l.powerCutAt = n.fleet.Now()
	} else {
		for _, conn := range slices.Sorted(maps.Keys(l.ends)) {
			l.ends[conn].close()
		}
	}
	if kill != nil && kill.Disk == scenario.DiskEmpty {
		n.index, n.published = 1, 0
	} else if kill != nil && kill.Disk == scenario.DiskOld {
		n.index = max(n.oldIndex, 1)
	}
	n.resume()
}

// input runs something on a life's machine, now or when its pause ends.
func (n *node) input(l *life, do func()) {
	switch {
	case n.life != l:
	case n.paused:
		n.backlog = append(n.backlog, func() { n.input(l, do) })
	case n.mustWait():
		n.await(func() { n.input(l, do) })
	default:
		do()
		n.settle()
	}
}

// settle ends every input: it lets the application read, checks the bound on
// memory, and sets the timer.
func (n *node) settle() {
	f, l := n.fleet, n.life
	for l.woken {
		l.woken = false
		n.readSnapshot()
		n.read()
	}
	if l.held > gossip.MaxHeldBytes || l.held < 0 {
		f.violate("%s holds %d bytes", n.Name, l.held)
	}
	f.mostHeld = max(f.mostHeld, l.held)
	wait := max(l.Deadline()-n.clock(), 0)
	if at := f.Now() + wait + wait/(driftParts/2) + handling; l.wakeAt == 0 || at < l.wakeAt-handling {
		l.wakeAt = at
		f.At(at, event{kind: wakeUp, node: n, life: l})
	}
}

func (n *node) wakeUp(l *life) {
	if l.wakeAt != n.fleet.Now() {
		return
	}
	if n.mustWait() {
		n.await(func() { n.fire(l) })
	} else {
		n.fire(l)
	}
}

// fire runs a life's timer.
func (n *node) fire(l *life) {
	n.charge(planningCost(len(l.ends)))
	if l.wakeAt = 0; n.life == l && !n.paused {
		if l.Deadline() <= n.clock() {
			l.Advance(n.clock())
		}
		n.settle()
	}
}

func (n *node) receive(e *end, fr frame) {
	l, now := n.life, n.clock()
	n.charge(fr.cost(takeCostPerKiB))
	switch {
	case n.vice == Deaf:
	case fr.message != nil:
		l.Receive(now, e.conn, fr.message)
	case fr.piece != nil && e.far.node.vice == Forger:
		l.Misbehaved(now, e.conn)
	case fr.piece != nil:
		l.held += fr.piece.Size
		l.ReceivePiece(now, e.conn, fr.envelope, *fr.piece, fr.arriving)
	case fr.sliceBytes > 0:
		l.ReceiveSlice(now, e.conn, fr.envelope, fr.sliceBytes)
	case fr.tick != nil:
		l.ReceiveTick(now, *fr.tick)
	default:
		e.close()
		l.Closed(now, e.conn)
	}
	n.settle()
}

func (n *node) send(conn gossip.Conn, fr frame) {
	if e := n.life.ends[conn]; e != nil {
		e.send(fr)
	} else {
		n.fleet.violate("%s sent on a connection that it had closed", n.Name)
	}
}

// Send implements gossip.Actions.
func (n *node) Send(conn gossip.Conn, message gossip.Message) {
	f := n.fleet
	message = n.vice.distort(message)
	f.wire = gossip.AppendMessage(f.wire[:0], message)
	if len(f.nodes) < decodeBelow {
		var err error
		if message, err = gossip.ParseMessage(f.wire); err != nil {
			f.violate("%s sent an unreadable message: %v", n.Name, err)
			return
		}
	}
	bytes := len(f.wire)
	if _, greets := message.(*gossip.Hello); greets {
		bytes += harmless.padding
	}
	n.send(conn, frame{message: message, bytes: bytes})
}

// SendPiece implements gossip.Actions.
func (n *node) SendPiece(conn gossip.Conn, envelope gossip.Envelope, p gossip.Piece) {
	if n.vice != Miser && n.vice != Boaster {
		n.send(conn, frame{piece: &n.fleet.piecesOf(p.Number)[p.Part], envelope: envelope, bytes: p.Size - envelope.SlicedBytes})
	}
}

// SendSlice implements gossip.Actions.
func (n *node) SendSlice(conn gossip.Conn, envelope gossip.Envelope, s gossip.Slice) {
	e := n.life.ends[conn]
	if s.Of != nil {
		e.sliced = *s.Of
	}
	if s.Last {
		n.SendPiece(conn, envelope, e.sliced)
	} else if n.vice != Miser && n.vice != Boaster {
		n.send(conn, frame{sliceBytes: s.Bytes, envelope: envelope, bytes: s.Bytes})
	}
}

// SendTick implements gossip.Actions.
func (n *node) SendTick(conn gossip.Conn, tick gossip.Tick) {
	n.send(conn, frame{tick: &tick, bytes: signatureBytes})
}

// Dial implements gossip.Actions.
func (n *node) Dial(address string) {
	n.fleet.dials++
	n.fleet.dial(n, address)
}

// Close implements gossip.Actions.
func (n *node) Close(conn gossip.Conn) { n.life.ends[conn].close() }

// Load implements gossip.Actions.
func (n *node) Load(number uint64) {
	n.later(diskTime, func(l *life) { l.Loaded(n.clock(), number, l.hold(n.fleet.piecesOf(number))) })
}

// hold counts a block that is handed to the machine.
func (l *life) hold(block gossip.Block) gossip.Block {
	for _, p := range block {
		l.held += p.Size
	}
	return block
}

// Locate implements gossip.Actions.
func (n *node) Locate(index uint64) {
	n.later(diskTime, func(l *life) { l.Located(n.clock(), index, n.locate(index)) })
}

func (n *node) later(d time.Duration, do func(*life)) {
	l := n.life
	n.fleet.at(n.fleet.Now()+d, func() { n.input(l, func() { do(l) }) })
}

// Wake implements gossip.Actions.
func (n *node) Wake(gossip.Reader) { n.life.woken = true }

// Release implements gossip.Actions.
func (n *node) Release(p gossip.Piece) { n.life.held -= p.Size }

// application is the reader on a receiver.
type application struct {
	// index is its next command, and oldIndex what that was after the warm-up.
	index, oldIndex uint64
	// number is the last block that it read in this life, or 0.
	number    uint64
	slow      bool
	readRate  float64
	busyUntil time.Duration
	// excused says that nothing is owed to it. catchingUp follows on that, from
	// returnedAt until it reaches the live stream or until graceUntil.
	excused, catchingUp    bool
	returnedAt, graceUntil time.Duration
}

// read takes what the machine has, and checks it.
func (n *node) read() {
	f := n.fleet
	for !n.slow || n.readRate > 0 && n.busyUntil <= f.Now() {
		pieces, err := n.life.Next(n.clock(), 1, f.pieces[:0])
		if err != nil {
			f.violate("%s: %v", n.Name, err)
		}
		if len(pieces) == 0 {
			return
		}
		block := pieces[0]
		if !slices.Equal(pieces, f.blocks[block.Number-1].pieces) {
			f.violate("%s got block %d without all its pieces", n.Name, block.Number)
		}
		if n.number > 0 && block.Number != n.number+1 || block.FirstIndex != n.index {
			f.violate("%s got block %d, from index %d, in place of index %d", n.Name, block.Number, block.FirstIndex, n.index)
		}
		n.number, n.index = block.Number, block.FirstIndex+block.Count
		n.chargeCompression(&f.blocks[block.Number-1], decompressCostPerKiB)
		f.delivered(n, &f.blocks[block.Number-1])
		if n.slow && n.readRate > 0 {
			busy := time.Duration(float64(block.Count) / n.readRate * float64(time.Second))
			n.busyUntil = f.Now() + busy
			n.later(busy, func(l *life) { l.woken = true })
		}
	}
}

// conformExcuse applies the lab's rules for what is owed to a receiver.
func (n *node) conformExcuse() {
	f := n.fleet
	rate := f.scenario.Load.StreamRateAt(f.Now() - f.start)
	down := f.world.DownMbit(n.ID)
	starved := down > 0 && down*1e6/8 <= rate
	connected := slices.ContainsFunc(f.cores, func(c *node) bool { return c.live && !f.cut(c, n) && !f.cut(n, c) })
	was := n.excused
	n.excused = !f.world.Running(n.ID) || n.slow || !connected || starved || n.vice != "" || n.awaitsSnapshot()
	if !was && n.excused { // that does not excuse what was late already
		for i := n.number; i > 0 && i < uint64(len(f.blocks)); i++ {
			f.judge(n, &f.blocks[i])
		}
	}
	if was && !n.excused && f.Now() > f.booted {
		backlog := f.scenario.Load.CompressedBacklog(f.Now()-f.start, float64(f.nextIndex-n.index)*f.scenario.Load.MeanBytes())
		n.catchingUp, n.returnedAt = true, f.Now()
		free := max(f.world.NarrowestMbit(n.Member)*1e6/8-rate, backlog/drainTime.Seconds(), 1)
		n.graceUntil = f.Now() + 5*time.Second + time.Duration(3*backlog/free*float64(time.Second))
	}
}

// liveWithin is how soon after its commit a block counts as the live stream.
const liveWithin = stream.DeliveryDeadline / 8
