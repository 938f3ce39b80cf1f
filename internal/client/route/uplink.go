package route

import (
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// The time allowed for the largest command to reach a core starts at the
	// least, which is 52 Mbit/s. The most is half of 56 kbit/s.
	leastTransfer = 16 * leastPatience
	mostTransfer  = 150 * stream.DeliveryDeadline
	// largeBytes is the least that tells a thin line from a failed core.
	largeBytes = stream.MaxCommandBytes / 64
)

// uplink learns how long a large command takes to leave the client. Until it has
// left, its core can answer neither it nor the pings behind it.
type uplink struct {
	// transfer is the time allowed for the largest command.
	transfer time.Duration
	// bytes is the size of the oldest unanswered command.
	bytes int
	// extended is the time that the present attempt has earned by its core's word.
	extended time.Duration
}

// allowance is the time allowed for the oldest command.
func (u *uplink) allowance() time.Duration {
	return max(u.transfer*time.Duration(u.bytes)/stream.MaxCommandBytes, u.extended)
}

// gaveUp notes that the oldest command is sent anew, for want of an answer.
func (u *uplink) gaveUp() {
	if u.bytes >= largeBytes {
		u.transfer = min(2*u.transfer, mostTransfer)
	}
}

// stillSending notes that the core is well, and has yet to get all of the oldest command after some time.
func (u *uplink) stillSending(took time.Duration) {
	if u.bytes >= largeBytes {
		u.extended = min(took+stream.DeliveryDeadline, mostTransfer)
	}
}

// answered notes how long the oldest command took at its first attempt.
func (u *uplink) answered(took time.Duration) {
	if u.bytes >= largeBytes && 4*took < u.allowance() {
		u.transfer = max(u.transfer/2, leastTransfer)
	}
}
