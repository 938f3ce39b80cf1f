package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// nemesis does harm, one fault after another. Several run at once, on different nodes.
type nemesis struct {
	*cluster
	load   *workload
	random *rand.Rand
	// longest bounds how long a fault is held.
	longest time.Duration
	// kind names the fault in progress.
	kind string
	// unsure are the cores that did not vote when it began, if that is known. run asks only if ofCores is set.
	unsure         []string
	known, ofCores bool
}

// A fault leaves every node running and every link whole.
type fault struct {
	kind string
	do   func(*nemesis)
}

var coreFaults = []fault{
	{"kill", func(n *nemesis) { n.restart(syscall.SIGKILL, n.some(n.cores, n.few())) }},
	{"split", func(n *nemesis) { n.split(n.some(n.cores, n.few())) }},
	{"pause", func(n *nemesis) { n.pause(n.some(n.cores, n.few())) }},
	{"lose disks", func(n *nemesis) { n.loseDisks(n.some(n.cores, n.few()), false, n.swapDisks) }},
	{"mute", func(n *nemesis) { n.mute(n.some(n.cores, n.few())) }},
	{"deafen", func(n *nemesis) { n.deafen(n.some(n.cores, n.few())) }},
	{"power cut", func(n *nemesis) { n.powerCut(n.some(n.cores, 2*n.few())) }},
	{"hide the last witness", (*nemesis).hideWitness},
	{"bridge", (*nemesis).bridge},
	{"kill a majority", func(n *nemesis) { n.restart(syscall.SIGKILL, shuffled(n.random, n.cores)[n.random.IntN(n.few()+1):]) }},
	{"terminate", func(n *nemesis) { n.restart(syscall.SIGTERM, n.some(n.cores, 2)) }},
	{"chase the leader", (*nemesis).chaseLeader},
	{"disturb recovery", (*nemesis).disturbRecovery},
	{"split three ways", (*nemesis).splitThreeWays},
	{"blackout, and lose disks", func(n *nemesis) { n.loseDisks(n.leaderFirst()[:n.few()], true, n.swapDisks) }},
	{"damage disks", func(n *nemesis) { n.loseDisks(n.some(n.cores, n.few()), false, n.damageDisks) }},
}

// slowFaults are further faults of cores, which take longer than they are held.
var slowFaults = []fault{
	{"fill disks", (*nemesis).fillDisks},
	{"restart a bare majority", (*nemesis).restartBareMajority},
	{"fail writes", func(n *nemesis) { n.breakDisks(full) }},
	{"chain", (*nemesis).chain},
	{"fail syncs", func(n *nemesis) { n.breakDisks(failing) }},
	{"blackout, and spares", (*nemesis).blackoutWithSpares},
	{"hang syncs", func(n *nemesis) { n.breakDisks(hanging) }},
	{"need late cores", (*nemesis).needLateCores},
	{"back up", (*nemesis).backUp},
	// These need a backup, so they come after it.
	{"restore some cores", func(n *nemesis) { n.redoSome(n.restoreOne) }},
	{"format some cores", func(n *nemesis) { n.redoSome(n.formatOne) }},
	{"copy a backup into place", (*nemesis).copyBackupIntoPlace},
}

var linkFaults = []fault{
	{"hang up", func(n *nemesis) { n.board.hangUp(n.someLinks(4)); n.hold(history.Fault{}) }},
	{"slow links", (*nemesis).slowLinks},
	{"cut some links", func(n *nemesis) { n.cut(n.someLinks(8), history.Fault{}) }},
}

// run does each fault in turn, if each is set, and goes on at random while more says so.
func (n *nemesis) run(faults []fault, each bool, more func() bool) {
	for i := 0; n.load.ctx.Err() == nil && (each && i < len(faults) || more()); i++ {
		f := pick(n.random, faults)
		if each && i < len(faults) {
			f = faults[i]
		}
		if n.kind, n.known = f.kind, n.ofCores; n.known {
			n.unsure = n.unsureCores()
		}
		f.do(n)
		n.progress()
	}
}

