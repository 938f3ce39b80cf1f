package fleet

import (
	"math"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

const (
	// roomWindow is long enough that a burst or a busy moment does not pass for the lack of room.
	roomWindow = time.Minute
	// uplinkReading is the measurement behind one of gossip's readings.
	uplinkReading = "uplink_bytes_per_second"
)

// UplinkOf returns the bytes a second that a node has measured of its uplink, or 0.
func UplinkOf(s *v1.NodeStatus) float64 {
	for _, r := range s.GetReadings() {
		if r.GetBasis() == uplinkReading {
			return r.GetBasisValue()
		}
	}
	return 0
}

// roomGauge keeps the best of what a receiver measures during each roomWindow.
type roomGauge struct {
	open, done *v1.Room
	// since is when the open window began, and takenIn how much of the stream had come by then.
	since   time.Duration
	takenIn float64
}

// add takes a status, and returns the last whole window, or nil.
func (g *roomGauge) add(now time.Duration, s *v1.NodeStatus) *v1.Room {
	nearest, parent := math.Inf(1), 0.0
	for _, n := range s.GetNeighbors() {
		if trip := n.GetRoundTripSeconds(); trip > 0 {
			if nearest = min(nearest, trip); len(n.GetLanesIn()) > 0 {
				parent = max(parent, trip)
			}
		}
	}
	if s.GetWaitingFor() != "" || parent == 0 { // it measures nothing while it is not fed
		return g.done
	}
	takenIn := float64(s.GetCounters().GetPayloadBytesIn()) - float64(s.GetCounters().GetDuplicateBytes())
	if g.open == nil {
		g.open, g.since, g.takenIn = &v1.Room{NearestSeconds: float32(nearest), ParentSeconds: float32(parent)}, now, takenIn
	}
	r := g.open
	r.UplinkBytesPerSecond = max(r.GetUplinkBytesPerSecond(), float32(UplinkOf(s)))
	r.NearestSeconds, r.ParentSeconds = min(r.GetNearestSeconds(), float32(nearest)), min(r.GetParentSeconds(), float32(parent))
	if now-g.since >= roomWindow {
		r.StreamBytesPerSecond = float32((takenIn - g.takenIn) / (now - g.since).Seconds())
		g.open, g.done = nil, r
	}
	return g.done
}
