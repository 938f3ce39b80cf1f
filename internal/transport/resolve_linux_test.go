package transport_test

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/transport"
)

// The test runs again in namespaces of its own, where the only network is the loopback.
func TestDialGetsPastASilentNameServer(t *testing.T) {
	const inside = "TIDEWATER_TEST_IN_NAMESPACE"
	if os.Getenv(inside) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		out, err := child.CombinedOutput()
		if child.ProcessState == nil {
			t.Skipf("this machine gives a test no namespaces: %v", err)
		}
		if !strings.Contains(string(out), "--- PASS") {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(raiseLoopback())
	// The system's resolver gives each server 30 s, so no load on this machine makes it the first.
	conf := filepath.Join(t.TempDir(), "resolv.conf")
	check(os.WriteFile(conf, []byte("nameserver 127.0.0.2\nnameserver 127.0.0.3\noptions timeout:30\n"), 0o600))
	check(syscall.Mount(conf, "/etc/resolv.conf", "", syscall.MS_BIND, ""))
	silent, err := net.ListenPacket("udp", "127.0.0.2:53")
	check(err)
	healthy, err := net.ListenPacket("udp", "127.0.0.3:53")
	check(err)
	go answerWithLoopback(healthy)
	listener, err := transport.TCP{}.Listen("127.0.0.1:7400")
	check(err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	conn, err := transport.TCP{}.Dial(ctx, "core-1.test:7400")
	check(err)
	check(errors.Join(conn.Close(), listener.Close(), healthy.Close(), silent.Close()))
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	request, nameErr := unix.NewIfreq("lo")
	if err := errors.Join(err, nameErr); err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request), unix.Close(socket))
}

// answerWithLoopback is a name server for which every name has the address 127.0.0.1.
func answerWithLoopback(conn net.PacketConn) {
	const headerBytes, typeA = 12, 1
	for buffer := make([]byte, 1500); ; {
		n, from, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		nameEnd := headerBytes + strings.IndexByte(string(buffer[headerBytes:n]), 0)
		answer := buffer[:nameEnd+5] // up to the question's type and class
		copy(answer[2:], "\x81\x80\x00\x01\x00\x00\x00\x00\x00\x00")
		if answer[nameEnd+2] == typeA {
			answer[7] = 1
			answer = append(answer, "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04\x7f\x00\x00\x01"...)
		}
		_, _ = conn.WriteTo(answer, from)
	}
}
