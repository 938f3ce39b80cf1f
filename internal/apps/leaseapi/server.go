// Package leaseapi serves leases over gRPC and JSON at a receiver. It is an application like
// any other: a replica of a lease.Table, with a client's credentials and a line of snapshots.
package leaseapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

// Application names the table's line of snapshots.
const Application = identity.Leases

// Config describes a Server.
type Config struct {
	// Credentials is the path of a client's credentials, under which all requests are submitted.
	Credentials string
	Cores       []string
	// PublishEvery is how often the table is published, if the credentials may do that.
	PublishEvery time.Duration
	Logger       *slog.Logger
	// Network leads to the cores, and is TCP if nil. Mount replaces it by the receiver's way to them.
	Network transport.Network
}

// Server is the lease service of one receiver. It answers only while its table is current.
type Server struct {
	config Config
	// cutOff is set while the Server has a table, and reaches no core. Calls still wait, in case one comes back.
	cutOff atomic.Bool

	mu      sync.Mutex // guards the fields below
	current *spell
	// cores has the addresses that the receiver knows, and found those that a core last told.
	cores, found []string
	// credentials is nil until the file has been read.
	credentials *identity.Credentials
}

// spell is a time during which the Server answers from one table, or cannot answer for one reason.
type spell struct {
	// life's cause is why the spell is over.
	life context.Context
	end  context.CancelCauseFunc
	// trouble, unless nil, is why there is no table.
	trouble error
	table   *table
}

// table is a running replica of the leases.
type table struct {
	state   state
	replica *replica.Replica[error]
	leases  *lease.Client
	// discard has the Server start anew.
	discard context.CancelCauseFunc
	// calls counts those in progress. It rises only while the table is that of the current spell.
	calls sync.WaitGroup
}

var (
	errStarting     = errors.New("the table of leases is being loaded")
	errUnpublished  = errors.New("no table of leases is published yet, and these credentials may not publish one: start a receiver with credentials from \"tidewater issue client NAME --publish " + Application + "\"")
	errRightChanged = errors.New("the credentials were renewed with another right to publish")
	errRestored     = errors.New("the cluster was restored, and has forgotten this service's client")
	errNoTable      = errors.New("the log is trimmed, so the leases in force are not known: publish their table with \"tidewater publish --application " + Application + "\"")
)

// New returns a Server that refuses calls until it runs.
func New(config Config) *Server {
	s := &Server{config: config, cores: config.Cores}
	s.begin(nil, errStarting)
	return s
}

// begin ends the current spell, and with it all calls in progress, unless nothing has changed.
func (s *Server) begin(t *table, trouble error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if was := s.current; was != nil && was.table == t && fmt.Sprint(was.trouble) == fmt.Sprint(trouble) {
		return
	} else if was != nil {
		was.end(trouble)
	}
	s.current = &spell{table: t, trouble: trouble}
	s.current.life, s.current.end = context.WithCancelCause(context.Background())
}

// Run keeps the table until ctx ends. After a restore, or any other end of its replica, it starts anew.
func (s *Server) Run(ctx context.Context, receiver *tidewater.Receiver) {
	backoff := retry.New(stream.DeliveryDeadline/16, 8*stream.DeliveryDeadline)
	for {
		began := time.Now()
		err := s.keep(ctx, receiver)
		if _, trimmed := errors.AsType[*tidewater.TrimmedError](err); trimmed {
			err = fmt.Errorf("%w (%w)", errNoTable, err)
		}
		if s.begin(nil, err); ctx.Err() != nil {
			return
		}
		if time.Since(began) > 8*stream.DeliveryDeadline {
			backoff.Reset()
		}
		pause := backoff.Next()
		s.config.Logger.Warn("cannot serve leases", "error", err, "next_try_in", pause)
		if wake.After(ctx, pause) != nil {
			return
		}
	}
}

