package fleet

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/node/tunnel"
)

func TestOnlyACoresWordMakesAnAddressCertain(t *testing.T) {
	b := coreBook{seeds: []string{"hub:443"}}
	expect := func(when string, certain, likely []string) {
		t.Helper()
		if !slices.Equal(b.certain(), certain) || !slices.Equal(b.likely(), likely) {
			t.Errorf("%s, %v are certain and %v likely; want %v and %v", when, b.certain(), b.likely(), certain, likely)
		}
	}
	expect("at first", nil, nil)
	b.noteRumor([]string{"a:1", "printer:631"})
	expect("after a receiver's word", nil, []string{"a:1", "printer:631"})
	b.noteCore("a:1", false, []string{"a:1", "b:1"})
	b.noteRumor([]string{"printer:631"})
	expect("after a core's word", []string{"a:1", "b:1"}, []string{"a:1", "b:1"})
}

func TestADepotBehindAForwarderAsksAtAllItsSeeds(t *testing.T) {
	b := coreBook{seeds: []string{"a:443", "b:443"}}
	b.noteCore("a:443", false, []string{"a:1", "b:1"})
	if want := []string{"a:1", "b:1", "a:443", "b:443"}; !slices.Equal(b.likely(), want) {
		t.Errorf("it asks at %v, want %v", b.likely(), want)
	}
	b.noteCore("b:443", false, []string{"b:1", "c:1"})
	if want := []string{"b:443", "b:1", "c:1"}; !slices.Equal(b.certain(), want) {
		t.Errorf("after a core has left, %v are certain, want %v", b.certain(), want)
	}
}

func TestNoReceiverNamesAnAddressForATunnel(t *testing.T) {
	b := coreBook{seeds: []string{"hub:443", "forwarder:443", "other:443"}}
	list := []string{"a:1"}
	b.noteRumor([]string{"rumor:1", "chosen:1"})
	b.noteCore("hub:443", true, list)
	b.noteCore("chosen:1", false, list)
	b.noteCore("forwarder:443", false, list)
	for address, want := range map[string]tunnel.Standing{
		"a:1": tunnel.Named, "forwarder:443": tunnel.Named, "hub:443": tunnel.Hearsay, "chosen:1": tunnel.Hearsay,
		"rumor:1": tunnel.Unknown, "other:443": tunnel.Unknown,
	} {
		if got := b.standing(address); got != want {
			t.Errorf("%s has the standing %d, want %d", address, got, want)
		}
	}
}
