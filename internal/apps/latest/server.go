// Package latest keeps the latest command of each key at a receiver, and serves it over gRPC and JSON.
// It is an application like any other: a replica.Store, with a line of snapshots.
//
// The invariant: every answer is the state after all commands before its position, from a view that has once caught
// up with the cores. view.freeze is the only way to the records, and enforces that.
//
// The reasons are in journal/decisions: 7250.
package latest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/replica"
)

// Name is that of the view's subscription, and the usual one of its line of snapshots.
const Name = "latest"

// workerID lets the worker change its keys. Without one, the roster would take it for several, and keep the whole log for it.
const workerID = "view"

// syncEvery bounds the time of the stream that a crash can take from the view, which then reads it again.
const syncEvery = time.Second

// Config describes a Server.
type Config struct {
	// Prefixes select the keys. There is at least one.
	Prefixes []string
	// Dir is a folder of the view's own.
	Dir string
	// Application names the line of snapshots that it loads from and publishes to.
	Application string
	// Credentials is the path of a client's credentials, or empty. If they may publish, the view does so every PublishEvery.
	Credentials  string
	PublishEvery time.Duration
	Logger       *slog.Logger
	// Disk is the system's if nil.
	Disk vfs.FS
}

// Server is the view of one receiver.
type Server struct {
	config   Config
	prefixes prefixes
	disk     *patientDisk
	// These are set by Mount.
	folder  folder
	toCores transport.Network

	mu sync.Mutex // guards the fields below
	// Either view or trouble is nil. changed is closed when they change.
	view    *view
	trouble error
	changed chan struct{}
	// building is the store that is not yet whole, if any.
	building *store
	cores    []string
	// published is the index of the last snapshot that this view has published, and unpublished why it has not since.
	published   uint64
	unpublished error
}

var (
	errOpening  = errors.New("the view is being opened")
	errBuilding = errors.New("the view is being built")
	errLoading  = errors.New("the view is loading a snapshot")
	errStopping = errors.New("the receiver is stopping")
	errNoBridge = errors.New("the view lacks commands that the log no longer has, and no snapshot has all its prefixes: " +
		"have a receiver whose view is whole publish one, with --submit-as")
)

// New returns a Server that refuses calls until it runs.
func New(config Config) (*Server, error) {
	if err := cmp.Or(stream.Prefixes(config.Prefixes).Check(), stream.CheckApplication(config.Application)); err != nil {
		return nil, err
	}
	if len(config.Prefixes) == 0 || config.Application == "" || config.PublishEvery <= 0 {
		return nil, errors.New("a view needs a prefix, a name for its snapshots, and a time between them that is above 0")
	}
	disk := &patientDisk{FS: cmp.Or(config.Disk, vfs.Default)}
	return &Server{config: config, prefixes: prefixesOf(config.Prefixes), disk: disk, trouble: errOpening, changed: make(chan struct{})}, nil
}

// SetCores implements receiver.Service.
func (s *Server) SetCores(addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cores = addresses
}

// set has calls answered from a view, or refused with a cause.
func (s *Server) set(v *view, building *store, trouble error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.view, s.building, s.trouble = v, building, trouble
	close(s.changed)
	s.changed = make(chan struct{})
}

// Run keeps the view until ctx ends. The Server must be a service of the receiver.
func (s *Server) Run(ctx context.Context, receiver *tidewater.Receiver) {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		s.keepTrying(ctx, receiver)
	}()
	<-ctx.Done()
	select {
	case <-closed:
	case <-time.After(2 * stream.DeliveryDeadline): // A disk that hangs must not keep the receiver from stopping.
	}
}

func (s *Server) keepTrying(ctx context.Context, receiver *tidewater.Receiver) {
	backoff := retry.New(stream.DeliveryDeadline/64, 2*stream.DeliveryDeadline)
	for last := ""; ; {
		began := time.Now()
		err := s.keep(ctx, receiver)
		if ctx.Err() != nil {
			return
		}
		if time.Since(began) > 8*stream.DeliveryDeadline {
			backoff.Reset()
			last = ""
		}
		if err.Error() != last {
			s.config.Logger.Warn("the view of the latest commands starts again", "error", err)
		}
		if last = err.Error(); backoff.Wait(ctx) != nil {
			return
		}
	}
}

