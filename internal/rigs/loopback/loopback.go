// Package loopback finds ports for nodes that run on this machine.
//
// The ports lie below 16000, where the lowest common ephemeral range begins, so no
// outgoing connection can take one while its node is down. Programs share them in
// blocks: a program owns a block while it listens on the block's first port.
// While somebody listens on its last port, it is kept for the one who owned it.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"

	"tidewater.example/tidewater/internal/network/transport"
)

const (
	firstPort  = 10240
	ports      = 90 * blockPorts
	blockPorts = 64
)

// Reserve returns n free addresses, and a function to give them up. It starts
// with the block of the port near, so that a cluster tends to get its old ports
// back; if near is 0, with any block.
func Reserve(n, near int) (addresses []string, release func(), err error) {
	var guards []net.Listener
	release = func() {
		for _, guard := range guards {
			_ = guard.Close()
		}
	}
	returns := near >= firstPort
	if !returns {
		near = firstPort + rand.N(ports)
	}
	start := near - near%blockPorts - firstPort
	for i := 0; len(addresses) < n; i++ {
		if i == ports {
			release()
			return nil, nil, fmt.Errorf("fewer than %d ports are free from %d to %d", n, firstPort, firstPort+ports-1)
		}
		port, guard := firstPort+(start+i)%ports, i%blockPorts == 0
		if port == lastOfBlock(port) {
			continue
		}
		keptForAnother := func() bool { return guard && (i > 0 || !returns) && kept(port) }
		if keptForAnother() {
			i += blockPorts - 1
			continue
		}
		address := addressOf(port)
		l, err := transport.TCP{}.Listen(address)
		switch {
		case guard && err != nil:
			i += blockPorts - 1
		case keptForAnother(): // Its owner left between the question above and the listening.
			_ = l.Close()
			i += blockPorts - 1
		case guard:
			guards = append(guards, l)
		case err == nil:
			_ = l.Close()
			addresses = append(addresses, address)
		}
	}
	return addresses, release, nil
}

// Keep lets the owner of an address stop and come back. Until release, Reserve gives the address's
// block only to a caller who names one of its ports. Call it while the owner still runs.
func Keep(address string) (release func(), err error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	l, err := transport.TCP{}.Listen(addressOf(lastOfBlock(int(parsed.Port()))))
	if err != nil {
		return nil, err
	}
	return func() { _ = l.Close() }, nil
}

// kept dials, since to listen would make a Keep at that moment fail.
func kept(port int) bool {
	conn, err := net.Dial("tcp", addressOf(lastOfBlock(port)))
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func lastOfBlock(port int) int { return port - port%blockPorts + blockPorts - 1 }

// host is a variable for this package's tests, which must have the blocks to themselves.
var host = "127.0.0.1"

func addressOf(port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
