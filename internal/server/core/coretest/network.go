package coretest

import (
	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/server/receiver"
)

// ClientOn puts a client on a network.
func ClientOn(network transport.Network) tidewater.ClientOption {
	return func(config *submit.Config) { config.Network = network }
}

// ReceiverOn puts a receiver on a network.
func ReceiverOn(network transport.Network) tidewater.ReceiverOption {
	return func(config *receiver.Config) { config.Node.Network = network }
}

// SubscriberOn puts a subscriber on a network.
func SubscriberOn(network transport.Network) tidewater.SubscriberOption {
	return func(own *transport.Network) { *own = network }
}
