package fleet

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

func TestABusyMomentIsNoLackOfRoom(t *testing.T) {
	var g roomGauge
	for second := 0; second <= 60; second += 2 {
		trip, uplink := 0.5, 1e3
		if second == 30 {
			trip, uplink = 0.125, 4e6
		}
		room := g.add(time.Duration(second)*time.Second, &v1.NodeStatus{
			Neighbors: []*v1.Neighbor{{RoundTripSeconds: trip / 8}, {RoundTripSeconds: trip, LanesIn: []uint32{1}}, {RoundTripSeconds: 9}, {}},
			Readings:  []*v1.Reading{{Basis: "other", BasisValue: 1}, {Basis: uplinkReading, BasisValue: uplink}},
			Counters:  &v1.Counters{PayloadBytesIn: uint64(7e9 + 3e6*second), DuplicateBytes: uint64(1e6 * second)},
		})
		want := &v1.Room{UplinkBytesPerSecond: 4e6, StreamBytesPerSecond: 2e6, NearestSeconds: 0.125 / 8, ParentSeconds: 0.125}
		if second < 60 && room != nil || second == 60 && !proto.Equal(room, want) {
			t.Errorf("after %d s it has %v", second, room)
		}
	}
}
