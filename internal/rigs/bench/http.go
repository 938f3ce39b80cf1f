package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// All clients share these, each with connections of its own. A Connect client has
// its own sync.Pool, and after each collection every Pool queues for one global
// lock: thousands would stall the process, as no single application would be.
var (
	grpcService = tidewaterv1connect.NewSubmitServiceClient(byRoute{}, "https://core", connect.WithGRPC())
	jsonService = tidewaterv1connect.NewSubmitServiceClient(byRoute{}, "https://core", connect.WithProtoJSON())
)

// route is one client's way to one core.
type route struct {
	*http.Client
	address string
}

func newRoute(credentials *identity.Credentials, address string) route {
	return route{transport.HTTPClient(credentials, nil, identity.Core), address}
}

// in returns a context whose calls take the route.
func (r route) in(ctx context.Context) context.Context { return context.WithValue(ctx, byRoute{}, r) }

// byRoute is a connect.HTTPClient that takes the route in a request's context.
type byRoute struct{}

func (byRoute) Do(request *http.Request) (*http.Response, error) {
	r := request.Context().Value(byRoute{}).(route)
	request.URL.Host, request.Host = r.address, r.address
	return r.Do(request)
}

// OverGRPC makes a client send through the Pipeline call of gRPC, as one in
// another language would.
func OverGRPC(credentials *identity.Credentials) tidewater.ClientOption {
	return func(config *submit.Config) {
		config.Open = func(ctx context.Context, address string) (submit.Stream, error) {
			r := newRoute(credentials, address)
			call := grpcService.Pipeline(r.in(ctx))
			err := call.Send(nil) // starts the call
			context.AfterFunc(ctx, func() {
				_, _ = call.CloseRequest(), call.CloseResponse()
				r.CloseIdleConnections()
			})
			return call, err
		}
	}
}

// jsonSender makes one unary JSON call at a time to one core, as curl would.
type jsonSender struct {
	route   route
	id, seq uint64
}

// DialJSON registers a Sender at any one of the cores.
func DialJSON(ctx context.Context, credentials *identity.Credentials, cores []string) (Sender, error) {
	s := &jsonSender{route: newRoute(credentials, cores[rand.N(len(cores))])}
	response, err := jsonService.Register(s.route.in(ctx), connect.NewRequest(&v1.RegisterRequest{}))
	if err != nil {
		s.Close()
		return nil, err
	}
	s.id = response.Msg.GetClient()
	return s, nil
}

func (s *jsonSender) ID() uint64 { return s.id }

func (s *jsonSender) Send(ctx context.Context, data []byte, done func(tidewater.Result)) error {
	s.seq++
	response, err := jsonService.Submit(s.route.in(ctx), connect.NewRequest(&v1.SubmitRequest{Client: s.id, Seq: s.seq, Data: data}))
	result := tidewater.Result{Seq: s.seq, At: time.Now(), Err: err}
	if err == nil {
		result.Index = response.Msg.GetIndex()
	}
	done(result)
	return nil
}

func (s *jsonSender) Flush(context.Context) error { return nil }

func (s *jsonSender) Close() { s.route.CloseIdleConnections() }