// watchMajority records when no majority is left, which faults that each leave one can do together.
func (n *nemesis) watchMajority(ctx context.Context) {
	for sleep(ctx, 10*time.Millisecond) {
		if from := now(); !n.board.hasMajority(n.cores) {
			await(ctx, patience, func() bool { return n.board.hasMajority(n.cores) })
			n.load.write(func(h *history.History) {
				h.Faults = append(h.Faults, history.Fault{Kind: "no majority", From: from, To: now(), Stalls: true})
			})
		}
	}
}

// progress lets some commands commit, if they will.
func (n *nemesis) progress() {
	goal := n.load.acknowledged.Load() + uint64(n.load.Rate/10)
	await(n.load.ctx, 2*n.longest, func() bool { return n.load.acknowledged.Load() > goal })
}

// hold keeps what has been done in force for a while, and records it. If that
// leaves a majority of voting cores, it lasts until they have committed a command.
func (n *nemesis) hold(f history.Fault) {
	f.Kind, f.From = n.kind, now()
	log.Printf("%s %v", f.Kind, f.Excused)
	sleep(n.load.ctx, n.longest/4+upTo(n.random, n.longest*3/4))
	voters := without(without(n.cores, n.unsure), f.Excused)
	if n.known && (len(n.unsure) == 0 || len(voters) > n.few()) && !f.Stalls && !n.load.quiet.Load() && time.Now().After(n.randomUntil) {
		n.load.within(fmt.Sprintf("a commit during %q of %v", f.Kind, f.Excused), func() { n.load.submitOne() })
	}
	f.To = now()
	n.load.write(func(h *history.History) { h.Faults = append(h.Faults, f) })
}

// away describes a fault in which some nodes reach nobody.
func (n *nemesis) away(nodes []string) history.Fault {
	if left := without(n.cores, nodes); len(left) <= len(n.cores)/2 {
		return history.Fault{Excused: nodes, Minority: n.cores, Stalls: true}
	}
	return history.Fault{Excused: nodes}
}

// few is the most cores that a majority can do without.
func (n *nemesis) few() int { return len(n.cores) / 2 }

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(some, name) })
}

// leaderFirst shuffles the cores, and puts one that leads in front.
func (n *nemesis) leaderFirst() []string {
	cores := shuffled(n.random, n.cores)
	if i := slices.IndexFunc(cores, func(core string) bool { return n.load.api.status(n.load.ctx, core).Agreement.Leading }); i > 0 {
		cores[0], cores[i] = cores[i], cores[0]
	}
	return cores
}

// some picks up to most nodes. Cores usually include the leader.
func (n *nemesis) some(nodes []string, most int) []string {
	if slices.Equal(nodes, n.cores) && n.random.IntN(4) > 0 {
		return n.leaderFirst()[:1+n.random.IntN(most)]
	}
	return shuffled(n.random, nodes)[:1+n.random.IntN(most)]
}

func (n *nemesis) someLinks(oneIn int) []link {
	all := append(between(n.nodes(), n.nodes()), bothWays(sites, n.nodes())...)
	return slices.DeleteFunc(all, func(link) bool { return n.random.IntN(oneIn) > 0 })
}

func (n *nemesis) restart(signal syscall.Signal, nodes []string) {
	n.stop(signal, nodes...)
	n.hold(n.away(nodes))
	n.start(nodes...)
}

func (n *nemesis) pause(nodes []string) {
	n.signal(syscall.SIGSTOP, nodes...)
	n.hold(n.away(nodes))
	n.signal(syscall.SIGCONT, nodes...)
}

// powerCut is silent: nobody hears the cores' connections close.
func (n *nemesis) powerCut(cores []string) {
	heal := n.board.cut(bothWays(cores, slices.Concat(n.peers(), sites)))
	n.cutPower(cores...)
	n.hold(n.away(cores))
	heal()
	n.start(cores...)
}

// cut heals in either way that TCP can: what was held up arrives late, or never.
func (n *nemesis) cut(links []link, f history.Fault) {
	heal := n.board.cut(links)
	n.hold(f)
	if n.random.IntN(2) == 0 {
		n.board.hangUp(links)
	}
	heal()
}

