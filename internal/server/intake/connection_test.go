package intake_test

import (
	"fmt"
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

func TestASecondNameOverdrawsNothingPastTheLimit(t *testing.T) {
	const size, calls = 512 << 10, 12
	const limit = 8 * (size + 1<<10) // eight messages, of which two are a holder's part
	c := newCluster(t, 1, sequencer.DefaultLimits)
	c.cores[0].SetClaimBytes(limit)
	c.register(2 * calls)
	d := c.door()
	ended := make(chan error, 2*calls)
	read := 0
	for i, fit := range []int{8, 2} {
		service := d.service(identity.Client, fmt.Sprint("app-", i), connect.WithGRPC())
		_, err := service.Submit(t.Context(), connect.NewRequest(&v1.SubmitRequest{Seq: 1})) // makes the connection
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Fatal(err)
		}
		for call := range calls {
			go func() {
				request := &v1.SubmitRequest{Client: uint64(i*calls + call + 1), Seq: 1, Data: make([]byte, size)}
				_, err := service.Submit(t.Context(), connect.NewRequest(request))
				ended <- err
			}()
		}
		c.awaitClaims("each is read or refused", func(bytes, _ int) bool { return bytes/size+len(ended) == (i+1)*calls })
		read += fit
		if bytes, _ := c.cores[0].Claims(); bytes/size != read {
			t.Errorf("%d names have %d messages read, want %d", i+1, bytes/size, read)
		}
	}
	c.serve()
	for range 2 * calls {
		if err := <-ended; err != nil {
			expectRefusal(t, err, connect.CodeResourceExhausted)
		}
	}
}
