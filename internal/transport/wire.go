package transport

import (
	"net"
	"sync"
	"sync/atomic"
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

// Meter counts bytes on sockets, below TLS.
type Meter struct {
	In, Out atomic.Uint64
}

// wire sits between a plain connection and TLS, which on its own would make a
// system call for every record.
type wire struct {
	net.Conn
	meter *Meter
	// carried counts both directions, since the keys were last renewed.
	carried atomic.Uint64

	// Only the reading goroutine uses these.
	coming int               // bytes of the current frame that TLS has yet to deliver
	in     *[burstBytes]byte // held only while unread is not empty
	unread []byte
	record record
	// byRecord keeps TLS from reading beyond a record, as the next may be another
	// session's.
	byRecord bool

	mu      sync.Mutex        // guards the fields below; TLS also writes while reading
	out     *[burstBytes]byte // held only while corked
	pending int
}

// record is how far TLS has read into the current record.
type record struct {
	header, body int // the bytes of the header that have passed, and of the body that are to come
}

// rest returns how many bytes surely belong to this record.
func (r *record) rest() int {
	if r.header < recordHeaderBytes {
		return recordHeaderBytes - r.header
	}
	return r.body
}

func (r *record) pass(b []byte) {
	for len(b) > 0 {
		n := 1
		if r.header < recordHeaderBytes {
			r.header, r.body = r.header+1, (r.body<<8|int(b[0]))&0xffff
		} else {
			n = min(r.body, len(b))
			r.body -= n
		}
		if b = b[n:]; r.rest() == 0 {
			*r = record{}
		}
	}
}

func (w *wire) Read(p []byte) (int, error) {
	if w.byRecord {
		p = p[:min(len(p), w.record.rest())]
	}
	n, err := w.readAhead(p)
	w.record.pass(p[:n])
	return n, err
}

// readAhead takes much of a large frame from the socket at once.
func (w *wire) readAhead(p []byte) (int, error) {
	if w.in == nil {
		if w.coming <= recordBytes {
			return w.read(p, 0)
		}
		in := bursts.Get().(*[burstBytes]byte)
		// TLS asks for more only when it holds less than one record.
		n, err := w.read(in[:], w.coming-recordBytes)
		if n == 0 {
			bursts.Put(in)
			return 0, err
		}
		w.in, w.unread = in, in[:n] // an error that came with data comes again
	}
	n := copy(p, w.unread)
	if w.unread = w.unread[n:]; len(w.unread) == 0 {
		bursts.Put(w.in)
		w.in, w.unread = nil, nil
	}
	return n, nil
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
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.out == nil {
		return w.write(p)
	}
	if w.pending+len(p) > burstBytes {
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	n := copy(w.out[w.pending:], p) // all of it: p is one record
	w.pending += n
	return n, nil
}

func (w *wire) write(p []byte) (int, error) {
	if w.carried.Load() >= wornOutBytes {
		_ = w.Close() // the error to report is the next
		return 0, errWornOut
	}
	n, err := w.Conn.Write(p)
	w.meter.Out.Add(uint64(n))
	w.carried.Add(uint64(n))
	return n, err
}

// cork gathers writes until uncork.
func (w *wire) cork() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out = bursts.Get().(*[burstBytes]byte)
}

func (w *wire) uncork() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.flush()
	bursts.Put(w.out)
	w.out = nil
	return err
}

func (w *wire) flush() (err error) {
	if w.pending > 0 {
		_, err = w.write(w.out[:w.pending])
		w.pending = 0
	}
	return err
}
