package node

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
)

func TestADialForAnEarlierProtocolIsToldOfTheOtherVersion(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core := start(t, Config{Credentials: cluster.Core(0)})
	depot := cluster.Credentials(identity.Receiver, "depot")
	for _, earlier := range []Protocol{"tidewater-gossip/1", "tidewater-fleet/4"} {
		_, err := Dial(t.Context(), depot, nil, core.Address(), earlier)
		if !errors.Is(err, transport.ErrOtherVersion) {
			t.Errorf("a dial for %s gets %v", earlier, err)
		}
	}
}
