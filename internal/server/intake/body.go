package intake

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/rpc"
)

// visit is what an HTTP call has in its context.
type visit struct {
	caller *caller
	// body is nil unless the request is made of envelopes.
	body *envelopes
}

type visitKey struct{}

func visitOf(ctx context.Context) visit { return ctx.Value(visitKey{}).(visit) }

// withCaller gives each HTTP call a caller, which claims each message before
// Connect reads it.
func (in *Intake) withCaller(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, ctx := visit{caller: in.open(rpc.Caller(r.Context()))}, r.Context()
		defer in.end(v.caller)
		v.caller.owner = ownerOf(ctx, v.caller.name)
		defer in.join(v.caller, r.RemoteAddr)()
		body := newUpload(w, r.Body, in.uploadPatience)
		defer body.end()
		// admit's error ends the call, as the error of a read.
		admit := func(bytes int64) error {
			err := tooLarge(bytes)
			if err == nil {
				err = in.claim(ctx, v.caller, int(bytes))
			}
			if err != nil && r.ProtoMajor == 1 {
				drain(w, body.ReadCloser)
			}
			return err
		}
		pipeline := r.URL.Path == tidewaterv1connect.SubmitServicePipelineProcedure
		switch {
		case pipeline || strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), "application/grpc"):
			v.body = &envelopes{ReadCloser: body, between: body.ReadCloser, claim: admit}
			if r.Body = v.body; !pipeline {
				v.body.await()
			}
		case r.ContentLength >= 0:
			r.Body = &whole{ReadCloser: body, admit: admit, err: admit(r.ContentLength)}
		default:
			r.Body = &whole{ReadCloser: body, admit: admit, err: admit(submit.MaxMessageBytes)}
		}
		handler.ServeHTTP(w, r.WithContext(context.WithValue(ctx, visitKey{}, v)))
	})
}

// tooLarge refuses a message by its size alone. Connect would call it resource_exhausted,
// which invites the caller to try again.
func tooLarge(bytes int64) error {
	if bytes <= submit.MaxMessageBytes {
		return nil
	}
	return connect.NewError(connect.CodeInvalidArgument,
		fmt.Errorf("%w: %w, and a request at most 2 MiB", submit.ErrRefused, submit.ErrTooLarge))
}

// drain reads off a refused request. Many callers of HTTP/1 read no answer until they
// have sent all, and would see only a broken connection.
func drain(w http.ResponseWriter, body io.Reader) {
	if http.NewResponseController(w).SetReadDeadline(time.Now().Add(maxUnaryWait)) == nil {
		_, _ = io.Copy(io.Discard, body) // the refusal stands either way
	}
}

// whole is the body of a unary Connect request, which is one message.
type whole struct {
	io.ReadCloser
	admit func(bytes int64) error
	read  int64
	err   error
}

func (b *whole) Read(p []byte) (n int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	n, b.err = b.ReadCloser.Read(p)
	if b.read += int64(n); b.read > submit.MaxMessageBytes { // it had not said its length
		b.err = b.admit(b.read)
	}
	return n, b.err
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
	// between is the body without a limit on silence, which may be of any length between messages.
	between io.Reader
	claim   func(bytes int64) error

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
	if _, e.err = io.ReadFull(e.between, e.prefix[:]); e.err == nil {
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
