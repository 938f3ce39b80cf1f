package submit

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/loan"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// MaxMessageBytes is the size of the largest message of a Pipeline call.
const MaxMessageBytes = 2 << 20

// dialTimeout is long because a handshake takes three round trips.
const dialTimeout = 2 * stream.DeliveryDeadline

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
func framedOpener(life context.Context, credentials *identity.Credentials, network transport.Network, cores []string) Opener {
	informed := make(chan struct{})
	go func() {
		defer close(informed)
		if len(cores) > 1 {
			asking, hangUp := context.WithCancel(life)
			defer hangUp() // Later revocations come on the calls.
			revocation.Follow(asking, credentials, network, cores)
		}
	}()
	return func(ctx context.Context, address string) (Stream, error) {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		conn, err := node.Dial(dialing, credentials, network, address, node.Submit)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, conn.Close)
		<-informed
		return &Framed[*v1.PipelineRequest, v1.PipelineResponse, *v1.PipelineResponse]{Conn: conn}, nil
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
