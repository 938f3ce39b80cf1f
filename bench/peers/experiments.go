package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// An experiment is one trial for several systems, and one table.
type experiment struct {
	name, title string
	trial       trial
	systems     []system
	columns     []string
	row         func(outcome) []string
	// run, if set, takes the place of trial and row.
	run func(context.Context, system, string) ([]string, error)
	// prepare is a command to run first, if any.
	prepare []string
}

// measure returns a system's row.
func (e experiment) measure(ctx context.Context, s system, dir string) ([]string, error) {
	if e.run != nil {
		return e.run(ctx, s, dir)
	}
	out, err := e.trial.run(ctx, s, dir)
	if err != nil {
		return nil, err
	}
	return e.row(out), nil
}

const (
	faultReceivers = 6
	// calm is a patience that never runs out in a trial without faults.
	calm = 10 * time.Second
)

func experiments(rate float64, receivers int, unit time.Duration) []experiment {
	return []experiment{
		throughput(unit),
		fanOut(rate, receivers, unit),
		faults("faults", "Leader faults, no link delay", trial{rate: rate, patience: 100 * time.Millisecond}, unit),
		faults("regions", "Leader faults, three regions at 30/40/70 ms", trial{rate: rate, patience: 300 * time.Millisecond, slowLinks: true}, unit),
		conditions(4 * unit),
		fromNode(8 * unit),
		gets(3 * unit),
	}
}

func throughput(unit time.Duration) experiment {
	e := experiment{
		name: "throughput", title: "Commands/s of 1 KB, by commands in flight (all are read back afterwards)",
		trial:   trial{receivers: 1, readBack: true, patience: calm, phases: []phase{{length: unit, window: 1024}}},
		systems: []system{etcdDefault, jetStream, tidewaterSystem},
		columns: []string{"best"},
	}
	for _, window := range []int{1024, 4096, 16384} {
		e.trial.phases = append(e.trial.phases, phase{length: 3 * unit, window: window})
		e.columns = append(e.columns, fmt.Sprint(window))
	}
	e.row = func(o outcome) []string {
		var rates []float64
		for _, p := range o.phases[1:] {
			rates = append(rates, p.perSecond)
		}
		row := []string{fmt.Sprintf("%.0f", slices.Max(rates))}
		for _, rate := range rates {
			row = append(row, fmt.Sprintf("%.0f", rate))
		}
		return row
	}
	return e
}

func fanOut(rate float64, receivers int, unit time.Duration) experiment {
	return experiment{
		name: "fanout", title: fmt.Sprintf("Submit to delivery in ms, %.0f commands/s to %d receivers, no link delay", rate, receivers),
		trial:   trial{receivers: receivers, rate: rate, patience: calm, phases: []phase{{length: 3 * unit}, {length: 6 * unit}}},
		systems: []system{etcdDefault, jetStream, gossipSub, tidewaterSystem},
		columns: []string{"p50", "p99", "max", "copies", "CPU-s/GB, servers", "CPU-s/GB, the rest"},
		row: func(o outcome) []string {
			p := o.phases[1]
			gigabytes := float64(p.delivery.TotalCount()) * commandBytes / 1e9
			copies := "-"
			if o.copies > 0 {
				copies = fmt.Sprintf("%.2f", o.copies)
			}
			return []string{
				quantile(p.delivery, 50), quantile(p.delivery, 99), quantile(p.delivery, 100), copies,
				fmt.Sprintf("%.1f", p.used.serverCPU.Seconds()/gigabytes), fmt.Sprintf("%.1f", p.used.ownCPU.Seconds()/gigabytes),
			}
		},
	}
}

func faults(name, title string, t trial, unit time.Duration) experiment {
	t.receivers = faultReceivers
	t.phases = []phase{{length: 2 * unit}, {length: 4 * unit}, {length: 4 * unit, freeze: 800 * time.Millisecond}, {length: 4 * unit, freeze: -1}}
	return experiment{
		name: name, title: fmt.Sprintf("%s, %.0f commands/s: submit to delivery and commit gap in ms", title, t.rate),
		trial:   t,
		systems: []system{etcdDefault, etcdLow, jetStream, tidewaterSystem},
		columns: []string{"quiet p50", "quiet p99", "quiet gap", "pause p99", "pause gap", "crash p99", "crash gap", "elections", "repeats"},
		row: func(o outcome) []string {
			quiet, pause, crash := o.phases[1], o.phases[2], o.phases[3]
			row := []string{quantile(quiet.delivery, 50)}
			for _, p := range o.phases[1:] {
				row = append(row, quantile(p.delivery, 99), milliseconds(p.gap))
			}
			return append(row, fmt.Sprintf("%d+%d+%d", quiet.used.elections, pause.used.elections, crash.used.elections), fmt.Sprint(o.repeats))
		},
	}
}

func quantile(h *hdr.Histogram, percent float64) string {
	return milliseconds(time.Duration(h.ValueAtPercentile(percent)) * time.Microsecond)
}

func milliseconds(d time.Duration) string {
	if d < 100*time.Millisecond {
		return fmt.Sprintf("%.1f", d.Seconds()*1000)
	}
	return fmt.Sprintf("%.0f", d.Seconds()*1000)
}
