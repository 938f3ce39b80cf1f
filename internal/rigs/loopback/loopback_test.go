package loopback_test

import (
	"net/netip"
	"testing"

	"tidewater.example/tidewater/internal/rigs/loopback"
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

func TestAKeptBlockGoesOnlyToItsOwner(t *testing.T) {
	reserve := func(near int) (string, func()) {
		addresses, release, err := loopback.Reserve(1, near)
		if err != nil {
			t.Fatal(err)
		}
		return addresses[0], release
	}
	own, release := reserve(0)
	giveUp, err := loopback.Keep(own)
	if err != nil {
		t.Fatal(err)
	}
	defer giveUp()
	release()
	for range 1000 { // There are 90 blocks to draw from.
		other, release := reserve(0)
		if release(); other == own {
			t.Fatalf("another program got %s", own)
		}
	}
	again, release := reserve(int(netip.MustParseAddrPort(own).Port()))
	if release(); again != own {
		t.Errorf("the owner of %s got %s", own, again)
	}
}
