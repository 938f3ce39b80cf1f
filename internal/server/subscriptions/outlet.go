package subscriptions

// A send to a reader that has stopped reading pins its block, and two or three copies of it. A node lets
// a few such sends wait in memory. Further ones go to a temporary file, and from there to the reader in
// small parts. So no reader waits for another, and none is dropped.

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
)

const (
	// maxHeldBytes bounds the blocks whose sends may wait in memory, without those of up to smallBytes.
	maxHeldBytes = 16 << 20
	smallBytes   = 32 << 10
)

// outlet is the ResponseWriter of one call.
type outlet struct {
	http.ResponseWriter
	// allHeld is the sum of held over the node's outlets.
	allHeld *atomic.Int64
	held    int64
	// file, unless nil, takes all that is written.
	file *vfs.Scratch
}

type outletKey struct{}

func outletOf(ctx context.Context) *outlet { return ctx.Value(outletKey{}).(*outlet) }

func withOutlets(handler http.Handler) http.Handler {
	allHeld := new(atomic.Int64)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		o := &outlet{ResponseWriter: w, allHeld: allHeld}
		defer func() { _ = o.drain() }() // it has nobody left to tell
		handler.ServeHTTP(o, r.WithContext(context.WithValue(r.Context(), outletKey{}, o)))
	})
}

// hold says that the writes until drain pin a block of some size.
func (o *outlet) hold(bytes int) {
	if bytes <= smallBytes || o.held > 0 || o.spills() {
		return
	}
	if o.allHeld.Add(int64(bytes)) <= maxHeldBytes {
		o.held = int64(bytes)
		return
	}
	o.allHeld.Add(-int64(bytes))
	o.file, _ = vfs.NewScratch("tidewater-response-") // without one, the send waits in memory after all
}

func (o *outlet) spills() bool { return o.file != nil }

func (o *outlet) Write(data []byte) (int, error) {
	if o.spills() {
		n, err := o.file.Write(data)
		if err == nil {
			return n, nil
		}
		if err := o.drain(); err != nil { // The disk is full, so the rest waits in memory.
			return 0, err
		}
	}
	return o.ResponseWriter.Write(data)
}

func (o *outlet) Flush() {
	if !o.spills() {
		_ = http.NewResponseController(o.ResponseWriter).Flush() // the next write fails too
	}
}

// Unwrap is for http.ResponseController.
func (o *outlet) Unwrap() http.ResponseWriter { return o.ResponseWriter }

// drain ends a hold, and waits until the reader has taken what is in the file.
func (o *outlet) drain() error {
	o.allHeld.Add(-o.held)
	file := o.file
	o.held, o.file = 0, nil
	if file == nil {
		return nil
	}
	defer func() { _ = file.Close() }() // nothing in it is wanted any more
	_, err := io.Copy(o.ResponseWriter, io.NewSectionReader(file, 0, file.Size()))
	if err != nil {
		o.abort()
	}
	o.Flush()
	return err
}

// abort fails all later writes, which the reader would take for the rest of a message.
func (o *outlet) abort() {
	_ = http.NewResponseController(o.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // or it has failed already
}
