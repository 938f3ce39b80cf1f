package intake_test

import (
	"testing"

	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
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
