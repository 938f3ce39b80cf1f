package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// reopenAfterCrowds has applications commit some commands and lose the results. A crowd then pushes every idle id out of
// the cores' memory. A session must still tell its last number, and an id without one must fail to open.
func (n *nemesis) reopenAfterCrowds(rounds int) {
	w := n.load
	between := []func(){
		func() { n.powerCut(n.cores) },
		func() { n.loseDisks(n.some(n.cores, n.few()), false, n.swapDisks) },
		func() { n.restart(syscall.SIGKILL, n.leaderFirst()[:1]) },
	}
	var want [][]byte
	for round := 0; round < rounds && w.ctx.Err() == nil; round++ {
		var applications []application
		for i := range 8 {
			a := w.commitSome(fmt.Sprint("round-", round, "-", i), i%2 == 0, 1+n.random.IntN(20))
			applications, want = append(applications, a), append(want, a.commands...)
		}
		w.registerMany(history.RememberedClients)
		between[round%len(between)]()
		for _, a := range applications {
			w.reopen(a)
		}
	}
	delivered := map[string]int{}
	for _, c := range w.commandsUpTo(w.submitOne()) {
		delivered[string(c.Data)]++
	}
	for _, data := range want {
		if times := delivered[string(data)]; times != 1 {
			w.trouble("the command %x was committed, and is delivered %d times", data, times)
		}
	}
}

// application has committed some commands, in a session if it is named.
type application struct {
	name     string
	named    bool
	id       uint64
	commands [][]byte
}

func (w *workload) commitSome(name string, named bool, count int) application {
	var options []tidewater.ClientOption
	if named {
		options = append(options, tidewater.Session(name, 0))
	}
	a, client := application{name: name, named: named}, w.dial(outside, options...)
	if client == nil {
		return a
	}
	defer client.Close()
	a.id = client.ID()
	for range count {
		data := command{w.commands.Add(1), distinctSize}.bytes()
		if _, err := client.Submit(w.ctx, data); err != nil {
			w.trouble("client %d: %v", a.id, err)
		}
		a.commands = append(a.commands, data)
	}
	return a
}

func (w *workload) registerMany(count int) {
	const workers = 128
	var all sync.WaitGroup
	for range workers {
		w.spawn(&all, func(random *rand.Rand) {
			for range count/workers + 1 {
				w.register(random)
			}
		})
	}
	all.Wait()
}

func (w *workload) reopen(a application) {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	client, err := tidewater.Dial(ctx, w.operator, w.addresses(outside, w.cores), tidewater.Session(a.name, a.id))
	if err != nil {
		if a.named || !errors.Is(err, tidewater.ErrForgotten) {
			w.trouble("opening client %d as %s: %v", a.id, a.name, err)
		}
		return
	}
	defer client.Close()
	if !a.named || client.LastSeq() != uint64(len(a.commands)) {
		w.trouble("client %d committed %d commands, and is told %d; named: %v", a.id, len(a.commands), client.LastSeq(), a.named)
	}
}
