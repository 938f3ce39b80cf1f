package core_test

import (
	"context"
	"net"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// cutNetwork is one core's. While cut is shut, nothing passes between the first core and the others.
type cutNetwork struct {
	transport.Network
	first bool
	cut   *virtual.Gate
}

func (n cutNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if toFirst := strings.Contains(address, ".1:"); err != nil || !n.first && !toFirst {
		return conn, err
	}
	// What was sent during a cut arrives once that ends, as it may in a network.
	return holdUp(conn, 1024, func(int) { n.cut.Pass() }), nil
}

// holdUp returns a connection that queues so many writes each way, and delivers each after a wait.
func holdUp(conn net.Conn, writes int, wait func(bytes int)) net.Conn {
	near, far := net.Pipe()
	go carry(conn, far, make(chan []byte, writes), wait)
	go carry(far, conn, make(chan []byte, writes), wait)
	return near
}

func carry(to, from net.Conn, sent chan []byte, wait func(bytes int)) {
	go func() {
		defer close(sent)
		for {
			data := make([]byte, 16<<10)
			count, err := from.Read(data)
			if err != nil {
				return
			}
			sent <- data[:count]
		}
	}()
	for data := range sent {
		wait(len(data))
		_, _ = to.Write(data)
	}
	_ = to.Close()
}

func TestARequestThatACutOffCoreMakesLateChangesNothing(t *testing.T) {
	t.Parallel()
	type call func(ctx context.Context, client connect.HTTPClient, url string) error
	withdraw := func(ctx context.Context, client connect.HTTPClient, url string) error {
		_, err := tidewaterv1connect.NewSnapshotAdminServiceClient(client, url).WithdrawSnapshot(ctx, connect.NewRequest(&v1.WithdrawSnapshotRequest{Index: 1}))
		return err
	}
	retire := func(ctx context.Context, client connect.HTTPClient, url string) error {
		_, err := tidewaterv1connect.NewSnapshotAdminServiceClient(client, url).RetireLine(ctx, connect.NewRequest(&v1.RetireLineRequest{}))
		return err
	}
	trim := func(before uint64) call {
		return func(ctx context.Context, client connect.HTTPClient, url string) error {
			_, err := tidewaterv1connect.NewAdminServiceClient(client, url).Trim(ctx, connect.NewRequest(&v1.TrimRequest{BeforeIndex: before, Confirmed: true}))
			return err
		}
	}
	for name, request := range map[string]struct {
		call    call
		refused bool
		// index is that of the snapshot that is published afterwards.
		index uint64
	}{
		"withdraw": {withdraw, false, 1},
		"retire":   {retire, false, 2},
		"trim":     {trim(3), true, 2},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			cut := new(virtual.Gate)
			c := newClusterOn(t, 3, func(core int) transport.Network {
				return cutNetwork{Network: virtual.Network(t), first: core == 0, cut: cut}
			})
			c.submitApart(c.dial(), 3)
			c.must(c.publisher(0)("", 1, "wrong"))
			operator := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Operator, "operator"), c.net, identity.Core)
			c.must(trim(1)(c.ctx, operator, "https://"+c.addresses[0])) // which leaves a connection

			cut.Shut()
			defer cut.Open()
			brief, cancel := context.WithTimeout(c.ctx, stream.DeliveryDeadline/4)
			defer cancel()
			_ = request.call(brief, operator, "https://"+c.addresses[0])
			c.must(c.publisher(1)("", 1, "wrong")) // which waits until the others decide without the first
			if err := request.call(c.ctx, operator, "https://"+c.addresses[1]); (err != nil) != request.refused {
				t.Fatalf("at the second core: %v", err)
			}
			c.must(c.publisher(1)("", request.index, "right"))
			cut.Open()

			c.must(c.publisher(0)("", request.index+1, "after all that the first core has proposed"))
			status := c.cores[0].Status()
			if line := status.GetSnapshotLines()[0].GetSnapshots(); len(line) != 2 || line[1].GetIndex() != request.index || status.GetOldestIndex() != 1 {
				t.Errorf("the log begins at index %d, and the line is %v", status.GetOldestIndex(), line)
			}
		})
	}
}
