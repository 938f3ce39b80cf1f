// Command latest loads the view of a local cluster's first receiver, on Linux, and checks every key afterwards.
// The cluster is from "tidewater dev --latest route/", and has no command yet.
package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/offer"
)

const prefix = "route/"

type rig struct {
	Dir    string        `help:"The cluster's folder." required:""`
	Keys   int           `help:"How many there are. Each is first written once." default:"1000000"`
	Rate   float64       `help:"Commands a second, of 1 KB that does not compress." default:"40000"`
	For    time.Duration `help:"How long to go on after that." default:"40s"`
	Uneven bool          `help:"Draw keys by Zipf's law, and not evenly."`

	client   *tidewater.Client
	view     *tidewater.View
	receiver procfs.Proc
	// written has the number of each key's last command, with which its data begins.
	written []uint64
}

func main() {
	var r rig
	kong.Parse(&r).FatalIfErrorf(r.run(context.Background()))
}

func key(number int) string { return fmt.Sprintf("%s%08d", prefix, number) }

func (r *rig) run(ctx context.Context) error {
	nodes, err := devcluster.Load(r.Dir)
	if err != nil {
		return err
	}
	receiver, err := nodes.Find("receiver-1")
	if err != nil {
		return err
	}
	credentials := devcluster.CredentialsFile(r.Dir, devcluster.Client)
	if r.receiver, err = procfs.NewProc(receiver.PID); err != nil {
		return err
	}
	if r.client, err = tidewater.Dial(ctx, credentials, nodes.Addresses(identity.Core)); err != nil {
		return err
	}
	if r.view, err = tidewater.NewView(tidewater.ViewConfig{Credentials: credentials, Addresses: []string{receiver.Address()}}); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{r.load, r.list, r.get} {
		if err := step(ctx); err != nil {
			return err
		}
		status, err := r.receiver.NewStatus()
		if err != nil {
			return err
		}
		fmt.Printf("  the receiver's most memory so far: %d MiB\n", status.VmHWM>>20)
	}
	return nil
}

// load times a current Get ten times a second meanwhile, which bounds the view's lag.
func (r *rig) load(ctx context.Context) error {
	var waits []time.Duration
	var loading errgroup.Group
	writing, written := context.WithCancel(ctx)
	loading.Go(func() error {
		defer written()
		return r.write(ctx)
	})
	loading.Go(func() error {
		for ; writing.Err() == nil; time.Sleep(time.Second / 10) {
			began := time.Now()
			if _, _, err := r.view.Get(ctx, key(0)); err != nil {
				return err
			}
			waits = append(waits, time.Since(began))
		}
		return nil
	})
	if err := loading.Wait(); err != nil {
		return err
	}
	stat, err := r.receiver.Stat()
	io, unknown := r.receiver.IO()
	fmt.Printf("a current Get under load: %s; the receiver took %.0f s of a processor, and wrote %.1f GB\n", spread(waits), stat.CPUTime(), float64(io.WriteBytes)/1e9)
	return cmp.Or(err, unknown)
}

func (r *rig) write(ctx context.Context) error {
	random, noise := rand.New(rand.NewPCG(rand.Uint64(), 0)), rand.NewChaCha8([32]byte{})
	order, zipf := random.Perm(r.Keys), rand.NewZipf(random, 1.01, 1, uint64(r.Keys-1))
	r.written = make([]uint64, r.Keys)
	arrivals := offer.Arrivals{Random: random, PerSecond: r.Rate, To: r.For + time.Duration(1.01*float64(r.Keys)/r.Rate*float64(time.Second))}
	clock := offer.Clock{Origin: time.Now(), WakeAt: func(due time.Duration) time.Duration { return due.Round(2 * time.Millisecond) }}
	data, sent := make([]byte, 1000), 0
	for range clock.Pace(ctx, arrivals) {
		place := sent
		if sent >= r.Keys && r.Uneven {
			place = int(zipf.Uint64())
		} else if sent >= r.Keys {
			place = random.IntN(r.Keys)
		}
		sent++
		r.written[order[place]] = uint64(sent)
		_, _ = noise.Read(data) // it never fails
		binary.LittleEndian.PutUint64(data, uint64(sent))
		if err := r.client.SendKeyed(ctx, key(order[place]), data, nil); err != nil {
			return err
		}
	}
	err := r.client.Flush(ctx)
	fmt.Printf("%d commands, %.0f a second\n", sent, float64(sent)/time.Since(clock.Origin).Seconds())
	return err
}

func (r *rig) check(c tidewater.Command) error {
	number, err := strconv.Atoi(string(c.Key[min(len(prefix), len(c.Key)):]))
	if err != nil || binary.LittleEndian.Uint64(c.Data) != r.written[number] {
		return fmt.Errorf("the key %q has a wrong command, at index %d", c.Key, c.Index)
	}
	return nil
}

func (r *rig) list(ctx context.Context) error {
	began, listed := time.Now(), 0
	_, err := r.view.List(ctx, prefix, func(c tidewater.Command) error {
		listed++
		return r.check(c)
	})
	if err == nil && listed != r.Keys {
		err = fmt.Errorf("%d keys are listed", listed)
	}
	fmt.Printf("List: %v\n", time.Since(began).Round(time.Millisecond))
	return err
}

func (r *rig) get(ctx context.Context) error {
	for _, step := range []struct {
		what           string
		view           *tidewater.View
		callers, calls int
	}{{"current", r.view, 1, 3000}, {"local", r.view.Local(), 1, 3000}, {"current", r.view, 64, 500}, {"local", r.view.Local(), 64, 500}} {
		began, waits := time.Now(), make([]time.Duration, step.callers*step.calls)
		var callers errgroup.Group
		for own := range slices.Chunk(waits, step.calls) {
			callers.Go(func() error {
				for i := range own {
					asked, key := time.Now(), key(rand.N(r.Keys))
					got, _, err := step.view.Get(ctx, key)
					if own[i] = time.Since(asked); err == nil {
						err = r.check(got[key])
					}
					if err != nil {
						return err
					}
				}
				return nil
			})
		}
		if err := callers.Wait(); err != nil {
			return err
		}
		fmt.Printf("%s Get, %d callers: %.0f a second, %s\n", step.what, step.callers, float64(len(waits))/time.Since(began).Seconds(), spread(waits))
	}
	return nil
}

func spread(waits []time.Duration) string {
	slices.Sort(waits)
	at := func(percent int) time.Duration { return waits[(len(waits)-1)*percent/100].Round(time.Microsecond) }
	return fmt.Sprintf("median %v, p99 %v, worst %v", at(50), at(99), at(100))
}
