package worker

import (
	"encoding/json"
	"errors"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// How often a node is looked at. Samples fall on multiples of their period by
// the wall clock, so that those of all nodes line up.
const (
	// leaderPeriod bounds how stale the runner's idea of the leader can be.
	leaderPeriod   = 20 * time.Millisecond
	savePeriod     = 300 * time.Millisecond
	describePeriod = time.Second
)

// watcher samples a server, reports on it and passes orders to it.
type watcher struct {
	env     environment
	server  server
	reports *json.Encoder

	profiler                  Profiler
	sampled, saved, described time.Time
	reported                  Report
	peakRSS                   uint64
}

func (w *watcher) run(orders <-chan Order, ended <-chan error) error {
	period := check.SamplePeriod
	if w.env.Member.Kind == scenario.Core {
		period = leaderPeriod
	}
	w.profiler.Prefix = w.env.Profile
	w.reported.WaitingFor = "its first report"
	timer := time.NewTimer(0)
	for err := w.profiler.Set(w.env.Order.Measuring); ; {
		if err != nil {
			return err
		}
		select {
		case order := <-orders:
			w.server.obey(order)
			err = w.profiler.Set(order.Measuring)
		case <-timer.C:
			err = w.look(time.Now())
			timer.Reset(time.Until(time.Now().Truncate(period).Add(period)))
		case err := <-ended:
			w.sampled, w.saved, w.described = time.Time{}, time.Time{}, time.Time{}
			return errors.Join(err, w.look(time.Now()), w.profiler.Set(false))
		}
	}
}

// due reports whether a multiple of period has passed since last, and moves last.
func due(last *time.Time, now time.Time, period time.Duration) bool {
	slot := now.Truncate(period)
	passed := !slot.Equal(*last)
	*last = slot
	return passed
}

func (w *watcher) look(now time.Time) (err error) {
	report := w.reported
	var status *v1.NodeStatus
	if !due(&w.described, now, describePeriod) {
		status = w.server.glance()
	} else {
		status = w.server.status()
		report.WaitingFor = status.GetWaitingFor()
		w.env.log.Describe(now, status)
		if w.peakRSS, err = peakRSS(); err != nil {
			return err
		}
	}
	if due(&w.sampled, now, check.SamplePeriod) {
		w.env.log.Sample(now, check.Sample{
			Counters: status.GetCounters(),
			Traffic:  w.env.table.Traffic(shape.ID(w.env.Member.ID)),
			CPU:      check.ProcessCPU(),
			PeakRSS:  w.peakRSS,
		})
	}
	report.Leader, report.Ballot = status.GetAgreement().GetLeader(), status.GetAgreement().GetBallot()
	if due(&w.saved, now, savePeriod) {
		if err := w.server.save(status, &report); err != nil {
			return err
		}
	}
	if report == w.reported {
		return nil
	}
	w.reported = report
	return w.reports.Encode(report)
}
