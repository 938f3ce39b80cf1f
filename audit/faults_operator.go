package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// userFaults are what operators and users do, while other faults go on.
var userFaults = []fault{
	{"revoke", (*nemesis).revoke},
	{"lull", (*nemesis).lull},
	{"renew", (*nemesis).renew},
	{"overstep", (*nemesis).overstep},
}

// operate runs the program, and notes a failure.
func (n *nemesis) operate(args ...string) {
	if _, err := n.program.run(n.load.ctx, args...); n.load.ctx.Err() == nil {
		n.note(err)
	}
}

// issue makes or renews credentials, and returns their file.
func (n *nemesis) issue(role, name string) string {
	n.operate("issue", "--authority", n.dir, "--renew", role, name)
	return n.credentials(name)
}

// announce revokes credentials, and tells the cores again until the program is content.
func (n *nemesis) announce(args ...string) {
	n.load.eventually("a revocation", func() (err error) {
		_, err = n.program.run(n.load.ctx, slices.Concat([]string{"revoke", "--authority", n.dir}, n.load.reach(outside), args)...)
		args = nil
		return err
	})
}

// revoke voids the credentials of a reader, whose subscription must end.
func (n *nemesis) revoke() {
	name := fmt.Sprint("guest-", n.load.commands.Add(1))
	file := n.issue("client", name)
	guest, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: file, Addresses: n.load.addresses(outside, []string{pick(n.random, n.receivers)})})
	if err != nil {
		n.note(err)
		return
	}
	ended, end := context.WithCancel(n.load.ctx)
	go func() {
		defer end()
		for _, err := range guest.Subscribe(ended, tidewater.From(1<<62)) { // it yields only its error
			log.Printf("%s: %v", name, err)
		}
	}()
	n.hold(history.Fault{})
	n.announce(name)
	n.load.eventually("the end of a revoked subscription", func() error {
		if ended.Err() == nil {
			return fmt.Errorf("%s still has it", name)
		}
		return nil
	})
	n.note(guest.Close())
	n.load.revoked = append(n.load.revoked, file)
}

// renew replaces a running node's credentials, and revokes those that it had.
func (n *nemesis) renew() {
	role, node := "core", pick(n.random, n.nodes())
	if slices.Contains(n.receivers, node) {
		role = "receiver"
	}
	n.issue(role, node)
	n.announce("--keep-latest", node)
	n.hold(history.Fault{Excused: []string{node}})
}

// overstep makes calls that a role may not make.
func (n *nemesis) overstep() {
	c := command{n.load.commands.Add(1), distinctSize}
	a := begin(outside, c.number, c.bytes())
	for _, call := range []struct {
		role, method string
		request      any
	}{
		{"receiver", "SubmitService/Submit", jsonCommand{Data: c.bytes()}},
		{"monitor", "SubmitService/Submit", jsonCommand{Data: c.bytes()}},
		{"monitor", "SubscribeService/Read", struct{}{}},
		{"client", "AdminService/Trim", map[string]uint64{"beforeIndex": n.load.highest.Load()}},
	} {
		n.load.mustRefuse(n.issue(call.role, "some-"+call.role), pick(n.random, n.cores), call.method, call.request)
	}
	a.Outcome = history.Refused
	n.load.end(a)
	n.hold(history.Fault{})
}

// lull stops the writers. The last commands must arrive with none behind to push them.
func (n *nemesis) lull() {
	n.load.quiet.Store(true)
	defer n.load.quiet.Store(false)
	n.hold(history.Fault{})
	if time.Now().After(n.randomUntil) {
		n.load.awaitFollowers(n.load.epoch.Load(), n.load.highest.Load())
	}
}

// backUp copies the log of a running core. It tries the next if one has damage to repair.
func (n *nemesis) backUp() {
	cores := shuffled(n.random, n.cores)
	if !n.allVote() {
		return
	}
	n.load.eventually("a backup", func() error {
		cores = append(cores[1:], cores[0])
		status := n.load.api.status(n.load.ctx, cores[0])
		b := history.Backup{Core: cores[0], Owed: status.LastIndex, Snapshot: status.newestSnapshot(""), From: now()}
		n.note(os.RemoveAll(n.backupDir()))
		out, err := n.program.run(n.load.ctx, "backup", "--data-dir", n.path(b.Core, "data"), "--to", n.backupDir())
		if err != nil {
			n.load.write(func(h *history.History) { h.FailedBackups = append(h.FailedBackups, err.Error()) })
			return err
		}
		b.Last, b.To = numberAfter(`commands +\d+ to `, out), now()
		if next := numberAfter(`commands +none; the next is `, out); next > 0 { // a trim may have overtaken it
			b.Last, b.Empty = next-1, true
		}
		n.load.write(func(h *history.History) { h.Backups = append(h.Backups, b) })
		return nil
	})
}
