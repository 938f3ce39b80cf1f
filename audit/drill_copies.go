package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// rollBackToColdCopies stops the cores one by one under load, copies their disks, starts them
// one by one, and later goes back to the copies. These hold proposals that the cores dropped
// the first time. A reader of any history so far must be told to undo all that now differs.
func (n *nemesis) rollBackToColdCopies(rounds int) {
	n.rollBack(rounds, func() { n.start(n.cores...) })
}

// sparesForCopies starts a majority of such copies with spares. The other copies start once those have committed.
func (n *nemesis) sparesForCopies(rounds int) {
	n.rollBack(rounds, func() {
		missing := shuffled(n.random, n.cores)[:1+n.random.IntN(n.few())]
		n.issueSpares(missing)
		n.start(n.cores...)
		n.allVote()
		n.runFormer(missing, nil, func() {
			n.load.within("a commit beside the former machines", func() { n.load.submitOne() })
		})
		n.allVote()
	})
}

// rollBack has restart bring up the cores on their copies.
func (n *nemesis) rollBack(rounds int, restart func()) {
	w := n.load
	var lost [][]tidewater.Command
	for round := 0; round < rounds && w.ctx.Err() == nil; round++ {
		n.underImpatientLoad(func() { n.copyCoreByCore(round%2 == 1) })
		last := w.submitOne()
		lost = append(lost, w.commandsUpTo(last))

		n.stop(syscall.SIGKILL, n.cores...)
		n.each(n.cores, n.putBack)
		restart()
		w.submitPast(last)
		current := w.commandsUpTo(w.submitOne())
		for _, old := range lost {
			w.mustUndo(old, current, pick(n.random, n.nodes()))
		}
	}
}

// underImpatientLoad has writers give up on each command after a second, as a web request would.
func (n *nemesis) underImpatientLoad(do func()) {
	w := n.load
	loaded, stop := context.WithCancel(w.ctx)
	var writers sync.WaitGroup
	for range 4 {
		w.spawn(&writers, func(random *rand.Rand) {
			for sleep(loaded, 20*time.Millisecond) {
				w.post(pick(random, n.cores), time.Second, history.Name{}, command{w.commands.Add(1), distinctSize})
			}
		})
	}
	sleep(w.ctx, 500*time.Millisecond)
	do()
	sleep(w.ctx, 500*time.Millisecond)
	stop()
	writers.Wait()
}

// copyCoreByCore stops the leader last, so that it goes on proposing to too few.
func (n *nemesis) copyCoreByCore(reboot bool) {
	cores := n.leaderFirst()
	cores = append(cores[1:], cores[0])
	for _, core := range cores {
		n.stop(syscall.SIGTERM, core)
		sleep(n.load.ctx, 300*time.Millisecond)
	}
	n.each(cores, n.copyDisk)
	for _, core := range cores {
		if reboot {
			n.note(os.RemoveAll(n.markFile(core)))
		}
		n.start(core)
		sleep(n.load.ctx, 600*time.Millisecond)
	}
	n.allVote()
}

// submitPast makes the history longer than an index.
func (w *workload) submitPast(index uint64) {
	client := w.dial(outside)
	if client == nil {
		return
	}
	defer client.Close()
	for got := uint64(0); got <= index && w.ctx.Err() == nil; {
		c := command{w.commands.Add(1), distinctSize}
		got, _ = w.submit(w.ctx, outside, client, c.number, c.bytes()) // after an error it tries another
	}
}

// commandsUpTo reads the history from the first core.
func (w *workload) commandsUpTo(last uint64) (all []tidewater.Command) {
	err := w.readFrom(w.cores[0], tidewater.From(1), func(c tidewater.Command) bool {
		c.Data = append([]byte(nil), c.Data...)
		all = append(all, c)
		return c.Index < last
	})
	if err != nil {
		w.giveUp("a read of the whole history (" + err.Error() + ")")
	}
	return all
}

func (w *workload) readFrom(node string, at tidewater.Position, each func(tidewater.Command) bool) error {
	from, err := w.subscribe(outside, []string{node})
	if err != nil {
		return err
	}
	defer func() { _ = from.Close() }()
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	for c, err := range from.Subscribe(ctx, at) {
		if err != nil || !each(c) {
			return err
		}
	}
	return nil
}

// mustUndo resumes at a node from positions of an old history: those right after it
// parts from the current one, and its end.
func (w *workload) mustUndo(old, current []tidewater.Command, node string) {
	if w.ctx.Err() != nil {
		return
	}
	shared := 0
	for shared < len(old) && string(old[shared].Data) == string(current[shared].Data) {
		shared++
	}
	if shared == len(old) {
		w.trouble("the rollback undid none of %d commands", len(old))
		return
	}
	// A receiver may serve the old history until it hears of the new one.
	end := current[len(current)-1]
	w.eventually("a node's move to the new history", func() error {
		if got, code := w.readAt(node, tidewater.Position{Index: end.Index, Epoch: end.Epoch}); string(got.Data) != string(end.Data) {
			return errors.New(node + " answers " + code)
		}
		return nil
	})
	differs := old[shared].Index
	log.Printf("a history of %d commands differs from index %d on", len(old), differs)
	for i := shared; i < len(old); i++ {
		if i >= shared+8 && i < len(old)-1 {
			continue
		}
		for _, at := range []tidewater.Position{old[i].Next(), {Index: old[i].Index + 1, Epoch: old[i].Epoch}} {
			err := w.readFrom(node, at, func(tidewater.Command) bool { return false })
			if at.Proof == "" && errors.As(err, new(*tidewater.UnknownHistoryError)) {
				continue // Its epoch may have begun after the copies were made.
			}
			if undo, ok := errors.AsType[*tidewater.EpochError](err); !ok || undo.FirstIndex > differs {
				w.trouble("the histories differ from index %d on, and %s gives a reader at %+v the error %v", differs, node, at, err)
			}
		}
	}
}
