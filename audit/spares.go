package main

// Spares for cores that do not return from a blackout, and the former machines, which return after all.

import (
	"errors"
	"os"
	"syscall"
)

// blackoutWithSpares follows the recipe for a blackout from which some cores do not return.
func (n *nemesis) blackoutWithSpares() {
	if !n.allVote() {
		return
	}
	cores := shuffled(n.random, n.cores)
	missing := cores[:1+n.random.IntN(n.few())]
	marks := map[string][]byte{}
	for _, core := range missing {
		marks[core], _ = os.ReadFile(n.markFile(core)) // Without one it returns as after a reboot.
	}
	n.cutPowerAndDisks()
	n.start(without(cores, missing)...)
	n.hold(n.away(cores))
	if core := cores[n.few()]; n.load.api.status(n.load.ctx, core).WaitingFor == "" {
		n.load.trouble("%s did not say what it waited for after a blackout", core)
	}
	n.issueSpares(missing)
	n.start(missing...)
	if !n.allVote() {
		return
	}
	n.runFormer(missing, marks, func() { n.hold(n.away(missing)) })
}

// issueSpares gives stopped cores empty folders and spares' credentials, and keeps what they had.
func (n *nemesis) issueSpares(cores []string) {
	for _, core := range cores {
		credentials, err := os.ReadFile(n.credentials(core))
		n.note(errors.Join(err, os.WriteFile(n.path(core, "former.pem"), credentials, 0o600)))
		n.note(errors.Join(os.RemoveAll(n.path(core, "former")), os.Rename(n.path(core, "data"), n.path(core, "former"))))
		n.note(os.RemoveAll(n.markFile(core)))
		n.operate("cores", "replace", "--authority", n.dir, core, n.advertised(core))
	}
}

// runFormer runs the former machines in place of their spares for a while. They must not serve.
func (n *nemesis) runFormer(cores []string, marks map[string][]byte, meanwhile func()) {
	n.stop(syscall.SIGTERM, cores...)
	for _, core := range cores {
		n.note(os.WriteFile(n.markFile(core), marks[core], 0o600))
		n.members[core].former = true
		n.load.removed.Store(core, true)
	}
	defer n.load.removed.Clear()
	n.start(cores...)
	meanwhile()
	for _, core := range cores {
		if status := n.load.api.status(n.load.ctx, core); status.WaitingFor == "" {
			n.load.trouble("%s was replaced, and serves from its former machine: %+v", core, status)
		}
		n.members[core].former = false
	}
	n.stop(syscall.SIGKILL, cores...)
	n.each(cores, func(core string) error { return os.RemoveAll(n.markFile(core)) })
	n.start(cores...)
}
