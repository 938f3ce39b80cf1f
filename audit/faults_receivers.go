package main

import (
	"cmp"
	"os"
	"slices"
	"syscall"

	"tidewater.example/tidewater/audit/history"
)

var receiverFaults = []fault{
	{"kill receivers", func(n *nemesis) { n.restart(syscall.SIGKILL, n.some(n.receivers, 2*n.third())) }},
	{"cut off receivers", func(n *nemesis) { n.cutOff(n.some(n.receivers, 2*n.third()), bothWays) }},
	{"pause receivers", func(n *nemesis) { n.pause(n.some(n.receivers, n.third())) }},
	{"terminate receivers", func(n *nemesis) { n.restart(syscall.SIGTERM, n.some(n.receivers, n.third())) }},
	{"lose views", (*nemesis).loseViews},
	{"pause relays", func(n *nemesis) { n.pause(n.busiest()) }},
	{"mute relays", func(n *nemesis) { n.cutOff(n.busiest(), between) }},
	{"deafen relays", func(n *nemesis) {
		n.cutOff(n.busiest(), func(relays, others []string) []link { return between(others, relays) })
	}},
}

// loseViews has depots build theirs again, from a snapshot if the log is trimmed.
func (n *nemesis) loseViews() {
	if len(n.depots()) == 0 {
		return
	}
	depots := n.some(n.depots(), len(n.depots())-1)
	n.stop(syscall.SIGKILL, depots...)
	n.each(depots, func(name string) error { return os.RemoveAll(viewDir(n.path(name, "data"))) })
	n.hold(n.away(depots))
	n.start(depots...)
}

// third is a third of the number of receivers.
func (n *nemesis) third() int { return len(n.receivers) / 3 }

func (n *nemesis) cutOff(receivers []string, links func(receivers, others []string) []link) {
	n.cut(links(receivers, without(n.peers(), receivers)), history.Fault{Excused: receivers})
}

// busiest picks up to a third of the receivers: those that push the most.
func (n *nemesis) busiest() []string {
	pushes := make([]int, len(n.receivers))
	of := func(receiver string) *int { return &pushes[slices.Index(n.receivers, receiver)] }
	n.each(n.receivers, func(receiver string) error {
		neighbors := n.load.api.status(n.load.ctx, receiver).Neighbors
		for _, neighbor := range neighbors {
			*of(receiver) += len(neighbor.LanesOut)
		}
		n.load.write(func(h *history.History) { h.MostNeighbors = max(h.MostNeighbors, len(neighbors)) })
		return nil
	})
	ranked := shuffled(n.random, n.receivers)
	slices.SortStableFunc(ranked, func(a, b string) int { return cmp.Compare(*of(b), *of(a)) })
	return ranked[:1+n.random.IntN(n.third())]
}
