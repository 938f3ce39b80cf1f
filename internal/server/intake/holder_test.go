package intake_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/server/intake"
)

// register hands out ids without any call.
func (c *cluster) register(count int) {
	for range count {
		c.order(sequencer.EncodeBatch([]sequencer.Submitted{{Opening: &sequencer.Opening{}}}, 0))
	}
}

// call opens a call to the first core, as the holder of a name.
func (c *cluster) call(name string) submit.Stream {
	call, _ := c.cores[0].Opener(name)(c.t.Context(), "")
	return call
}

func (c *cluster) awaitClaims(what string, holds func(bytes, waiting int) bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(c.cores[0].Claims()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("never saw that %s", what)
		}
	}
}

// way submits a client's first command on a connection of its own, and waits for the commit.
type way func(ctx context.Context, d door, name string, client uint64, data []byte) error

func overFrames(ctx context.Context, d door, name string, id uint64, data []byte) error {
	conn, err := node.Dial(ctx, d.Credentials(identity.Client, name), nil, d.address, node.Submit)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	return commitFirst(&submit.Framed[*v1.PipelineRequest, v1.PipelineResponse, *v1.PipelineResponse]{Conn: conn}, id, data)
}

func overPipeline(ctx context.Context, d door, name string, id uint64, data []byte) error {
	call := d.service(identity.Client, name, connect.WithGRPC()).Pipeline(ctx)
	defer func() { _, _ = call.CloseRequest(), call.CloseResponse() }()
	return commitFirst(call, id, data)
}

func commitFirst(call submit.Stream, id uint64, data []byte) error {
	err := call.Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Commands: [][]byte{data}})
	for response := new(v1.PipelineResponse); err == nil && len(response.GetAnswers()) == 0; {
		response, err = call.Receive()
	}
	return err
}

func overSubmit(named bool, options ...connect.ClientOption) way {
	return func(ctx context.Context, d door, name string, id uint64, data []byte) error {
		request := &v1.SubmitRequest{Data: data}
		if named {
			request.Client, request.Seq = id, 1
		}
		_, err := d.service(identity.Client, name, options...).Submit(ctx, connect.NewRequest(request))
		return err
	}
}

// While a core takes nothing, a holder with many connections gets only its part
// of the memory read. Another holder gets in, and in the end all are served.
func TestAHoldersMemoryIsBounded(t *testing.T) {
	for name, send := range map[string]way{
		"frames": overFrames, "pipeline": overPipeline,
		"gRPC": overSubmit(true, connect.WithGRPC()), "Connect": overSubmit(true), "anonymous": overSubmit(false),
	} {
		t.Run(name, func(t *testing.T) {
			const connections, size, fit, part = 12, 64 << 10, 3, 200 << 10
			c := newCluster(t, 1, sequencer.DefaultLimits)
			c.cores[0].SetClaimBytes(4 * part)
			c.register(connections + 2)
			d := c.door()
			var senders sync.WaitGroup
			start := func(ctx context.Context, name string, id uint64) {
				senders.Go(func() {
					if err := send(ctx, d, name, id, make([]byte, size)); err != nil && ctx.Err() == nil {
						t.Error(err)
					}
				})
			}
			for id := range uint64(connections) {
				start(t.Context(), "greedy", id+1)
			}
			c.awaitClaims("the rest waits", func(bytes, waiting int) bool { return waiting == connections-fit && bytes <= part })

			impatient, giveUp := context.WithCancel(t.Context())
			start(impatient, "greedy", connections+1)
			c.awaitClaims("one more waits", func(_, waiting int) bool { return waiting == connections-fit+1 })
			giveUp()
			c.awaitClaims("it has left", func(_, waiting int) bool { return waiting == connections-fit })

			start(t.Context(), "modest", connections+2)
			c.awaitClaims("another holder is read", func(bytes, _ int) bool { return bytes >= (fit+1)*size })
			if waiting := c.cores[0].Waiting(); waiting > part+size {
				t.Errorf("%d bytes are queued", waiting)
			}
			c.serve()
			senders.Wait()
			if got := len(c.delivered()); got != connections+1 {
				t.Errorf("%d commands were delivered", got)
			}
			c.awaitClaims("all is given back", func(bytes, waiting int) bool { return bytes == 0 && waiting == 0 })
		})
	}
}

// post sends a body without saying its length, and returns the answer's body.
func (d door) post(procedure, contentType, body string) string {
	client := transport.HTTPClient(d.Credentials(identity.Client, "app"), nil, identity.Core)
	defer client.CloseIdleConnections()
	response, err := client.Post("https://"+d.address+procedure, contentType, io.MultiReader(strings.NewReader(body)))
	if err != nil {
		return err.Error()
	}
	answer, err := io.ReadAll(response.Body)
	return fmt.Sprint(string(answer), errors.Join(err, response.Body.Close()))
}

func TestACallOfUnknownLengthKeepsOnlyWhatItNeeds(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.register(1)
	d, answer := c.door(), make(chan string)
	go func() {
		answer <- d.post(tidewaterv1connect.SubmitServiceSubmitProcedure, "application/json", `{"client": 1, "seq": 1, "data": "b25jZQ=="}`)
	}()
	batch := c.taken()
	if bytes, _ := c.cores[0].Claims(); bytes != len("once") {
		t.Errorf("%d bytes are claimed until the commit", bytes)
	}
	if c.order(batch); !strings.Contains(<-answer, "index") {
		t.Error("no index came back")
	}
}

