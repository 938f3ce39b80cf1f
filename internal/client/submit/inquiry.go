package submit

import (
	"context"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/revocation"
)

// inquiry holds a new client's links back until it knows which cores are revoked, since a revoked one does not say so
// itself. It ends when two cores have told all their revocations, when every address has had its try, or
// revocation.Patience after the first handshake. Later revocations come on the links.
type inquiry struct {
	ctx       context.Context // ends with the inquiry
	end       context.CancelFunc
	addresses int
	begin     sync.Once

	mu    sync.Mutex // guards the fields below
	tried map[string]bool
	// first is the name of the first core that has told all.
	first string
}

func newInquiry(life context.Context, addresses int) *inquiry {
	q := &inquiry{addresses: addresses, tried: map[string]bool{}}
	q.ctx, q.end = context.WithCancel(life)
	if addresses == 1 {
		q.end()
	}
	return q
}

// hear reads a new call until its core has told all its revocations. Those are read only while a response is awaited,
// so it pings. It does so twice at least, since a first pong may overtake them.
func (q *inquiry) hear(ctx context.Context, call *coreCall, learning func() bool) error {
	q.begin.Do(func() { time.AfterFunc(revocation.Patience, q.end) })
	defer context.AfterFunc(ctx, call.Conn.Close)()
	for pings := 0; q.ctx.Err() == nil && (pings < 2 || learning()); pings++ {
		err := call.ping()
		if err != nil {
			return err
		}
	}
	return nil
}

// note takes the name of the core that has told all at an address, or "" if the try has failed.
func (q *inquiry) note(address, name string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tried[address] = true
	if q.first == "" {
		q.first = name
	}
	if name != "" && name != q.first || len(q.tried) == q.addresses {
		q.end()
	}
}

// coreCall is a client's end of a framed call.
type coreCall struct {
	Framed[*v1.PipelineRequest, v1.PipelineResponse, *v1.PipelineResponse]
	// cores are the addresses that came during the inquiry. A core tells them only once.
	cores []string
}

func (c *coreCall) ping() error {
	// If this fails, Receive knows better why.
	_ = c.Send(&v1.PipelineRequest{Ping: true})
	for {
		response, err := c.Framed.Receive()
		if err != nil {
			return err
		}
		if len(response.GetCores()) > 0 {
			c.cores = response.GetCores()
		}
		if response.GetPong() {
			return nil
		}
	}
}

// Receive implements Stream.
func (c *coreCall) Receive() (*v1.PipelineResponse, error) {
	response, err := c.Framed.Receive()
	if err == nil && len(response.GetCores()) == 0 {
		response.Cores = c.cores
	}
	c.cores = nil
	return response, err
}
