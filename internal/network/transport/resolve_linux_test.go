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

	"tidewater.example/tidewater/internal/network/transport"
)

// Types of questions to a name server.
const typeA, typeAAAA = 1, 28

// isolated reports whether the test is in namespaces of its own, where the only network is the loopback,
// and the name servers are 127.0.0.2 and 127.0.0.3. If not, it runs the test again there.
func isolated(t *testing.T) bool {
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
		return false
	}
	succeed(t, raiseLoopback())
	// The system's resolver gives each server 30 s, so no load on this machine makes it the first.
	conf := filepath.Join(t.TempDir(), "resolv.conf")
	succeed(t, os.WriteFile(conf, []byte("nameserver 127.0.0.2\nnameserver 127.0.0.3\noptions timeout:30\n"), 0o600))
	succeed(t, syscall.Mount(conf, "/etc/resolv.conf", "", syscall.MS_BIND, ""))
	return true
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// reachByName listens at an address, and dials its port by a host's name.
func reachByName(t *testing.T, ip string) {
	listener, err := transport.TCP{}.Listen(net.JoinHostPort(ip, "7400"))
	succeed(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	conn, err := transport.TCP{}.Dial(ctx, "core-1.test:7400")
	succeed(t, err)
	succeed(t, errors.Join(conn.Close(), listener.Close()))
}

func TestDialGetsPastASilentNameServer(t *testing.T) {
	if isolated(t) {
		serveNames(t, "127.0.0.2", nil)
		serveNames(t, "127.0.0.3", map[byte]time.Duration{typeA: 0, typeAAAA: 0})
		reachByName(t, "127.0.0.1")
	}
}

func TestDialGetsPastNameServersThatIgnoreQuestionsForIPv6(t *testing.T) {
	if isolated(t) {
		serveNames(t, "127.0.0.2", map[byte]time.Duration{typeA: 0})
		serveNames(t, "127.0.0.3", map[byte]time.Duration{typeA: 0})
		reachByName(t, "127.0.0.1")
	}
}

func TestDialWaitsForALateIPv6AddressIfNoOtherWorks(t *testing.T) {
	if _, err := os.Stat("/proc/net/if_inet6"); err != nil {
		t.Skipf("this machine has no IPv6: %v", err)
	}
	if isolated(t) {
		serveNames(t, "127.0.0.2", map[byte]time.Duration{typeA: 0, typeAAAA: time.Second})
		reachByName(t, "::1")
	}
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

// serveNames runs a name server for which every name has the addresses 127.0.0.1 and ::1.
// It ignores the types of questions that delays does not list.
func serveNames(t *testing.T, ip string, delays map[byte]time.Duration) {
	conn, err := net.ListenPacket("udp", ip+":53")
	succeed(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go answerWithLoopback(conn, delays)
}

func answerWithLoopback(conn net.PacketConn, delays map[byte]time.Duration) {
	const headerBytes = 12
	addresses := map[byte]net.IP{typeA: {127, 0, 0, 1}, typeAAAA: net.IPv6loopback}
	for {
		buffer := make([]byte, 1500)
		n, from, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		nameEnd := headerBytes + strings.IndexByte(string(buffer[headerBytes:n]), 0)
		answer := buffer[:nameEnd+5] // up to the question's type and class
		copy(answer[2:], "\x81\x80\x00\x01\x00\x01\x00\x00\x00\x00")
		kind := answer[nameEnd+2]
		answer = append(answer, 0xc0, headerBytes, 0, kind, 0, 1, 0, 0, 0, 0, 0, byte(len(addresses[kind])))
		answer = append(answer, addresses[kind]...)
		if delay, ok := delays[kind]; ok {
			time.AfterFunc(delay, func() { _, _ = conn.WriteTo(answer, from) })
		}
	}
}
