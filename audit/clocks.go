package main

// One core's wall clock is wrong, and jumps about. The nemesis writes its error
// into a file beside the core's data, so it outlasts restarts.

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
	"tidewater.example/tidewater/internal/base/vfs"
)

var clockFaults = []fault{
	{"fast clock", func(n *nemesis) { n.setClock(1) }},
	{"slow clock", func(n *nemesis) { n.setClock(-1) }},
}

func clockFile(dataDir string) string { return dataDir + ".clock" }

// setClock always takes the same core: the one that led the first time.
func (n *nemesis) setClock(sign int64) {
	if n.wrongClock == "" {
		n.wrongClock = n.leaderFirst()[0]
	}
	offset := pick(n.random, []time.Duration{3 * time.Second, time.Hour, 10 * 365 * 24 * time.Hour})
	n.note(vfs.WriteFile(clockFile(n.path(n.wrongClock, "data")), []byte(time.Duration(sign*int64(offset)).String())))
	n.hold(history.Fault{})
}

// wallClock returns a core's clock, which follows its file.
func wallClock(ctx context.Context, dataDir string) func() time.Time {
	var offset atomic.Int64
	load := func() {
		text, _ := os.ReadFile(clockFile(dataDir)) // without one, the clock is right
		d, _ := time.ParseDuration(string(text))
		offset.Store(int64(d))
	}
	load()
	go func() {
		for sleep(ctx, 50*time.Millisecond) {
			load()
		}
	}()
	return func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
}

// stampOf returns 0 for no time.
func stampOf(t time.Time) history.Time {
	if t.IsZero() {
		return 0
	}
	return history.Time(t.UnixNano())
}

func (w *workload) sight(next tidewater.Position, t time.Time) {
	w.write(func(h *history.History) {
		h.Sightings = append(h.Sightings, history.Sighting{Next: next.Index, Stamp: stampOf(t), At: now()})
	})
}

// watchIdleTime waits, after the last command, until a node shows a time that was yet to come.
func (w *workload) watchIdleTime(node string) {
	from, err := w.subscribe(outside, []string{node})
	if err != nil {
		w.trouble("%v", err)
		return
	}
	defer func() { _ = from.Close() }()
	since := now()
	for update, err := range from.SubscribeUpdates(w.ctx, tidewater.From(w.last.Load())) {
		if err != nil {
			w.trouble("the time of the idle stream at %s: %v", node, err)
			return
		}
		if w.sight(update.Next, update.Time); len(update.Commands) == 0 && stampOf(update.Time) > since {
			return
		}
	}
}