// keep serves from one opening of the database, and returns why it no longer can. It deletes one that is of no more use.
func (s *Server) keep(ctx context.Context, receiver *tidewater.Receiver) error {
	lock, err := s.folder.lock()
	if err != nil {
		s.set(nil, nil, err)
		return err
	}
	defer func() { _ = lock.Close() }() // the file is empty

	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	// Calls are refused before anything is closed, which a failed disk can hold up for good.
	var ending sync.Once
	fail := func(err error) {
		ending.Do(func() {
			end(err)
			s.set(nil, nil, explain(context.Cause(life)))
		})
	}
	db, err := openDatabase(s.disk, s.folder.path(s.folder.own), s.config.Logger, fail)
	useless := errors.Is(err, errDamaged)
	if err != nil {
		fail(err)
	} else {
		useless = s.follow(life, db, receiver, fail)
		err = errors.Join(context.Cause(life), db.Close())
	}
	if useless {
		err = errors.Join(err, s.folder.delete(s.folder.own))
	}
	return err
}

// explain returns what callers are told of the end of a view.
func explain(err error) error {
	_, trimmed := errors.AsType[*tidewater.TrimmedError](err)
	_, lost := errors.AsType[*tidewater.LostError](err)
	switch {
	case trimmed || lost:
		return fmt.Errorf("%w (%w)", errNoBridge, err)
	case history.Refuses(err):
		return fmt.Errorf("%w anew, since the cluster has gone back to another history", errBuilding)
	case errors.Is(err, errDamaged):
		return fmt.Errorf("%w anew, since %w", errBuilding, err)
	case errors.Is(err, context.Canceled):
		return errStopping
	}
	return err
}

// follow runs a replica until life ends, and reports whether the database is then useless.
func (s *Server) follow(life context.Context, db *pebble.DB, receiver *tidewater.Receiver, fail func(error)) (useless bool) {
	v := &view{id: rand.Uint64(), life: life, fail: fail}
	var err error
	if v.store, err = newStore(db, s.prefixes); err == nil {
		source := receiver.Named(Name).Worker(workerID).Keys(s.prefixes...)
		v.replica, err = replica.StartStore(life, v.store, replica.Config{Source: source, Application: s.config.Application, Logger: s.config.Logger})
	}
	if err != nil {
		fail(err)
		return errors.Is(err, errDamaged)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { fail(v.keepSyncing()) })
	tasks.Go(func() { fail(s.serve(v, receiver)) })
	select {
	case <-v.replica.Done():
		fail(v.replica.Err())
	case <-life.Done():
		fail(nil)
	}
	v.replica.Close()
	tasks.Wait()
	v.calls.Wait()

	// A restore that took none of the view's commands only renames its position.
	err = context.Cause(life)
	if undone, is := errors.AsType[*tidewater.EpochError](err); is && undone.FirstIndex == v.store.head.position.Index {
		return v.store.Advance(life, tidewater.Position{Index: undone.FirstIndex, Epoch: undone.KeptEpoch(), Proof: undone.KeptProof()}) != nil
	}
	return history.Refuses(err) || errors.Is(err, errDamaged) || errors.Is(err, tidewater.ErrBadProof)
}

// serve has calls answered as soon as the view is whole, and then publishes. It returns only an error.
func (s *Server) serve(v *view, receiver *tidewater.Receiver) error {
	s.setWhileAlive(v, false)
	if err := v.becomeWhole(); err != nil {
		return err
	}
	s.setWhileAlive(v, true)
	if err := s.folder.deleteOthers(); err != nil {
		s.config.Logger.Warn("cannot delete the views of other prefixes", "error", err)
	}
	if s.config.Credentials != "" {
		s.keepPublishing(v, receiver)
	}
	<-v.life.Done()
	return v.life.Err()
}

// setWhileAlive is set for a view that may just have failed, whose cause must stay.
func (s *Server) setWhileAlive(v *view, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case v.life.Err() != nil:
		return
	case whole:
		s.view, s.building, s.trouble = v, nil, nil
	case errors.Is(s.trouble, errNoBridge), errors.Is(s.trouble, errBuilding): // which say more
		s.building = v.store
	default:
		s.building, s.trouble = v.store, errBuilding
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

// enter returns the view, and counts the caller among its calls. It waits for one that may be about to come.
func (s *Server) enter(ctx context.Context) (*view, error) {
	for {
		s.mu.Lock()
		v, trouble, changed := s.view, s.hindrance(), s.changed
		if trouble == nil {
			v.calls.Add(1)
		}
		s.mu.Unlock()
		if !errors.Is(trouble, errOpening) && !errors.Is(trouble, errBuilding) {
			return v, trouble
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, trouble
		}
	}
}

// hindrance returns why calls are refused now, or nil. The caller holds mu.
func (s *Server) hindrance() error {
	store := s.building
	if s.view != nil {
		store = s.view.store
	}
	switch stalled := s.disk.trouble(); {
	case stalled != nil:
		return stalled
	case store == nil:
	case store.loading.Load():
		return errLoading
	case errors.Is(s.trouble, errBuilding):
		return fmt.Errorf("%w; it is at index %d, and has yet to catch up with the cores", s.trouble, store.next.Load()-1)
	}
	return s.trouble
}
