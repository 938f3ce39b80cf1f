package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// allVote waits until no disk counts as lost, since only three may be at once.
// Random tuning may keep that from happening for as long as it lasts.
func (n *nemesis) allVote() bool {
	await(n.load.ctx, time.Until(n.randomUntil), func() bool { return n.notVoting() == nil })
	n.unsure, n.known = nil, n.load.eventually(fmt.Sprintf("the cores' recovery before %q", n.kind), n.notVoting)
	return n.known
}

func (n *nemesis) unsureCores() []string {
	return slices.DeleteFunc(slices.Clone(n.cores), func(core string) bool { return n.load.api.status(n.load.ctx, core).Agreement.Voting })
}

func (n *nemesis) notVoting() error {
	for _, core := range n.cores {
		if status := n.load.api.status(n.load.ctx, core); !status.Agreement.Voting {
			return fmt.Errorf("%s: %+v", core, status)
		}
	}
	return nil
}

// prepareLoss gives about half of some cores an old disk to return with, and returns
// an index that all cores have reached.
func (n *nemesis) prepareLoss(cores []string) (reached uint64, ok bool) {
	if !n.allVote() {
		return 0, false
	}
	n.snapshot(cores[:n.random.IntN(len(cores)+1)]...)
	ok = n.allVote()
	n.progress()
	var indexes []uint64
	for _, core := range n.cores {
		indexes = append(indexes, n.load.api.status(n.load.ctx, core).LastIndex)
	}
	return slices.Min(indexes), ok
}

// swapDisks gives stopped cores old or empty disks. Some machines reboot as well.
func (n *nemesis) swapDisks(cores []string) {
	for _, core := range cores {
		n.note(n.swapDisk(core))
	}
	n.rebootSome(cores)
}

// rebootSome takes the mark from about half of some stopped cores.
func (n *nemesis) rebootSome(cores []string) {
	for _, core := range cores {
		if n.random.IntN(2) == 0 {
			n.note(os.RemoveAll(n.markFile(core)))
		}
	}
}

// damageDisks flips a few bits in the logs of stopped cores. Some machines reboot as well.
func (n *nemesis) damageDisks(cores []string) {
	for _, core := range cores {
		segments, err := filepath.Glob(filepath.Join(n.path(core, "data"), "*.log"))
		if len(segments) == 0 {
			n.note(errors.Join(fmt.Errorf("%s has no log to damage", core), err))
			continue
		}
		// One bit must be in what the core has reported as stored, or nothing is lost. The mark
		// ends with that length and a checksum.
		mark, err := os.ReadFile(n.markFile(core))
		if n.note(err); err == nil {
			n.note(flipBit(n.random, segments[len(segments)-1], int(binary.LittleEndian.Uint64(mark[len(mark)-12:]))))
		}
		for range n.random.IntN(4) {
			n.note(flipBit(n.random, pick(n.random, segments), math.MaxInt))
		}
		n.note(os.RemoveAll(n.path(core, "old")))
	}
	n.rebootSome(cores)
}

func flipBit(random *rand.Rand, path string, within int) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	data[random.IntN(min(within, len(data)))] ^= 1 << random.IntN(8)
	return os.WriteFile(path, data, 0o600)
}

// watchReturn records how far each core is when it is first seen to vote. Until then
// it keeps asking the core about what it has lost, since it must not answer from that disk.
func (n *nemesis) watchReturn(cores []string, owed uint64) {
	n.each(cores, func(core string) error {
		var status nodeStatus
		var asked uint64
		voting := func() bool {
			asked++
			resend, read := rand.New(rand.NewPCG(owed, asked)), rand.New(rand.NewPCG(^owed, asked))
			n.load.writers.Go(func() { n.load.resendAny(resend, core) })
			n.load.writers.Go(func() { n.load.readPage(read, core) })
			status = n.load.api.status(n.load.ctx, core)
			return status.Agreement.Voting
		}
		if await(n.load.ctx, 6*n.longest, voting) {
			n.load.write(func(h *history.History) {
				h.Returns = append(h.Returns, history.Return{Core: core, Owed: owed, LastIndex: status.LastIndex})
			})
		}
		return nil
	})
}

