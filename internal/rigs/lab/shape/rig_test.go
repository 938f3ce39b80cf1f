package shape

import (
	"bytes"
	"context"
	"io"
	"math"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// The endpoints of every test: four in each of two regions.
const (
	east ID = 0
	west ID = 4
)

// rig joins endpoints by sockets in memory, so that tests run in virtual time.
type rig struct {
	*Table
	t *testing.T
}

func newTable(t testing.TB) *Table {
	t.Helper()
	table, err := Create(filepath.Join(t.TempDir(), "table"), 2, []int{0, 0, 0, 0, 1, 1, 1, 1})
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func inVirtualTime(t *testing.T, test func(t *testing.T, r rig)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(linger + maxRetry) }) // for closed connections to give up
		test(t, rig{newTable(t), t})
	})
}

// socket returns the ends of a connection with ample buffers.
func socket() (a, b net.Conn) {
	a, nearA := net.Pipe()
	b, nearB := net.Pipe()
	carry := func(from, to net.Conn) {
		buffer := make(chan []byte, 1<<14)
		go func() {
			defer close(buffer)
			for p := make([]byte, 64<<10); ; {
				n, err := from.Read(p)
				if err != nil {
					return
				}
				buffer <- bytes.Clone(p[:n])
			}
		}()
		for p := range buffer {
			_, _ = to.Write(p)
		}
		_ = to.Close()
	}
	go carry(nearA, nearB)
	go carry(nearB, nearA)
	return a, b
}

// dialer is a Network whose every dial yields one prepared socket.
type dialer struct{ net.Conn }

func (d dialer) Dial(context.Context, string) (net.Conn, error) { return d.Conn, nil }
func (d dialer) Listen(string) (net.Listener, error)            { return nil, net.ErrClosed }

func (r rig) dialAcross(ctx context.Context, from ID, far *Table, to ID) (net.Conn, *conn, error) {
	a, b := socket()
	accepted := newConn(&network{table: far, id: to}, b)
	go func() { _ = accepted.greet() }()
	r.t.Cleanup(func() { _ = accepted.Close() })
	dialed, err := (&network{table: r.Table, id: from, under: dialer{a}}).Dial(ctx, "")
	if err == nil {
		r.t.Cleanup(func() { _ = dialed.Close() })
	}
	return dialed, accepted, err
}

func (r rig) connect(from, to ID) (net.Conn, *conn) { return r.connectAcross(from, r.Table, to) }

func (r rig) connectAcross(from ID, far *Table, to ID) (net.Conn, *conn) {
	r.t.Helper()
	a, b, err := r.dialAcross(r.t.Context(), from, far, to)
	if err != nil {
		r.t.Fatal(err)
	}
	return a, b
}

// transfer returns how long n bytes take from a to b.
func (r rig) transfer(a, b net.Conn, n int) time.Duration {
	r.t.Helper()
	start := time.Now()
	go func() { _, _ = a.Write(make([]byte, n)) }()
	if _, err := io.ReadFull(b, make([]byte, n)); err != nil {
		r.t.Fatal(err)
	}
	return time.Since(start)
}

// flow keeps a connection full, and counts what arrives.
type flow struct{ written, read atomic.Int64 }

func flood(a, b net.Conn, writeBytes int) *flow {
	f := new(flow)
	pump := func(move func([]byte) (int, error), total *atomic.Int64) {
		for p := make([]byte, writeBytes); ; {
			n, err := move(p)
			if total.Add(int64(n)); err != nil {
				return
			}
		}
	}
	go pump(a.Write, &f.written)
	go pump(b.Read, &f.read)
	return f
}

func (r rig) flood(from, to ID) *flow {
	a, b := r.connect(from, to)
	return flood(a, b, 128<<10)
}

// mbit measures flows over a period, after a second to settle.
func mbit(period time.Duration, flows ...*flow) []float64 {
	time.Sleep(time.Second)
	rates := make([]float64, len(flows))
	for i, f := range flows {
		rates[i] = -float64(f.read.Load())
	}
	time.Sleep(period)
	for i, f := range flows {
		rates[i] = (rates[i] + float64(f.read.Load())) * 8 / 1e6 / period.Seconds()
	}
	return rates
}

func near[T time.Duration | float64 | int64](t *testing.T, what string, got, want T, tolerance float64) {
	t.Helper()
	if math.Abs(float64(got-want)) > tolerance*float64(want) {
		t.Errorf("%s: got %v, want %v within %g%%", what, got, want, 100*tolerance)
	}
}
