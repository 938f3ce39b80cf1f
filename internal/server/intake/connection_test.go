package intake_test

import (
	"sync"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
)

// While a core takes nothing, calls that share a connection are read up to a bound,
// and refused past it. None waits in the connection's window, and other holders keep their part.
func TestCallsThatShareAConnectionNeverWaitUnread(t *testing.T) {
	const size, calls, fit = 512 << 10, 20, 7
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.cores[0].SetClaimBytes((fit + 1) * size)
	c.register(calls + 2)
	d := c.door()
	service := d.service(identity.Client, "app", connect.WithGRPC())
	submit := func(id uint64, bytes int) error {
		_, err := service.Submit(t.Context(), connect.NewRequest(&v1.SubmitRequest{Client: id, Seq: 1, Data: make([]byte, bytes)}))
		return err
	}
	if err := submit(0, 0); connect.CodeOf(err) != connect.CodeInvalidArgument { // makes the connection
		t.Fatal(err)
	}
	ended := make(chan error, calls)
	for id := range uint64(calls) {
		go func() { ended <- submit(id+1, size) }()
	}
	for range calls - fit {
		expectRefusal(t, <-ended, connect.CodeResourceExhausted)
	}
	var others sync.WaitGroup
	for id := range uint64(2) {
		others.Go(func() {
			if err := overPipeline(t.Context(), d, "modest", calls+id+1, make([]byte, size*3/4)); err != nil {
				t.Error(err)
			}
		})
	}
	c.awaitClaims("another holder is read", func(bytes, _ int) bool { return bytes >= fit*size+size*3/2 })
	c.serve()
	others.Wait()
	for range fit {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
	c.awaitClaims("all is given back", func(bytes, waiting int) bool { return bytes == 0 && waiting == 0 })
}
