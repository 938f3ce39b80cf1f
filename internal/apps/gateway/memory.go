package gateway

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
)

const (
	// freeBytes of each request are not counted, so that small ones get through a crowd of large ones.
	freeBytes = 16 << 10
	// The requests in progress may have so much beyond that: those of one name, and all.
	maxNameBytes, maxBytes = 64 << 20, 96 << 20
)

var (
	errTooLarge = fmt.Errorf("%w: %w, and a request at most 2 MiB", submit.ErrRefused, submit.ErrTooLarge)
	errFull     = fmt.Errorf("%w: over the limit of %d MiB of requests at once, or %d MiB for one name",
		submit.ErrRefused, maxBytes>>20, maxNameBytes>>20)
)

// memory counts the bytes of the requests in progress.
type memory struct {
	mu     sync.Mutex // guards the fields below
	total  int
	byName map[string]int
}

// bound refuses a request as soon as it is too large, by itself or with the others.
func (m *memory) bound(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b := &body{ReadCloser: r.Body, memory: m, name: identity.FoldName(rpc.Caller(r.Context()).Name), w: w, drains: r.ProtoMajor == 1}
		defer b.giveBack()
		r.Body = b
		handler.ServeHTTP(w, r)
	})
}

// add takes bytes if there is room, or gives them back if they are negative.
func (m *memory) add(name string, bytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.total+bytes > maxBytes || m.byName[name]+bytes > maxNameBytes {
		return false
	}
	if m.byName == nil {
		m.byName = map[string]int{}
	}
	m.total += bytes
	if m.byName[name] += bytes; m.byName[name] == 0 {
		delete(m.byName, name)
	}
	return true
}

// body is that of one request.
type body struct {
	io.ReadCloser
	memory *memory
	name   string
	w      http.ResponseWriter
	// drains says that the caller may read no answer until it has sent all.
	drains      bool
	read, taken int
	refusal     error
}

func (b *body) Read(p []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	n, err := b.ReadCloser.Read(p)
	b.read += n
	more := b.read - freeBytes - b.taken
	if more <= 0 {
		return n, err
	}
	if b.taken == 0 { // A caller that stalls must not keep the memory.
		_ = http.NewResponseController(b.w).SetReadDeadline(time.Now().Add(3 * maxWait)) // every server here can
	}
	switch {
	case b.read > submit.MaxMessageBytes:
		b.refusal = connect.NewError(connect.CodeInvalidArgument, errTooLarge)
	case !b.memory.add(b.name, more):
		b.refusal = rpc.Refusal(connect.CodeResourceExhausted, errFull)
	default:
		b.taken += more
		return n, err
	}
	if b.drains {
		_, _ = io.Copy(io.Discard, b.ReadCloser) // the refusal stands either way
	}
	return 0, b.refusal
}

func (b *body) giveBack() {
	if b.taken > 0 {
		b.memory.add(b.name, -b.taken)
	}
}
