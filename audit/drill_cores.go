package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// changeCores removes, adds and moves cores under the whole load, while others crash or all lose power.
// Clients learn the cores' listed addresses, which go round their sites' links, so no site is cut off.
func (n *nemesis) changeCores(rounds int) {
	w := n.load
	w.Rate, w.Trim = 300, true
	w.startAll()
	scenes := []func(){n.swapCores, n.moveCore, n.loseRegion}
	for round := 0; round < rounds && w.ctx.Err() == nil; round++ {
		from := now()
		scenes[round%len(scenes)]()
		w.eventually("the vote of every core", n.notVoting)
		w.write(func(h *history.History) {
			h.Faults = append(h.Faults, history.Fault{Kind: n.kind, From: from, To: now(), Stalls: true, Excused: n.cores})
		})
		n.progress()
	}
	w.finish(func() {
		n.cutPower(n.cores...)
		n.start(n.cores...)
	})
	w.judgeDrill()
}

// change repeats a command until the cores have done it, as the manual allows.
func (n *nemesis) change(args ...string) {
	n.load.eventually(fmt.Sprint("cores ", args), func() error {
		_, err := n.program.run(n.load.ctx, slices.Concat([]string{"cores"}, args, n.load.reach(outside))...)
		return err
	})
}

// amidHarm does something to each of some cores at once, while other cores crash or those that run lose power.
func (n *nemesis) amidHarm(cores, running []string, do func(core string)) {
	var all sync.WaitGroup
	for _, core := range cores {
		all.Go(func() { do(core) })
	}
	sleep(n.load.ctx, upTo(n.random, 400*time.Millisecond))
	if n.random.IntN(2) == 0 {
		n.cutPower(running...)
	} else {
		running = n.some(without(running, cores), 1)
		n.stop(syscall.SIGKILL, running...)
	}
	n.start(running...)
	all.Wait()
}

// swapCores removes some cores at once, lets them come back with disks from before that, and adds new ones.
func (n *nemesis) swapCores() {
	cores := n.leaderFirst()[:2]
	n.snapshot(cores...)
	for _, core := range cores {
		n.load.removed.Store(core, true)
	}
	defer n.load.removed.Clear()
	n.amidHarm(cores, n.cores, func(core string) { n.change("remove", core, "--authority", n.dir) })
	n.cutPower(cores...)
	n.each(cores, n.swapDisk)
	n.start(cores...)
	n.load.within("a commit without the removed cores", func() { n.load.submitOne() })
	for _, core := range cores {
		if status := n.load.api.status(n.load.ctx, core); status.Agreement.Voting {
			n.load.trouble("%s was removed, and votes with its old disk: %+v", core, status)
		}
	}
	n.cutPower(cores...)
	n.each(cores, func(core string) error { return os.RemoveAll(n.path(core, "data")) })
	var all sync.WaitGroup
	for _, core := range cores {
		all.Go(func() { n.change("add", core, n.advertised(core), "--authority", n.dir) })
	}
	all.Wait()
	n.start(cores...)
	n.amidHarm(nil, n.cores, nil)
}

// moveCore takes a core to another of its proxies, with an empty disk or its own, and back.
func (n *nemesis) moveCore() {
	core := n.leaderFirst()[0]
	for _, address := range []string{n.board.address(outside, core), n.advertised(core)} {
		n.stop(syscall.SIGTERM, core)
		n.change("move", core, address)
		if n.random.IntN(2) == 0 {
			n.note(os.RemoveAll(n.path(core, "data")))
		}
		n.start(core)
		n.note(n.load.awaitReady(n.cores))
	}
}

// loseRegion stops the last core of the list for long. The cores that are covered meanwhile lose power, and return with their
// disks or with old ones. Then they die, and the absent core stands in. Of three cores none is covered, so one only dies.
func (n *nemesis) loseRegion() {
	var seats []string
	n.load.eventually("the list of cores", func() (err error) { seats, err = n.listed(""); return err })
	if len(seats) == 0 {
		return
	}
	away, region := seats[len(seats)-1], seats[:n.few()]
	n.snapshot(n.cores...)
	n.stop(syscall.SIGKILL, away)
	if len(region) > 1 {
		n.load.eventually("the setting aside of "+away, func() error {
			covered, err := n.listed("covered")
			if err == nil {
				region = covered
			}
			return err
		})
		n.load.within("commits with a core set aside", func() { n.load.submitOne(); sleep(n.load.ctx, time.Second); n.load.submitOne() })
		if n.cutPower(region...); n.random.IntN(2) == 0 {
			n.each(region, n.swapDisk)
		}
		n.start(region...)
		n.load.within("a commit after the region's return", func() { n.load.submitOne() })
	}
	n.stop(syscall.SIGKILL, region...)
	n.start(away)
	n.load.within("a commit after the absent core's return", func() { n.load.submitOne() })
	n.start(region...)
}

// listed returns the cores whose lines in the list end in a role, in their order. It is an error if there are none.
func (n *nemesis) listed(role string) (cores []string, err error) {
	list, err := n.program.run(n.load.ctx, append([]string{"cores"}, n.load.reach(outside)...)...)
	for line := range strings.Lines(list) {
		if name, _, _ := strings.Cut(line, " "); slices.Contains(n.cores, name) && strings.HasSuffix(strings.TrimSpace(line), role) {
			cores = append(cores, name)
		}
	}
	if err == nil && cores == nil {
		err = fmt.Errorf("the list is %s", list)
	}
	return cores, err
}
