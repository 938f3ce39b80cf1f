package subscriptions

// A response is written to an outlet, which never waits, and goes from there to the reader in small parts. So a reader
// that has stopped pins no block, and many small responses cost one write. What waits in a service's outlets is bounded:
// the bytes that have waited longest move to a temporary file. No reader waits for another, and none is dropped.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
)

const (
	// partBytes is the most that is passed on at once, and so the largest frame of HTTP/2.
	// The answer to a reader's ping waits behind one.
	partBytes = transport.GatherBytes
	// SmallBytes is the size up to which a response is made without waiting for a turn.
	SmallBytes = partBytes
	// maxWaitingBytes bounds the parts in all outlets, but for the last of each and those of the responses being made.
	maxWaitingBytes = 8 << 20
	// maxMakers bounds the large responses that are made at once.
	maxMakers = 4
)

// part is some bytes for a reader.
type part struct {
	bytes []byte
}

var parts = sync.Pool{New: func() any { return &part{bytes: make([]byte, 0, partBytes)} }}

func (p *part) free() {
	p.bytes = p.bytes[:0]
	parts.Put(p)
}

// outlets are those of one service at one node.
type outlets struct {
	// makers has a place for each large response that is being made.
	makers chan struct{}
	// waiting counts the parts in the outlets' queues.
	waiting atomic.Int64

	mu sync.Mutex // guards draining
	// draining are those that are passing on several parts, oldest first.
	draining []*outlet
}

// gatherer is a transport.Session.
type gatherer interface {
	Gather(*transport.Backlog)
	EndGathering()
}

// outlet is the ResponseWriter of one call.
type outlet struct {
	http.ResponseWriter
	all     *outlets
	session gatherer
	backlog *transport.Backlog // nil but for a Subscribe over HTTP/2
	// pending is how many bytes have been written since the last drain.
	pending int
	// isMaker says that the call has a place among the makers until its handler returns.
	isMaker bool

	mu sync.Mutex // guards all below, since another call may spill them
	// The bytes of file from offset on come before those of queue. file may be nil.
	file   *vfs.Scratch
	offset int64
	queue  []*part
}

type outletKey struct{}

func outletOf(ctx context.Context) *outlet { return ctx.Value(outletKey{}).(*outlet) }

// WithOutlets bounds the memory of a handler's responses that wait for their callers.
func WithOutlets(handler http.Handler) http.Handler {
	all := &outlets{makers: make(chan struct{}, min(runtime.GOMAXPROCS(0), maxMakers))}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session := rpc.Session(r.Context())
		o := &outlet{ResponseWriter: w, all: all, session: session}
		switch {
		case r.URL.Path != tidewaterv1connect.SubscribeServiceSubscribeProcedure:
		case r.ProtoMajor > 1:
			o.backlog = session.NewBacklog()
		default:
			defer session.BePatient()() // Such a reader can pause only by closing TCP's window.
		}
		defer func() { _ = o.drain() }() // it has nobody left to tell
		defer func() {
			if o.isMaker {
				<-all.makers
			}
		}()
		handler.ServeHTTP(o, r.WithContext(context.WithValue(r.Context(), outletKey{}, o)))
	})
}

// admit precedes the making of responses from so many bytes. Its caller then calls done, and waits for nothing meanwhile.
func (o *outlet) admit(bytes int) (done func()) {
	if bytes <= SmallBytes {
		return func() {}
	}
	o.all.makers <- struct{}{}
	o.all.makeRoom()
	return func() { <-o.all.makers }
}

// AdmitLarge precedes the making of a unary call's response of over SmallBytes, in a handler of WithOutlets.
// It is called once, and the handler waits for nobody afterwards. It fails only if ctx ends.
func AdmitLarge(ctx context.Context) error {
	o := outletOf(ctx)
	select {
	case o.all.makers <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	o.isMaker = true
	o.all.makeRoom()
	return nil
}

// makeRoom spills the outlets that have waited longest, until the rest fit.
func (all *outlets) makeRoom() {
	for all.isFull() {
		oldest := all.takeOldest()
		if oldest == nil {
			return
		}
		oldest.spill()
	}
}

func (all *outlets) isFull() bool { return all.waiting.Load()*partBytes > maxWaitingBytes }

func (all *outlets) takeOldest() *outlet {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.draining) == 0 {
		return nil
	}
	oldest := all.draining[0]
	all.draining = slices.Delete(all.draining, 0, 1)
	return oldest
}

