package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/server/receiver"
)

// stamped begins a command with the time at which it is due.
func stamped(due time.Time) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, 0, 2<<10), uint64(due.UnixNano()))
}

func stampOf(command []byte) time.Time {
	return time.Unix(0, int64(binary.LittleEndian.Uint64(command)))
}

// submit sends dispatch commands at the rig's rate, until that fails.
func (r *rig) submit(ctx context.Context, client *tidewater.Client, committed func(took time.Duration)) (err error) {
	commands, began := dispatch.New(1, dispatch.Typical), time.Now()
	for sent := 0; err == nil; sent++ {
		due := began.Add(r.dueAfter(sent))
		time.Sleep(time.Until(due))
		err = client.Send(ctx, commands.AppendNext(stamped(due)), func(tidewater.Result) { committed(time.Since(due)) })
	}
	return err
}

// dueAfter returns when a command is due, under a rate that rises evenly and then stays.
func (r *rig) dueAfter(sent int) time.Duration {
	atFullRate, ramp := float64(sent)/float64(r.Rate), r.Ramp.Seconds()
	seconds := atFullRate + ramp/2
	if seconds < ramp {
		seconds = math.Sqrt(2 * ramp * atFullRate)
	}
	return time.Duration(seconds * float64(time.Second))
}

// depots knows how far each has read.
type depots struct {
	mu sync.Mutex // guards the fields below
	// latest is the stamp of each reader's last command.
	latest []time.Time
	// firstAt is when each block came to any depot, and reached the same for each depot's last piece.
	firstAt map[uint64]time.Time
	reached []time.Time
	worst   waits
	// commit is how long the latest command took to commit.
	commit time.Duration
}

func (r *rig) startDepots(ctx context.Context, n *nodes, fail func(error)) (*depots, error) {
	names := make([]string, r.Depots)
	for i := range names {
		names[i] = "depot-" + strconv.Itoa(i+1)
	}
	if err := command(ctx, r.Program, append([]string{"issue", "receiver", "--authority", n.Dir}, names...)...); err != nil {
		return nil, err
	}
	d := &depots{latest: make([]time.Time, min(r.Readers, r.Depots)), firstAt: map[uint64]time.Time{}, reached: make([]time.Time, r.Depots)}
	hub := n.Nodes[1].Address()
	for i, name := range names {
		config := tidewater.ReceiverConfig{
			Credentials: devcluster.CredentialsFile(n.Dir, name), Seeds: []string{hub},
			Listen: "127.0.0.1:0", Advertise: fmt.Sprintf("127.9.%d.%d:1", i/250, 1+i%250), // where nobody listens
		}
		depot, err := tidewater.StartReceiver(ctx, config, func(c *receiver.Config) {
			c.Node.Network, c.Trace = onlyTo{address: hub}, func(e trace.Event) { d.notePiece(i, e) }
		})
		if err != nil {
			return nil, err
		}
		if every := r.Depots / len(d.latest); i%every == 0 && i/every < len(d.latest) {
			go func() { fail(d.read(ctx, i/every, depot)) }()
		}
	}
	return d, nil
}

// prime submits a command now and then, until all depots follow the stream.
func (d *depots) prime(ctx context.Context, client *tidewater.Client) error {
	const every, rounds = 500 * time.Millisecond, 20
	for range rounds {
		if _, err := client.Submit(ctx, stamped(time.Now())); err != nil {
			return err
		}
		time.Sleep(every)
		if worst := d.takeWorst(); max(worst.delivery, worst.spread) < 2*every {
			return nil
		}
	}
	return errors.New("some depots get no commands")
}

// read checks that a depot delivers every command in order, and notes how long each took.
func (d *depots) read(ctx context.Context, i int, depot *tidewater.Receiver) error {
	next := uint64(1)
	for batch, err := range depot.SubscribeBatches(ctx, tidewater.From(next)) {
		if err != nil {
			return err
		}
		if batch[0].Index != next {
			return fmt.Errorf("a depot got index %d in place of %d", batch[0].Index, next)
		}
		next += uint64(len(batch))
		d.mu.Lock()
		d.worst.delivery, d.latest[i] = max(d.worst.delivery, time.Since(stampOf(batch[0].Data))), stampOf(batch[len(batch)-1].Data)
		d.mu.Unlock()
	}
	return errors.New("a depot's subscription has ended")
}

func (d *depots) noteCommit(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.commit = took
}

// lags returns how far the core is behind the submits, and how far the depots are.
func (d *depots) lags() (commit, median, worst time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	stamps := slices.SortedFunc(slices.Values(d.latest), time.Time.Compare)
	return d.commit, time.Since(stamps[len(stamps)/2]), time.Since(stamps[0])
}

// notePiece takes a piece's arrival at a depot.
func (d *depots) notePiece(i int, e trace.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	first, known := d.firstAt[e.Block]
	if !known {
		first = time.Now()
		d.firstAt[e.Block] = first
	}
	d.worst.spread, d.reached[i] = max(d.worst.spread, time.Since(first)), first
}

// takeWorst returns the longest waits since the last call, including those that have not ended.
func (d *depots) takeWorst() waits {
	d.mu.Lock()
	defer d.mu.Unlock()
	hindmost, foremost := slices.MinFunc(d.reached, time.Time.Compare), slices.MaxFunc(d.reached, time.Time.Compare)
	worst := waits{
		delivery: max(d.worst.delivery, time.Since(slices.MinFunc(d.latest, time.Time.Compare))),
		spread:   max(d.worst.spread, foremost.Sub(hindmost)),
	}
	d.worst = waits{}
	return worst
}

// waits are from a submit to its delivery, and from a block's arrival at the first depot to that at the last.
type waits struct{ delivery, spread time.Duration }

func (w waits) String() string {
	return fmt.Sprintf("worst delivery %d ms, spread %d ms", w.delivery.Milliseconds(), w.spread.Milliseconds())
}

// onlyTo is a network behind a firewall that lets calls to one address pass.
type onlyTo struct {
	transport.TCP
	address string
}

func (n onlyTo) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address != n.address {
		return nil, errors.New("the firewall forbids it")
	}
	return n.TCP.Dial(ctx, address)
}
