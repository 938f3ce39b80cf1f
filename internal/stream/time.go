package stream

import "time"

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
