package lease

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// parseFormat2 reads a command that has no lease time, as it was read when it was new.
// Stored logs rest on every quirk of it, so it must never change.
func parseFormat2(data []byte) (request, error) {
	if !bytes.Contains(data, []byte(`"lease"`)) {
		return request{}, ErrNotLease
	}
	var r struct {
		Op     operation `json:"lease"`
		Name   string    `json:"name"`
		Holder string    `json:"holder"`
		Token  uint64    `json:"token"`
		Millis int64     `json:"ttl_ms"`
	}
	// A field of the wrong type is an error, but the others are still read.
	switch err := json.Unmarshal(data, &r); {
	case r.Op == "":
		return request{}, ErrNotLease
	case err != nil:
		return request{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	case r.Op != acquire && r.Op != renew && r.Op != release:
		return request{}, fmt.Errorf("%w: %.40q is not acquire, renew or release", ErrInvalid, r.Op)
	}
	known := request{Op: r.Op, Name: r.Name, Holder: r.Holder, Token: r.Token, Millis: uint64(max(r.Millis, 0))}
	return known, known.check()
}
