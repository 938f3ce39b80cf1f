// Peers runs Tidewater, etcd, NATS JetStream and libp2p GossipSub on the same
// work, one after the other on this machine, and prints the results as tables.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// programs are built at the versions that their module names.
var programs = map[string]struct{ module, pkg string }{
	"etcd":        {".", "go.etcd.io/etcd/server/v3"},
	"nats-server": {".", "github.com/nats-io/nats-server/v2"},
	"tidewater":   {"../..", "./cmd/tidewater"},
}

type options struct {
	Experiments []string `default:"throughput,fanout,faults,regions,conditions,node,get" enum:"throughput,fanout,faults,regions,conditions,node,get" help:"Which tables to make."`
	Systems     []string `default:"etcd,jetstream,gossipsub,tidewater" enum:"etcd,jetstream,gossipsub,tidewater" help:"Which systems to run."`
	Rate        uint     `default:"4000" help:"Commands a second in the open loops."`
	Receivers   uint     `default:"50" help:"Receivers in the fanout experiment."`
	Stretch     float64  `default:"1" help:"Multiplies the length of every phase."`
	Repeats     uint     `default:"1" help:"How often to run each system, in turn with the others."`
	Dir         string   `default:"." type:"existingdir" help:"Where the servers keep their data for the length of a run. It must be on a real disk."`
}

func main() {
	var o options
	parser := kong.Parse(&o, kong.Description("Runs Tidewater and its peers on the same work. Start it from its own folder."))
	debug.SetGCPercent(400) // Clients and receivers of all systems share this heap.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx)
	stop()
	parser.FatalIfErrorf(err)
}

// Validate is called by the flag parser.
func (o *options) Validate() error {
	if o.Rate == 0 || o.Receivers == 0 || o.Repeats == 0 || o.Stretch <= 0 {
		return errors.New("--rate, --receivers, --repeats and --stretch must be above 0")
	}
	return nil
}

func (o *options) run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp(o.Dir, "scratch")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	for name, p := range programs {
		if err := execute(ctx, "go", "build", "-C", p.module, "-o", filepath.Join(dir, name), p.pkg); err != nil {
			return err
		}
	}
	var report strings.Builder
	for _, e := range experiments(float64(o.Rate), int(o.Receivers), time.Duration(o.Stretch*float64(time.Second))) {
		if !slices.Contains(o.Experiments, e.name) {
			continue
		}
		if e.prepare != nil {
			if err := execute(ctx, e.prepare[0], e.prepare[1:]...); err != nil {
				return err
			}
		}
		rows := [][]string{append([]string{"system"}, e.columns...)}
		for _, s := range slices.Repeat(e.systems, int(o.Repeats)) {
			if family, _, _ := strings.Cut(strings.ToLower(s.name), ","); !slices.Contains(o.Systems, family) || ctx.Err() != nil {
				continue
			}
			// Let no run pay for the one before it.
			debug.FreeOSMemory()
			syscall.Sync()
			began := time.Now()
			row, failure := e.measure(ctx, s, dir)
			if failure != nil {
				row, err = []string{"failed"}, errors.Join(err, fmt.Errorf("%s, %s: %w", e.name, s.name, failure))
			}
			fmt.Fprintf(os.Stderr, "%s, %s (%.0f s): %s\n", e.name, s.name, time.Since(began).Seconds(), strings.Join(row, " | "))
			rows = append(rows, append([]string{s.name}, row...))
		}
		fmt.Fprintf(&report, "\n%s\n\n%s", e.title, table(rows))
	}
	fmt.Print(report.String())
	return errors.Join(err, ctx.Err())
}

// table lays rows out as Markdown, under the first one. Short rows are padded.
func table(rows [][]string) string {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for i, cell := range row {
			widths[i] = max(widths[i], len(cell))
		}
	}
	var rule []string
	for _, width := range widths {
		rule = append(rule, strings.Repeat("-", width))
	}
	var b strings.Builder
	for _, row := range slices.Concat(rows[:1], [][]string{rule}, rows[1:]) {
		row = slices.Concat(row, make([]string, len(widths)-len(row)))
		for i, width := range widths {
			fmt.Fprintf(&b, "| %-*s ", width, row[i])
		}
		b.WriteString("|\n")
	}
	return b.String()
}
