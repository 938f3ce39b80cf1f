package main

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// upgradeAtOnce writes to a new cluster of the earlier release, cuts its power, and starts
// this version on what is left. The earlier release's writers and its pages go on throughout.
func (n *nemesis) upgradeAtOnce(ctx context.Context, flags loadFlags) error {
	w, err := newWorkload(ctx, flags, n.target())
	if err != nil {
		return err
	}
	n.load, n.kind = w, "upgrade"
	earlier := func(random *rand.Rand) { w.submitLinesThrough(n.firstProgram(), random) }
	for _, user := range []func(*rand.Rand){earlier, earlier, w.submitNamed, w.submitNamed, w.submitPipelined, w.resendOld, w.readPages} {
		w.spawn(&w.writers, user)
	}
	before := history.Reading{Reader: "a reader of the earlier release", From: 1}
	w.within("the earlier release's commands", func() {
		w.read(w.ctx, grpcSource{w, w.receivers, time.Second}, tidewater.From(1), &before, func(c tidewater.Command) bool { return c.Index < history.RetryWindow })
	})
	w.keep(before)
	n.cutPower(n.cores...)
	n.stop(syscall.SIGKILL, n.receivers...)
	for _, m := range n.members {
		m.upgradeAt = time.Time{}
	}
	n.start(n.nodes()...)
	w.write(func(h *history.History) {
		h.UpgradedAt = now()
		h.Faults = append(h.Faults, history.Fault{Kind: n.kind, To: now(), Stalls: true})
	})
	w.startAll()
	return nil
}
