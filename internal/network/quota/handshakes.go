package quota

// Go runs goroutines in the order in which they became ready, and looks at the network only every 10 ms while any is.
// So if each handshake began when its bytes came, a vote would wait behind all of them. Handshakes therefore compute
// in turns, a few at a time. At a core they also rest for as long as they have worked.

import (
	"cmp"
	"container/list"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

const (
	// leastRest is the shortest pause that a timer can keep.
	leastRest = time.Millisecond
	// mostRest keeps a stall of the process from passing for work. It also bounds the rest that
	// a quiet time gives in advance, which lets a few handshakes through without a pause.
	mostRest = 10 * time.Millisecond
)

// Kind is what a caller says that it is, before it has proved anything. Kinds get turns in rotation, so a crowd of one
// kind delays no other, and a lie wins only another kind's share.
type Kind int

// The kinds.
const (
	KindCore Kind = iota
	KindReceiver
	KindOperator // or a monitor
	KindGoClient
	KindOther
	kinds
)

// handshakes are those of one node that are in progress.
type handshakes struct {
	mu sync.Mutex // guards the fields below, and those of each Handshake
	// silent holds those that have yet to say their kind. Every list has the oldest first.
	silent list.List
	lanes  [kinds]lane
	count  int
	// served is the lane that had the last turn.
	served Kind
	// freeTurns is how many more may compute now, and worked is the time that no rest has made up for.
	freeTurns int
	worked    time.Duration
	// rests says that turns are followed by a rest.
	rests bool
	// lastTurnAt is when a turn last began or became free.
	lastTurnAt time.Time
}

// lane holds the handshakes of one kind.
type lane struct {
	// fresh ones wait for their first turn, and begun ones have had it.
	fresh, begun list.List
	// resuming are the begun ones that wait for another.
	resuming []*Handshake
}

// Handshake is a connection until its caller is admitted or gone. It implements transport.Paced.
type Handshake struct {
	net.Conn
	all    *handshakes
	kindOf func(protocols []string) Kind

	lane *lane
	// in is the list that holds it at place, or nil once it has ended.
	in    *list.List
	place *list.Element
	// woken ends a wait, for a turn or because the handshake has ended.
	woken   wake.Signal
	hasTurn bool
	// cause says why it has ended.
	cause error

	// Only the handshake's own goroutine uses these. ahead, if not nil, brings the start of the next read.
	turnAt time.Time
	ahead  chan []byte
}

// Greet notes a handshake until its Done. At the limit it drops the oldest of the largest group, so that neither
// strangers who say nothing nor a crowd of one kind can lock the others out.
func (c *Connections) Greet(plain net.Conn, kindOf func(protocols []string) Kind) *Handshake {
	all := &c.handshakes
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.count >= c.Limits.Handshakes {
		oldest := all.largest().Front().Value.(*Handshake)
		inHello := oldest.lane != nil && oldest.in == &oldest.lane.fresh
		oldest.end(fmt.Errorf("%w of %d handshakes at once", ErrFull, c.Limits.Handshakes))
		if !inHello { // Hello now fails, so TLS tells that caller to back off, and closes.
			_ = oldest.Conn.Close() // it may be closed already
		}
	}
	h := &Handshake{Conn: plain, all: all, kindOf: kindOf, woken: wake.New()}
	h.moveTo(&all.silent)
	return h
}

func (all *handshakes) largest() *list.List {
	groups := []*list.List{&all.silent}
	for i := range all.lanes {
		groups = append(groups, &all.lanes[i].fresh, &all.lanes[i].begun)
	}
	return slices.MaxFunc(groups, func(a, b *list.List) int { return a.Len() - b.Len() })
}

// grant hands out the free turns.
func (all *handshakes) grant() {
	for empty := Kind(0); all.freeTurns > 0 && empty < kinds; {
		all.served = (all.served + 1) % kinds
		h := all.lanes[all.served].next()
		if h == nil {
			empty++
			continue
		}
		empty = 0
		quiet := min(time.Since(all.lastTurnAt), 2*mostRest)
		all.worked, all.lastTurnAt = max(all.worked-quiet, -mostRest), time.Now()
		all.freeTurns--
		h.hasTurn = true
		h.woken.Raise()
	}
}

// next takes a handshake that has begun, or else the newest: in a long queue the oldest caller is about to give up.
func (l *lane) next() (h *Handshake) {
	switch {
	case len(l.resuming) > 0:
		h = l.resuming[0]
		l.resuming = slices.Delete(l.resuming, 0, 1)
	case l.fresh.Len() > 0:
		h = l.fresh.Back().Value.(*Handshake)
		h.moveTo(&l.begun)
	}
	return h
}

func (all *handshakes) freeTurn() {
	all.freeTurns++
	all.lastTurnAt = time.Now()
	all.grant()
}

func (all *handshakes) endRest() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.freeTurn()
}

