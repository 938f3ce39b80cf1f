// Command current times read indexes and await at the cores of a local cluster, on Linux. Its depots
// run a receiver's real reporter, each on a connection of its own, but take no part in gossip.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

const subscription = "dispatch"

type rig struct {
	Dir    string `help:"The folder of a cluster made by \"tidewater dev\"." required:""`
	Depots int    `help:"How many there are, as issued by \"tidewater issue receiver depot --count\"." default:"2500"`

	nodes        devcluster.Nodes
	client       *tidewater.Client
	applications []*progress.Reader
}

func main() {
	var r rig
	kong.Parse(&r).FatalIfErrorf(r.run(context.Background()))
}

func (r *rig) run(ctx context.Context) (err error) {
	r.nodes, err = devcluster.Load(r.Dir)
	if err != nil {
		return err
	}
	cores := r.nodes.Addresses(identity.Core)
	r.client, err = tidewater.Dial(ctx, devcluster.CredentialsFile(r.Dir, devcluster.Client), cores)
	for i := 1; i <= r.Depots && err == nil; i++ {
		err = r.startDepot(fmt.Sprintf("depot-%04d", i), cores)
	}
	if err != nil {
		return err
	}
	const long = 10 * time.Second
	time.Sleep(long)
	for _, step := range []struct {
		what           string
		callers, calls int
		call           func(context.Context) (since time.Time, _ error)
	}{
		{"10 s of nothing", 1, 3, func(context.Context) (time.Time, error) { return <-time.After(long), nil }},
		{"await, one depot 10 s late", 1, 3, r.await(long)},
		{"await, one depot 0.5 s late", 1, 30, r.await(time.Second / 2)},
		{"await, all have applied", 1, 30, r.await(0)},
		{"read index, 1 caller", 1, 2000, r.read},
		{"read index, 1,000 callers", 1000, 500, r.read},
	} {
		before, waits := r.coresTime(), make([]time.Duration, step.callers*step.calls)
		var group errgroup.Group
		for own := range slices.Chunk(waits, step.calls) {
			group.Go(func() error {
				for i := range own {
					since, err := step.call(ctx)
					if err != nil {
						return err
					}
					own[i] = time.Since(since)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		slices.Sort(waits)
		fmt.Printf("%-28s median %-13v worst %-13v all cores' processor time for each %v\n",
			step.what, waits[len(waits)/2], waits[len(waits)-1], (r.coresTime()-before)/time.Duration(len(waits)))
	}
	return nil
}

func (r *rig) startDepot(name string, cores []string) error {
	credentials, err := identity.Load(devcluster.CredentialsFile(r.Dir, name))
	if err != nil {
		return err
	}
	n, err := node.New(node.Config{Credentials: credentials, Listen: "127.0.0.1:0"})
	if err != nil {
		return err
	}
	board := progress.NewBoard()
	who := progress.Subscriber{Name: subscription, Instance: 1}
	application, err := board.Open(who, progress.Position{Index: 1})
	if err != nil {
		return err
	}
	r.applications = append(r.applications, application)
	n.Describe(func(s *v1.NodeStatus) { board.Describe(s, progress.Stream{}) })
	fleet.StartReporter(n, n.Network(), cores, board, func([]string) {})
	return nil
}

func (r *rig) read(ctx context.Context) (time.Time, error) {
	began := time.Now()
	_, err := r.client.ReadIndex(ctx)
	return began, err
}

// await returns a call that is timed from when the last depot applies a new command.
func (r *rig) await(late time.Duration) func(context.Context) (time.Time, error) {
	return func(ctx context.Context) (time.Time, error) {
		index, err := r.client.Submit(ctx, nil)
		if err != nil {
			return time.Time{}, err
		}
		next, err := r.client.ReadIndex(ctx)
		if err != nil {
			return time.Time{}, err
		}
		at, last := progress.Position{Index: next.Index, Epoch: next.Epoch}, r.applications[rand.N(r.Depots)]
		for _, application := range r.applications {
			if application != last {
				application.Applied(at)
			}
		}
		applied := time.Now().Add(late)
		time.AfterFunc(late, func() { last.Applied(at) })
		depots, err := r.client.Await(ctx, tidewater.Arrival{Index: index, Name: subscription, Timeout: time.Minute})
		if err == nil && (depots != r.Depots || time.Now().Before(applied)) {
			err = fmt.Errorf("a false yes, for %d depots", depots)
		}
		return applied, err
	}
}

// coresTime returns the processor time that the running cores have used.
func (r *rig) coresTime() (sum time.Duration) {
	const userField, tick = 13, 10 * time.Millisecond
	for _, n := range r.nodes {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID))
		if err != nil || n.Role != identity.Core {
			continue
		}
		for _, field := range strings.Fields(string(stat))[userField:][:2] {
			ticks, _ := strconv.Atoi(field) // the kernel writes a number
			sum += time.Duration(ticks) * tick
		}
	}
	return sum
}