func TestPipelineTakesAnySpellingOfItsContentType(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	d := c.door()
	for _, contentType := range []string{"application/connect+json", "Application/Connect+JSON", "APPLICATION/GRPC+json"} {
		if got := d.post(tidewaterv1connect.SubmitServicePipelineProcedure, contentType, "\x00\x00\x00\x00\x0d"+`{"ping":true}`); !strings.Contains(got, "pong") {
			t.Errorf("%s: got %q", contentType, got)
		}
	}
}

func TestASmallMessageOvertakesItsHoldersLargeOnes(t *testing.T) {
	const large, size = 8, 256 << 10
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.cores[0].SetClaimBytes(size) // one message at a time
	c.register(large + 1)
	d := c.door()
	var senders sync.WaitGroup
	for i := range large + 1 {
		data := make([]byte, size)
		if i == large {
			data = data[:8<<10]
		}
		senders.Go(func() {
			if err := overPipeline(t.Context(), d, "app", uint64(i+1), data); err != nil {
				t.Error(err)
			}
		})
		c.awaitClaims("it has come", func(bytes, waiting int) bool { return bytes > 0 && waiting == i })
	}
	c.serve()
	senders.Wait()
	for i, data := range c.delivered() {
		if (len(data) < size) != (i == 1) {
			t.Errorf("index %d has %d bytes", i+1, len(data))
		}
	}
}

func TestManyIDsWinAHolderNoLargerShare(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	const ids = 200
	send := func(name string, id uint64, count int) {
		commands := make([][]byte, count)
		for i := range commands {
			commands[i] = make([]byte, 1<<10)
		}
		if err := c.call(name).Send(&v1.PipelineRequest{Client: id, FirstSeq: 1, Commands: commands}); err != nil {
			t.Fatal(err)
		}
	}
	for id := range uint64(ids) {
		send("greedy", id+2, 32)
	}
	send("modest", 1, 1000)
	taken := map[bool]int{}
	for _, e := range entries(c.cores[0].Take(1 << 20)) {
		taken[e.Client == 1]++
	}
	if modest, greedy := taken[true], taken[false]; modest < greedy*9/10 || greedy < modest*9/10 {
		t.Errorf("the holder of one id got %d commands in, and the holder of %d got %d", modest, ids, greedy)
	}
}

func TestCallsThatDoNotReadAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		request := &v1.PipelineRequest{Client: 1, FirstSeq: 1, Commands: [][]byte{nil}}
		var calls []submit.Stream
		for i := range intake.MaxListeners + 1 {
			call := c.call("greedy")
			if err := call.Send(request); i < intake.MaxListeners && err == nil {
				calls = append(calls, call)
			} else if i < intake.MaxListeners || connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Fatalf("call %d: %v", i, err)
			}
		}
		modest := c.call("modest")
		if err := modest.Send(request); err != nil {
			t.Fatal(err)
		}
		const outcomes = 2 * intake.HolderAnswers / intake.MaxListeners
		for i := range uint64(outcomes - 1) {
			request.FirstSeq = 3 + 2*i
			for _, call := range append(calls, modest) {
				if err := call.Send(request); err != nil {
					t.Fatal(err)
				}
			}
			c.order(c.taken())
		}
		gathered := 0
		for _, call := range calls {
			response, err := call.Receive()
			if gathered += len(response.GetAnswers()); err != nil || !response.GetResend() {
				t.Fatalf("answers were dropped without a word: %v", err)
			}
		}
		if response, _ := modest.Receive(); gathered > intake.HolderAnswers || len(response.GetAnswers()) != outcomes {
			t.Errorf("%d answers were kept for one holder, and %d for another", gathered, len(response.GetAnswers()))
		}
	})
}

// While a core takes nothing, a crowd of names gets the limit and one reserve read. A small message passes them, and in the end all are served.
func TestACrowdOfNamesStaysWithinTheMemory(t *testing.T) {
	const names, size, limit, fit = 20, 300 << 10, 8 * (301 << 10), 9
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.cores[0].SetClaimBytes(limit)
	c.register(names + 1)
	d := c.door()
	var senders sync.WaitGroup
	start := func(id uint64, bytes int) {
		senders.Go(func() {
			if err := overFrames(t.Context(), d, fmt.Sprint("depot-", id), id, make([]byte, bytes)); err != nil {
				t.Error(err)
			}
		})
	}
	for id := range uint64(names) {
		start(id+1, size)
	}
	c.awaitClaims("all have come", func(bytes, waiting int) bool { return bytes/size+waiting == names })
	if bytes, _ := c.cores[0].Claims(); bytes/size != fit {
		t.Errorf("%d messages are read, want %d", bytes/size, fit)
	}
	start(names+1, size/2)
	c.awaitClaims("a small message is read", func(bytes, _ int) bool { return bytes >= fit*size+size/2 })
	c.serve()
	senders.Wait()
	if got := len(c.delivered()); got != names+1 {
		t.Errorf("%d commands were delivered", got)
	}
	c.awaitClaims("all is given back", func(bytes, waiting int) bool { return bytes == 0 && waiting == 0 && c.cores[0].Lent() == 0 })
}
