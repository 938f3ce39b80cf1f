package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// The pause after a failed attempt doubles from the first to the last. A move to another core ends it.
	firstPause, lastPause = stream.DeliveryDeadline / 200, stream.DeliveryDeadline / 8
	// lastWord is how long an attempt goes on after a move, since the core that is left may be well.
	lastWord = stream.DeliveryDeadline / 8
)

// forward makes a call at a core on behalf of its caller, and again until a core has settled it. The call must be safe to repeat.
func forward[In, Out any](ctx context.Context, s *Server, request *connect.Request[In], keys ...string) (*connect.Response[Out], error) {
	bytes := proto.Size(any(request.Msg).(proto.Message))
	u, err := s.enter(bytes, keys)
	if err != nil {
		return nil, refusal(err)
	}
	defer s.leave(u)
	ctx, cancel := inTime(ctx)
	defer cancel()
	trying, settled := context.WithCancel(ctx)
	defer settled()
	client, errand := s.httpOf(u), u.Begin(bytes)
	var all attempts[Out]
	var running sync.WaitGroup
	var gaveUp error
	for pauses := retry.NewJittered(firstPause, lastPause); ; {
		var core string
		var stay context.Context
		if core, stay, gaveUp = errand.Core(trying); gaveUp != nil {
			break
		}
		failed := make(chan struct{})
		running.Go(func() {
			ctx, giveUp := context.WithCancel(ctx)
			defer giveUp()
			defer context.AfterFunc(stay, func() { time.AfterFunc(lastWord, giveUp) })()
			response, err := attempt[In, Out](ctx, client, core, request)
			switch final := all.note(request.Spec().Procedure, core, response, err); {
			case err == nil:
				cancel()
			case final:
				settled()
			default:
				close(failed)
			}
		})
		select {
		case <-stay.Done():
		case <-trying.Done():
		case <-failed:
			select {
			case <-stay.Done():
			case <-trying.Done():
			case <-time.After(pauses.Next()):
			}
		}
	}
	running.Wait()
	errand.End(all.response != nil || all.final != nil)
	return all.end(gaveUp)
}

func attempt[In, Out any](ctx context.Context, client *http.Client, core string, request *connect.Request[In]) (*connect.Response[Out], error) {
	call := connect.NewRequest(request.Msg)
	certificate := rpc.Session(ctx).TLS.ConnectionState().PeerCertificates[0]
	call.Header().Set(submit.BehalfHeader, submit.BehalfEncoding.EncodeToString(certificate.Raw))
	return connect.NewClient[In, Out](telling{client}, "https://"+core+submit.BehalfPath+request.Spec().Procedure,
		connect.WithReadMaxBytes(transport.MaxFrameBytes), connect.WithAcceptCompression("gzip", nil, nil)).CallUnary(ctx, call)
}

var errUnsent = errors.New("nothing was sent")

// telling marks the errors of requests that never had a connection, as when a core is down.
type telling struct{ *http.Client }

func (t telling) Do(request *http.Request) (*http.Response, error) {
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	response, err := t.Client.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil && !connected.Load() {
		err = fmt.Errorf("%w: %s", errUnsent, err.Error())
	}
	return response, err
}

// attempts gathers how those at one call have ended. It is the one place that tells refused from unknown.
type attempts[Out any] struct {
	mu       sync.Mutex // guards the fields below while any attempt runs
	response *Out
	// final is an error that another attempt would get too. passing is a refusal that it may not get.
	final, passing error
	// doubt is the error of an attempt that may have had its effect.
	doubt error
}

// note goes by the codes in submit.proto, which count only if a core has sent them. It reports whether to try no more.
func (a *attempts[Out]) note(procedure, core string, response *connect.Response[Out], err error) (final bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch code := connect.CodeOf(err); {
	case err == nil:
		a.response = response.Msg
	case errors.Is(err, errUnsent):
		a.passing = err
		return false
	case code == connect.CodeUnimplemented && !connect.IsWireError(err): // from the status 404
		a.final = rpc.Refusal(code, fmt.Errorf(
			"the core at %s is of v0.5.0, which takes no client id or session through a receiver; upgrade all cores", core))
	case !connect.IsWireError(err), code == connect.CodeUnavailable, code == connect.CodeDeadlineExceeded,
		code == connect.CodeCanceled, code == connect.CodeUnknown, code == connect.CodeInternal:
		a.doubt = fmt.Errorf("%s: %s", core, err.Error())
		return false
	case code == connect.CodeAborted && procedure != tidewaterv1connect.SubmitServiceOpenProcedure: // An Open must be prepared anew.
		a.passing = err
		return false
	case connect.CodeOf(a.final) == connect.CodeOutOfRange: // The number is used, so no refusal may take its place.
	default:
		a.final = err
	}
	return true
}

// end returns the call's answer. A refusal must speak for all attempts.
func (a *attempts[Out]) end(gaveUp error) (*connect.Response[Out], error) {
	switch {
	case a.response != nil:
		return connect.NewResponse(a.response), nil
	case a.final != nil && (a.doubt == nil || connect.CodeOf(a.final) == connect.CodeOutOfRange):
		return nil, a.final
	case a.doubt == nil && a.passing != nil:
		return nil, rpc.Refusal(connect.CodeAborted, errors.New(messageOf(a.passing)))
	case a.doubt == nil:
		return nil, refusal(gaveUp)
	}
	return nil, connect.NewError(connect.CodeUnavailable, rpc.Brief(fmt.Errorf(
		"%w; send it again. An attempt had no answer (%w), and then: %s", submit.ErrUnknown, a.doubt, messageOf(cmp.Or(a.final, gaveUp)))))
}

// messageOf leaves out an error's code, which might pass for that of the call.
func messageOf(err error) string {
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		return coded.Message()
	}
	return err.Error()
}
