package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"go.uber.org/goleak"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// counted is TCP that counts the writes on the connections that it dials.
type counted struct {
	TCP
	writes atomic.Int64
}

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (n *counted) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.TCP.Dial(ctx, addr)
	return countedConn{c, &n.writes}, err
}

// sessions returns the dialing and the accepting end of a loopback connection.
func sessions(t testing.TB, network Network) (dialed, accepted *Session) {
	t.Helper()
	cluster := identitytest.New(t, 3)
	listener, err := TCP{}.Listen("127.0.0.1:0")
	check(t, err)
	defer func() { check(t, listener.Close()) }()
	server, done := NewEndpoint(cluster.Core(1), nil), make(chan error)
	go func() {
		plain, err := listener.Accept()
		if err == nil {
			accepted, err = server.Accept(t.Context(), plain, []string{"test"})
		}
		done <- err
	}()
	dialed, err = NewEndpoint(cluster.Core(0), network).Dial(t.Context(), listener.Addr().String(), "test", []identity.Role{identity.Core})
	check(t, errors.Join(err, <-done))
	t.Cleanup(dialed.Close)
	t.Cleanup(accepted.Close)
	return dialed, accepted
}

func frames(t testing.TB, s *Session) *Conn {
	c := NewConn(s, func([]byte) error { return nil })
	t.Cleanup(c.Close)
	return c
}

func pair(t testing.TB, network Network) (from, to *Conn) {
	dialed, accepted := sessions(t, network)
	return frames(t, dialed), frames(t, accepted)
}

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestFramesOfAnySizeAndCutArriveInOrder(t *testing.T) {
	from, to := pair(t, nil)
	from.SetQueueLimit(1 << 30)
	random, source := rand.New(rand.NewPCG(1, 2)), noise(MaxFrameBytes)
	sizes := []int{0, 1, recordBytes - headerBytes, recordBytes, recordBytes + 1, burstBytes, MaxFrameBytes}
	for range 300 {
		sizes = append(sizes, random.IntN(1<<random.IntN(20)))
	}
	var sent [][]byte
	for _, size := range sizes {
		rest := source[random.IntN(len(source)-size+1):][:size]
		sent = append(sent, rest)
		var parts [][]byte
		for range random.IntN(2 * inlineParts) {
			cut := random.IntN(len(rest) + 1)
			parts, rest = append(parts, rest[:cut]), rest[cut:]
		}
		if !from.Send(append(parts, rest)...) {
			t.Fatal("the queue refused a frame")
		}
	}
	buffer := make([]byte, MaxFrameBytes)
	for i, want := range sent {
		got, err := to.Receive(func(int) []byte { return buffer })
		check(t, err)
		if !bytes.Equal(got, want) {
			t.Fatalf("frame %d, of %d bytes, arrived changed", i, len(want))
		}
	}
}

func TestAResetReachesThePeerAsNoOrdinaryEnd(t *testing.T) {
	from, to := pair(t, nil)
	from.Reset(errors.New("stuck"))
	if _, err := to.Receive(nil); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %v", err)
	}
}

func TestABlockTakesOneWriteOfFullRecords(t *testing.T) {
	const blockBytes, recordOverhead = 256 << 10, 22
	network := &counted{}
	from, to := pair(t, network)
	meter := &from.session.wire.meter.Out
	writes, bytesOut := network.writes.Load(), meter.Load()
	written := make(chan struct{})
	from.SendShared(onRelease(func() { close(written) }), noise(100), noise(blockBytes))
	_, err := to.Receive(nil)
	check(t, err)
	<-written
	if n := network.writes.Load() - writes; n != 1 {
		t.Errorf("it took %d writes", n)
	}
	if got, want := meter.Load()-bytesOut, uint64(headerBytes+100+blockBytes+(blockBytes/recordBytes+1)*recordOverhead); got != want {
		t.Errorf("it took %d bytes, want %d", got, want)
	}
}

func TestAStuckPeerFillsTheQueueAndBlocksNobody(t *testing.T) {
	const limit = 32 << 20 // more than any socket holds
	from, _ := pair(t, nil)
	from.SetQueueLimit(limit)
	var held sync.WaitGroup
	block := noise(1 << 20)
	for queued := true; queued; {
		held.Add(1)
		queued = from.SendShared(onRelease(held.Done), block)
	}
	if q := from.Queued(); q > limit || q < limit/2 {
		t.Errorf("%d bytes are queued, with a limit of %d", q, limit)
	}
	if !from.SendNotice(block) {
		t.Error("bulk left no room for a notice")
	}
	from.Close()
	held.Wait() // a release too many would panic
	if from.Send(nil) {
		t.Error("a closed connection took a frame")
	}
}

