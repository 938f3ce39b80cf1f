// Package tunnel reaches the cores from behind a firewall, by way of receivers.
//
// A caller asks a receiver, the carrier, for a core's address. The carrier dials it, and then passes bytes on in
// both directions. The caller and the core make their own TLS session inside, so a carrier can delay or drop those
// bytes, and can neither read nor change them.
//
// On a connection of node.Tunnel, the caller's first frame is one byte, which counts the further carriers that it
// allows, and then the address. The carrier answers with an empty frame, or refuses as busy. All later frames are
// the carried bytes.
package tunnel

import (
	"context"
	"net"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxFrameBytes is all that a tunnel holds for each direction, besides its sockets.
	maxFrameBytes = 32 << 10
	// maxRequestBytes has room for any host name and port.
	maxRequestBytes = 512
	// maxFurtherCarriers lets an application go by its own receiver, a hub, and one more between the hub and the cores.
	maxFurtherCarriers = 2
	// closeGrace is how long the last bytes have to get through.
	closeGrace = stream.DeliveryDeadline / 2
)

// receive returns a frame, unless it is larger than the buffer.
func receive(conn *transport.Conn, buffer []byte) ([]byte, error) {
	return conn.Receive(func(int) []byte { return buffer })
}

// splice passes bytes between a tunnel and a plain connection until either ends, and closes both.
func splice(conn *transport.Conn, plain net.Conn) {
	go func() {
		defer conn.Close()
		buffer := make([]byte, maxFrameBytes)
		for {
			frame, err := receive(conn, buffer)
			if err != nil {
				return
			}
			_, _ = plain.Write(frame) // the reader of plain meets the same failure, after the bytes that came before it
		}
	}()
	go func() {
		buffer := make([]byte, maxFrameBytes)
		for {
			n, err := plain.Read(buffer)
			if n > 0 && conn.Write(buffer[:n]) != nil || err != nil { // TLS returns its last bytes together with its end.
				break
			}
		}
		ctx, cancel := context.WithTimeout(context.Background(), closeGrace)
		defer cancel()
		conn.Finish(ctx)
	}()
	<-conn.Done()
	_ = plain.Close() // fails only if closed already
}

// mouth is the caller's end of a tunnel, as a plain connection.
type mouth struct {
	net.Conn
	tunnel *transport.Conn
}

func newMouth(conn *transport.Conn) net.Conn {
	near, far := net.Pipe()
	go splice(conn, far)
	return mouth{near, conn}
}

// carrierAddr is the address of the carrier, which stands for the core's.
type carrierAddr struct{ net.Addr }

func (m mouth) RemoteAddr() net.Addr { return carrierAddr{m.tunnel.RemoteAddr()} }

// Close also ends a tunnel whose carrier has stopped reading.
func (m mouth) Close() error {
	time.AfterFunc(closeGrace, m.tunnel.Close)
	return m.Conn.Close()
}
