package main

import (
	"crypto/tls"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// The first byte of a gossip frame's body, as docs/formats.md gives it.
const (
	messageFrame byte = iota
	pieceFrame
	tickFrame
	warrantFrame
)

// A lie is what a relay does to the frames of one kind that it sends.
type lie struct {
	kind   string
	frames byte
	// tell returns what is sent in place of a frame's body. The other is an earlier body of its kind.
	tell func(body, other []byte) [][]byte
}

// lies begins with those that prove no guilt, since a relay that is caught is shunned.
var lies = []lie{
	{"withhold pieces", pieceFrame, func(_, _ []byte) [][]byte { return nil }},
	{"send old pieces", pieceFrame, func(_, other []byte) [][]byte { return [][]byte{other} }},
	{"alter commands", pieceFrame, func(body, _ []byte) [][]byte { return flip(body, max(1, len(body)-64), len(body)) }},
	{"repeat pieces", pieceFrame, func(body, other []byte) [][]byte { return [][]byte{body, other, body} }},
	{"send old ticks", tickFrame, func(_, other []byte) [][]byte { return [][]byte{other} }},
	{"send old messages", messageFrame, func(body, other []byte) [][]byte { return [][]byte{body, other} }},
	{"alter messages", messageFrame, flipAny},
	{"alter headers", pieceFrame, func(body, _ []byte) [][]byte { return flip(body, 1, min(len(body), 64)) }},
	{"cut pieces short", pieceFrame, func(body, _ []byte) [][]byte { return [][]byte{body[:1+rand.IntN(len(body)-1)]} }},
	{"alter ticks", tickFrame, flipAny},
	{"alter warrants", warrantFrame, flipAny},
}

func flip(body []byte, from, to int) [][]byte {
	body = slices.Clone(body)
	body[from+rand.IntN(to-from)] ^= 1 << rand.IntN(8)
	return [][]byte{body}
}

func flipAny(body, _ []byte) [][]byte { return flip(body, 1, len(body)) }

// forger makes liars of some receivers. It opens the TLS of their connections with the
// credentials of both ends, and rewrites what they send.
type forger struct {
	*cluster
	liars []string

	mu   sync.Mutex // guards the rest
	lies map[string]lie
	told map[string]int
}

// alteredParcels proves no guilt either, since whoever has a parcel's key can change it.
var alteredParcels = lie{"alter parcels", pieceFrame, func(body, _ []byte) [][]byte {
	return flip(body, len(body)-minParcelBytes, len(body))
}}

func (l lie) applies(f frame) bool {
	return l.frames == f.body[0] && (l.kind != alteredParcels.kind || f.bulkBytes > 0)
}

// lieFaults has each lie told by one liar, so that the others can still be trusted with the next.
func lieFaults(f *forger) []fault {
	faults := []fault{{alteredParcels.kind, f.alterParcels}}
	for i, l := range lies {
		faults = append(faults, fault{l.kind, func(n *nemesis) {
			end := f.begin(n, f.liars[i%len(f.liars)], l)
			n.hold(history.Fault{})
			end()
		}})
	}
	return faults
}

// alterParcels submits a large command, since few pieces of the usual load make a parcel. Any liar may relay it.
func (f *forger) alterParcels(n *nemesis) {
	for _, liar := range f.liars {
		defer f.begin(n, liar, alteredParcels)()
	}
	n.load.submitOfSize(8 * minParcelBytes)
	n.hold(history.Fault{})
}

// begin has a liar tell a lie until end is called.
func (f *forger) begin(n *nemesis, liar string, l lie) (end func()) {
	f.set(func() { f.lies[liar] = l })
	return func() {
		f.set(func() {
			delete(f.lies, liar)
			log.Printf("%s: %s forged %d frames", l.kind, liar, f.told[liar])
			n.load.write(func(h *history.History) {
				h.Lies += f.told[liar]
				// Nothing is promised to a liar.
				h.Faults = append(h.Faults, history.Fault{Kind: "lying", To: now() + 24*time.Hour, Excused: f.liars})
			})
			delete(f.told, liar)
		})
	}
}

func (f *forger) set(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// tap returns the two ends of a connection, in plain text if it is a liar's.
func (f *forger) tap(caller, callee net.Conn, l link) (net.Conn, net.Conn, error) {
	if !slices.Contains(f.peers(), l.from) || !slices.Contains(f.liars, l.from) && !slices.Contains(f.liars, l.to) {
		return caller, callee, nil
	}
	asCaller, err := tlsConfig(f.credentials(l.from))
	if err != nil {
		return nil, nil, err
	}
	answer := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		asCallee, err := tlsConfig(f.credentials(l.to))
		if err == nil {
			asCallee.NextProtos, asCallee.SessionTicketsDisabled = hello.SupportedProtos, true
		}
		return asCallee, err
	}
	accepted := tls.Server(&recordConn{Conn: caller}, &tls.Config{GetConfigForClient: answer})
	if err := accepted.HandshakeContext(f.board.ctx); err != nil {
		return nil, nil, err
	}
	protocol := accepted.ConnectionState().NegotiatedProtocol
	asCaller.NextProtos = []string{protocol}
	dialed := tls.Client(&recordConn{Conn: callee}, asCaller)
	if !strings.HasPrefix(protocol, "tidewater-gossip/") {
		return accepted, dialed, nil
	}
	toCaller, toCallee := &sorter{session: accepted, socket: caller}, &sorter{session: dialed, socket: callee}
	fromCaller := &forgedConn{Conn: accepted, socket: caller, own: toCaller, other: toCallee, forger: f, sender: l.from}
	fromCallee := &forgedConn{Conn: dialed, socket: callee, own: toCallee, other: toCaller, forger: f, sender: l.to}
	return fromCaller, fromCallee, nil
}

// forgedConn reads a sender's frames as its present lie leaves them.
type forgedConn struct {
	net.Conn
	// socket is below the connection's TLS.
	socket net.Conn
	// own writes to the sender. Whoever reads from the sender must write all of that to other.
	own, other *sorter
	forger     *forger
	sender     string
	unread     []byte
	// earlier holds a body of each kind.
	earlier [warrantFrame + 1][]byte
}

func (c *forgedConn) Write(b []byte) (int, error) { return c.own.Write(b) }

func (c *forgedConn) Read(into []byte) (int, error) {
	for len(c.unread) == 0 {
		f, err := readFrame(c.Conn, c.socket)
		if err != nil {
			return 0, err
		}
		for _, body := range c.forge(f) {
			c.unread = append(c.unread, c.other.expect(frame{f.kind, body, f.bulkBytes})...)
		}
	}
	n := copy(into, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *forgedConn) forge(f frame) [][]byte {
	kind, body := f.kind, f.body
	bodies := [][]byte{body}
	if kind != plainKind || len(body) < 2 || body[0] > warrantFrame {
		return bodies
	}
	if c.earlier[body[0]] == nil || rand.IntN(20) == 0 {
		c.earlier[body[0]] = body
	}
	c.forger.set(func() {
		if l, lying := c.forger.lies[c.sender]; lying && l.applies(f) {
			bodies = l.tell(body, c.earlier[body[0]])
			c.forger.told[c.sender]++
		}
	})
	return bodies
}