// split parts a minority, with up to a third of the receivers and a site, from the rest.
func (n *nemesis) split(minority []string) {
	side := slices.Clone(minority)
	for range n.third() {
		side = append(side, pick(n.random, n.receivers))
	}
	site := pick(n.random, sites)
	side = append(side, site)
	n.cut(bothWays(side, without(slices.Concat(n.peers(), sites), side)), history.Fault{Excused: side, Minority: minority, Stranded: site})
}

func (n *nemesis) splitThreeWays() {
	cores := n.leaderFirst()
	first, rest := cores[:n.few()], cores[n.few():]
	n.cut(append(bothWays(first, rest), bothWays(rest[:len(rest)/2], rest[len(rest)/2:])...), n.away(cores))
}

func (n *nemesis) mute(cores []string) {
	n.cut(between(cores, without(n.peers(), cores)), history.Fault{Excused: cores, Minority: cores})
}

// deafen makes no minority: the cores still reach the others, which may commit what they pass on.
// But they cannot learn of that.
func (n *nemesis) deafen(cores []string) {
	n.cut(between(without(n.peers(), cores), cores), history.Fault{Excused: cores, Deaf: cores})
}

// bridge leaves two sides of three that share only one core, or six that share it.
func (n *nemesis) bridge() {
	cores := n.leaderFirst()[:2*n.few()]
	n.cut(pick(n.random, [][]link{bothWays(cores[:n.few()], cores[n.few():]), between(cores, cores)}), history.Fault{})
}

// chain leaves each core only its two neighbors in a row.
func (n *nemesis) chain() {
	cores := shuffled(n.random, n.cores)
	var links []link
	for i := range len(cores) - 2 {
		links = append(links, bothWays(cores[i:i+1], cores[i+2:])...)
	}
	n.cut(links, history.Fault{})
}

// restartBareMajority kills all cores and starts just enough, which must go on by themselves.
func (n *nemesis) restartBareMajority() {
	if !n.allVote() {
		return
	}
	cores := shuffled(n.random, n.cores)
	n.stop(syscall.SIGKILL, cores...)
	n.start(cores[n.few():]...)
	n.hold(n.away(cores[:n.few()]))
	n.start(cores[:n.few()]...)
}

func (n *nemesis) slowLinks() {
	links := n.someLinks(2)
	n.board.update(func() {
		for _, l := range links {
			n.board.delays[l] = upTo(n.random, 15*time.Millisecond)
		}
	})
	n.hold(history.Fault{})
	n.board.update(func() { clear(n.board.delays) })
}

// thinLink parts the nodes in two, and leaves them one line each way that carries from half
// a stream to four. It may be too thin for the 2 s.
func (n *nemesis) thinLink() {
	far := slices.Concat(n.some(n.cores, n.few()+1), n.some(n.receivers, 2*n.third()))
	near, rate := without(n.peers(), far), n.load.Rate*(500+n.random.IntN(3500))
	n.board.update(func() {
		for _, links := range [][]link{between(near, far), between(far, near)} {
			shared := &line{bytesPerSecond: rate}
			for _, l := range links {
				n.board.lines[l] = shared
			}
		}
	})
	for range 3 { // long enough for queues to build
		n.hold(history.Fault{Stalls: true})
	}
	n.board.update(func() { clear(n.board.lines) })
}

// chaseLeader stops each new leader for a moment, so that takeovers overlap.
func (n *nemesis) chaseLeader() {
	n.repeat(history.Fault{Stalls: true}, func() {
		leader := n.leaderFirst()[:1]
		wake := func() { n.signal(syscall.SIGCONT, leader...) }
		if n.random.IntN(2) == 0 {
			n.signal(syscall.SIGSTOP, leader...)
		} else {
			wake = n.board.cut(between(leader, n.cores))
		}
		sleep(n.load.ctx, upTo(n.random, 200*time.Millisecond))
		wake()
	})
}

// repeat does something over and over while a fault is held.
func (n *nemesis) repeat(f history.Fault, do func()) {
	held := make(chan struct{})
	holder := *n
	holder.random = rand.New(rand.NewPCG(n.random.Uint64(), 0))
	go func() {
		defer close(held)
		holder.hold(f)
	}()
	for {
		do()
		select {
		case <-held:
			return
		default:
		}
	}
}
