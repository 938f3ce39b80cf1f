package tidewater

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// SubscriberConfig says where a [Subscriber] reads.
type SubscriberConfig struct {
	// Credentials is the path of a client's, a receiver's or an operator's
	// credentials file.
	Credentials string
	// Addresses are host:port of receivers, the preferred one first. Cores will
	// do too, but their bandwidth is better kept for agreement. With two
	// addresses or more, it learns of new cores from a core that it reads. With one,
	// it reads no other node, but asks a core every 10 s whether that one is revoked.
	Addresses []string
	// Cores are host:port of cores that are never read, and asked only whether to believe a node. Give
	// them beside a single address: a node that was stolen before the first call names no honest core.
	Cores []string
	// Logger is told when a node fails, stalls or is cut off. It defaults to none.
	Logger *slog.Logger
}

// Subscriber reads the stream from receivers in other processes. When one fails,
// stalls or falls out of touch with the cores, a subscription goes on at the next, with
// no gap and no repeat. It checks the cores' signature on all that it delivers.
// A subscription also ends, with the reason, if every node refuses the credentials.
//
// It leaves a node after 1 s of silence. Before it ends with a [*TrimmedError], a [*LostError], an
// [*EpochError] or an [*UnknownHistoryError], it asks its other nodes, for up to a minute.
type Subscriber struct {
	Reader
	end context.CancelFunc
}

// SubscriberOption lets this module's tests replace the network. Applications need none.
type SubscriberOption func(*transport.Network)

// NewSubscriber returns a Subscriber. Each subscription connects by itself.
func NewSubscriber(config SubscriberConfig, options ...SubscriberOption) (*Subscriber, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("a subscriber needs the address of at least one receiver")
	}
	if err := cmp.Or(transport.CheckAddresses(config.Addresses), transport.CheckAddresses(config.Cores)); err != nil {
		return nil, err
	}
	credentials, err := identity.Load(config.Credentials)
	if err != nil {
		return nil, err
	}
	var network transport.Network
	for _, option := range options {
		option(&network)
	}
	life, end := context.WithCancel(context.Background())
	client := transport.HTTPClientUntil(life, credentials, network, identity.Receiver, identity.Core)
	remote := &subscribe.Remote{HTTP: client, Life: life, Credentials: credentials, Logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	remote.URLs, remote.Cores = subscribe.URLsOf(config.Addresses), slices.Clone(config.Cores)
	reads := &current.Client{HTTP: client, Nodes: remote.Addresses, Life: life, Credentials: credentials}
	reads.Prefer(config.Addresses[0])
	readIndex := func(ctx context.Context) (current.Index, error) {
		if err := remote.AwaitRevocations(ctx); err != nil {
			return current.Index{}, err
		}
		return reads.ReadIndex(ctx)
	}
	remote.ReadPresent = func(ctx context.Context) (history.Present, error) {
		at, err := readIndex(ctx)
		return at.Next, err
	}
	return &Subscriber{Reader: Reader{source: remote, readIndex: readIndex, snapshots: remote, cluster: credentials.Cluster()}, end: end}, nil
}

// Close ends all subscriptions, and closes their connections.
func (s *Subscriber) Close() error {
	s.end()
	return nil
}
