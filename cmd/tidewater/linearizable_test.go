package main

import (
	"context"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

const lockCount = 2

// lockRequest takes a lock if it is free, or gives it up if the asker has it.
type lockRequest struct {
	lock, asker byte
	release     bool
}

// lockState is a lock after a request, and the answer to that request.
type lockState struct {
	holder byte // 0 is nobody
	token  uint64
}

func (r lockRequest) encode() []byte {
	if r.release {
		return []byte{r.lock, r.asker, 1}
	}
	return []byte{r.lock, r.asker, 0}
}

func (r lockRequest) apply(holder byte) byte {
	switch {
	case r.release && holder == r.asker:
		return 0
	case !r.release && holder == 0:
		return r.asker
	}
	return holder
}

// lockModel is locks whose fencing tokens only rise.
var lockModel = porcupine.Model{
	Init: func() any { return [lockCount]lockState{} },
	Step: func(state, input, output any) (bool, any) {
		locks, request, answer := state.([lockCount]lockState), input.(lockRequest), output.(lockState)
		before := locks[request.lock]
		locks[request.lock] = answer
		return answer.holder == request.apply(before.holder) && answer.token > before.token, locks
	},
}

// lockUser submits requests, and learns each answer by applying the stream from
// a receiver of its own, up to the index that it was told.
type lockUser struct {
	name    byte
	client  *tidewater.Client
	holders [lockCount]byte
	history []porcupine.Operation
	done    atomic.Int64
}

func (u *lockUser) run(ctx context.Context, stream iter.Seq2[tidewater.Command, error], start time.Time, stop *atomic.Bool) error {
	next, end := iter.Pull2(stream)
	defer end()
	for !stop.Load() {
		request := lockRequest{lock: byte(rand.IntN(lockCount)), asker: u.name, release: rand.IntN(2) == 0}
		called := time.Since(start)
		index, err := u.client.Submit(ctx, request.encode())
		returned := time.Since(start)
		for applied := uint64(0); err == nil && applied < index; {
			var c tidewater.Command
			if c, err, _ = next(); err == nil {
				r := lockRequest{lock: c.Data[0], asker: c.Data[1], release: c.Data[2] == 1}
				u.holders[r.lock], applied = r.apply(u.holders[r.lock]), c.Index
			}
		}
		if err != nil {
			return err
		}
		u.history = append(u.history, porcupine.Operation{
			ClientId: int(u.name) - 1, Input: request, Output: lockState{holder: u.holders[request.lock], token: index},
			Call: int64(called), Return: int64(returned),
		})
		u.done.Add(1)
	}
	return nil
}

// TestLocksAreLinearizable checks a history of lock requests against seven core
// processes, while leaders die or pause and three disks are lost at once.
func TestLocksAreLinearizable(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	const cores, receivers = 7, 3
	ctx := testContext(t)
	f := startFleet(ctx, t, cores, receivers)
	var (
		users   []*lockUser
		running sync.WaitGroup
		stop    atomic.Bool
	)
	t.Cleanup(running.Wait)
	start, addresses := time.Now(), f.Nodes.Addresses(identity.Receiver)
	for i := range 2 * receivers {
		u := &lockUser{name: byte(i + 1), client: f.dial(ctx, t)}
		users = append(users, u)
		subscriber := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: f.credentials(), Addresses: addresses[i%receivers:][:1]}))(t)
		running.Go(func() {
			defer func() { _ = subscriber.Close() }()
			if err := u.run(ctx, subscriber.Subscribe(ctx, tidewater.From(1)), start, &stop); err != nil {
				t.Errorf("user %d: %v", u.name, err)
			}
		})
	}
	progress := func() {
		for _, u := range users {
			for goal := u.done.Load() + 3; u.done.Load() < goal && !t.Failed(); {
				time.Sleep(5 * time.Millisecond)
			}
		}
	}

	for round := range 2 {
		leader := f.leader(ctx, t)
		f.pause(t, leader)
		progress()
		f.Processes[leader].Signal(syscall.SIGCONT)
		progress()

		leader = f.leader(ctx, t)
		victims := []int{leader, (leader + 1) % cores, (leader + 2) % cores}
		for _, i := range victims {
			f.kill(i)
			if round == 1 {
				if err := os.RemoveAll(f.Nodes[i].DataDir); err != nil {
					t.Fatal(err)
				}
			}
		}
		progress()
		for _, i := range victims {
			f.launch(t, i)
		}
		progress()
	}
	stop.Store(true)
	running.Wait()

	var history []porcupine.Operation
	for _, u := range users {
		history = append(history, u.history...)
	}
	if !porcupine.CheckOperations(lockModel, history) {
		t.Fatalf("%d operations are not linearizable", len(history))
	}
	t.Logf("%d operations are linearizable", len(history))

	// The check can fail: the same history, with the last request made first.
	late := slices.Clone(history)
	late[len(late)-1].Call, late[len(late)-1].Return = -2, -1
	if porcupine.CheckOperations(lockModel, late) {
		t.Fatal("a request that was answered from the future passed")
	}
}
