package tidewater

import (
	"context"
	"fmt"

	"tidewater.example/tidewater/internal/publish"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/submit"
)

const (
	// MaxCommandBytes is the size of the largest command.
	MaxCommandBytes = stream.MaxCommandBytes
	// RetryWindow is how many of a client's latest commands can be sent again
	// and be answered with their index.
	RetryWindow = sequencer.RetryWindow
)

// Client submits commands under one identity. They are committed once each, in
// the order of the calls. It finds the nearest healthy core by itself, and its
// methods may be called concurrently.
type Client struct {
	inner     *submit.Client
	publisher publish.Publisher
}

// Result is how a command ended:
//
//	Seq   uint64    // its number among the client's, from 1; 0 if refused
//	Index uint64    // its place in the one order, if Err is nil
//	At    time.Time // when the answer arrived
//	Err   error
type Result = submit.Result

// A ClientOption changes what [Dial] does.
type ClientOption = func(*submit.Config)

// Resume takes over the identity of an earlier Client, whose credentials had the same
// name. nextSeq is one more than the Seq of the last command whose commit is stored, or 1.
// The caller must submit again, in their order, all commands after that one but those
// whose refusal is stored. The ones that were committed get their first index, and are
// not delivered twice. One that was refused, and whose number went to a later one, is
// refused again, with [ErrConflict]; that comes with [ErrUnknown] if the cores no longer
// remember all the client's commands. After any other refusal, submit that command again
// before the next. If it cannot be told whether a command was committed, the Client ends,
// and that command and the later ones get [ErrUnknown] with [ErrConflict].
//
// The first command that is not yet committed shuts out every Client that was dialed
// earlier with this identity, also one that has sent nothing.
//
// nextSeq may instead be one more than the number of stored commits. The caller then also
// submits again, first, the earlier commands that it has stored no end of.
func Resume(client, nextSeq uint64) ClientOption {
	return func(c *submit.Config) { c.Client, c.NextSeq = client, nextSeq }
}

// Dial connects to the cores at these host:port addresses, with the credentials
// of a client or an operator, and registers a new identity. It waits through an
// outage for as long as ctx lasts; ctx does not bound the Client's life. It also
// succeeds while the cores are short of disk, so that a snapshot can be published.
func Dial(ctx context.Context, credentialsFile string, cores []string, options ...ClientOption) (*Client, error) {
	config := submit.Config{Credentials: credentialsFile, Cores: cores}
	for _, option := range options {
		option(&config)
	}
	inner, err := submit.Start(config)
	if err != nil {
		return nil, err
	}
	if err := inner.Ready(ctx); err != nil {
		inner.Close()
		return nil, fmt.Errorf("connecting to the cores: %w", err)
	}
	return &Client{inner, publish.Publisher{Credentials: credentialsFile, Network: config.Network}}, nil
}

// publishing returns the publisher, with the cores that the client knows by now.
func (c *Client) publishing() publish.Publisher {
	p := c.publisher
	p.Cores = c.inner.Cores()
	return p
}

// ID returns the client's id, which receivers see as [Command.Client].
func (c *Client) ID() uint64 { return c.inner.ID() }

// Submit waits until data is committed, and returns its index.
//
// If ctx ends first and the error is [ErrUnknown], the Client goes on sending
// the command, because its later commands can only be committed after it.
func (c *Client) Submit(ctx context.Context, data []byte) (index uint64, err error) {
	result := c.inner.Submit(ctx, data)
	return result.Index, result.Err
}

// Send submits a copy of data without waiting for its commit. It waits only
// while [RetryWindow] commands or 16 MiB are unanswered, and ctx bounds only
// that wait. If it returns an error, this Client never sends the command. The error is
// [ErrRefused], or [ErrUnknown] from a resumed Client whose predecessor may have sent it.
//
// Otherwise done, unless nil, is called once with the result. All calls are made
// on one goroutine, in the order of the commands, except that a refusal does not
// wait for earlier commands. A done function must not wait for the Client. The
// number of a refused command goes to a later one only once its done has returned.
func (c *Client) Send(ctx context.Context, data []byte, done func(Result)) error {
	return c.inner.Send(ctx, data, done)
}

// Flush waits until no command is without its result.
func (c *Client) Flush(ctx context.Context) error { return c.inner.Flush(ctx) }

// Close ends the commands that have no result yet, as unknown or refused, and
// returns after their done functions.
func (c *Client) Close() { c.inner.Close() }
