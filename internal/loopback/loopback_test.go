package loopback_test

import (
	"net/netip"
	"testing"

	"tidewater.example/tidewater/internal/loopback"
)

func TestPortsLieBelowEveryCommonEphemeralRange(t *testing.T) {
	const lowestEphemeral = 16000 // gVisor's; Linux begins at 32768 by default
	for _, near := range []int{0, lowestEphemeral - 1, 21348} {
		addresses, release, err := loopback.Reserve(100, near)
		if err != nil {
			t.Fatal(err)
		}
		release()
		for _, address := range addresses {
			if netip.MustParseAddrPort(address).Port() >= lowestEphemeral {
				t.Fatalf("near %d: an outgoing connection could take %s", near, address)
			}
		}
	}
}