func TestNoticesOvertake(t *testing.T) {
	const blocks = 60
	dialed, accepted := sessions(t, nil)
	noticed := false
	from, to := frames(t, dialed), NewConn(accepted, func([]byte) error { noticed = true; return nil })
	defer to.Close()
	from.SetQueueLimit(1 << 30)
	block := noise(1 << 20)
	for range blocks {
		from.Send(block)
	}
	from.SendNotice([]byte("now"))
	for range blocks / 2 {
		_, err := to.Receive(nil)
		if check(t, err); noticed {
			return
		}
	}
	t.Fatal("the notice waited behind the bulk")
}

func TestFinishSendsWhatIsQueued(t *testing.T) {
	from, to := pair(t, nil)
	for range 8 {
		from.Send(noise(1 << 20))
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { _, _ = from.Receive(nil) })
	tasks.Go(func() { from.Finish(t.Context()) })
	for range 8 {
		_, err := to.Receive(nil)
		check(t, err)
	}
	if _, err := to.Receive(nil); !errors.Is(err, io.EOF) {
		t.Fatalf("got %v, want the end of the stream", err)
	}
}

func header(k kind, size int) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(k)<<kindShift|uint32(size))
}

// receiveRaw returns what a Conn makes of these bytes inside TLS.
func receiveRaw(t testing.TB, raw []byte) (received [][]byte, err error) {
	dialed, accepted := sessions(t, nil)
	go func() {
		_, _ = dialed.TLS.Write(raw) // the other end may hang up first
		_ = dialed.TLS.CloseWrite()
	}()
	for to := frames(t, accepted); ; {
		frame, err := to.Receive(nil)
		if err != nil {
			return received, err
		}
		received = append(received, frame)
	}
}

func TestBadFramesNameTheirCauseAndTheirSender(t *testing.T) {
	for want, raw := range map[string][]byte{
		"core core-1: malformed frame: 4194305 bytes, over the limit": header(kindData, MaxFrameBytes+1),
		"core core-1: malformed frame: 5522759 bytes":                 []byte("GET / HTTP/1.1\r\n"),
		"core core-1: unexpected EOF":                                 header(kindData, 10),
		`core core-1: refused: "\x1b[2J"`:                             append(header(kindRefusal, 4), "\x1b[2J"...),
	} {
		if _, err := receiveRaw(t, raw); !strings.Contains(err.Error(), want) {
			t.Errorf("got %q, want %q", err, want)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(append(header(kindData, 2), "ok"...))
	f.Add(append(header(kindNotice, 0), header(kindRefusal, 0)...))
	f.Fuzz(func(t *testing.T, raw []byte) {
		received, _ := receiveRaw(t, raw)
		for _, frame := range received {
			if !bytes.Contains(raw, append(header(kindData, len(frame)), frame...)) {
				t.Fatalf("received %q, which was never sent", frame)
			}
		}
	})
}

func TestDialEndsWithItsContext(t *testing.T) {
	silent, err := TCP{}.Listen("127.0.0.1:0")
	check(t, err)
	defer func() { check(t, silent.Close()) }()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		if plain, err := silent.Accept(); err == nil {
			_, _ = plain.Read(make([]byte, 1))
			cancel()
			_, _ = io.Copy(io.Discard, plain)
			_ = plain.Close()
		}
	}()
	_, err = NewEndpoint(identitytest.New(t, 1).Core(0), nil).Dial(ctx, silent.Addr().String(), "test", nil)
	if cancel(); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
}

func TestAFrameThatGetsNoMemoryEndsTheConnection(t *testing.T) {
	from, to := pair(t, nil)
	from.Send([]byte("too much"))
	if _, err := to.Receive(func(int) []byte { return nil }); !errors.Is(err, ErrDeclined) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyANodeMaySendALargeNotice(t *testing.T) {
	for role, want := range map[identity.Role]error{identity.Receiver: nil, identity.Client: ErrMalformedFrame} {
		from, to := pair(t, nil)
		to.session.Peer.Role = role
		from.SendNotice(make([]byte, recordBytes+1))
		from.Send()
		if _, err := to.Receive(nil); !errors.Is(err, want) {
			t.Errorf("from a %s: got %v, want %v", role, err, want)
		}
	}
}

type onRelease func()

func (f onRelease) Release() { f() }
