package lease

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"
)

const (
	// MaxNameBytes is the size of the longest name, of the longest holder and of the longest id.
	MaxNameBytes = 1024
	// MaxTTL is the longest time for which a lease is granted or renewed.
	MaxTTL = 365 * 24 * time.Hour
	// maxTurn is the longest that a waiter may have a free name kept for it.
	maxTurn = time.Minute
)

var errNeedsFormat7 = fmt.Errorf("%w: to leave takes format 7: run tidewater finalize", ErrInvalid)

type operation string

const (
	acquire  operation = "acquire"
	renew    operation = "renew"
	extend   operation = "extend"
	release  operation = "release"
	withdraw operation = "withdraw"
	leave    operation = "leave"
)

// request is a command about a lease. It is JSON, so that any language can submit one.
type request struct {
	Op     operation `json:"lease"`
	Name   string    `json:"name"`
	Holder string    `json:"holder,omitempty"`
	Token  uint64    `json:"token,omitempty"`
	Millis uint64    `json:"ttl_ms,omitempty"`
	// ID names one caller's attempt to acquire, so that it can be repeated or withdrawn.
	ID string `json:"id,omitempty"`
	// TurnMillis, unless 0, asks for a place in line. It is how long the caller may need to claim a free name.
	TurnMillis uint64 `json:"turn_ms,omitempty"`
	// BeganMillis, unless 0, is the Unix time at which the call began that makes this request. See ended.go.
	BeganMillis uint64 `json:"began_ms,omitempty"`
}

func millis(d time.Duration) uint64 { return uint64(max(d.Milliseconds(), 0)) }

// setEnd has a lease last for the request's time to live, from a command's two times. Only a
// renewal may bring the end nearer: any other request may be a late repeat of an earlier one.
func (r request) setEnd(l *Lease, wall, leaseTime time.Time) {
	ttl := time.Duration(r.Millis) * time.Millisecond
	if r.Op != renew && l.end().After(leaseTime.Add(ttl)) {
		return
	}
	if l.Expires = wall.Add(ttl); !leaseTime.IsZero() {
		l.Deadline = leaseTime.Add(ttl)
	}
}

// parseRequest reads a command. It is a request if, and only if, it is a JSON object
// whose member "lease" is a string that is not empty.
func parseRequest(data []byte) (r request, err error) {
	// Most commands are the application's own, and must not pay for a JSON decoder.
	// JSON can spell a letter only as itself or as \u006X or \u007X.
	if !bytes.Contains(data, []byte(`"lease"`)) && !bytes.Contains(data, []byte(`\u006`)) && !bytes.Contains(data, []byte(`\u007`)) {
		return r, ErrNotLease
	}
	// A map, since a struct's fields would match in any case.
	var m members
	if json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &m) != nil || json.Unmarshal(m["lease"], &r.Op) != nil || r.Op == "" {
		return r, ErrNotLease
	}
	if !utf8.Valid(data) {
		return r, fmt.Errorf("%w: it is not UTF-8", ErrInvalid)
	}
	err = errors.Join(m.read("name", &r.Name), m.read("holder", &r.Holder), m.read("id", &r.ID), m.read("token", (*integer)(&r.Token)),
		m.read("ttl_ms", (*integer)(&r.Millis)), m.read("turn_ms", (*integer)(&r.TurnMillis)))
	if err != nil {
		return r, err
	}
	_ = m.read("began_ms", (*integer)(&r.BeganMillis)) // Stored logs may have anything under that name.
	return r, r.check()
}

type members map[string]json.RawMessage

// read leaves to as it is if the member is absent or null.
func (m members) read(key string, to any) error {
	if text := m[key]; text != nil && string(text) != "null" && json.Unmarshal(text, to) != nil {
		return fmt.Errorf("%w: %s cannot be %.40s", ErrInvalid, key, text)
	}
	return nil
}

// integer is a JSON number, or a string that holds one, as the API prints them.
type integer uint64

func (i *integer) UnmarshalJSON(text []byte) error {
	n, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	*i = integer(n)
	return err
}

func (r request) check() error {
	switch {
	case r.Op != acquire && r.Op != renew && r.Op != extend && r.Op != release && r.Op != withdraw && r.Op != leave:
		return fmt.Errorf("%w: %.40q is not acquire, renew, extend, release, withdraw or leave", ErrInvalid, r.Op)
	case !validName(r.Name):
		return fmt.Errorf("%w: a name is 1 to %d bytes of UTF-8", ErrInvalid, MaxNameBytes)
	case r.Op == acquire && !validName(r.Holder):
		return fmt.Errorf("%w: a holder is 1 to %d bytes of UTF-8", ErrInvalid, MaxNameBytes)
	case (r.Op == renew || r.Op == extend || r.Op == release) && r.Token == 0:
		return fmt.Errorf("%w: to %s takes the lease's token", ErrInvalid, r.Op)
	case (r.Op == acquire || r.Op == renew || r.Op == extend) && (r.Millis < 1 || r.Millis > millis(MaxTTL)):
		return fmt.Errorf("%w: a time to live is from 1 ms to 365 days, not %d ms", ErrInvalid, r.Millis)
	case (r.ID != "" || r.Op == withdraw || r.Op == leave || r.TurnMillis > 0) && !validName(r.ID):
		return fmt.Errorf("%w: an id is 1 to %d bytes of UTF-8, and to wait, withdraw or leave takes one", ErrInvalid, MaxNameBytes)
	case r.TurnMillis > millis(maxTurn):
		return fmt.Errorf("%w: a turn is a minute at most, not %d ms", ErrInvalid, r.TurnMillis)
	}
	return nil
}

func validName(name string) bool {
	return name != "" && len(name) <= MaxNameBytes && utf8.ValidString(name)
}
