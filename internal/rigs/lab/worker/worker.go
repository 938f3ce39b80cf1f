// Package worker is one node of a lab run. It starts the production core or the public
// embedded receiver, hands it the lab's network, disk and policies, and records what it does.
// Nothing else in the program injects faults into a node.
//
// The runner writes a Spec and then Orders to the process's standard input, and
// reads Reports from its standard output, all as lines of JSON. The process ends
// with its input, so it cannot outlive the runner.
package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/control"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// Spec is all that a node needs to start.
type Spec struct {
	Member scenario.Member
	Seed   int64
	// Credentials is a file.
	Credentials       string
	Listen, Advertise string
	Zone              string
	Cores             []string
	Retain            scenario.Retain
	Snapshots         scenario.Snapshots
	// Operator is the credentials file of the one application that publishes snapshots.
	Operator string
	// Table is the file of link conditions.
	Table   string
	Records string
	Disk    Disk
	// SpoolBytes bounds a receiver's spool.
	SpoolBytes int64
	Traced     check.Sampling
	// Profile is the start of the names of the profiles to write, if any.
	Profile string
	// Echo makes an application report the last command that it took.
	Echo bool
	// Control, if set, makes it a node of the fixed trees instead.
	Control *control.Role
	// Order is the first one.
	Order Order
}

// Order is the conditions that a node applies to itself. Each replaces the last.
type Order struct {
	// Fsync is added to each fsync.
	Fsync time.Duration
	// Slow limits the application to PerS commands a second.
	Slow bool
	PerS float64
	Tune forced.Settings
	// Measuring is set from the end of the warm-up to the end of the load.
	Measuring bool
}

// Report is what the runner needs to know of a node while it runs.
type Report struct {
	// WaitingFor is empty once the node does its job.
	WaitingFor string
	// Reached is the last index that a core has decided, or that a receiver's
	// application has taken.
	Reached uint64
	// Echo is the last command, if the Spec asks for it.
	Echo string
	// Leader and Ballot are a core's view.
	Leader string
	Ballot uint64
	// Published says that a core has a snapshot, or that the application has had one acknowledged.
	Published bool
}

// server is a core, or a receiver with its application.
type server interface {
	status() *v1.NodeStatus
	// glance is status at less cost, where that matters, and may have only the counters.
	glance() *v1.NodeStatus
	obey(Order)
	// save flushes the records, and sets how far the report has reached.
	save(*v1.NodeStatus, *Report) error
	// wait returns when the server has failed.
	wait() error
}

// environment is what the lab puts around a server.
type environment struct {
	Spec
	table  *shape.Table
	log    *check.NodeLog
	trace  trace.Func
	logger *slog.Logger
}

// random returns the stream of the node's seed with the given number.
func (e environment) random(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(e.Seed), uint64(e.Member.ID)<<8|stream))
}

// Main runs a node until its input ends or it fails. It leaves the node running:
// the caller must exit.
func Main(ctx context.Context, in io.Reader, out, messages io.Writer) error {
	input := json.NewDecoder(in)
	env := environment{logger: slog.New(slog.NewTextHandler(messages, nil))}
	err := input.Decode(&env.Spec)
	if err != nil {
		return fmt.Errorf("only a lab run starts this command: %w", err)
	}
	if env.table, err = shape.Open(env.Table); err != nil {
		return err
	}
	if env.log, err = check.NewNodeLog(env.Records, env.Member.ID); err != nil {
		return err
	}
	env.trace, err = env.log.Trace(env.Traced)
	if err != nil {
		return err
	}
	start := startReceiver
	if env.Control != nil {
		start = startControl
	} else if env.Member.Kind == scenario.Core {
		start = startCore
	}
	s, err := start(ctx, env)
	if err != nil {
		return err
	}

	ended := make(chan error, 2)
	orders := make(chan Order)
	go func() { ended <- errors.Join(errors.New("the node stopped"), s.wait()) }()
	go func() {
		for {
			var order Order
			if input.Decode(&order) != nil {
				ended <- nil
				return
			}
			orders <- order
		}
	}()
	w := watcher{env: env, server: s, reports: json.NewEncoder(out)}
	return errors.Join(w.run(orders, ended), env.log.Close())
}
