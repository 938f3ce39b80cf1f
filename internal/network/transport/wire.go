package transport

import (
	"net"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/base/loan"
)

const (
	// recordBytes is the most that one TLS record carries.
	recordBytes = 16 << 10
	// recordHeaderBytes precede a record, and end with its length in two bytes.
	recordHeaderBytes = 5
	// burstBytes is the most that one system call moves: the largest usual
	// block with the overhead of its records, and within a processor's cache.
	burstBytes = 272 << 10
)

// bursts are shared by all connections, so that an idle one holds none.
var bursts = sync.Pool{New: func() any { return new([burstBytes]byte) }}

func takeBurst() *[burstBytes]byte { return bursts.Get().(*[burstBytes]byte) }

func returnBurst(burst *[burstBytes]byte) {
	loan.End(burst[:])
	bursts.Put(burst)
}

// Meter counts bytes on sockets, below TLS.
type Meter struct {
	In, Out atomic.Uint64
}

// wire sits between a plain connection and TLS, which on its own would make a
// system call for every record.
type wire struct {
	net.Conn
	ended atomic.Bool
	meter *Meter
	// closed, unless nil, is called by Close. It is set before the connection is shared.
	closed func()
	// carried counts both directions, since the keys were last renewed.
	carried atomic.Uint64
	// gatherer is nil but on a session of HTTP that has had a large write. Such a wire is never corked.
	gatherer atomic.Pointer[gatherer]

	// Only the reading goroutine uses these.
	coming int               // bytes of the current frame that TLS has yet to deliver
	in     *[burstBytes]byte // held only while unread is not empty
	excess []byte            // what a read into TLS's own buffer brought beyond a record
	unread []byte            // the end of in or of excess
	record record

	mu      sync.Mutex        // guards the fields below; TLS also writes while reading
	out     *[burstBytes]byte // held only while corked
	pending int
}

func (w *wire) Close() error {
	w.ended.Store(true)
	if w.closed != nil {
		w.closed()
	}
	return w.Conn.Close()
}

// record is how far TLS has read into the current record.
type record struct {
	header, body int // the bytes of the header that have passed, and of the body that are to come
}

// pass moves over the start of b, but not beyond the record, and returns how far.
func (r *record) pass(b []byte) (n int) {
	for ; n < len(b) && r.header < recordHeaderBytes; n++ {
		r.header, r.body = r.header+1, (r.body<<8|int(b[n]))&0xffff
	}
	ofBody := min(r.body, len(b)-n)
	r.body -= ofBody
	if r.header == recordHeaderBytes && r.body == 0 {
		*r = record{}
	}
	return n + ofBody
}

// Read never gives TLS more than the rest of a record, since a parcel or another session may follow.
func (w *wire) Read(p []byte) (int, error) {
	if len(w.unread) == 0 && w.coming <= recordBytes {
		n, err := w.read(p, 0)
		taken := w.record.pass(p[:n])
		if taken == n {
			return n, err
		}
		w.excess = append(w.excess[:0], p[taken:n]...)
		w.unread = w.excess
		return taken, nil // an error that came with data comes again
	}
	if len(w.unread) == 0 {
		if err := w.readAhead(); err != nil {
			return 0, err
		}
	}
	return w.takeUnread(p[:w.record.pass(w.unread[:min(len(p), len(w.unread))])]), nil
}

// readAhead takes much of a large frame from the socket at once.
func (w *wire) readAhead() error {
	in := takeBurst()
	// TLS asks for more only when it holds less than one record.
	n, err := w.read(in[:], w.coming-recordBytes)
	if n == 0 {
		returnBurst(in)
		return err
	}
	w.in, w.unread = in, in[:n]
	return nil
}

func (w *wire) takeUnread(p []byte) int {
	n := copy(p, w.unread)
	w.unread = w.unread[n:]
	if len(w.unread) == 0 && w.in != nil {
		returnBurst(w.in)
		w.in, w.unread = nil, nil
	}
	return n
}

// readBetween fills p with bytes that lie between two records.
func (w *wire) readBetween(p []byte) error {
	return readAll(p[w.takeUnread(p):], func(rest []byte) (int, error) { return w.read(rest, len(rest)) })
}

// read may sleep until the expected bytes are there, so they must be sure to come.
func (w *wire) read(p []byte, expected int) (n int, err error) {
	if socket, ok := w.Conn.(interface {
		ReadExpecting(p []byte, bytes int) (int, error)
	}); ok {
		n, err = socket.ReadExpecting(p, expected)
	} else {
		n, err = w.Conn.Read(p)
	}
	w.meter.In.Add(uint64(n))
	w.carried.Add(uint64(n))
	return n, err
}

func (w *wire) Write(p []byte) (int, error) {
	if g := w.gatherer.Load(); g != nil {
		return g.Write(p)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.out == nil {
		return w.write(nil, p)
	}
	if w.pending+len(p) > burstBytes {
		if err := w.flush(nil); err != nil {
			return 0, err
		}
	}
	n := copy(w.out[w.pending:], p) // all of it: p is one record
	w.pending += n
	return n, nil
}

// writeBetween writes bytes after the last record, without copying them. The wire must be corked.
func (w *wire) writeBetween(p []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.flush(p)
}

// WriteBoth writes a short head and a body, in one system call if the connection can.
func WriteBoth(c net.Conn, head, body []byte) (int, error) {
	if len(head) == 0 {
		return c.Write(body)
	}
	if socket, ok := c.(interface {
		WriteBoth(head, body []byte) (int, error)
	}); ok {
		return socket.WriteBoth(head, body)
	}
	n, err := (&net.Buffers{head, body}).WriteTo(c)
	return int(n), err
}

func (w *wire) write(head, body []byte) (int, error) {
	if w.carried.Load() >= wornOutBytes {
		_ = w.Close() // the error to report is the next
		return 0, errWornOut
	}
	n, err := WriteBoth(w.Conn, head, body)
	w.meter.Out.Add(uint64(n))
	w.carried.Add(uint64(n))
	return n, err
}

// cork gathers writes until uncork.
func (w *wire) cork() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out = takeBurst()
}

func (w *wire) uncork() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.flush(nil)
	returnBurst(w.out)
	w.out = nil
	return err
}

// flush writes the gathered records, and then more.
func (w *wire) flush(more []byte) error {
	records := w.out[:w.pending]
	w.pending = 0
	return w.writeAny(records, more)
}

// writeAny is write for two parts that may be empty.
func (w *wire) writeAny(records, more []byte) (err error) {
	if len(more) > 0 {
		_, err = w.write(records, more)
	} else if len(records) > 0 {
		_, err = w.write(nil, records)
	}
	return err
}
