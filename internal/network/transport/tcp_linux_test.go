package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBothEndsGetTheSocketOptions(t *testing.T) {
	dialed, accepted := sessions(t, nil)
	for s, wantMillis := range map[*Session]int{dialed: 0, accepted: 30_000} {
		raw, err := s.wire.Conn.(*socket).SyscallConn()
		check(t, err)
		check(t, raw.Control(func(fd uintptr) {
			control, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			if (control == "bbr") != BBR() {
				t.Errorf("the congestion control is %q, and BBR reports %v", control, BBR())
			}
			if unsent, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); unsent != UsualUnsentBytes {
				t.Errorf("the socket holds up to %d unsent bytes", unsent)
			}
			if millis, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); millis != wantMillis {
				t.Errorf("the socket gives up after %d ms, want %d", millis, wantMillis)
			}
		}))
	}
}

// lowMark returns how many bytes must arrive before a reader of s is woken.
func lowMark(t *testing.T, s *Session) (bytes int) {
	raw, err := s.wire.Conn.(*socket).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { bytes, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT) }))
	check(t, err)
	return bytes
}

// pausing makes each write stop at a given byte.
type pausing struct {
	net.Conn
	at    int
	pause func()
}

func (p *pausing) Write(b []byte) (int, error) {
	n, err := p.Conn.Write(b[:p.at])
	if err != nil {
		return n, err
	}
	p.pause()
	rest, err := p.Conn.Write(b[n:])
	return n + rest, err
}

func TestAReaderSleepsForTheRestOfAFrameAndNoLonger(t *testing.T) {
	const frameBytes, wireRecord = 200 << 10, recordBytes + 22
	dialed, accepted := sessions(t, nil)
	line := &pausing{Conn: dialed.wire.Conn}
	dialed.wire.Conn = line
	from, to := frames(t, dialed), frames(t, accepted)
	received := make(chan []byte)
	go func() {
		defer close(received)
		for frame, err := to.Receive(nil); err == nil; frame, err = to.Receive(nil) {
			received <- frame
		}
	}()
	awaitMark := func(raised bool) {
		for giveUp := time.Now().Add(time.Minute); lowMark(t, accepted) > 1 != raised; time.Sleep(time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatalf("after a pause at byte %d, the reader sleeps for %d bytes", line.at, lowMark(t, accepted))
			}
		}
	}
	line.pause = func() { awaitMark(true) }
	frame := noise(frameBytes)
	for _, line.at = range []int{wireRecord, wireRecord + 1, 2*wireRecord - 1, 11*wireRecord - 1} {
		check(t, from.Write(frame))
		if !bytes.Equal(<-received, frame) { // nothing follows it, so a mark that is too high would hang
			t.Fatalf("a pause at byte %d spoiled the frame", line.at)
		}
		awaitMark(false)
	}
	line.pause = func() {
		awaitMark(true)
		dialed.Close()
	}
	_ = from.Write(frame) // it fails, halfway
	if _, whole := <-received; whole || !errors.Is(to.Err(), io.ErrUnexpectedEOF) {
		t.Errorf("half a frame ended with %v", to.Err())
	}
}

// BenchmarkHop sends blocks one at a time, as a relay does, and reports the
// processor time of both ends. "tls" is crypto/tls alone on the same sockets.
func BenchmarkHop(b *testing.B) {
	for _, size := range []int{16 << 10, 128 << 10, 256 << 10} {
		block, buffer := noise(size), make([]byte, size)
		b.Run(fmt.Sprintf("conn/%dKiB", size>>10), func(b *testing.B) {
			from, to := pair(b, nil)
			measureHop(b, size, func() { from.Send(block) }, func() error {
				_, err := to.Receive(func(int) []byte { return buffer })
				return err
			})
		})
		b.Run(fmt.Sprintf("tls/%dKiB", size>>10), func(b *testing.B) {
			from, to := sessions(b, nil)
			measureHop(b, size, func() { _, _ = from.TLS.Write(block) }, func() error {
				_, err := io.ReadFull(to.TLS, buffer)
				return err
			})
		})
	}
}

func measureHop(b *testing.B, size int, send func(), receive func() error) {
	arrived := make(chan struct{})
	go func() {
		for receive() == nil {
			arrived <- struct{}{}
		}
	}()
	b.SetBytes(int64(size))
	b.ReportAllocs()
	before := processorTime(b)
	for b.Loop() {
		send()
		<-arrived
	}
	b.ReportMetric((processorTime(b)-before).Seconds()/(float64(b.N*size)/1e9), "CPU-s/GB")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestAClosedListenerFreesItsPortWhileAChildHoldsACopy(t *testing.T) {
	l, err := TCP{}.Listen("127.0.0.77:0") // No outgoing connection takes a port of this address.
	check(t, err)
	inherited, err := l.(socketListener).File()
	check(t, err)
	defer func() { _ = inherited.Close() }()
	check(t, l.Close())

	again, err := TCP{}.Listen(l.Addr().String())
	check(t, err)
	check(t, again.Close())
}
