// Command dispatch is a depot of a delivery fleet. It embeds a receiver, and applies
// leases on routes, reassignments and depot closures. However often it is killed, it
// ends in the same state as every other depot of its zone. When it stops it prints that state.
// With -orders it is the zone's dispatcher instead.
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

// subscription is the name under which status shows a depot's lag, and the dispatcher awaits it.
const subscription = "dispatch"

var (
	credentials = flag.String("credentials", "", "a receiver's credentials `file`")
	seeds       = flag.String("seeds", "", "the cores' `addresses`, with commas between")
	listen      = flag.String("listen", "127.0.0.1:0", "the `address` on which other receivers reach this one")
	until       = flag.String("until", "", "stop once this `index` is applied")
	planner     = flag.String("client", "", "a client's credentials `file`, for -publish, -move and -orders")
	publish     = flag.Duration("publish", 0, "publish a snapshot this often")
	move        = flag.String("move", "", "reassign a route, given as `route=depot`, and stop")
	zone        = flag.String("zone", "", "keep to the keys and the depots of the zone with this `name`")
	current     = flag.Bool("current", false, "stop once all that was acknowledged by now is applied")
	orders      = flag.String("orders", "", "submit each line of this `file` once, and wait for the depots to apply all")
	timeout     = flag.Duration("timeout", 10*time.Second, "how long -orders waits for the depots")
)

// prefix starts the zone's keys, and the names of its routes.
func prefix() string {
	if *zone == "" {
		return ""
	}
	return *zone + "/"
}

// application names the zone's snapshots, since each zone has a state of its own.
func application() string { return strings.TrimSuffix("dispatch-"+*zone, "-") }

func ordersKey() string { return prefix() + "orders" }

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "dispatch:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cores := strings.Split(*seeds, ",")
	switch {
	case *seeds != "" && *orders != "" && *planner != "":
		return dispatch(ctx, cores, *orders)
	case *seeds != "" && *orders == "" && *credentials != "":
		return runDepot(ctx, cores)
	}
	return errors.New("-credentials and -seeds are required; with -orders, -client and -seeds")
}

func runDepot(ctx context.Context, cores []string) error {
	// flag.Uint64 would read an index with leading zeros as octal.
	last, err := strconv.ParseUint(cmp.Or(*until, strconv.FormatUint(math.MaxUint64, 10)), 10, 64)
	if err != nil {
		return fmt.Errorf("-until: %w", err)
	}
	receiver, err := tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{
		Credentials: *credentials, Seeds: cores, Listen: *listen, Zone: *zone,
	})
	if err != nil {
		return err
	}
	defer func() { _ = receiver.Close() }()
	config := replica.Config{
		Source:       receiver.Named(subscription).Keys(prefix(), lease.Key(prefix())),
		Application:  application(),
		PublishEvery: *publish,
	}
	if *planner != "" {
		config.Client, err = tidewater.Dial(ctx, *planner, cores)
		if err != nil {
			return err
		}
		defer config.Client.Close()
	}
	s := newState()
	depot, err := replica.Start(s, config)
	if err != nil {
		return err
	}
	switch {
	case *move != "":
		route, to, _ := strings.Cut(*move, "=")
		err = reassign(ctx, depot, &s.Leases, order{Op: "reassign", Route: route, Depot: to})
	case *current:
		err = depot.Sync(ctx)
	default:
		err = depot.Await(ctx, func(p replica.Progress) bool { return p.Next.Index > last })
		if ctx.Err() != nil {
			err = nil // an interrupt is the usual end
		}
	}
	depot.Close()
	return errors.Join(err, s.Snapshot(os.Stdout))
}

// reassign waits for the lease on a route, and gives an order under it.
func reassign(ctx context.Context, depot *replica.Replica[error], leases *lease.Table, o order) error {
	if !strings.HasPrefix(o.Route, prefix()) {
		return fmt.Errorf("the zone's routes start with %q", prefix())
	}
	holder := fmt.Sprint("planner-", os.Getpid())
	return lease.NewClient(depot, leases).Hold(ctx, o.Route, holder, 10*time.Second, func(ctx context.Context, l lease.Lease) error {
		o.Token = l.Token
		data, _ := json.Marshal(o) // it cannot fail
		result, err := depot.SubmitKeyed(ctx, ordersKey(), data)
		return errors.Join(err, result.Verdict)
	})
}
