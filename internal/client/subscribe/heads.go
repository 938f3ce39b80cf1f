package subscribe

// The head of a block is all that a core has signed of it, without the commands. It tells the time of an index,
// and takes a few hundred bytes where the block may take megabytes.

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// noKeys has a node of v0.5.0, which knows no heads_only, leave out most commands.
var noKeys = stream.Prefixes{"tidewater/none"}

// HeadAt returns the epoch and the header of the block which holds an index.
func HeadAt(ctx context.Context, source Source, at Position) (stream.Signed, error) {
	return firstHead(ctx, source, at, func(h stream.Header) bool { return h.Count > 0 })
}

func anyBlock(stream.Header) bool { return true }

// firstHead returns the epoch and the header of the first block, from a position on, that will do.
func firstHead(ctx context.Context, source Source, at Position, willDo func(stream.Header) bool) (stream.Signed, error) {
	s, err := Open(source, at)
	if err != nil {
		return stream.Signed{}, err
	}
	defer s.Close()
	s.Select(noKeys)
	s.Expect(OneHead)
	for {
		run, err := s.Next(ctx)
		if err != nil {
			return stream.Signed{}, err
		}
		if willDo(run.Header) {
			return stream.Signed{Epoch: run.Epoch, Block: stream.Block{Header: run.Header}}, nil
		}
	}
}

// Heads asks the cores for heads, on behalf of a receiver. It is safe for concurrent use.
type Heads struct {
	// HTTP is a transport.HTTPClient.
	HTTP connect.HTTPClient
	// Cores returns their addresses.
	Cores       func() []string
	Credentials *identity.Credentials

	// first is the place of the core to ask first. It moves on with each failure, since a caller may not wait for many.
	first atomic.Int32
}

// ErrNoHead says that no core has answered.
var ErrNoHead = errors.New("no core answers")

// At returns the verified head of the block that holds an index. It asks each core once.
func (h *Heads) At(ctx context.Context, index uint64) (*stream.Signed, error) {
	remote := &Remote{HTTP: h.HTTP, URLs: URLsOf(h.Cores()), Credentials: h.Credentials, Logger: slog.New(slog.DiscardHandler), Life: ctx}
	first, at := int(h.first.Load()), Position{Index: index}
	for i := range remote.URLs {
		c := &remoteCursor{Remote: remote, node: (first + i) % len(remote.URLs), patience: remote.leastPatience()}
		head, err := c.receiveHead(ctx, at)
		if err == nil {
			return head, nil
		}
		if final := FinalError(err, at); final != nil {
			return nil, final
		}
		if ctx.Err() != nil {
			break
		}
		h.first.Store(int32((c.node + 1) % len(remote.URLs)))
	}
	return nil, ErrNoHead
}

// receiveHead makes one call.
func (c *remoteCursor) receiveHead(ctx context.Context, at Position) (*stream.Signed, error) {
	defer c.Close()
	c.Skip(noKeys)
	c.Expect(OneHead)
	for {
		head, err := c.receive(ctx, at)
		if err != nil || head != nil && head.Count > 0 {
			return head, err
		}
	}
}
