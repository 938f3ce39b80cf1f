package membership_test

import (
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/gossip/membership"
)

func TestAnAddressThatIsNoTextIsMalformed(t *testing.T) {
	for address, good := range map[string]bool{"depot:7400": true, "dépôt:7400": true, "": false, "127.0.0.\xff:1": false} {
		in := codec.NewReader(membership.AppendContacts(nil, []membership.Contact{{Address: address}}))
		if membership.ReadContacts(in); (in.Close() == nil) != good {
			t.Errorf("reading %q gave %v", address, in.Err())
		}
	}
}
