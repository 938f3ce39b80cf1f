package relay_test

// A thief would keep its revocation from a subscriber with one address. Three things do not pass
// through the node: the subscriber's own file, its clock, and the cores that the node has named before.

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

func (f *fleet) loneSubscriber(address string, revocations []byte, log logged) *tidewater.Subscriber {
	path := filepath.Join(f.t.TempDir(), "lone.pem")
	written := vfs.WriteFile(path, append(f.PEM(identity.Client, "lone"), revocations...))
	s, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: path, Addresses: []string{address}, Logger: slog.New(slog.NewTextHandler(log, nil)),
	}, coretest.SubscriberOn(f.Network))
	if err := errors.Join(written, err); err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestASubscriberWithOneAddressRefusesANodeThatItsFileRevokes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		name, stolen := f.stolenReceiver(liar{})
		revocation, err := f.Authority.Revoke(name, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		err = f.app(f.loneSubscriber(stolen, revocation, nil), tidewater.From(1)).failure()
		if err == nil || !strings.Contains(err.Error(), name+" is revoked") {
			t.Errorf("got %v", err)
		}
	})
}

func TestASubscriberWithOneAddressTrustsAThiefOnlyUntilTheCertificateEnds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 8)
		file, notIssued := f.Issue(identity.Request{Name: "stolen", Role: identity.Receiver, Validity: 20 * time.Second})
		stolen, notParsed := identity.Parse(file)
		thief, err := node.New(node.Config{Credentials: stolen, Listen: "127.0.0.1:0", Network: f.Network})
		if err := errors.Join(notIssued, notParsed, err); err != nil {
			t.Fatal(err)
		}
		defer thief.Close()
		subscriptions.Handler{Source: liar{}, Stale: func() bool { return false }, Progress: progress.NewBoard()}.Mount(thief)
		thief.Serve()

		log := make(logged, 64)
		commands := f.loneSubscriber(thief.Address(), nil, log).Subscribe(f.ctx, tidewater.From(1))
		go commands(func(tidewater.Command, error) bool { return false })
		f.awaitLine(log, "receiver stolen expired")
		if over := time.Since(stolen.Self().Expiry); over > stream.DeliveryDeadline {
			t.Errorf("it stayed for %v after the end", over)
		}
	})
}

// A node that was honest at first has had the time to say whom else to ask.
func TestASubscriberWithOneAddressLearnsThatItsNodeIsRevoked(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 3, 8)
		stolen, err := node.New(node.Config{Credentials: f.Core(0), Listen: "127.0.0.1:0", Network: f.Network})
		if err != nil {
			t.Fatal(err)
		}
		defer stolen.Close()
		subscriptions.Handler{
			Source: liar{}, Stale: func() bool { return false }, Progress: progress.NewBoard(),
			References: func() []string { return f.Addresses[1:] },
		}.Mount(stolen)
		stolen.Serve()
		f.commit(1, 1)

		const honestFor = stream.DeliveryDeadline
		// With more addresses it would have asked one of the others by then.
		ctx, cancel := context.WithTimeout(f.ctx, honestFor+6*stream.DeliveryDeadline)
		defer cancel()
		time.AfterFunc(honestFor, func() { f.Revoke(stolen.Name()) })
		for command, err := range f.subscriber(stolen.Address()).Subscribe(ctx, tidewater.From(1)) {
			if err == nil && command.Index != 1 {
				t.Errorf("got index %d", command.Index)
			} else if ctx.Err() != nil {
				t.Error("it still waits at the revoked node, with no error")
			}
			break
		}
	})
}
