package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// resumeForgottenClients has applications commit some commands and lose the results. A crowd then pushes their ids out of
// the cores' memory, and they resume as the manual says. No command may be called refused, or be delivered again.
func (n *nemesis) resumeForgottenClients(rounds int) {
	w := n.load
	between := []func(){
		func() { n.powerCut(n.cores) },
		func() { n.loseDisks(n.some(n.cores, n.few()), false, n.swapDisks) },
		func() { n.restart(syscall.SIGKILL, n.leaderFirst()[:1]) },
	}
	var want [][]byte
	for round := 0; round < rounds && w.ctx.Err() == nil; round++ {
		sent := map[uint64][][]byte{}
		for range 4 {
			id, commands := w.commitSome(1 + n.random.IntN(20))
			sent[id], want = commands, append(want, commands...)
		}
		w.registerMany(history.RememberedClients)
		between[round%len(between)]()
		for id, commands := range sent {
			w.resumeForgotten(id, commands, n.random.IntN(len(commands)))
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

// commitSome commits commands under a new id.
func (w *workload) commitSome(count int) (id uint64, commands [][]byte) {
	client := w.dial(outside)
	if client == nil {
		return 0, make([][]byte, count)
	}
	defer client.Close()
	for range count {
		data := command{w.commands.Add(1), distinctSize}.bytes()
		if _, err := client.Submit(w.ctx, data); err != nil {
			w.trouble("client %d: %v", client.ID(), err)
		}
		commands = append(commands, data)
	}
	return client.ID(), commands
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

// resumeForgotten sends again all commands but the first few, whose commits the application had stored.
func (w *workload) resumeForgotten(id uint64, commands [][]byte, stored int) {
	client := w.dial(outside, tidewater.Resume(id, uint64(stored+1)))
	if client == nil {
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	for i, data := range commands[stored:] {
		index, err := client.Submit(ctx, data)
		if !errors.Is(err, tidewater.ErrUnknown) || !errors.Is(err, tidewater.ErrForgotten) || errors.Is(err, tidewater.ErrRefused) {
			w.trouble("the forgotten client %d got index %d and the error %v for its committed command %d", id, index, err, stored+1+i)
		}
	}
}