// keep serves from one replica, and returns why it no longer can.
func (s *Server) keep(ctx context.Context, receiver *tidewater.Receiver) error {
	ctx, discard := context.WithCancelCause(ctx)
	defer discard(nil)
	credentials, err := identity.Load(s.config.Credentials)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.credentials = credentials
	s.mu.Unlock()
	publishes, publishEvery := credentials.Self().MayPublish(Application), s.config.PublishEvery
	if !publishes {
		publishEvery = 0
		if err := findTable(ctx, receiver); err != nil {
			return err
		}
	}
	cores, err := s.findCores(ctx, credentials)
	if err != nil {
		return err
	}
	// A client whose credentials are revoked or have expired would keep every call waiting.
	client, err := tidewater.Dial(ctx, s.config.Credentials, cores, func(c *submit.Config) {
		c.Denied, c.Network = discard, s.config.Network
	})
	if err != nil {
		return err
	}
	defer client.Close()
	t := &table{discard: discard}
	t.replica, err = replica.Start(&t.state, replica.Config{
		Source: receiver.Named(Application), Application: Application, Client: client, PublishEvery: publishEvery, Logger: s.config.Logger,
	})
	if err != nil {
		return err
	}
	defer t.replica.Close()
	t.leases = lease.NewClient(forLiveCallers{t.replica}, &t.state.Table)

	// A verdict proves that the table has caught up. This request changes nothing, since no attempt has its id.
	if err := t.leases.Withdraw(ctx, Application, "tidewater/start"); errors.Is(err, tidewater.ErrRefused) && publishes {
		return errors.Join(err, t.publishUpTo(ctx, receiver.Status().GetLastIndex()))
	} else if err != nil {
		return err
	}
	// Until its line exists, nothing keeps a trim from taking the grants with it.
	if publishes && !t.state.restored.Load() {
		err := t.replica.Publish(ctx)
		if err != nil && !errors.Is(err, tidewater.ErrSnapshotOutdated) {
			return fmt.Errorf("publishing the first table of leases: %w", err)
		}
	}
	var watching sync.WaitGroup
	watching.Go(func() { s.watchCores(ctx, credentials) })
	watching.Go(func() { discard(t.awaitRestore(ctx)) })
	if publishes {
		watching.Go(func() { t.limitBacklog(ctx, s.config.Logger) })
	}
	defer watching.Wait()
	defer discard(nil)
	err = s.serve(ctx, t, receiver, func() bool { return credentials.Self().MayPublish(Application) != publishes })
	// A caller without an id leaves the line as its call ends, which takes the client.
	s.begin(nil, err)
	t.calls.Wait()
	return err
}

// serve answers from a table that has caught up, and returns why it no longer can.
func (s *Server) serve(ctx context.Context, t *table, receiver *tidewater.Receiver, rightChanged func() bool) error {
	for {
		// A receiver that is cut off would show a lease that is long gone, and keep its waiters waiting.
		if missing := waitingFor(receiver); missing != "" {
			s.begin(nil, errors.New("the receiver is "+missing))
		} else {
			s.begin(t, nil)
		}
		if rightChanged() { // the status has picked up a renewal
			return errRightChanged
		}
		select {
		case <-time.After(stream.DeliveryDeadline / 8):
		case <-t.replica.Done():
			return t.replica.Err()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// awaitRestore returns errRestored at the next restore, which a replica outlives if it loses no command.
func (t *table) awaitRestore(ctx context.Context) error {
	var first *replica.Progress
	err := t.replica.Await(ctx, func(p replica.Progress) bool {
		first = cmp.Or(first, &p)
		return p.Restores > first.Restores
	})
	return cmp.Or(err, errRestored)
}

// findTable fails unless a table is published. Until then nothing keeps a trim from taking the grants with it.
func findTable(ctx context.Context, receiver *tidewater.Receiver) error {
	errFound := errors.New("there is a table")
	reader := receiver.Named(Application).ForApplication(Application).FromSnapshot(func(tidewater.Snapshot, io.Reader) error { return errFound })
	for _, err := range reader.Subscribe(ctx, tidewater.From(1)) {
		if errors.Is(err, errFound) {
			return nil
		}
		return cmp.Or(err, errUnpublished)
	}
	return errUnpublished
}

// publishUpTo publishes the table once it has reached an index, or as far as it gets in a minute. The cores refuse commands when
// their disks are full, and this line may be what keeps them from deleting any.
func (t *table) publishUpTo(ctx context.Context, index uint64) error {
	reaching, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_ = t.replica.Await(reaching, func(p replica.Progress) bool { return p.Next.Index > index }) // Publish tells any other failure
	return t.replica.Publish(ctx)
}

// serving returns the current spell. It waits a moment for a table, as after a start.
// If the spell has a table, the caller is counted among its calls.
func (s *Server) serving(ctx context.Context) *spell {
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	for {
		s.mu.Lock()
		now := s.current
		if now.table != nil {
			now.table.calls.Add(1)
		}
		s.mu.Unlock()
		if now.table != nil {
			return now
		}
		select {
		case <-now.life.Done():
		case <-ctx.Done():
			return now
		}
	}
}
