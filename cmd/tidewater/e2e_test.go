package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// TestEndToEnd takes 7 cores and 20 receivers, each a process, through every
// kind of crash while clients submit, and then looks for each acknowledged
// command at its index on every receiver.
func TestEndToEnd(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	ctx := testContext(t)
	f := startFleet(ctx, t, 7, 20)
	load := startLoad(ctx, t, f, 4)
	load.progress(ctx, t)

	t.Log("the leader dies")
	leader := f.leader(ctx, t)
	f.kill(leader)
	load.progress(ctx, t)
	f.launch(t, leader)

	t.Log("four cores stop")
	probe := f.dial(ctx, t)
	for i := range 4 {
		f.pause(t, i)
	}
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if index, err := probe.Submit(brief, []byte("minority")); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with three cores, a submit ended with index %d and error %v", index, err)
	}
	for i := range 4 {
		f.Processes[i].Signal(syscall.SIGCONT)
	}
	load.progress(ctx, t)

	t.Log("each node dies and returns in turn")
	for i, n := range f.Nodes {
		f.kill(i)
		f.launch(t, i)
		if n.Role == identity.Core {
			load.progress(ctx, t)
		}
	}

	t.Log("all die at once, and return")
	for _, p := range f.Processes {
		p.Signal(syscall.SIGKILL)
	}
	for i := range f.Nodes {
		f.kill(i)
		f.launch(t, i)
	}
	load.progress(ctx, t)

	acked := load.stop(ctx, t)
	last := must(probe.Submit(ctx, []byte("last")))(t)
	var first []tidewater.Command
	for _, n := range f.Nodes[7:] {
		delivered := f.read(ctx, t, n, last)
		if first == nil {
			first = delivered
			checkStream(t, delivered, acked, probe.ID())
		} else if !slices.EqualFunc(delivered, first, sameCommand) {
			t.Errorf("%s delivered another stream than %s", n.Name, f.Nodes[7].Name)
		}
	}
}

func sameCommand(a, b tidewater.Command) bool {
	return a.Index == b.Index && a.Client == b.Client && a.Seq == b.Seq && string(a.Data) == string(b.Data)
}

// checkStream checks that, but for the probe's commands, exactly what was
// acknowledged was delivered.
func checkStream(t *testing.T, delivered, acked []tidewater.Command, probe uint64) {
	t.Helper()
	lastSeq := map[uint64]uint64{}
	for i, c := range delivered {
		if lastSeq[c.Client]++; c.Index != uint64(i+1) || c.Seq != lastSeq[c.Client] {
			t.Fatalf("place %d holds index %d: command %d of client %d, where %d was due", i+1, c.Index, c.Seq, c.Client, lastSeq[c.Client])
		}
	}
	for _, c := range acked {
		if c.Index > uint64(len(delivered)) || !sameCommand(delivered[c.Index-1], c) {
			t.Fatalf("command %d of client %d is not at its index %d", c.Seq, c.Client, c.Index)
		}
	}
	if want := len(acked) + int(lastSeq[probe]); len(delivered) != want || lastSeq[probe] > 2 {
		t.Errorf("%d commands were delivered, %d of them the probe's; %d were submitted", len(delivered), lastSeq[probe], want)
	}
}

// fleet is a local cluster whose processes the test controls.
type fleet struct{ *devcluster.Cluster }

// startFleet gives its nodes the program as users build it: under the race detector, 27 of
// them would take more than two processors just to stay in touch.
func startFleet(ctx context.Context, t *testing.T, cores, receivers int) fleet {
	return startFleetOf(ctx, t, devcluster.Config{Cores: cores, Receivers: &receivers})
}

func startFleetOf(ctx context.Context, t *testing.T, config devcluster.Config) fleet {
	config.Dir, config.Program = t.TempDir(), processtest.Program(t)
	f := fleet{must(devcluster.Start(config))(t)}
	t.Cleanup(func() {
		f.Stop()
		checkLogs(t, f.Dir)
		removeMarks(t, f.Dir)
	})
	if err := f.Ready(ctx); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f fleet) kill(i int) {
	f.Processes[i].Signal(syscall.SIGKILL)
	<-f.Processes[i].Done()
}

// pause returns once the process has stopped.
func (f fleet) pause(t *testing.T, i int) {
	f.Processes[i].Signal(syscall.SIGSTOP)
	must(syscall.Wait4(f.Processes[i].PID(), nil, syscall.WUNTRACED, nil))(t)
}

