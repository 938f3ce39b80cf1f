// Command hub times one hub and its depots after their core has paused, on Linux. The core and the hub are processes of a
// given program. The depots are receivers in this process, which can dial only the hub, and which nobody can dial.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

type rig struct {
	Program string        `help:"The tidewater program that runs the core and the hub." required:"" type:"existingfile"`
	Depots  int           `help:"How many the hub feeds." default:"300"`
	Rate    int           `help:"Dispatch commands a second." default:"4000"`
	Pause   time.Duration `help:"How long the core is stopped." default:"800ms"`
	Phase   time.Duration `help:"How long the warm-up and each measurement take." default:"5s"`
	Ramp    time.Duration `help:"How long the load takes to rise, before the warm-up." default:"3s"`
	HubOn   string        `help:"The hub's processors, as taskset names them. Keep this command off them." default:"0,1"`
	Readers int           `help:"How many depots have an application, since one process can decompress only so much. All take and check each piece." default:"12"`
	Trace   bool          `help:"Print a line for each second."`
	CoreOn  string        `help:"The core's processors." default:"2-5"`

	Subscribers int `help:"How many applications read the whole stream from the hub, by gRPC."`
}

func main() {
	var r rig
	kong.Parse(&r).FatalIfErrorf(r.run())
}

func (r *rig) run() error {
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	dir, err := os.MkdirTemp("", "hub")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	nodes, err := r.startNodes(dir)
	if err != nil {
		return err
	}
	defer nodes.Stop()
	if err := nodes.Ready(ctx); err != nil {
		return err
	}
	depots, err := r.startDepots(ctx, nodes, fail)
	if err != nil {
		return err
	}
	client, err := tidewater.Dial(ctx, devcluster.CredentialsFile(dir, devcluster.Client), []string{nodes.Nodes[0].Address()})
	if err != nil {
		return err
	}
	if err := depots.prime(ctx, client); err != nil {
		return err
	}
	subscribers, err := r.startSubscribers(ctx, nodes, fail)
	if err != nil {
		return err
	}
	waits := func() string {
		if r.Subscribers == 0 {
			return depots.takeWorst().String()
		}
		return depots.takeWorst().String() + ", " + subscribers.takeWaits()
	}
	go func() { fail(r.submit(ctx, client, depots.noteCommit)) }()
	if r.Trace {
		go narrate(nodes, depots)
	}
	time.Sleep(r.Ramp + r.Phase)

	measure := func(what string) {
		sent := func() float64 {
			return float64(nodes.hubStatus().GetCounters().GetPayloadBytesOut()) + float64(subscribers.bytes.Load())
		}
		sentBefore, before, began := sent(), nodes.hubTime(), time.Now()
		time.Sleep(r.Phase)
		seconds, used := time.Since(began).Seconds(), (nodes.hubTime() - before).Seconds()
		gigabytes := (sent() - sentBefore) / 1e9
		fmt.Printf("%s: %s; the hub takes %.2f processors, which is %.2f CPU-s/GB sent, has had %d MB, and rates its uplink at %.0f MB/s\n",
			what, waits(), used/seconds, used/gigabytes, nodes.hubPeakBytes()/1e6, uplinkOf(nodes.hubStatus())/1e6)
	}
	fmt.Printf("warm-up: %s\n", waits())
	measure("calm")
	nodes.core.Signal(syscall.SIGSTOP)
	time.Sleep(r.Pause)
	nodes.core.Signal(syscall.SIGCONT)
	measure("after the pause")
	return errors.Join(context.Cause(ctx), nodes.core.Exited(), nodes.hub.Exited())
}

// narrate tells a slow core, and depots that lack processors, from a slow hub.
func narrate(n *nodes, d *depots) {
	var hubBefore, ownBefore time.Duration
	var before *v1.NodeStatus
	for range time.Tick(time.Second) {
		status, lanes := n.hubStatus(), 0
		for _, neighbor := range status.GetNeighbors() {
			lanes += len(neighbor.GetLanesOut())
		}
		commit, median, worst := d.lags()
		hub, own := n.hubTime(), timeOf(os.Getpid())
		if status != nil && before != nil {
			now, then := status.GetCounters(), before.GetCounters()
			fmt.Printf("commit %d lag %d-%d ms, blocks %d, lanes %d, in %d out %d of %.0f MB/s, cpu %.1f, depots' %.1f\n",
				commit.Milliseconds(), median.Milliseconds(), worst.Milliseconds(), status.GetLastBlock()-before.GetLastBlock(), lanes,
				(now.GetPayloadBytesIn()-then.GetPayloadBytesIn())/1e6, (now.GetPayloadBytesOut()-then.GetPayloadBytesOut())/1e6, uplinkOf(status)/1e6,
				(hub - hubBefore).Seconds(), (own - ownBefore).Seconds())
		}
		hubBefore, ownBefore, before = hub, own, status
	}
}
