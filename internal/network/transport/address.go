package transport

import (
	"fmt"
	"net"
	"strconv"
	"unicode/utf8"
)

// CheckAddresses names the first address that is not a host:port, which no
// amount of dialing would reach.
func CheckAddresses(addresses []string) error {
	for _, address := range addresses {
		_, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil || !utf8.ValidString(address) {
			return fmt.Errorf("%q is not a host:port", address)
		}
	}
	return nil
}
