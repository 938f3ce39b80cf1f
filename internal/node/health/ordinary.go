package health

import "time"

// The terms of an ordinary fleet, in which no block is late.
const (
	// OrdinaryRoom is the least ratio of a capacity to what it must carry.
	OrdinaryRoom = 1.5
	// OrdinaryFar is the longest round trip between two regions.
	OrdinaryFar = 150 * time.Millisecond
	// OrdinaryNear is the longest inside one.
	OrdinaryNear = 20 * time.Millisecond
	// OrdinaryWeak is the share of the receivers whose uplinks may carry less than one stream.
	OrdinaryWeak = 0.5
)
