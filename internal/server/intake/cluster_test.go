package intake_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// epoch is that of every cluster.
var epoch = stream.Epoch{Number: 1 << 40}

// cluster is real intakes and a real sequencer, with the test in place of agreement.
type cluster struct {
	t     testing.TB
	cores []*intake.Intake

	mu        sync.Mutex // guards the fields below
	sequencer *sequencer.Sequencer
	limits    sequencer.Limits
	blocks    []stream.Block
	// trimmed counts the blocks that cannot be read.
	trimmed uint64
	// repairedAt is until when all others are damaged.
	repairedAt time.Time
	log        []stream.Command // the command of index i is at i-1
	// unheard counts the cores, from the first on, that are told of no new block. reads counts the read indexes.
	unheard, reads int
}

func newCluster(t testing.TB, cores int, limits sequencer.Limits) *cluster {
	s, err := sequencer.Replay(limits, record.State{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{t: t, sequencer: s, limits: limits}
	for range cores {
		in := intake.New(c.core())
		in.SetState(intake.Serving)
		c.cores = append(c.cores, in)
		t.Cleanup(in.Close)
	}
	return c
}

func (c *cluster) core() intake.Core {
	return intake.Core{
		Recall: func(from sequencer.Origin, first uint64, count int) []sequencer.Outcome {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.sequencer.Recall(from, first, count)
		},
		Sessions: func(owner sequencer.Holder) []sequencer.Session {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.sequencer.Sessions(owner)
		},
		ReadIndex: func(context.Context) (current.Index, error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.reads++
			return current.IndexAt(c.sequencer.LastIndex(), epoch, c.sequencer.Last(), c.sequencer.LastProof()), nil
		},
		ReadBlock: func(number uint64) (stream.Block, error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if number <= c.trimmed {
				return stream.Block{}, store.ErrTrimmed
			}
			if time.Now().Before(c.repairedAt) {
				return stream.Block{}, store.ErrDamaged
			}
			return c.blocks[number-1], nil
		},
	}
}

// checkpoint returns what the sequencer would start from now.
func (c *cluster) checkpoint() record.State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return record.State{Checkpoint: c.sequencer.Last(), Last: c.sequencer.Last(), Table: c.sequencer.Table()}
}

// startFrom empties the cache, and undoes what came after the checkpoint.
func (c *cluster) startFrom(state record.State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	if c.sequencer, err = sequencer.Replay(c.limits, state, nil); err != nil {
		c.t.Fatal(err)
	}
	c.blocks, c.log = c.blocks[:state.Last.Number], c.log[:state.Last.NextIndex()-1]
}

// order commits batches, in one block.
func (c *cluster) order(batches ...[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var outcomes []sequencer.Outcome
	for _, batch := range batches {
		outcomes = c.sequencer.Apply(record.Batch{Entries: batch}, outcomes)
	}
	cut, _ := c.sequencer.Seal(uint64(len(c.blocks) + 1))
	c.blocks = append(c.blocks, cut.Block())
	for _, command := range cut.Block().Commands {
		c.log = append(c.log, command)
	}
	for i, in := range c.cores {
		if i >= c.unheard {
			in.SetLast(epoch, c.sequencer.Last())
		}
		in.Resolve(outcomes, false)
	}
}

// attempt returns a batch with a command of some other call.
func attempt(client, seq uint64, data string) []byte {
	origin := &sequencer.Origin{Client: stream.ClientID(client)}
	return sequencer.EncodeBatch([]sequencer.Submitted{{Origin: origin, Seq: seq, Data: []byte(data)}}, 0)
}

// replayEarly has the first core apply an attempt from before the client's first commit.
func (c *cluster) replayEarly(client, seq uint64) {
	c.cores[0].Resolve([]sequencer.Outcome{{Verdict: sequencer.Early, Client: stream.ClientID(client), Seq: seq, Count: 1, Index: 1}}, false)
}

// taken waits for the first core's next batch.
func (c *cluster) taken() []byte {
	for {
		if batch := c.cores[0].Take(1 << 30); batch != nil {
			return batch
		}
		<-c.cores[0].Ready()
	}
}

// entries returns the commands of a batch.
func entries(batch []byte) (all []stream.Command) {
	r := codec.NewReader(batch)
	stream.ReadBatchHead(r)
	block := stream.Block{Header: stream.Header{Format: stream.Format5, Count: uint64(len(batch))}, Body: r.Rest()}
	for _, command := range block.Commands {
		all = append(all, command)
	}
	return all
}

func (c *cluster) delivered() (all []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.log {
		all = append(all, string(e.Data))
	}
	return all
}

// serve commits whatever arrives, until stop is called or the test ends.
func (c *cluster) serve() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	for _, in := range c.cores {
		group.Go(func() {
			for ctx.Err() == nil {
				if batch := in.Take(64 << 10); batch != nil {
					c.order(batch)
					continue
				}
				select {
				case <-in.Ready():
				case <-ctx.Done():
				}
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	c.t.Cleanup(stop)
	return stop
}

func (c *cluster) setState(state intake.State) {
	for _, in := range c.cores {
		in.SetState(state)
	}
}

// client starts a client whose calls reach the intakes directly.
func (c *cluster) client(config submit.Config) *submit.Client {
	for i := range c.cores {
		config.Cores = append(config.Cores, strconv.Itoa(i))
	}
	if config.Open == nil {
		config.Open = c.open
	}
	client, err := submit.Start(config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) open(ctx context.Context, address string) (submit.Stream, error) {
	i, err := strconv.Atoi(address)
	if err != nil {
		return nil, err
	}
	return c.cores[i].Opener("app")(ctx, address)
}

// registered returns a client that has an id.
func (c *cluster) registered() *submit.Client {
	defer c.serve()()
	client := c.client(submit.Config{})
	if err := client.Ready(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	return client
}

// send pipelines a command, and returns where its result will arrive.
func (c *cluster) send(client *submit.Client, data string) <-chan submit.Result {
	result := make(chan submit.Result, 1)
	if err := client.Send(c.t.Context(), []byte(data), func(r submit.Result) { result <- r }); err != nil {
		result <- submit.Result{Err: err}
	}
	return result
}

// takeAll returns what waits at the cores, without ordering it.
func (c *cluster) takeAll() (batches [][]byte) {
	time.Sleep(50 * time.Millisecond)
	for _, in := range c.cores {
		batches = append(batches, in.Take(1<<30))
	}
	return batches
}

func (c *cluster) expectLog(want ...string) {
	c.t.Helper()
	if got := c.delivered(); fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Errorf("delivered %.20q, want %.20q", got, want)
	}
}
