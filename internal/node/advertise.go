package node

import (
	"context"
	"fmt"
	"net"
	"unicode/utf8"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// advertised returns the address that others are to dial. If the given one names
// no host, that is the machine's address toward the first seed that is elsewhere:
// its first address may be that of a private bridge, which no other node reaches.
func advertised(given string, seeds []string, source func(context.Context, string) net.IP) (string, error) {
	host, port, err := net.SplitHostPort(given)
	if err != nil {
		return "", fmt.Errorf("the advertised address must be host:port: %w", err)
	}
	if !utf8.ValidString(given) {
		return "", fmt.Errorf("the advertised address %q is not UTF-8", given)
	}
	if host != "" && !net.ParseIP(host).IsUnspecified() {
		return given, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), stream.DeliveryDeadline) // for a name server that is away
	defer cancel()
	for _, seed := range seeds {
		if ip := source(ctx, seed); ip.IsGlobalUnicast() {
			return net.JoinHostPort(ip.String(), port), nil
		}
	}
	addrs, err := net.InterfaceAddrs()
	if err != nil {
		return "", fmt.Errorf("find this machine's address (or give one to advertise): %w", err)
	}
	for _, addr := range addrs {
		if network, ok := addr.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			return net.JoinHostPort(network.IP.String(), port), nil
		}
	}
	return net.JoinHostPort("127.0.0.1", port), nil
}

// sourceToward returns this machine's address on its route to a host:port, or nil
// if it has no route. Connecting a UDP socket sends nothing.
func sourceToward(ctx context.Context, address string) net.IP {
	conn, err := transport.DialAsking(ctx, net.Dialer{}, "udp", address)
	if err != nil {
		return nil
	}
	defer func() { _ = conn.Close() }()
	return conn.LocalAddr().(*net.UDPAddr).IP
}
