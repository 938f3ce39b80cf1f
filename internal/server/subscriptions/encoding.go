package subscriptions

// Responses with commands go to the outlet without Connect, so that their bytes can be shared. In gRPC, gRPC-Web
// and Connect alike, each is a zero byte, its length in four bytes, and the message.

import (
	"encoding/binary"
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
)

const envelopeBytes = 5

// encoding is Protobuf's or JSON, at one node.
type encoding struct {
	marshal func(to []byte, message any) ([]byte, error)
	shared  shared
	// users counts the calls that take all commands in it.
	users atomic.Int32
}

type encodings struct{ proto, json encoding }

func newEncodings() *encodings {
	all := new(encodings)
	all.json.marshal = jsonCodec("json").MarshalAppend
	all.proto.marshal = func(to []byte, message any) ([]byte, error) {
		return proto.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
	}
	return all
}

// of takes a content type that Connect has accepted.
func (all *encodings) of(contentType string) *encoding {
	mediaType, _, _ := strings.Cut(strings.ToLower(contentType), ";")
	if strings.HasSuffix(strings.TrimSpace(mediaType), "json") {
		return &all.json
	}
	return &all.proto
}

// buffers and pages are shared, so that a subscriber holds none between its responses.
var (
	buffers = sync.Pool{New: func() any { return new([]byte) }}
	pages   = sync.Pool{New: func() any { return &page{limit: responseCommands} }}
)

// write writes the responses for the commands that a run selects, and reports whether there are any.
func (e *encoding) write(o *outlet, run subscribe.Run, tellsNext bool) (wrote bool, err error) {
	shares := !tellsNext && run.From == run.FirstIndex && run.Count > 0 && e.users.Load() > 1
	if shares {
		if e.shared.copyTo(o, run.Signed) {
			return true, nil
		}
		making := &e.shared.making[run.Number%uint64(len(e.shared.making))]
		making.Lock()
		defer making.Unlock()
		if e.shared.copyTo(o, run.Signed) {
			return true, nil
		}
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for response := range responsesOf(run, tellsNext) {
		if len(*buffer) > responseBytes { // Tiny commands can take thirty times their block.
			o.add(*buffer)
			o.spillIfFull()
			*buffer, shares = (*buffer)[:0], false
		}
		*buffer, err = e.appendResponse(*buffer, response)
		if err != nil {
			return false, err
		}
	}
	if shares {
		e.shared.add(run.Signed, *buffer)
	}
	o.add(*buffer)
	return len(*buffer) > 0, nil
}

// responsesOf yields those for the commands that a run selects. Each is valid until the next.
func responsesOf(run subscribe.Run, tellsNext bool) iter.Seq[*v1.SubscribeResponse] {
	return func(yield func(*v1.SubscribeResponse) bool) {
		p := pages.Get().(*page)
		defer pages.Put(p)
		defer p.reset()
		p.setTimes(run)
		for index, command := range run.Commands {
			if p.endsBefore(index) {
				if !yield(responseOf(run, p.commands, p.next(), tellsNext)) {
					return
				}
				p.reset()
			}
			p.add(index, command)
		}
		if len(p.commands) > 0 {
			yield(responseOf(run, p.commands, run.NextIndex(), tellsNext))
		}
	}
}

func (e *encoding) appendResponse(b []byte, response *v1.SubscribeResponse) ([]byte, error) {
	start := len(b)
	b, err := e.marshal(append(b, make([]byte, envelopeBytes)...), response)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(b)-start-envelopeBytes))
	return b, nil
}

// responseOf returns that for some commands of a run, which end before next.
func responseOf(run subscribe.Run, commands []*v1.Command, next uint64, tellsNext bool) *v1.SubscribeResponse {
	r := &v1.SubscribeResponse{
		Epoch: run.EpochNumber(), Proof: run.Proof, Commands: commands, Time: timestamp(run.Time), LeaseTimeUs: uint64(run.Lease.Time),
	}
	if tellsNext {
		r.NextIndex = next
	}
	return r
}
