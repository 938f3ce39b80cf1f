package stream

import (
	"time"

	"tidewater.example/tidewater/internal/base/codec"
)

// Time counts microseconds since the Unix epoch. 0 is no time, which is what
// the blocks of format 1 have.
type Time uint64

// TimeOf converts a clock's reading. One from before 1970 becomes the earliest Time.
func TimeOf(t time.Time) Time { return Time(max(t.UnixMicro(), 1)) }

// Add returns the time d later. d is not negative.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// UTC returns t as a time.Time, which is the zero one for no time.
func (t Time) UTC() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(t)).UTC()
}

// LeaseClock is the clock that leases run on, as of some slot. It is zero until a core
// of format 3 has led. internal/consensus/paxos/lease.go says how it moves, and why that is safe.
type LeaseClock struct {
	// Time starts from the stream's time, and then counts only time that has really passed.
	Time Time
	// Trail is a digest of all values since the clock started.
	Trail uint64
}

// Append appends the encoding of c: time uvarint | trail 8 bytes.
func (c LeaseClock) Append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendUint(b, c.Time), c.Trail)
}

// ReadLeaseClock reads what LeaseClock.Append wrote.
func ReadLeaseClock(r *codec.Reader) LeaseClock {
	return LeaseClock{Time: Time(r.Uint()), Trail: r.Fixed()}
}
