package tidewater

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/subscribe"
	"tidewater.example/tidewater/internal/transport"
)

// SubscriberConfig says where a [Subscriber] reads.
type SubscriberConfig struct {
	// Credentials is the path of a client's, a receiver's or an operator's
	// credentials file.
	Credentials string
	// Addresses are host:port of receivers, the preferred one first. Cores will
	// do too, but their bandwidth is better kept for agreement.
	Addresses []string
	// Logger is told when a node fails. It defaults to none.
	Logger *slog.Logger
}

// Subscriber reads the stream from receivers in other processes. When one fails
// or falls out of touch with the cores, a subscription goes on at the next, with
// no gap and no repeat. It checks the cores' signature on all that it delivers.
// A subscription also ends, with the reason, if every node refuses the credentials.
type Subscriber struct {
	Reader
	http *http.Client
	end  context.CancelFunc
}

// NewSubscriber returns a Subscriber. Each subscription connects by itself.
func NewSubscriber(config SubscriberConfig) (*Subscriber, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("a subscriber needs the address of at least one receiver")
	}
	if err := transport.CheckAddresses(config.Addresses); err != nil {
		return nil, err
	}
	credentials, err := identity.Load(config.Credentials)
	if err != nil {
		return nil, err
	}
	s := &Subscriber{http: transport.HTTPClient(credentials, nil, identity.Receiver, identity.Core)}
	remote := &subscribe.Remote{HTTP: s.http, Credentials: credentials, Logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	for _, address := range config.Addresses {
		remote.URLs = append(remote.URLs, "https://"+address)
	}
	remote.Life, s.end = context.WithCancel(context.Background())
	s.source, s.snapshots = remote, remote
	return s, nil
}

// Close ends all subscriptions.
func (s *Subscriber) Close() error {
	s.end()
	s.http.CloseIdleConnections()
	return nil
}
