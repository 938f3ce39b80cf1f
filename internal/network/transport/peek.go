package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
)

var errPeeked = errors.New("the first message has been read")

// Peeked is a connection whose first bytes have been looked at. Read returns them again.
type Peeked struct {
	Paced
	// ServerName and Protocols are what the caller asks for. They are empty if it speaks no TLS.
	ServerName string
	Protocols  []string
	// First holds what has been read of the connection, and not yet again.
	First bytes.Buffer
}

// Peek reads a caller's first message of TLS, and answers nothing. If none comes in time, it closes the connection.
func Peek(ctx context.Context, paced Paced) (*Peeked, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	p := &Peeked{Paced: paced}
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		p.ServerName, p.Protocols = hello.ServerName, hello.SupportedProtos
		return nil, errPeeked
	}}
	// Any other failure comes again in the real handshake.
	if err := tls.Server(recorder{paced, &p.First}, config).HandshakeContext(ctx); errors.Is(err, ctx.Err()) {
		return nil, err
	}
	return p, nil
}

func (p *Peeked) Read(b []byte) (int, error) {
	if p.First.Len() > 0 {
		return p.First.Read(b)
	}
	return p.Paced.Read(b)
}

// recorder keeps what is read, and drops what is written.
type recorder struct {
	net.Conn
	read *bytes.Buffer
}

func (r recorder) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	r.read.Write(b[:n])
	return n, err
}

func (recorder) Write(b []byte) (int, error) { return len(b), nil }
