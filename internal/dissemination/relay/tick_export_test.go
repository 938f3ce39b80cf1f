package relay

import "tidewater.example/tidewater/internal/stream"

// TickIn returns the tick in a frame, or nil.
func TickIn(frame []byte) *stream.Tick {
	f, _ := parseFrame(frame)
	return f.tick
}