// Hello waits for the first turn, once the caller has named its protocols.
func (h *Handshake) Hello(protocols []string) error {
	kind := h.kindOf(protocols)
	return h.awaitTurn(func() {
		h.lane = &h.all.lanes[kind]
		h.moveTo(&h.lane.fresh)
		if h.all.freeTurns == 0 {
			h.ahead = make(chan []byte, 1)
			go h.readAhead(h.ahead)
		}
	})
}

// readAhead finds out if a caller hangs up while it waits, so that no turn is spent on it.
func (h *Handshake) readAhead(ahead chan<- []byte) {
	one := make([]byte, 1)
	n, err := h.Conn.Read(one) // an error comes again
	if n == 0 {
		h.fail(err)
	}
	ahead <- one[:n]
}

// Read waits for the caller without a turn, and takes one to work on what has come.
func (h *Handshake) Read(p []byte) (int, error) {
	h.endTurn()
	if h.ahead != nil {
		n := copy(p, <-h.ahead)
		h.ahead = nil
		if n > 0 { // One byte gives TLS nothing to work on.
			return n, nil
		}
	}
	n, err := h.Conn.Read(p)
	if err != nil || h.lane == nil {
		return n, err
	}
	return n, h.awaitTurn(func() { h.lane.resuming = append(h.lane.resuming, h) })
}

// Write gives up the turn first, since the caller may never read.
func (h *Handshake) Write(p []byte) (int, error) {
	h.endTurn()
	return h.Conn.Write(p)
}

// Close also ends a wait for a turn.
func (h *Handshake) Close() error {
	h.Done()
	return h.Conn.Close()
}

// Finished gives up the last turn, and returns the connection.
func (h *Handshake) Finished() net.Conn {
	h.endTurn()
	return h.Conn
}

// Done ends its counting among the handshakes.
func (h *Handshake) Done() { h.fail(net.ErrClosed) }

func (h *Handshake) fail(cause error) {
	h.all.mu.Lock()
	defer h.all.mu.Unlock()
	h.end(cause)
}

func (h *Handshake) awaitTurn(queue func()) error {
	h.all.mu.Lock()
	defer h.all.mu.Unlock()
	if h.in != nil {
		queue()
		h.all.grant()
	}
	for h.in != nil && !h.hasTurn {
		h.all.mu.Unlock()
		<-h.woken
		h.all.mu.Lock()
	}
	h.turnAt = time.Now()
	if h.in == nil {
		return h.cause
	}
	return nil
}

func (h *Handshake) endTurn() {
	all := h.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if !h.hasTurn {
		return
	}
	h.hasTurn = false
	all.worked += time.Since(h.turnAt)
	if !all.rests || all.worked < leastRest {
		all.freeTurn()
		return
	}
	time.AfterFunc(min(all.worked, mostRest), all.endRest)
	all.worked = 0
}

// The methods below need the mutex.

func (h *Handshake) end(cause error) {
	h.cause = cmp.Or(h.cause, cause)
	h.moveTo(nil)
	if h.lane != nil {
		h.lane.resuming = slices.DeleteFunc(h.lane.resuming, func(other *Handshake) bool { return other == h })
	}
	h.woken.Raise()
}

func (h *Handshake) moveTo(to *list.List) {
	if h.in != nil {
		h.in.Remove(h.place)
		h.all.count--
	}
	h.in = to
	if to != nil {
		h.place = to.PushBack(h)
		h.all.count++
	}
}
