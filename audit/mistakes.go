package main

// What an operator can get wrong with format, restore and backups.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater"
)

// redoSome formats some cores of a running cluster, or restores them, as if that were
// how to replace a disk. They must serve nothing, and status must say so. The workload's
// readers meanwhile show whether any receiver is led astray.
func (n *nemesis) redoSome(redo func(core string) error) {
	cores := n.some(n.cores, n.few())
	owed, ok := n.prepareLoss(cores)
	if !ok {
		return
	}
	w := n.load
	n.stop(syscall.SIGKILL, cores...)
	n.each(cores, redo)
	n.rebootSome(cores)
	n.start(cores...)
	n.hold(n.away(cores))
	for _, core := range cores {
		w.eventually("the refusal of a history that no majority founded", func() error {
			var page struct{ Commands []jsonCommand }
			status := w.api.status(w.ctx, core)
			w.api.call(w.ctx, 200*time.Millisecond, core, "SubscribeService/Read", map[string]uint64{"fromIndex": status.LastIndex}, &page)
			if status.Epoch != 0 || status.Agreement.Voting || len(page.Commands) > 0 {
				w.trouble("%s, after %q, serves %d commands: %+v", core, n.kind, len(page.Commands), status)
			}
			out, err := n.program.run(w.ctx, append([]string{"status", "--check"}, w.reach(outside)...)...)
			if err == nil || !strings.Contains(out, "formatted or restored") {
				return fmt.Errorf("status printed %s", out)
			}
			return nil
		})
	}
	n.refill(cores, owed)
}

// refill empties the folders of cores, as the runbook says.
func (n *nemesis) refill(cores []string, owed uint64) {
	n.stop(syscall.SIGKILL, cores...)
	n.each(cores, func(core string) error { return errors.Join(os.RemoveAll(n.path(core, "old")), n.emptyFolder(core)) })
	n.start(cores...)
	n.watchReturn(cores, owed)
}

func (n *nemesis) formatOne(core string) error {
	err := n.emptyFolder(core)
	n.operate("format", "--data-dir", n.path(core, "data"), "--credentials", n.credentials(core))
	return err
}

// putBack gives a stopped core the copy of its disk, and reboots it. Otherwise it would know
// by its mark that the copy is old, and wait for a restore.
func (n *nemesis) putBack(core string) error {
	return errors.Join(n.swapDisk(core), os.RemoveAll(n.markFile(core)))
}

// copyBackupIntoPlace tries to run a core from a backup's folder.
func (n *nemesis) copyBackupIntoPlace() {
	core := pick(n.random, n.cores)
	owed, ok := n.prepareLoss([]string{core})
	if !ok {
		return
	}
	data := n.path(core, "data")
	n.stop(syscall.SIGKILL, core)
	n.note(errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(n.backupDir())), os.RemoveAll(n.markFile(core))))
	ctx, cancel := context.WithTimeout(n.load.ctx, patience)
	defer cancel()
	out, _ := n.program.run(ctx, "core", "--data-dir", data, "--credentials", n.credentials(core), "--listen", "127.0.0.1:0",
		"--cores", strings.Join(n.load.addresses(embedded, n.cores), ","))
	if !strings.Contains(out, "holds a backup") && n.load.ctx.Err() == nil {
		n.load.trouble("%s was started on a backup's folder, and printed: %s", core, out)
	}
	n.hold(n.away([]string{core}))
	n.refill([]string{core}, owed)
}

// startOver puts copies of a finished workload's disks back, restores its last backup twice,
// and then formats all cores, while the receivers live on. Each time, every node must come to serve the new history, and
// tell a reader who has seen the end of the one before. It returns what went wrong.
func (n *nemesis) startOver(ctx context.Context) ([]string, error) {
	w, err := newWorkload(ctx, n.load.loadFlags, n.load.target)
	if err != nil {
		return nil, err
	}
	defer w.api.client.CloseIdleConnections()
	defer w.cancel()
	n.load = w
	n.stop(syscall.SIGKILL, n.cores...)
	n.each(n.cores, n.copyDisk)
	n.start(n.cores...)
	stored := w.positionAfter(w.submitOne())
	for round, redo := range []func(string) error{n.putBack, n.restoreOne, n.restoreOne, n.formatOne} {
		n.stop(syscall.SIGKILL, n.cores...)
		n.each(n.cores, redo)
		n.rebootSome(n.cores)
		n.start(n.cores...)
		if round > 0 {
			n.found(ctx, n.program)
		}
		next := w.positionAfter(w.submitOne())
		w.submitOne()
		want := w.commands.Load()
		for _, node := range w.nodes() {
			w.eventually("a node's move to the new history", func() error {
				if got, _ := w.readAt(node, next); string(got.Data) != string(command{want, distinctSize}.bytes()) {
					return fmt.Errorf("%s has %q at %+v", node, got.Data, next)
				}
				return nil
			})
			if got, code := w.readAt(node, stored); code != "failed_precondition" {
				w.trouble("%s, in epoch %d, answers a reader at %+v with %q and the code %q", node, next.Epoch, stored, got.Data, code)
			}
		}
		stored = next
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return append(w.record.Troubles, n.troubles...), nil
}

// positionAfter returns what a reader stores who has got an index from the first core.
func (w *workload) positionAfter(index uint64) tidewater.Position {
	var page struct {
		Epoch uint64 `json:",string"`
	}
	w.eventually(fmt.Sprint("a read of index ", index), func() error {
		if code := w.api.call(w.ctx, patience, w.cores[0], "SubscribeService/Read", map[string]uint64{"fromIndex": index, "limit": 1}, &page); page.Epoch == 0 {
			return fmt.Errorf("got no command, and the code %q", code)
		}
		return nil
	})
	return tidewater.Position{Index: index + 1, Epoch: page.Epoch}
}

// readAt returns the command at a position, if a node has it.
func (w *workload) readAt(node string, at tidewater.Position) (c jsonCommand, code string) {
	var page struct{ Commands []jsonCommand }
	code = w.api.call(w.ctx, patience, node, "SubscribeService/Read", map[string]uint64{"fromIndex": at.Index, "epoch": at.Epoch, "limit": 1}, &page)
	if len(page.Commands) > 0 {
		c = page.Commands[0]
	}
	return c, code
}
