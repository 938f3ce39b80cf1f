package intake_test

import (
	"fmt"
	"strconv"
	"testing"

	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// BenchmarkLoneCommand times all of a commit but agreement: the client, TLS on
// loopback, the intake and the sequencer.
func BenchmarkLoneCommand(b *testing.B) {
	c := newCluster(b, 1, sequencer.DefaultLimits)
	d := c.door()
	c.serve()
	client, err := submit.Start(submit.Config{Credentials: d.File(identity.Client, "app"), Cores: []string{d.address}})
	if err != nil {
		b.Fatal(err)
	}
	defer client.Close()
	data := make([]byte, 1<<10)
	for b.Loop() {
		if err := client.Submit(b.Context(), data).Err; err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkPipelined is the cost of a command of 1 KB in the client, the intake and
// the sequencer together, without sockets.
func BenchmarkPipelined(b *testing.B) {
	c := newCluster(b, 1, sequencer.DefaultLimits)
	client, data := c.registered(), make([]byte, 1000)
	c.serve()
	for sent := 1; b.Loop(); sent++ {
		if err := client.Send(b.Context(), data, nil); err != nil {
			b.Fatal(err)
		}
		if sent%1024 == 0 {
			c.mu.Lock()
			c.log = nil
			clear(c.blocks)
			c.mu.Unlock()
		}
	}
	if err := client.Flush(b.Context()); err != nil {
		b.Fatal(err)
	}
}

// BenchmarkPipelinedConditions is BenchmarkPipelined for groups with a condition, at a recent position that has a proof.
func BenchmarkPipelinedConditions(b *testing.B) {
	for _, size := range []int{1, 3, stream.MaxGroupCommands} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c := newCluster(b, 1, sequencer.DefaultLimits).finalize()
			client, g, data := c.registered(), group(from(1), make([]string, size)...), make([]byte, 1000)
			c.serve()
			for sent := 0; b.Loop(); sent++ {
				for i, command := range g.Commands {
					command.Key, command.Data = strconv.Itoa(sent*size+i), data
				}
				if err := client.SendGroup(b.Context(), g, nil); err != nil {
					b.Fatal(err)
				}
				if sent%(1024/size) == 0 {
					c.mu.Lock()
					next := c.sequencer.LastIndex() + 1
					g.UnchangedSince = from(next)
					g.UnchangedSince.Proof = history.Lineage{Epoch: epoch}.ProofAt(next, stream.Format7)
					c.log = nil
					clear(c.blocks)
					c.mu.Unlock()
				}
			}
			if err := client.Flush(b.Context()); err != nil {
				b.Fatal(err)
			}
		})
	}
}
