package main

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// trimAtTheHead publishes a snapshot of a quiet stream and trims up to it, or nearly. The
// readers have had every command, so they must get the next one, whatever comes between.
func (n *nemesis) trimAtTheHead(rounds int) {
	w := n.load
	w.startFollowers()
	between := []func(){
		func() {},
		func() { n.powerCut(n.cores) },
		func() { n.restart(syscall.SIGKILL, n.cores) },
		func() { n.restart(syscall.SIGTERM, n.receivers) },
		func() { n.pause(n.receivers) },
		func() { n.loseDisks(n.some(n.cores, n.few()), false, n.swapDisks) },
	}
	for round := 0; round < rounds && w.ctx.Err() == nil; round++ {
		var head uint64
		for range 8 + n.random.IntN(8) {
			head = w.submitOne()
		}
		w.awaitFollowers(w.epoch.Load(), head)
		w.publishAt(w.positionAfter(head))
		trim := history.Trim{Before: head + 1 - uint64(round/len(between)%3), Call: now()}
		w.write(func(h *history.History) { h.Trims = append(h.Trims, trim) })
		n.operate(append([]string{"trim", "--yes", "--before", fmt.Sprint(trim.Before)}, w.reach(outside)...)...)
		between[round%len(between)]()
		sleep(w.ctx, time.Second)
		w.awaitFollowers(w.epoch.Load(), w.submitOne())
	}
	w.finish(func() {})
	w.judgeDrill()
}

// judgeDrill checks the record, unless a trouble explains more.
func (w *workload) judgeDrill() {
	if report := history.Check(&w.record, false); len(report.Broken) > 0 && len(w.record.Troubles) == 0 {
		w.trouble("%v", report)
	}
}

// publishAt publishes a snapshot of all before a position.
func (w *workload) publishAt(next tidewater.Position) {
	client := w.dial(outside)
	if client == nil {
		return
	}
	defer client.Close()
	state := fmt.Sprint("the state before ", next.Index)
	p := history.Publication{Index: next.Index - 1, Content: history.ContentOf([]byte(state)), Call: now(), Outcome: history.Committed}
	w.eventually("a snapshot at the head", func() error {
		_, err := client.PublishSnapshot(w.ctx, next, strings.NewReader(state))
		return err
	})
	p.Return = now()
	w.write(func(h *history.History) { h.Publications = append(h.Publications, p) })
}
