package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// openWithin bounds a caller's request and the dial for it.
const openWithin = 2 * stream.DeliveryDeadline

var errNoRequest = errors.New("the first frame names no address")

// Standing is what a carrier knows of an address.
type Standing int

const (
	// Unknown is refused.
	Unknown Standing = iota
	// Hearsay has led to a core, but perhaps only as another machine reads it. So it is passed on to other carriers, and never dialed.
	Hearsay
	// Named is a core's by the word of a core, or of this machine's operator.
	Named
)

// Carrier is a receiver's part. It dials only addresses that are Named.
type Carrier struct {
	dialer   *Dialer
	standing func(address string) Standing
	open     *quota.Calls
}

// NewCarrier returns one that has up to most tunnels, of which no holder can take more than half and a few.
func NewCarrier(dialer *Dialer, standing func(address string) Standing, most int) *Carrier {
	return &Carrier{dialer: dialer, standing: standing, open: quota.NewCalls(most / 2)}
}

// Serve is the handler of node.Tunnel.
func (c *Carrier) Serve(conn *transport.Conn) {
	holder := conn.Peer().Name
	if !c.open.Enter(holder) {
		refuse(conn, fmt.Errorf("%w of %d tunnels", quota.ErrFull, c.open.Limit))
		return
	}
	defer c.open.Leave(holder)
	core, err := c.dialAsked(conn)
	if err != nil {
		refuse(conn, err)
		return
	}
	_ = conn.Write(nil) // a failure ends the splice
	splice(conn, core)
}

func (c *Carrier) dialAsked(conn *transport.Conn) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), openWithin)
	defer cancel()
	go func() {
		select {
		case <-conn.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	silence := time.AfterFunc(openWithin, conn.Close)
	request, err := receive(conn, make([]byte, maxRequestBytes))
	silence.Stop()
	if err != nil || len(request) < 2 {
		return nil, errNoRequest
	}
	further, address := min(request[0], maxFurtherCarriers), string(request[1:])
	switch standing := c.standing(address); {
	case standing == Unknown, standing == Hearsay && further == 0:
		return nil, fmt.Errorf("it knows of no core at %q", address)
	case standing == Hearsay:
		return c.dialer.dial(ctx, address, further-1, false)
	case further == 0 || !c.dialer.behindFirewall(): // Otherwise each dial of a core that is down would spread through the fleet.
		return c.dialer.Network.Dial(ctx, address)
	default:
		return c.dialer.dial(ctx, address, further-1, true)
	}
}

func refuse(conn *transport.Conn, cause error) {
	ctx, cancel := context.WithTimeout(context.Background(), closeGrace)
	defer cancel()
	conn.Refuse(ctx, cause, true)
}
