package current

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// hedgeAfter is how long one node is given before all are asked.
	hedgeAfter = stream.DeliveryDeadline / 8
	// redialAfter is how long they all are given before one is asked on a new connection.
	redialAfter = 2 * hedgeAfter
	retryAfter  = stream.DeliveryDeadline / 16
	// roundLimit outlasts a node's own wait for a majority.
	roundLimit = 2 * stream.DeliveryDeadline
	maxRounds  = 4
)

var errNoCore = errors.New("no core is known yet")

// Client asks other nodes. It has maxRounds rounds of asking under way at most, and callers who come meanwhile share the next.
type Client struct {
	// HTTP is a transport.HTTPClient.
	HTTP connect.HTTPClient
	// Redial returns another like it, whose connections end with the context.
	Redial func(life context.Context) *http.Client
	// Nodes returns the addresses to ask.
	Nodes func() []string
	// Life ends all calls with subscribe.ErrClosed.
	Life context.Context
	// Credentials check that a core has signed each answer. They may be nil if only cores are asked.
	Credentials *identity.Credentials

	mu sync.Mutex // guards the fields below
	// preferred is asked first. It is the node that answered last.
	preferred string
	asking    int
	next      *round // nil while nobody waits for one
	// renewed, unless nil, has taken the place of HTTP.
	renewed    *connections
	redialedAt time.Time
}

type round struct {
	done chan struct{}
	answer
}

type answer struct {
	at Index
	// response is as it came.
	response *v1.ReadIndexResponse
	node     string
	err      error
}

// New returns a Client that takes answers from some roles.
func New(
	life context.Context, credentials *identity.Credentials, network transport.Network, nodes func() []string,
	servers ...identity.Role,
) *Client {
	redial := func(life context.Context) *http.Client {
		return transport.HTTPClientUntil(life, credentials, network, servers...)
	}
	c := &Client{HTTP: redial(life), Redial: redial, Nodes: nodes, Life: life}
	if slices.Contains(servers, identity.Receiver) {
		c.Credentials = credentials
	}
	return c
}

// Prefer has a node asked first, until another is quicker than it.
func (c *Client) Prefer(node string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.preferred = node
}

// ReadIndex is a ReadFunc. It gives up early only if every node refuses the credentials.
func (c *Client) ReadIndex(ctx context.Context) (Index, error) {
	a := c.read(ctx)
	return a.at, a.err
}

func (c *Client) read(ctx context.Context) answer {
	cause := "no majority of the cores has answered"
	for ctx.Err() == nil {
		r := c.join()
		select {
		case <-ctx.Done():
			continue
		case <-r.done:
		}
		if c.Life.Err() != nil {
			return answer{err: subscribe.ErrClosed}
		}
		if r.err == nil || subscribe.AboutCredentials(r.err) {
			return r.answer
		}
		cause = r.err.Error()
		_ = wake.After(ctx, retryAfter) // the loop looks at ctx
	}
	return answer{err: fmt.Errorf("no read index (%s): %w", cause, ctx.Err())}
}

// join returns a round that has yet to begin.
func (c *Client) join() *round {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = &round{done: make(chan struct{})}
		if c.asking < maxRounds {
			c.asking++
			go c.runRounds()
		}
	}
	return c.next
}

func (c *Client) runRounds() {
	for {
		c.mu.Lock()
		r := c.next
		if c.next = nil; r == nil {
			c.asking--
		}
		c.mu.Unlock()
		if r == nil {
			return
		}
		var challenge []byte
		if c.Credentials != nil {
			challenge = []byte(rand.Text())
		}
		r.answer = c.askAny(c.Life, challenge)
		close(r.done)
	}
}

// askAny asks one node, and the others too if that one fails or is slow. If they all are slow, it also redials.
func (c *Client) askAny(ctx context.Context, challenge []byte) answer {
	ctx, cancel := context.WithTimeout(ctx, roundLimit)
	defer cancel()
	c.mu.Lock()
	first, client := c.preferred, c.HTTP
	if c.renewed != nil {
		client = c.renewed.Client
	}
	c.mu.Unlock()
	nodes := c.Nodes()
	headStart := time.Duration(0)
	if slices.Contains(nodes, first) {
		headStart = hedgeAfter
	}
	alone, askOthers := context.WithTimeout(ctx, headStart)
	defer askOthers()
	answers := make(chan answer, len(nodes)+1)
	for _, node := range nodes {
		go func() {
			if node != first {
				<-alone.Done()
			}
			a := c.ask(ctx, client, node, challenge)
			if a.err != nil && node == first && !connect.IsWireError(a.err) {
				// Its connection may just have ended, with the hub that carried it. A firewall may keep all the others silent.
				askOthers()
				a = c.ask(ctx, client, node, challenge)
			}
			answers <- a
		}()
	}
	failure := errNoCore
	slow := time.After(redialAfter)
	for i, asked := 0, len(nodes); i < asked; i++ {
		var a answer
		select {
		case a = <-answers:
		case <-slow:
			if c.mayRedial() {
				asked++
				go func() { answers <- c.askAnew(ctx, nodes[max(slices.Index(nodes, first), 0)], challenge) }()
			}
			a = <-answers
		}
		if a.err == nil {
			c.Prefer(a.node)
			return a
		}
		explains := connect.CodeOf(a.err) == connect.CodeUnavailable && connect.IsWireError(a.err)
		if i == 0 || explains || subscribe.AboutCredentials(failure) {
			failure = a.err
		}
		askOthers()
	}
	return answer{err: failure}
}

func (c *Client) ask(ctx context.Context, client connect.HTTPClient, node string, challenge []byte) answer {
	if ctx.Err() != nil {
		return answer{err: ctx.Err()}
	}
	service := tidewaterv1connect.NewIndexServiceClient(client, "https://"+node, connect.WithReadMaxBytes(1<<16),
		connect.WithAcceptCompression("gzip", nil, nil))
	response, err := service.ReadIndex(ctx, connect.NewRequest(&v1.ReadIndexRequest{Challenge: challenge}))
	if err != nil {
		return answer{err: fmt.Errorf("%s: %w", node, err)}
	}
	r := response.Msg
	if c.Credentials != nil {
		if r, err = believe(c.Credentials, r, challenge); err != nil {
			return answer{err: fmt.Errorf("%s: %w", node, err)}
		}
	}
	next := history.Position{Index: r.GetIndex() + 1, Epoch: r.GetEpoch(), Proof: r.GetProof()}
	at := Index{
		Index: r.GetIndex(), LeaseTime: stream.Time(r.GetLeaseTimeUs()), Restores: r.GetRestores(),
		Next: history.Present{Position: next, LastEpoch: r.GetLastEpoch(), NextEpoch: r.GetNextEpoch()},
	}
	return answer{at: at, response: response.Msg, node: node}
}
