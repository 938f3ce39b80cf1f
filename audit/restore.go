package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// restore takes the cluster of a finished workload back to its last backup, and starts
// the users of the new epoch. Readers at the end of the old history and two clients live
// through it, and some receivers are cut off and keep the old history for a while.
func (n *nemesis) restore(ctx context.Context) error {
	old := n.load
	w, err := newWorkload(ctx, old.loadFlags, old.target)
	if err != nil {
		return err
	}
	w.record = old.record.Restored(now())
	w.parent, w.kept, w.revoked, w.users = w.epoch.Load(), w.record.Kept, old.revoked, old.users
	_, w.keptEpoch = old.epochs.upTo(max(w.kept, 1))
	if l := old.lastLookup.Load(); l != nil && l.Next-1 > w.kept {
		w.undoneLookup = new(*l)
		w.undoneLookup.Undone = true
	}
	w.commands.Store(old.commands.Load())
	n.load, n.kind, n.known = w, "restore", false

	w.startFollowers()
	random := rand.New(rand.NewPCG(n.random.Uint64(), 0))
	survivors := []func() (source, error){
		func() (source, error) { return w.startEmbedded(random) },
		func() (source, error) { return grpcSource{w, w.nodes(), time.Second}, nil },
		func() (source, error) { return w.subscribe(outside, w.cores) },
	}
	for i, open := range survivors {
		w.startFollower(history.Reading{Reader: fmt.Sprint("survivor ", i)}, open)
	}
	w.awaitFollowers(old.epoch.Load(), old.last.Load())
	early, late := w.dial(sites[0]), w.dial(sites[1])
	// The mistake that the restore undoes.
	n.operate(append([]string{"trim", "--yes", "--past-snapshot", "--before", fmt.Sprint(old.last.Load())}, w.reach(outside)...)...)

	stale := n.some(n.receivers, n.third())
	heal := n.board.cut(bothWays(stale, without(n.peers(), stale)))
	n.stop(pick(n.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}), n.cores...)
	var forgotten sync.WaitGroup
	forgotten.Go(func() { w.mustBeForgotten(early) })
	behind := n.some(n.cores, n.few())
	n.each(behind, n.copyDisk)
	n.each(n.cores, n.restoreOne)
	n.start(n.cores...)
	n.found(w.ctx, n.program)
	w.learnEpoch()
	for range 1 + n.random.IntN(20) {
		w.submitOne()
	}
	n.hold(history.Fault{Stalls: true})
	heal()
	w.awaitFollowers(w.epoch.Load(), w.submitOne())
	n.returnFromLastEpoch(behind)
	w.write(func(h *history.History) {
		h.Trims = append(h.Trims, history.Trim{Before: old.last.Load(), Undone: now()})
		h.Faults = append(h.Faults, history.Fault{Kind: "rereading", To: now(), Stalls: true})
	})
	w.startUsers()
	sleep(w.ctx, 300*time.Millisecond) // so that new clients have registered
	w.mustBeForgotten(late)
	forgotten.Wait()
	return nil
}

// returnFromLastEpoch gives cores their disks from before the restore. They must say so, and
// from then on serve nothing that was undone. An operator then empties them, as they ask.
func (n *nemesis) returnFromLastEpoch(cores []string) {
	if n.kind = "disks of the last epoch"; !n.allVote() {
		return
	}
	w := n.load
	n.stop(syscall.SIGKILL, cores...)
	n.swapDisks(cores)
	n.start(cores...)
	for _, core := range cores {
		w.eventually("the refusal of an undone history", func() error {
			var page struct{ Commands []jsonCommand }
			status := w.api.status(w.ctx, core)
			w.api.call(w.ctx, 200*time.Millisecond, core, "SubscribeService/Read", map[string]uint64{"fromIndex": status.LastIndex}, &page)
			if !strings.Contains(status.WaitingFor, "epoch") || len(page.Commands) > 0 {
				return fmt.Errorf("%s serves %d commands, and waits for %q", core, len(page.Commands), status.WaitingFor)
			}
			return nil
		})
	}
	n.hold(n.away(cores))
	n.stop(syscall.SIGKILL, cores...)
	n.swapDisks(cores)
	n.start(cores...)
	n.watchReturn(cores, w.kept+1)
}

// restoreOne follows the recipe on one core.
func (n *nemesis) restoreOne(core string) error {
	_, err := n.runRestore(core, "--from", n.backupDir())
	return err
}

func (n *nemesis) runRestore(core string, flags ...string) (string, error) {
	if err := n.emptyFolder(core); err != nil {
		return "", err
	}
	args := []string{"restore", "--data-dir", n.path(core, "data"), "--credentials", n.credentials(core)}
	out, err := n.program.run(n.load.ctx, append(args, flags...)...)
	if n.load.ctx.Err() != nil {
		return out, nil
	}
	return out, err
}

// emptyFolder removes all of a stopped core's data but the revocations.
func (c *cluster) emptyFolder(core string) error {
	files, err := filepath.Glob(filepath.Join(c.path(core, "data"), "*"))
	for _, file := range files {
		if filepath.Base(file) != "revocations.pem" {
			err = errors.Join(err, os.RemoveAll(file))
		}
	}
	return err
}

// mustBeForgotten submits as a client from before the restore.
func (w *workload) mustBeForgotten(client *tidewater.Client) {
	if client == nil {
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	// The command is not recorded, so its delivery would count as an invention.
	if index, err := client.Submit(ctx, []byte("from before the restore")); !errors.Is(err, tidewater.ErrForgotten) {
		w.trouble("client %d is from before the restore, and got index %d and the error %v", client.ID(), index, err)
	}
}