func (f fleet) launch(t *testing.T, i int) {
	f.Processes[i] = must(devcluster.Launch(f.Dir, f.Nodes[i]))(t)
}

func (f fleet) leader(ctx context.Context, t *testing.T) int {
	for ctx.Err() == nil {
		var status struct{ Leader string }
		if err := json.Unmarshal([]byte(finish(t, program(t, "status", "--dir", f.Dir, "--json"), "").stdout), &status); err != nil {
			t.Fatal(err)
		}
		if i := slices.IndexFunc(f.Nodes, func(n devcluster.Node) bool { return n.Name == status.Leader }); i >= 0 {
			return i
		}
	}
	t.Fatal("status never named a leader")
	return 0
}

func (f fleet) credentials() string { return devcluster.CredentialsFile(f.Dir, devcluster.Client) }

func (f fleet) dial(ctx context.Context, t *testing.T) *tidewater.Client {
	client := must(tidewater.Dial(ctx, f.credentials(), f.Nodes.Addresses(identity.Core)))(t)
	t.Cleanup(client.Close)
	return client
}

// read returns what a receiver delivers, up to an index.
func (f fleet) read(ctx context.Context, t *testing.T, n devcluster.Node, last uint64) (commands []tidewater.Command) {
	subscriber := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: f.credentials(), Addresses: []string{n.Address()}}))(t)
	defer func() { _ = subscriber.Close() }()
	for command, err := range subscriber.Subscribe(ctx, tidewater.From(1)) {
		if err != nil {
			t.Fatalf("%s, after %d of %d commands: %v", n.Name, len(commands), last, err)
		}
		if commands = append(commands, command); command.Index >= last {
			break
		}
	}
	return commands
}

// steadyLoad is clients that each keep sending, pipelined, about 100 commands a second.
type steadyLoad struct {
	clients []*tidewater.Client
	end     context.CancelFunc
	senders sync.WaitGroup

	mu    sync.Mutex // guards the fields below
	sent  map[uint64]uint64
	done  map[uint64]uint64
	acked []tidewater.Command
}

func startLoad(ctx context.Context, t *testing.T, f fleet, clients int) *steadyLoad {
	l := &steadyLoad{sent: map[uint64]uint64{}, done: map[uint64]uint64{}}
	ctx, l.end = context.WithCancel(ctx)
	for range clients {
		client := f.dial(ctx, t)
		l.clients = append(l.clients, client)
		l.senders.Go(func() {
			for seq := uint64(1); l.send(ctx, t, client, seq); seq++ {
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	t.Cleanup(l.senders.Wait)
	return l
}

func (l *steadyLoad) send(ctx context.Context, t *testing.T, client *tidewater.Client, seq uint64) bool {
	id := client.ID()
	data := fmt.Appendf(nil, "%d/%d/%s", id, seq, strings.Repeat("x", int(seq%300)))
	l.mu.Lock()
	l.sent[id] = seq
	l.mu.Unlock()
	return nil == client.Send(ctx, data, func(r tidewater.Result) {
		if (r.Err != nil || r.Seq != seq) && !t.Failed() {
			t.Errorf("command %d of client %d ended with %+v", seq, id, r)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.done[id], l.acked = seq, append(l.acked, tidewater.Command{Index: r.Index, Client: id, Seq: seq, Data: data})
	})
}

// progress waits until each client has commands acknowledged that it has not yet sent.
func (l *steadyLoad) progress(ctx context.Context, t *testing.T) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	goals := map[uint64]uint64{}
	for _, client := range l.clients {
		goals[client.ID()] = l.sent[client.ID()] + 10
	}
	for id, goal := range goals {
		for l.done[id] < goal {
			if ctx.Err() != nil {
				t.Fatalf("client %d is stuck after its command %d", id, l.done[id])
			}
			l.mu.Unlock()
			time.Sleep(10 * time.Millisecond)
			l.mu.Lock()
		}
	}
}

// stop returns every command sent, once all are acknowledged.
func (l *steadyLoad) stop(ctx context.Context, t *testing.T) []tidewater.Command {
	l.end()
	l.senders.Wait()
	for _, client := range l.clients {
		if err := client.Flush(ctx); err != nil {
			t.Fatal(err)
		}
	}
	return l.acked
}
