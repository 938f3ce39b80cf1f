// Package bench offers load to a running cluster, checks what is delivered, and
// measures the waits.
//
// A payload is the time at which it was due, and then random bytes chosen by
// that time, so a reader can check and time it with no record of its own. Acks
// and deliveries are compared by a sum of hashes, so memory stays flat.
package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/dispatch"
)

const (
	stampBytes = 8
	// offsets is how many different fillings there are.
	offsets = 1 << 20
	// dispatchCommands is so many that hardly two alike are compressed together.
	dispatchCommands = 1 << 15
	// maxWait is the longest wait for a connection or for the last answers.
	maxWait = time.Minute
)

// Config describes a load.
type Config struct {
	// Dial makes one of the Clients.
	Dial    func(context.Context) (Sender, error)
	Clients int
	// Sources are read from the start of the load, by name.
	Sources map[string]Source
	// Rate is commands a second from all clients together, as Poisson arrivals
	// that do not wait for answers. If it is 0, each client keeps InFlight
	// commands unanswered instead.
	Rate     float64
	InFlight int
	Bytes    int
	// Dispatch sends dispatch commands, which compress to a quarter, in place of so many random Bytes.
	Dispatch bool
	// Warmup is checked but not timed.
	Warmup, Duration time.Duration
}

// Sender is a client, as tidewater.Client is.
type Sender interface {
	ID() uint64
	Send(ctx context.Context, data []byte, done func(tidewater.Result)) error
	Flush(ctx context.Context) error
	Close()
}

// Source is a receiver, embedded or remote.
type Source interface {
	SubscribeBatches(ctx context.Context, from tidewater.Position) iter.Seq2[[]tidewater.Command, error]
}

// run is what senders and readers share. Times count from origin.
type run struct {
	Config
	origin  time.Time
	filling []byte
	// commands, if there are any, take the place of filling.
	commands [][]byte
	seed     maphash.Seed
	// The timed part of the load. They are set before any timed command is sent.
	from, to time.Duration
}

func (r *run) now() time.Duration { return time.Since(r.origin) }

func (r *run) timed(at time.Duration) bool { return r.from <= at && at < r.to }

func (r *run) fillingFor(due time.Duration) []byte {
	if r.Dispatch {
		return r.commands[maphash.Comparable(r.seed, due)%dispatchCommands]
	}
	return r.filling[uint64(due)%offsets:][:r.Bytes-stampBytes]
}

func (r *run) appendPayload(b []byte, due time.Duration) []byte {
	return append(binary.LittleEndian.AppendUint64(b, uint64(due)), r.fillingFor(due)...)
}

// dueOf reads a payload, and reports whether it is one that appendPayload made.
func (r *run) dueOf(data []byte) (due time.Duration, ok bool) {
	if len(data) < stampBytes {
		return 0, false
	}
	due = time.Duration(binary.LittleEndian.Uint64(data))
	return due, bytes.Equal(data[stampBytes:], r.fillingFor(due))
}

func (r *run) hash(index, client, seq uint64, due time.Duration) uint64 {
	return maphash.Comparable(r.seed, [...]uint64{index, client, seq, uint64(due)})
}

// Run offers the load. It returns an error if it could not, and a Report with
// Failures if the cluster did anything wrong.
func Run(ctx context.Context, config Config) (*Report, error) {
	if config.Bytes < stampBytes || config.Bytes > tidewater.MaxCommandBytes {
		return nil, fmt.Errorf("the size must be from %d bytes, which hold the time, to %d", stampBytes, tidewater.MaxCommandBytes)
	}
	if config.Clients < 1 || config.InFlight < 1 || config.Duration <= 0 || config.Warmup < 0 || !(config.Rate >= 0) {
		return nil, errors.New("clients, commands in flight and the duration must be above 0, and the rate and warm-up 0 or more")
	}
	r := &run{Config: config, origin: time.Now(), filling: make([]byte, offsets+config.Bytes), seed: maphash.MakeSeed()}
	_, _ = rand.Read(r.filling) // it never fails
	for g := dispatch.New(1, dispatch.Typical); config.Dispatch && len(r.commands) < dispatchCommands; {
		r.commands = append(r.commands, g.Next())
	}

	senders, err := r.dial(ctx)
	defer closeAll(senders)
	if err != nil {
		return nil, err
	}
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	readers, err := r.subscribe(reading, senders)
	if err != nil {
		return nil, err
	}

	r.from = r.now() + r.Warmup
	r.to = r.from + r.Duration
	var load sync.WaitGroup
	for _, reader := range readers {
		reader.timing.Store(true)
	}
	for _, s := range senders {
		load.Go(func() { s.offer(ctx) })
	}
	load.Wait()
	closeAll(senders)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var lastIndex uint64
	for _, s := range senders {
		lastIndex = max(lastIndex, s.lastIndex)
	}
	draining, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for _, reader := range readers {
		reader.reach(draining, lastIndex)
	}
	stopReading()
	return r.report(senders, readers), nil
}

func (r *run) dial(ctx context.Context) ([]*sender, error) {
	senders := make([]*sender, r.Clients)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for i := range senders {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, maxWait)
			defer cancel()
			client, err := r.Dial(ctx)
			if err == nil {
				senders[i] = newSender(r, client)
			}
			return err
		})
	}
	return senders, group.Wait()
}

func closeAll(senders []*sender) {
	for _, s := range senders {
		if s != nil {
			s.client.Close()
		}
	}
}

// subscribe commits one command, and waits until every source has delivered it.
func (r *run) subscribe(ctx context.Context, senders []*sender) ([]*reader, error) {
	waiting, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	first := senders[0]
	first.send(waiting, r.now(), func() {})
	if err := first.client.Flush(waiting); err != nil {
		return nil, err
	}
	if first.err != nil {
		return nil, first.err
	}
	var readers []*reader
	for name, source := range r.Sources {
		reader := newReader(r, name, senders)
		readers = append(readers, reader)
		go reader.read(ctx, source, first.lastIndex)
	}
	for _, reader := range readers {
		if !reader.reach(waiting, first.lastIndex) {
			return nil, fmt.Errorf("%s did not deliver the first command: %w", reader.name, reader.why(waiting))
		}
	}
	return readers, nil
}
