package relay_test

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/virtual"
)

func TestASubscriberWithOneAddressLearnsThatItsNodeIsRevoked(t *testing.T) {
	virtual.Test(t, testASubscriberWithOneAddressLearnsThatItsNodeIsRevoked)
}

func testASubscriberWithOneAddressLearnsThatItsNodeIsRevoked(t *testing.T) {
	f := newFleet(t, 1, 8)
	name, stolen := f.stolenReceiver(liar{})
	f.revoke(name, f.receiver())
	f.commit(1, 1)
	// With more addresses it would have asked one of the others by then.
	ctx, cancel := context.WithTimeout(f.ctx, 6*stream.Promise)
	defer cancel()
	var failure error
	for command, err := range f.subscriber(stolen).Subscribe(ctx, tidewater.From(1)) {
		if err == nil && command.Index != 1 {
			t.Errorf("got index %d", command.Index)
		} else if ctx.Err() != nil {
			failure = errors.New("it still waits at the revoked node, with no error")
		}
		break
	}
	knownbug.Always(t, "A `Subscriber` with one address trusts a revoked node", failure)
}
