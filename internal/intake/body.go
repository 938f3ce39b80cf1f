package intake

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

// visit is what an HTTP call has in its context.
type visit struct {
	session *session
	// body is nil unless the request is made of envelopes.
	body *envelopes
}

type visitKey struct{}

func visitOf(ctx context.Context) visit { return ctx.Value(visitKey{}).(visit) }

// withSession gives each HTTP call a session, which claims each message before
// Connect reads it.
func (in *Intake) withSession(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, ctx := visit{session: in.open(sequencer.HolderOf(node.Caller(r.Context()).Name))}, r.Context()
		defer in.end(v.session)
		claim := func(bytes int64) error {
			if bytes < 0 || bytes > submit.MaxMessageBytes {
				bytes = submit.MaxMessageBytes // Connect keeps no more
			}
			return in.claim(ctx, v.session, int(bytes))
		}
		pipeline := r.URL.Path == tidewaterv1connect.SubmitServicePipelineProcedure
		if pipeline || strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
			v.body = &envelopes{ReadCloser: r.Body, claim: claim}
			if r.Body = v.body; !pipeline {
				v.body.await()
			}
		} else if claim(r.ContentLength) != nil {
			panic(http.ErrAbortHandler) // the caller has gone, or the core is closing
		}
		handler.ServeHTTP(w, r.WithContext(context.WithValue(ctx, visitKey{}, v)))
	})
}

// httpCall is a Pipeline call over HTTP.
type httpCall struct {
	*connect.BidiStream[v1.PipelineRequest, v1.PipelineResponse]
	body *envelopes
}

func (c httpCall) Receive() (*v1.PipelineRequest, error) {
	c.body.await()
	return c.BidiStream.Receive()
}

// envelopes is the body of a gRPC, gRPC-Web or streaming Connect request. Each
// message in it follows a byte of flags and its size in 4 big-endian bytes.
type envelopes struct {
	io.ReadCloser
	claim func(bytes int64) error

	prefix [5]byte
	// What is yet to be passed on, of the prefix and of the message.
	unread []byte
	left   int64
	err    error
}

// await waits until a message has begun and may be read, or until Read must fail.
// Connect would wait with a buffer from its pool in hand, which may be megabytes.
func (e *envelopes) await() {
	if len(e.unread) > 0 || e.left > 0 || e.err != nil {
		return
	}
	if _, e.err = io.ReadFull(e.ReadCloser, e.prefix[:]); e.err == nil {
		e.unread, e.left = e.prefix[:], int64(binary.BigEndian.Uint32(e.prefix[1:]))
		e.err = e.claim(e.left)
	}
}

func (e *envelopes) Read(p []byte) (int, error) {
	if e.await(); e.err != nil {
		return 0, e.err
	}
	if n := copy(p, e.unread); n > 0 {
		e.unread = e.unread[n:]
		return n, nil
	}
	n, err := e.ReadCloser.Read(p[:min(int64(len(p)), e.left)])
	e.left -= int64(n)
	return n, err
}
