package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
	"tidewater.example/tidewater/internal/server/receiver"
)

// application reads the stream through the public API. Its effects are its
// records of what it was given, and it stores its position after them.
type application struct {
	receiver  *tidewater.Receiver
	counters  func() *v1.Counters
	policy    *forced.GossipPolicy
	log       *check.NodeLog
	position  *os.File
	stored    check.State // as in the file
	snapshots scenario.Snapshots
	// waitingSince is when the loop last had something to do.
	waitingSince time.Time
	order        atomic.Pointer[Order]
	echo         atomic.Pointer[string]
	published    atomic.Bool
	failed       chan error
}

func startReceiver(ctx context.Context, env environment) (_ server, err error) {
	a := &application{policy: forced.Gossip(env.Order.Tune, env.random(0)), log: env.log, failed: make(chan error, 2), snapshots: env.Snapshots}
	a.order.Store(&env.Order)
	if a.position, err = os.OpenFile(filepath.Join(env.Disk.Data, "position"), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if err := binary.Read(a.position, binary.LittleEndian, &a.stored); errors.Is(err, io.EOF) {
		a.stored.Next = 1
	} else if err != nil {
		return nil, err
	}
	a.receiver, err = tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{
		Credentials: env.Credentials, Seeds: env.Cores, Listen: env.Listen, Advertise: env.Advertise, Zone: env.Zone, Logger: env.logger,
		// Real receivers have disks of their own. On the machine's one, they would hold up the cores' syncs.
		DataDir: env.Disk.Memory,
	}, func(c *receiver.Config) {
		c.Node.Network = env.table.Network(shape.ID(env.Member.ID))
		c.Policy, c.Spool.Bytes, c.Trace = a.policy, env.SpoolBytes, env.trace
		c.Watch = func(counters func() *v1.Counters) { a.counters = counters }
	})
	if err != nil {
		return nil, err
	}
	from := a.stored.Next
	a.log.Resumed(a.stored)
	if env.Operator != "" {
		go func() { a.failed <- a.publish(ctx, env) }()
	}
	go func() { a.failed <- a.read(ctx, from, env.Echo) }()
	return a, nil
}

func (a *application) read(ctx context.Context, from uint64, echo bool) error {
	var next time.Time // when a slow reader takes its next command
	source := a.receiver.Reader
	if a.waitingSince = time.Now(); a.snapshots.Bytes() > 0 && from == 1 {
		source = source.ForApplication(applicationName).FromSnapshot(a.restore)
	} else if a.snapshots.Bytes() > 0 {
		source = source.ForApplication(applicationName).SnapshotIfTrimmed(a.restore)
	}
	for batch, err := range source.SubscribeBatches(ctx, tidewater.From(from)) {
		if err != nil {
			return err
		}
		for _, command := range batch {
			if a.order.Load().Slow {
				a.log.Delivered(time.Now())
				next = a.dawdle(next)
			}
			a.log.Deliver(command.Index, command.Data)
		}
		a.waitingSince = time.Now()
		a.log.Delivered(a.waitingSince)
		if last := batch[len(batch)-1]; echo {
			a.echo.Store(new(fmt.Sprintf("#%d: %s", last.Index, last.Data)))
		}
	}
	return nil
}

// dawdle waits for a slow reader's turn after the one at last, and returns it.
// It makes up for sleeps that ran long, but saves nothing up while idle.
func (a *application) dawdle(last time.Time) time.Time {
	const step = 10 * time.Millisecond
	asked := time.Now()
	for order := a.order.Load(); order.Slow; order = a.order.Load() {
		wait := step
		if order.PerS > 0 {
			turn := last.Add(time.Duration(float64(time.Second) / order.PerS))
			if turn.Before(asked.Add(-step)) {
				return asked
			}
			if wait = min(step, time.Until(turn)); wait <= 0 {
				return turn
			}
		}
		time.Sleep(wait)
	}
	return asked
}

func (a *application) status() *v1.NodeStatus { return a.receiver.Status() }

func (a *application) glance() *v1.NodeStatus { return &v1.NodeStatus{Counters: a.counters()} }

func (a *application) wait() error { return <-a.failed }

func (a *application) obey(o Order) {
	if changed(a.order.Swap(&o).Tune, o.Tune) {
		a.policy.Set(o.Tune)
	}
}

func (a *application) save(_ *v1.NodeStatus, r *Report) error {
	state := a.log.Hold()
	_, err := a.log.Flush()
	if err == nil && state.Next > a.stored.Next {
		a.stored = state
		err = binary.Write(io.NewOffsetWriter(a.position, 0), binary.LittleEndian, state)
	}
	r.Reached, r.Published = a.stored.Next-1, a.published.Load()
	if echo := a.echo.Load(); echo != nil {
		r.Echo = *echo
	}
	return err
}
