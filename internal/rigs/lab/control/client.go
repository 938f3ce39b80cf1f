package control

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// queuedCommands is how many commands a client takes before it pushes back.
const queuedCommands = 1 << 12

// Client sends commands to the sequencer, with the calls of the product's client.
type Client struct {
	conn     *transport.Conn
	commands chan command
	// sent has the callbacks of each batch that awaits its answer.
	sent       chan []func(tidewater.Result)
	unanswered atomic.Int64
}

type command struct {
	// encoded is its part of a batch.
	encoded *block
	done    func(tidewater.Result)
}

// Dial connects to the sequencer, as soon as that runs.
func Dial(ctx context.Context, endpoint *transport.Endpoint, address string) (*Client, error) {
	conn, err := dial(ctx, endpoint, address, commandsProtocol)
	if err != nil {
		return nil, err
	}
	c := &Client{conn: conn, commands: make(chan command, queuedCommands), sent: make(chan []func(tidewater.Result), queuedCommands)}
	go c.write()
	go c.read()
	return c, nil
}

// Send submits a copy of data, and has done called with its index.
func (c *Client) Send(ctx context.Context, data []byte, done func(tidewater.Result)) error {
	if len(data) > stream.MaxCommandBytes {
		return fmt.Errorf("%w: it is too large", tidewater.ErrRefused)
	}
	encoded := newBlock()
	encoded.bytes = appendCommand(encoded.bytes[:0], data)
	encoded.holders.Store(1)
	c.unanswered.Add(1)
	select {
	case c.commands <- command{encoded, done}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Flush waits until every command has its answer.
func (c *Client) Flush(ctx context.Context) error {
	for c.unanswered.Load() > 0 {
		if err := wake.After(ctx, blockTime); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the client. No other call may be under way, or follow.
func (c *Client) Close() {
	close(c.commands)
	c.conn.Close()
}

// write sends whatever waits as one batch.
func (c *Client) write() {
	var frame []byte
	var callbacks []func(tidewater.Result)
	for cmd := range c.commands {
		frame, callbacks = append(frame, cmd.encoded.bytes...), append(callbacks, cmd.done)
		if cmd.encoded.release(); len(c.commands) > 0 && len(frame) < blockBytes {
			continue
		}
		select {
		case c.sent <- callbacks:
		case <-c.conn.Done():
		}
		_ = c.conn.Write(frame) // What is lost stays without an answer.
		frame, callbacks = frame[:0], nil
	}
}

func (c *Client) read() {
	for {
		answer, err := c.conn.Receive(nil)
		if err != nil {
			return
		}
		first, at := binary.LittleEndian.Uint64(answer), time.Now()
		for i, done := range <-c.sent {
			done(tidewater.Result{Index: first + uint64(i), At: at})
			c.unanswered.Add(-1)
		}
	}
}
