// Command dispatch is a depot of a delivery fleet. It embeds a receiver, and applies
// leases on routes, reassignments and depot closures. However often it is killed, it
// ends in the same state as every other depot. When it stops it prints that state.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

var (
	credentials = flag.String("credentials", "", "a receiver's credentials `file`")
	seeds       = flag.String("seeds", "", "the cores' `addresses`, with commas between")
	listen      = flag.String("listen", "127.0.0.1:0", "the `address` on which other receivers reach this one")
	until       = flag.String("until", "", "stop once this `index` is applied")
	planner     = flag.String("client", "", "a client's credentials `file`, for -publish and -move")
	publish     = flag.Duration("publish", 0, "publish a snapshot this often")
	move        = flag.String("move", "", "reassign a route, given as `route=depot`, and stop")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "dispatch:", err)
		os.Exit(1)
	}
}

func run() error {
	if *credentials == "" || *seeds == "" {
		return errors.New("-credentials and -seeds are required")
	}
	// flag.Uint64 would read an index with leading zeros as octal.
	last, err := strconv.ParseUint(cmp.Or(*until, strconv.FormatUint(math.MaxUint64, 10)), 10, 64)
	if err != nil {
		return fmt.Errorf("-until: %w", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cores := strings.Split(*seeds, ",")
	receiver, err := tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{Credentials: *credentials, Seeds: cores, Listen: *listen})
	if err != nil {
		return err
	}
	defer func() { _ = receiver.Close() }()
	config := replica.Config{Source: receiver.Named("dispatch"), Application: "dispatch", PublishEvery: *publish}
	if *planner != "" {
		if config.Client, err = tidewater.Dial(ctx, *planner, cores); err != nil {
			return err
		}
		defer config.Client.Close()
	}
	s := newState()
	depot, err := replica.Start(s, config)
	if err != nil {
		return err
	}
	if route, to, _ := strings.Cut(*move, "="); *move != "" {
		err = reassign(ctx, depot, &s.Leases, order{Op: "reassign", Route: route, Depot: to})
	} else if err = depot.Await(ctx, func(p replica.Progress) bool { return p.Next.Index > last }); ctx.Err() != nil {
		err = nil // an interrupt is the usual end
	}
	depot.Close()
	return errors.Join(err, s.Snapshot(os.Stdout))
}

// reassign waits for the lease on a route, and gives an order under it.
func reassign(ctx context.Context, depot *replica.Replica[error], leases *lease.Table, o order) error {
	holder := fmt.Sprint("planner-", os.Getpid())
	return lease.NewClient(depot, leases).Hold(ctx, o.Route, holder, 10*time.Second, func(ctx context.Context, l lease.Lease) error {
		o.Token = l.Token
		data, _ := json.Marshal(o) // it cannot fail
		result, err := depot.Submit(ctx, data)
		return errors.Join(err, result.Verdict)
	})
}
