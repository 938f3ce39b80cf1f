package lease

import (
	"bytes"
	"fmt"
	"strings"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/stream"
)

// KeyPrefix is "tidewater/lease/". It starts the key of every request, and of no other command.
const KeyPrefix = stream.LeasePrefix

// Key returns that of the requests about a name: [KeyPrefix], and as many of the name's characters as fit.
// So credentials can be limited to some leases.
func Key(name string) string {
	key := KeyPrefix + name
	return strings.ToValidUTF8(key[:min(len(key), tidewater.MaxKeyBytes)], "")
}

// requestIn reads a command by the rules of its log's format. Those of formats 1 to 4 have no sender and no key,
// and are requests by their bytes.
func requestIn(command tidewater.Command) (request, error) {
	switch {
	case command.LeaseTime.IsZero():
		return parseFormat2(command.Data)
	case command.Sender == "":
		return parseRequest(command.Data)
	case !bytes.HasPrefix(command.Key, []byte(KeyPrefix)):
		return request{}, ErrNotLease
	}
	r, err := parseRequest(command.Data)
	switch {
	case r.Op == "":
		return r, fmt.Errorf(`%w: it is no JSON object with the member "lease"`, ErrInvalid)
	case err == nil && string(command.Key) != Key(r.Name):
		return r, fmt.Errorf("%w: its key must be %q", ErrInvalid, Key(r.Name))
	}
	return r, err
}
