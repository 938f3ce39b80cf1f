package lease

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"
	"unicode/utf8"
)

const (
	// MaxNameBytes is the size of the longest name, and of the longest holder.
	MaxNameBytes = 1024
	// MaxTTL is the longest time for which a lease is granted or renewed.
	MaxTTL = 365 * 24 * time.Hour
)

type operation string

const (
	acquire operation = "acquire"
	renew   operation = "renew"
	release operation = "release"
)

// request is a command about a lease. It is JSON, so that any language can submit one.
type request struct {
	Op     operation `json:"lease"`
	Name   string    `json:"name"`
	Holder string    `json:"holder,omitempty"`
	Token  uint64    `json:"token,omitempty"`
	Millis int64     `json:"ttl_ms,omitempty"`
}

func (r request) end(from time.Time) time.Time {
	return from.Add(time.Duration(r.Millis) * time.Millisecond)
}

func parseRequest(data []byte) (r request, err error) {
	// Most commands are the application's own, and must not pay for a JSON decoder.
	if !bytes.Contains(data, []byte(`"lease"`)) {
		return r, ErrNotLease
	}
	// A field of the wrong type is an error, but the others are still read.
	switch err = json.Unmarshal(data, &r); {
	case r.Op == "":
		return r, ErrNotLease
	case err != nil:
		return r, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return r, r.check()
}

func (r request) check() error {
	switch {
	case r.Op != acquire && r.Op != renew && r.Op != release:
		return fmt.Errorf("%w: %.40q is not acquire, renew or release", ErrInvalid, r.Op)
	case !validName(r.Name):
		return fmt.Errorf("%w: a name is 1 to %d bytes of UTF-8", ErrInvalid, MaxNameBytes)
	case r.Op == acquire && !validName(r.Holder):
		return fmt.Errorf("%w: a holder is 1 to %d bytes of UTF-8", ErrInvalid, MaxNameBytes)
	case r.Op != acquire && r.Token == 0:
		return fmt.Errorf("%w: to %s takes the lease's token", ErrInvalid, r.Op)
	case r.Op != release && (r.Millis < 1 || r.Millis > MaxTTL.Milliseconds()):
		return fmt.Errorf("%w: a time to live is from 1 ms to 365 days, not %d ms", ErrInvalid, r.Millis)
	}
	return nil
}

func validName(name string) bool {
	return name != "" && len(name) <= MaxNameBytes && utf8.ValidString(name)
}
