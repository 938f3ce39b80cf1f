package main

import (
	"slices"
	"syscall"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// needLateCores has commits rest on cores that are far behind. Three return behind a thin line, and three others stop.
// The one core that has everything then loses its disk, so the first commands are on the stopped cores alone, and
// the later ones on the late cores.
func (n *nemesis) needLateCores() {
	const away, streams = 3 * time.Second, 3
	cores := n.leaderFirst()
	level, stopped, late := cores[:1], cores[1:n.few()+1], cores[n.few()+1:]
	owed, ok := n.prepareLoss(level)
	if !ok {
		return
	}
	others := without(n.peers(), late)
	heal := n.board.cut(bothWays(late, others))
	for from := time.Now(); time.Since(from) < away && n.load.ctx.Err() == nil; {
		n.hold(history.Fault{Excused: late, Minority: late})
	}
	thin := &line{bytesPerSecond: streams * 1000 * n.load.Rate}
	n.board.update(func() {
		for _, l := range between(others, late) {
			n.board.lines[l] = thin
		}
	})
	n.board.hangUp(bothWays(late, others))
	heal()
	n.stop(syscall.SIGKILL, stopped...)
	n.hold(history.Fault{Excused: cores})
	n.progress()
	killed := slices.Concat(level, n.some(late, len(late)))
	n.stop(syscall.SIGKILL, killed...)
	n.swapDisks(level)
	n.board.update(func() { clear(n.board.lines) })
	n.hold(n.away(cores))
	n.start(slices.Concat(stopped, killed)...)
	n.watchReturn(level, owed)
}