func (n *nemesis) loseDisks(cores []string, blackout bool, spoil func(cores []string)) {
	owed, ok := n.prepareLoss(cores)
	if !ok {
		return
	}
	down := cores
	if blackout {
		// A decision need not be on disk, only the votes for it, so nothing is owed.
		down, owed = n.cores, 0
		n.cutPowerAndDisks()
	}
	n.stop(syscall.SIGKILL, down...)
	spoil(cores)
	n.hold(n.away(down))
	n.start(down...)
	n.watchReturn(cores, owed)
}

// hideWitness is the worst loss that must be survived. Four cores commit alone;
// three of them lose their disks, and the fourth is cut off. The six that can then
// talk know nothing of those commits, and must wait for the one that does.
func (n *nemesis) hideWitness() {
	cores := n.leaderFirst()
	forgetful, witness, unaware := cores[:n.few()], cores[n.few():n.few()+1], cores[n.few()+1:]
	owed, ok := n.prepareLoss(forgetful)
	if !ok {
		return
	}
	first := bothWays(unaware, without(n.peers(), unaware))
	healUnaware := n.board.cut(first)
	n.hold(history.Fault{Excused: unaware, Minority: unaware})
	n.progress()
	healWitness := n.board.cut(bothWays(witness, without(n.peers(), witness)))
	n.stop(syscall.SIGKILL, forgetful...)
	n.swapDisks(forgetful)
	n.board.hangUp(first)
	n.start(forgetful...)
	healUnaware()
	var watcher sync.WaitGroup
	watcher.Go(func() { n.watchReturn(forgetful, owed) })
	n.hold(n.away(cores))
	n.hold(n.away(cores))
	healWitness()
	watcher.Wait()
}

// disturbRecovery strikes the same three cores again before they can have recovered,
// also with disks that were copied in mid-recovery, while the others restart.
func (n *nemesis) disturbRecovery() {
	if !n.allVote() {
		return
	}
	cores := n.leaderFirst()
	struck, others := cores[:n.few()], cores[n.few():]
	n.repeat(history.Fault{Stalls: true}, func() {
		some := shuffled(n.random, struck)[:1+n.random.IntN(len(struck))]
		switch n.random.IntN(5) {
		case 0:
			n.snapshot(some...)
			return
		case 1:
			some = append(some, pick(n.random, others))
			n.cutPower(some...)
		case 2:
			some = shuffled(n.random, others)[:2]
			n.stop(syscall.SIGKILL, some...)
		default:
			n.stop(syscall.SIGKILL, some...)
			n.swapDisks(some)
		}
		n.start(some...)
		sleep(n.load.ctx, upTo(n.random, 150*time.Millisecond))
	})
	for _, core := range struck {
		n.note(os.RemoveAll(n.path(core, "old")))
	}
}

// fillDisks has a majority run short of space until a submit is refused. Then space comes
// and goes, and cores restart, while commands are on their way.
func (n *nemesis) fillDisks() {
	n.ail(nearlyFull, n.cores...)
	if n.Earlier == "" { // the earlier release's check may have no ailments
		n.load.eventually("a refusal for lack of space", func() error {
			if outcome := n.load.post(pick(n.random, n.cores), time.Second, history.Name{}, n.load.newCommand(n.random, distinctSize)); outcome != history.Refused {
				return fmt.Errorf("a submit ended %s", outcome)
			}
			return nil
		})
	}
	n.repeat(history.Fault{Stalls: true}, func() {
		n.ail(pick(n.random, []ailment{healthy, nearlyFull}), n.some(n.cores, len(n.cores))...)
		if n.random.IntN(4) == 0 {
			some := n.some(n.cores, n.few())
			n.stop(syscall.SIGKILL, some...)
			n.start(some...)
		}
		sleep(n.load.ctx, upTo(n.random, 300*time.Millisecond))
	})
	n.ail(healthy, n.cores...)
}

// breakDisks makes writes or syncs fail or hang. What was not synced may then be lost.
func (n *nemesis) breakDisks(a ailment) {
	if !n.allVote() {
		return
	}
	cores := n.some(n.cores, n.few())
	n.ail(a, cores...)
	n.hold(history.Fault{Excused: cores})
	if a == hanging && n.random.IntN(2) == 0 {
		n.ail(healthy, cores...)
		return
	}
	if n.stop(syscall.SIGKILL, cores...); n.random.IntN(2) == 0 {
		n.cutPower(cores...)
	}
	n.ail(healthy, cores...)
	n.start(cores...)
}
