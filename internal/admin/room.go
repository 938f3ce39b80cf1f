package admin

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/node/health"
)

const (
	seeSizing = "; see Sizing in docs/install.md."
	// loneShare of the receivers may be alone in their regions, and so have no neighbor nearby.
	loneShare = 0.1
)

// diagnoseRoom warns of a fleet with less room than an ordinary one, as far as its nodes can measure it.
func (r *Report) diagnoseRoom() {
	var rooms []*v1.Room
	var rates []float64
	var far, lone []string
	var supply float64
	for _, n := range r.Nodes {
		if n.Detail.GetAgreement() != nil {
			supply += fleet.UplinkOf(n.Detail.NodeStatus)
		}
		if n.room == nil {
			continue
		}
		rooms, rates = append(rooms, n.room), append(rates, float64(n.room.GetStreamBytesPerSecond()))
		if supply += float64(n.room.GetUplinkBytesPerSecond()); n.room.GetParentSeconds() > float32(health.OrdinaryFar.Seconds()) {
			far = append(far, n.Name)
		}
		if n.room.GetNearestSeconds() > float32(health.OrdinaryNear.Seconds()) {
			lone = append(lone, n.Name)
		}
	}
	if len(rooms) == 0 {
		return
	}
	warn := func(format string, args ...any) {
		r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)+seeSizing)
	}
	slices.Sort(rates)
	rate, all, weak := rates[(len(rates)-1)/2], float64(len(rooms)), 0 // one that makes up a backlog takes in more
	for _, room := range rooms {
		if float64(room.GetUplinkBytesPerSecond()) < rate {
			weak++
		}
	}
	stream := humanize.Bytes(uint64(max(rate, 0))) + "/s"
	if supply < health.OrdinaryRoom*rate*all {
		warn("The uplinks together carry %.2f times what the receivers need of a stream of %s, and an ordinary fleet's carry %v times. Add uplink, or send less", supply/(rate*all), stream, health.OrdinaryRoom)
	}
	if float64(weak) > health.OrdinaryWeak*all {
		warn("The uplinks of %d of %d receivers carry less than the stream of %s, and in an ordinary fleet at most half do. Add uplink, or send less", weak, len(rooms), stream)
	}
	if len(far) > 0 {
		warn("%s: fed over a round trip of more than %v, the most between an ordinary fleet's regions. Commands may come late there after a failure", someOf(far), health.OrdinaryFar)
	}
	if len(lone) > 1 && float64(len(lone)) > loneShare*all {
		warn("%s: no neighbor within a round trip of %v, the most inside an ordinary fleet's region. Commands may come late there after a failure", someOf(lone), health.OrdinaryNear)
	}
}
