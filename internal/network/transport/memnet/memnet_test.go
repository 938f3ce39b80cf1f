package memnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"
)

func connect(t *testing.T, n *Network) (near, far net.Conn) {
	t.Helper()
	listener, err := n.Listen("127.0.0.1:0")
	wantError(t, err, nil)
	near, err = n.Dial(t.Context(), listener.Addr().String())
	wantError(t, err, nil)
	far, err = listener.Accept()
	wantError(t, err, nil)
	return near, far
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got the error %v, want %v", err, want)
	}
}

func TestAConnectionKeepsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), _ error) {
		n := new(Network)
		near, far = connect(t, n)
		return near, far, n.Close, nil
	})
}

func TestAnAddressHasOneListenerAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(Network)
		_, err := n.Dial(t.Context(), "127.0.0.2:7400")
		wantError(t, err, syscall.ECONNREFUSED)
		all, err := n.Listen(":7400")
		wantError(t, err, nil)
		_, err = n.Listen("127.0.0.2:7400")
		wantError(t, err, syscall.EADDRINUSE)
		waiting, err := n.Dial(t.Context(), "127.0.0.2:7400")
		wantError(t, err, nil)

		wantError(t, all.Close(), nil)
		_, err = waiting.Read(make([]byte, 1))
		wantError(t, err, io.EOF)
		_, err = n.Listen("127.0.0.2:7400")
		wantError(t, err, nil)
		_, err = n.Dial(t.Context(), "127.0.0.3:7400")
		wantError(t, err, syscall.ECONNREFUSED)

		ended, end := context.WithCancel(t.Context())
		end()
		_, err = n.Dial(ended, "127.0.0.2:7400")
		wantError(t, err, context.Canceled)
	})
}

func TestBytesTakeTimeAndComeBeforeTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := connect(t, new(Network))
		sent := time.Now()
		_, err := io.WriteString(near, "last words")
		wantError(t, errors.Join(err, near.Close()), nil)
		data, err := io.ReadAll(far)
		if string(data) != "last words" || err != nil || time.Since(sent) == 0 {
			t.Errorf("read %q after %v: %v", data, time.Since(sent), err)
		}
		_, err = far.Write(data)
		wantError(t, err, syscall.EPIPE)
	})
}

func TestAWriterWaitsForItsReaderAndNeverForTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := connect(t, new(Network))
		wantError(t, near.SetWriteDeadline(time.Now().Add(time.Hour)), nil)
		written, err := near.Write(make([]byte, 3*windowBytes))
		wantError(t, err, os.ErrDeadlineExceeded)
		if written != windowBytes {
			t.Errorf("%d bytes were taken with no reader", written)
		}

		wantError(t, near.SetWriteDeadline(time.Time{}), nil)
		go func() { _, _ = io.Copy(io.Discard, far) }()
		began := time.Now()
		_, err = near.Write(make([]byte, 3*windowBytes))
		wantError(t, errors.Join(err, far.Close()), nil)
		if time.Since(began) != 0 {
			t.Errorf("the writer waited for %v", time.Since(began))
		}
	})
}

func TestClosingTheNetworkEndsAllWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(Network)
		near, _ := connect(t, n)
		listener, err := n.Listen(":0")
		wantError(t, err, nil)
		time.AfterFunc(time.Second, n.Close)
		_, err = listener.Accept()
		wantError(t, err, net.ErrClosed)
		_, err = near.Read(make([]byte, 1))
		wantError(t, err, net.ErrClosed)
		_, err = n.Listen(":0")
		wantError(t, err, net.ErrClosed)
	})
}

func TestTheSeedAloneDecidesAConnectionsDelays(t *testing.T) {
	delays := func(seed uint64, beside int) (all [8]time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			n := &Network{Seed: seed}
			took := func(from, to net.Conn) time.Duration {
				began := time.Now()
				_, err := from.Write([]byte{1})
				wantError(t, err, nil)
				_, err = to.Read(make([]byte, 1))
				wantError(t, err, nil)
				return time.Since(began)
			}
			near, far := connect(t, n)
			otherNear, otherFar := connect(t, n)
			for i := range all {
				for range beside {
					took(otherNear, otherFar)
					took(far, near)
				}
				all[i] = took(near, far)
			}
		})
		return all
	}
	if first, again, other := delays(1, 0), delays(1, 3), delays(2, 0); first != again || first == other {
		t.Errorf("one seed gives %v and %v, and another %v", first, again, other)
	}
}
