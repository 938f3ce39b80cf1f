package submit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"tidewater.example/tidewater/internal/base/loan"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// MaxMessageBytes is the size of the largest message of a Pipeline call.
const MaxMessageBytes = 2 << 20

const (
	// reachTimeout is for a core's machine to answer.
	reachTimeout = 2 * stream.DeliveryDeadline
	// dialTimeout is long because the handshake may be one of thousands. To begin anew would add to
	// their work, and the policy tries other cores meanwhile.
	dialTimeout = 5 * stream.DeliveryDeadline
)

// buffers is shared, so that an idle connection holds no memory.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func returnBuffer(buffer *[]byte) {
	loan.End(*buffer)
	buffers.Put(buffer)
}

// Framed is one end of a Pipeline call that travels as one Protobuf message to
// a frame, without HTTP. It sends Out and receives In.
type Framed[Out proto.Message, In any, InPointer interface {
	*In
	proto.Message
}] struct {
	Conn *transport.Conn
	// Admit, if not nil, waits until a message of some size may be read.
	Admit func(bytes int) error
}

// Send returns once the socket has taken the message, so that the sender
// gathers more for the next one while a link is slow.
func (f *Framed[Out, In, InPointer]) Send(message Out) error {
	buffer := buffers.Get().(*[]byte)
	defer returnBuffer(buffer)
	frame, err := proto.MarshalOptions{}.MarshalAppend((*buffer)[:0], message)
	if err != nil {
		return err
	}
	*buffer = frame
	return f.Conn.Write(frame)
}

// Receive waits for the next message.
func (f *Framed[Out, In, InPointer]) Receive() (*In, error) {
	var buffer *[]byte
	frame, err := f.Conn.Receive(func(n int) []byte {
		if err := f.admit(n); err != nil {
			f.Conn.Abort(err)
			return nil
		}
		if buffer = buffers.Get().(*[]byte); cap(*buffer) < n {
			*buffer = make([]byte, n)
		}
		*buffer = (*buffer)[:n]
		return *buffer
	})
	if buffer != nil {
		defer returnBuffer(buffer)
	}
	if err != nil {
		return nil, err
	}
	message := new(In)
	return message, Unmarshal(frame, InPointer(message))
}

func (f *Framed[Out, In, InPointer]) admit(bytes int) error {
	if bytes > MaxMessageBytes {
		return fmt.Errorf("%w: a message is at most %d bytes", transport.ErrMalformedFrame, MaxMessageBytes)
	}
	if f.Admit == nil {
		return nil
	}
	return f.Admit(bytes)
}

// framedOpener holds its calls back until the cores have had their chance to tell which of them is revoked.
func framedOpener(life context.Context, credentials *identity.Credentials, network transport.Network, cores int) Opener {
	inquiry := newInquiry(life, cores)
	return func(ctx context.Context, address string) (Stream, error) {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		dialing = transport.ReachWithin(dialing, reachTimeout)
		conn, learning, err := node.DialLearning(dialing, credentials, network, address, node.Submit)
		if err != nil {
			inquiry.note(address, "")
			return nil, err
		}
		context.AfterFunc(ctx, conn.Close)
		call := new(coreCall)
		call.Conn = conn
		err = inquiry.hear(dialing, call, learning)
		if err != nil {
			inquiry.note(address, "")
			return nil, cmp.Or(dialing.Err(), err)
		}
		inquiry.note(address, conn.Peer().Name)
		<-inquiry.ctx.Done()
		return call, nil
	}
}

// turnedDown reports whether a link failed for a reason that does not pass. A core whose own
// certificate has lapsed says nothing of the client's, and is as good as out of reach.
func turnedDown(err error) bool {
	return errors.Is(err, identity.ErrUntrusted) && !errors.Is(err, identity.ErrNoLongerTrusted) || errors.Is(err, transport.ErrRefused)
}

// rejected reports whether a core did not accept the client's credentials. That an address is no core's says nothing of those.
func rejected(err error) bool {
	return transport.Distrusted(err) && !errors.Is(err, identity.ErrUntrusted)
}
