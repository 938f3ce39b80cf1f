package transport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// resolveTo has the system's resolver give these IPv4 addresses for any name, until the test ends.
func resolveTo(t *testing.T, ips ...[4]byte) {
	system := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = system })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer func() { _ = far.Close() }()
			query := make([]byte, 512) // its size, a header of 12 bytes, and the question
			if _, err := io.ReadAtLeast(far, query, 2); err != nil {
				return
			}
			end := 14
			for query[end] != 0 {
				end += 1 + int(query[end])
			}
			reply := query[: end+5 : end+5]
			copy(reply[4:], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
			if query[end+2] == 1 { // of type A
				for _, ip := range ips {
					reply[9]++
					reply = append(append(reply, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4), ip[:]...)
				}
			}
			binary.BigEndian.PutUint16(reply, uint16(len(reply)-2))
			_, _ = far.Write(reply)
		}()
		return near, nil
	}}
}

func TestSilentAddressesOfAHostHideNoOther(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	_, port, _ := net.SplitHostPort(l.Addr().String())
	resolveTo(t, [4]byte{127, 0, 0, 2}, [4]byte{127, 0, 0, 3}, [4]byte{127, 0, 0, 1})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	silence := func(_, address string, _ syscall.RawConn) error {
		if address != l.Addr().String() {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	conn, err := DialAsking(ctx, net.Dialer{Control: silence, Resolver: new(net.Resolver)}, "tcp", "cores.test.:"+port)
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}

func TestAnAddressThatTakesConnectionsHidesNoOther(t *testing.T) {
	hung, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = hung.Close() }()
	_, port, _ := net.SplitHostPort(hung.Addr().String())
	resolveTo(t, [4]byte{127, 0, 0, 2}, [4]byte{127, 0, 0, 3})
	var mu sync.Mutex
	var tried []string
	note := func(_, address string, _ syscall.RawConn) error {
		mu.Lock()
		defer mu.Unlock()
		tried = append(tried, address)
		return nil
	}
	for range 2 {
		conn, err := DialAsking(t.Context(), net.Dialer{Control: note}, "tcp", "hung.test.:"+port)
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.Close()
	}
	mu.Lock()
	defer mu.Unlock()
	if !slices.Contains(tried, "127.0.0.3:"+port) {
		t.Errorf("two dials tried only %v", tried)
	}
}
