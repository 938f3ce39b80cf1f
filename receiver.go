package tidewater

import (
	"context"
	"log/slog"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/server/relay/spool"
)

// ReceiverConfig describes a receiver. Credentials and Seeds are required.
type ReceiverConfig struct {
	// Credentials is the path of a receiver's credentials file.
	Credentials string
	// Seeds are host:port addresses of other nodes, usually the cores.
	Seeds []string
	// Listen is the host:port on which the receiver relays to others and serves
	// the network API. Empty is any free port on all interfaces.
	Listen string
	// Advertise is the host:port at which others reach it, if not Listen.
	Advertise string
	// Zone names the place where it is, such as its region, as that is named on the
	// other nodes there. It defaults to the zone in its credentials, and may stay empty.
	Zone string
	// DataDir is a folder of the receiver's own, or empty. With one, it keeps revocations there, and up to 1 GiB of
	// the stream: for subscriptions that come back while it is cut off, also after its restart, and for other receivers.
	DataDir string
	// Logger defaults to none. A receiver is quiet while all is well.
	Logger *slog.Logger
}

// ReceiverOption lets this module's lab replace the network and the tuning.
// Applications need none.
type ReceiverOption func(*receiver.Config)

// Receiver is a receiver inside the application's process: a member of the
// fleet that takes in the stream, checks it, and passes it on to others. It needs
// no disk. Up to 256 subscriptions, at any positions, can share it.
type Receiver struct {
	Reader
	server *receiver.Receiver
}

// StartReceiver starts a receiver, which runs until Close. It does not wait for
// the cluster: subscriptions do, and Status says what for.
func StartReceiver(ctx context.Context, config ReceiverConfig, options ...ReceiverOption) (*Receiver, error) {
	credentials, err := identity.Load(config.Credentials)
	if err != nil {
		return nil, err
	}
	full := receiver.Config{
		Node:  node.Config{Credentials: credentials, Listen: config.Listen, Advertise: config.Advertise, Zone: config.Zone, DataDir: config.DataDir, Logger: config.Logger},
		Seeds: slices.Clone(config.Seeds),
		Spool: relay.SpoolConfig{Dir: config.DataDir, Bytes: spool.DefaultBytes},
	}
	for _, option := range options {
		option(&full)
	}
	server, err := receiver.Start(ctx, full)
	if err != nil {
		return nil, err
	}
	reader := Reader{source: server, readIndex: server.ReadIndex, snapshots: server.Snapshots(), board: server.Progress(), cluster: credentials.Cluster()}
	return &Receiver{Reader: reader, server: server}, nil
}

// Addr returns the host:port at which others reach the receiver.
func (r *Receiver) Addr() string { return r.server.Addr() }

// Status says how far the receiver is, who feeds it and whom it feeds, and what
// it waits for, if anything.
func (r *Receiver) Status() *v1.NodeStatus { return r.server.Status() }

// Close hands the receivers that this one feeds over to others, which takes up
// to a second or two, and ends all subscriptions.
func (r *Receiver) Close() error { return r.server.Close() }
