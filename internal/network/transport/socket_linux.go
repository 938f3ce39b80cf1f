package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is a TCP connection whose reads and writes are raw system calls.
//
// An ordinary call tells the runtime that it might block. In a process that
// sleeps between blocks, that wakes the runtime's monitor thread each time,
// which then polls every 20 µs: a fifth of a receiver's processor time. These
// calls cannot block, since the socket is non-blocking, and the waiting is still
// done by the runtime's poller, with its deadlines.
type socket struct {
	*net.TCPConn
	raw              syscall.RawConn
	reading, writing transfer
}

// maxCallBytes keeps a raw call short, because nothing can preempt it.
const maxCallBytes = 1 << 20

// transfer is the state of one direction, kept so that a call allocates nothing.
type transfer struct {
	mu      sync.Mutex // guards the fields below; held for a whole call
	trap    uintptr
	vectors [2]unix.Iovec
	moved   int
	errno   syscall.Errno
	attempt func(fd uintptr) bool // the method try
	// expected is how many bytes a read that must sleep is to sleep for, and mark
	// is what the kernel was last told of that. 0 is any bytes at all.
	expected, mark int32
}

func newSocket(c net.Conn) (net.Conn, error) {
	s := &socket{TCPConn: c.(*net.TCPConn)}
	s.reading.trap, s.reading.attempt = unix.SYS_READV, s.reading.try
	s.writing.trap, s.writing.attempt = unix.SYS_WRITEV, s.writing.try
	var err error
	s.raw, err = s.SyscallConn()
	return s, err
}

// try reports false if the socket is not ready.
func (t *transfer) try(fd uintptr) bool {
	n, _, errno := unix.RawSyscall(t.trap, fd, uintptr(unsafe.Pointer(&t.vectors)), uintptr(len(t.vectors)))
	t.moved, t.errno = int(n), errno
	if errno != unix.EAGAIN {
		return true
	}
	if t.mark != t.expected {
		t.mark = t.expected
		// The kernel takes 0 for 1, and looks at once whether the new mark is reached.
		// Either the call always works or it never does, and the mark stays at 1.
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&t.mark)), unsafe.Sizeof(t.mark), 0)
	}
	return false
}

// move makes one successful call on a and then b. The caller holds the mutex.
func (t *transfer) move(await func(func(uintptr) bool) error, a, b []byte) (int, error) {
	for i, part := range [...][]byte{a, b} {
		t.vectors[i].Base = unsafe.SliceData(part)
		t.vectors[i].SetLen(len(part))
	}
	err := await(t.attempt)
	for err == nil && t.errno == unix.EINTR {
		err = await(t.attempt)
	}
	clear(t.vectors[:])
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError("socket", t.errno)
	}
	return t.moved, nil
}

func (s *socket) Read(p []byte) (int, error) { return s.ReadExpecting(p, 0) }

// ReadExpecting is Read for a caller who knows that so many bytes will come, and
// has no use for fewer. If none are there, it sleeps until all are, or the stream
// ends, in place of waking for every few packets.
func (s *socket) ReadExpecting(p []byte, bytes int) (int, error) {
	s.reading.mu.Lock()
	defer s.reading.mu.Unlock()
	s.reading.expected = int32(min(bytes, len(p), maxCallBytes))
	n, err := s.reading.move(s.raw.Read, nil, p[:min(len(p), maxCallBytes)])
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) { return s.WriteBoth(nil, p) }

// WriteBoth writes a short head and a body, in one system call if there is room.
func (s *socket) WriteBoth(head, body []byte) (written int, err error) {
	s.writing.mu.Lock()
	defer s.writing.mu.Unlock()
	for len(head)+len(body) > 0 && err == nil {
		var n int
		n, err = s.writing.move(s.raw.Write, head, body[:min(len(body), maxCallBytes)])
		ofHead := min(n, len(head))
		head, body, written = head[ofHead:], body[n-ofHead:], written+n
	}
	return written, err
}

// Outflow implements the optional method of a Network's connections.
func (s *socket) Outflow() Outflow {
	info := s.info()
	return Outflow{Acknowledged: info.Bytes_acked, Unsent: uint64(info.Notsent_bytes)}
}

// Probe implements probed. The listener's limit on silence still decides when the connection ends.
func (s *socket) Probe() {
	// It fails only once the socket is closed.
	_ = s.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: ProbeEvery, Interval: ProbeEvery, Count: -1})
}

// Unanswered implements probed.
func (s *socket) Unanswered() (since time.Duration, open bool) {
	info := s.info()
	if info.Notsent_bytes > 0 && info.Snd_wnd == 0 && info.Probes == 0 {
		info.Last_ack_recv = 0 // A closed window is probed ever more seldom, and the last probe was answered.
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond, info.State == unix.BPF_TCP_ESTABLISHED
}

// info is zero once the socket is closed.
func (s *socket) info() (info unix.TCPInfo) {
	_ = s.raw.Control(func(fd uintptr) {
		if told, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *told
		}
	})
	return info
}
