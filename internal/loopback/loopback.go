// Package loopback finds ports for nodes that run on this machine.
//
// The ports lie below 16000, where the lowest common ephemeral range begins, so no
// outgoing connection can take one while its node is down. Programs share them in
// blocks: a program owns a block while it listens on the block's first port.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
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
	if near < firstPort {
		near = firstPort + rand.N(ports)
	}
	start := near - near%blockPorts - firstPort
	for i := 0; len(addresses) < n; i++ {
		if i == ports {
			release()
			return nil, nil, fmt.Errorf("fewer than %d ports are free from %d to %d", n, firstPort, firstPort+ports-1)
		}
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+(start+i)%ports))
		l, err := net.Listen("tcp", address)
		switch guard := i%blockPorts == 0; {
		case guard && err != nil:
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
