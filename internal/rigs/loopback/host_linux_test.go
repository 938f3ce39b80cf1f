package loopback

import (
	"net/netip"
	"os"
)

// Linux answers on all of 127.0.0.0/8, so each run of these tests takes an address that no other program shares.
func init() {
	pid := os.Getpid() // at most 22 bits
	host = netip.AddrFrom4([4]byte{127, 128 | byte(pid>>16), byte(pid >> 8), byte(pid)}).String()
}
