package transport

import (
	"errors"
	"net"
	"strings"

	"tidewater.example/tidewater/internal/network/identity"
)

// ErrOtherVersion is the cause of a dial to a node that does not know the protocol.
var ErrOtherVersion = errors.New("that node runs another version of tidewater; upgrade all nodes to one")

// Distrusted reports whether one end rejected the other's certificate or role,
// which trying again does not cure. A node that has expired may be about to get its renewal.
func Distrusted(err error) bool {
	if errors.Is(err, identity.ErrExpired) {
		return false
	}
	// A TLS alert has no exported type, and also reports a record spoiled on the way.
	alert, _ := errors.AsType[*net.OpError](err)
	rejected := alert != nil && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate")
	return rejected || errors.Is(err, identity.ErrUntrusted) || errors.Is(err, ErrRefused)
}