// list lets others spill an outlet, until unlist is called.
func (all *outlets) list(o *outlet) (unlist func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.draining = append(all.draining, o)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.draining = slices.DeleteFunc(all.draining, func(other *outlet) bool { return other == o })
	}
}

// spill moves the queue to the file. What a full disk does not take waits in memory after all.
func (o *outlet) spill() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.file == nil && len(o.queue) > 0 {
		o.file, _ = vfs.NewScratch("tidewater-response-") // nil after a failure
	}
	for o.file != nil && len(o.queue) > 0 {
		if _, err := o.file.Write(o.queue[0].bytes); err != nil {
			return
		}
		o.pop().free()
	}
}

func (o *outlet) pop() *part {
	first := o.queue[0]
	o.queue = slices.Delete(o.queue, 0, 1)
	o.all.waiting.Add(-1)
	return first
}

func (o *outlet) spillIfFull() {
	if o.all.isFull() {
		o.spill()
	}
}

func (o *outlet) Write(data []byte) (int, error) {
	o.add(data)
	return len(data), nil
}

func (o *outlet) add(data []byte) {
	o.pending += len(data)
	o.mu.Lock()
	defer o.mu.Unlock()
	for rest := data; len(rest) > 0; {
		if len(o.queue) == 0 || len(o.queue[len(o.queue)-1].bytes) == partBytes {
			o.queue = append(o.queue, parts.Get().(*part))
			o.all.waiting.Add(1)
		}
		last := o.queue[len(o.queue)-1]
		n := min(len(rest), partBytes-len(last.bytes))
		last.bytes, rest = append(last.bytes, rest[:n]...), rest[n:]
	}
}

// Flush does nothing, since Connect calls it for each response. See flush.
func (o *outlet) Flush() {}

// Unwrap is for http.ResponseController.
func (o *outlet) Unwrap() http.ResponseWriter { return o.ResponseWriter }

// flush waits until the reader's connection has taken all that was written.
func (o *outlet) flush() error {
	if err := o.drain(); err != nil {
		return err
	}
	return http.NewResponseController(o.ResponseWriter).Flush()
}

// drain is flush, but may leave the last bytes in the server's buffer.
func (o *outlet) drain() (err error) {
	if o.pending > partBytes {
		defer o.all.list(o)()
		o.all.makeRoom()
	}
	for o.pending = 0; err == nil; {
		var next *part
		if next, err = o.nextPart(); next == nil {
			break
		}
		if len(next.bytes) > partBytes/4 {
			o.session.Gather(o.backlog)
		}
		_, err = o.ResponseWriter.Write(next.bytes)
		if err == nil { // After a reset, HTTP/2 may still be reading it.
			o.backlog.Wrote(len(next.bytes))
			next.free()
		}
	}
	if o.session.EndGathering(); err != nil {
		o.abort()
	}
	return err
}

// nextPart returns nil if there is none.
func (o *outlet) nextPart() (*part, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.file != nil && o.offset < o.file.Size() {
		next := parts.Get().(*part)
		next.bytes = next.bytes[:min(partBytes, o.file.Size()-o.offset)]
		n, err := o.file.ReadAt(next.bytes, o.offset)
		if err != nil && (n < len(next.bytes) || !errors.Is(err, io.EOF)) {
			return nil, err
		}
		o.offset += int64(n)
		return next, nil
	}
	o.closeFile()
	if len(o.queue) == 0 {
		return nil, nil
	}
	return o.pop(), nil
}

func (o *outlet) closeFile() {
	if o.file != nil {
		_ = o.file.Close() // nothing in it is wanted any more
		o.file, o.offset = nil, 0
	}
}

// abort drops what is left. It fails all later writes, which the reader would take for the rest of a message.
func (o *outlet) abort() {
	_ = http.NewResponseController(o.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // or it has failed already
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closeFile()
	for len(o.queue) > 0 {
		o.pop().free()
	}
}
