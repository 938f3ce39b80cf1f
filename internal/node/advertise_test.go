package node

import (
	"context"
	"net"
	"testing"
)

func TestANodeAdvertisesItsAddressTowardTheSeeds(t *testing.T) {
	routes := map[string]string{"here:1": "127.0.0.1", "east:1": "192.0.2.7", "west:1": "2001:db8::7"}
	source := func(_ context.Context, seed string) net.IP { return net.ParseIP(routes[seed]) }
	for _, c := range []struct {
		given string
		seeds []string
		want  string
	}{
		{"[::]:7400", []string{"unknown:1", "here:1", "east:1", "west:1"}, "192.0.2.7:7400"},
		{":7400", []string{"west:1"}, "[2001:db8::7]:7400"},
		{"depot:7401", []string{"east:1"}, "depot:7401"},
	} {
		if got, err := advertised(c.given, c.seeds, source); got != c.want {
			t.Errorf("%s with the seeds %v: got %s, %v; want %s", c.given, c.seeds, got, err, c.want)
		}
	}
	if ip := sourceToward(t.Context(), "127.0.0.1:1"); !ip.IsLoopback() {
		t.Errorf("the way to loopback starts at %v", ip)
	}
}
