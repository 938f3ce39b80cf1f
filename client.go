package tidewater

import (
	"context"
	"fmt"
	"iter"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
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
	// current connects at its first use, and hangUp ends that.
	current *current.Client
	hangUp  context.CancelFunc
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

// Session makes [Dial] open a session: an identity with a name, which outlives its processes. That shuts
// out every earlier process, and [Client.LastSeq] then tells how many of the session's commands are committed.
// The application numbers its commands from 1, and sends those after that number. If one fails, every later
// one does, and the application dials again. A rejected [Group] is no failure, and uses its numbers.
//
// id is what [Client.ID] returned for the session before, or 0 the first time. Dial returns a [*HistoryError]
// if the session is no longer that one, as after a restore.
// The id of a Client that had no session becomes that of a new one.
//
// A name has 1 to 63 letters, digits, '.', '_' or '-', and belongs to the name in the credentials.
func Session(name string, id uint64) ClientOption {
	return func(c *submit.Config) { c.Session = &v1.OpenRequest{Session: name, Client: id} }
}

// EndSession deletes a session, if it exists, and shuts out its processes. The cores keep a session until then.
func EndSession(ctx context.Context, credentialsFile string, cores []string, name string) error {
	end := func(c *submit.Config) { c.Session = &v1.OpenRequest{Session: name, End: true} }
	client, err := Dial(ctx, credentialsFile, cores, end)
	if err == nil {
		client.Close()
	}
	return err
}

// Dial connects to the cores at these host:port addresses, with the credentials
// of a client or an operator, and registers a new identity or opens a [Session]. It waits through an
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
	life, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	return &Client{
		inner: inner, publisher: publish.Publisher{Credentials: inner.Credentials(), Network: config.Network}, hangUp: hangUp,
		current: current.New(life, inner.Credentials(), config.Network, inner.Cores, identity.Core),
	}, nil
}

// publishing returns the publisher, with the cores that the client knows by now.
func (c *Client) publishing() publish.Publisher {
	p := c.publisher
	p.Cores = c.inner.Cores()
	return p
}

// ID returns the client's id, which receivers see as [Command.Client].
func (c *Client) ID() uint64 { return c.inner.ID() }

// LastSeq returns the last number of the [Session] that was used when Dial opened it, or 0. Each of those is a committed
// command's, or that of a command in a rejected [Group]. The first command that this Client is given has the next.
func (c *Client) LastSeq() uint64 { return c.inner.LastSeq() }

// LastRejected returns the last of those numbers that a rejected [Group] has used, or 0. All after it, up to
// [Client.LastSeq], are committed. So a [Session] that waits for each group's verdict learns one that a crash has lost.
func (c *Client) LastRejected() uint64 { return c.inner.LastRejected() }

// CheckCommitted returns nil only if commands, as keys and data, begins with the [Client.LastSeq] that the [Session]
// has committed, or had rejected in a [Group]. Call it before you skip those in an input that may have been changed or replaced.
func (c *Client) CheckCommitted(commands iter.Seq2[string, []byte]) error {
	earlier, err := c.inner.Earlier()
	if err != nil {
		return err
	}
	for key, data := range commands {
		if !earlier.Left() {
			break
		}
		if err := earlier.Skip(key, data); err != nil {
			return fmt.Errorf("command %d: %w", c.LastSeq(), err)
		}
	}
	return earlier.End()
}

// Submit waits until data is committed, and returns its index.
//
// If ctx ends first and the error is [ErrUnknown], the Client goes on sending
// the command, because its later commands can only be committed after it. A [Session] then takes no more.
func (c *Client) Submit(ctx context.Context, data []byte) (index uint64, err error) {
	result := c.inner.Submit(ctx, data)
	return result.Index, result.Err
}

// Send submits a copy of data without waiting for its commit. It waits only
// while [RetryWindow] commands or 16 MiB are unanswered, and ctx bounds only
// that wait. If it returns an error, that is [ErrRefused].
//
// Otherwise done, unless nil, is called once with the result. All calls are made
// on one goroutine, in the order of the commands, except that a refusal does not
// wait for earlier commands. A done function must not wait for the Client.
func (c *Client) Send(ctx context.Context, data []byte, done func(Result)) error {
	return c.inner.Send(ctx, data, done)
}

// Flush waits until no command is without its result.
func (c *Client) Flush(ctx context.Context) error { return c.inner.Flush(ctx) }

// Close ends the commands that have no result yet, as unknown or refused, and
// returns after their done functions.
func (c *Client) Close() {
	c.hangUp()
	c.inner.Close()
}
