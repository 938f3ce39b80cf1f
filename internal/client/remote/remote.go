// Package remote is a running cluster, as an archive's writer and its operator call it.
package remote

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// patience is how long a core may be silent before the next is called. Bulk may wait for its turn on the
	// core's uplink.
	patience     = 2 * stream.DeliveryDeadline
	bulkPatience = 15 * stream.DeliveryDeadline
	// maxResponseBytes is for the client table of a checkpoint of format 4.
	maxResponseBytes = 256 << 20
)

var errSilent = errors.New("no answer in time")

type service = tidewaterv1connect.ArchiveServiceClient

// Cluster is an archive.Source. It stays with one core, at first the first, until that fails.
type Cluster struct {
	credentials *identity.Credentials
	client      *http.Client
	given       []string

	mu sync.Mutex // guards the fields below
	// learned has the other addresses in the list of cores, as it was last told.
	learned []string
	current string
}

// New returns a Cluster whose connections last as long as life. The network is the real one if nil.
func New(life context.Context, credentials *identity.Credentials, network transport.Network, addresses []string,
) *Cluster {
	client := transport.HTTPClientUntil(life, credentials, network, identity.Core)
	return &Cluster{credentials: credentials, client: client, given: addresses}
}

func (c *Cluster) isGiven(address string) bool { return slices.Contains(c.given, address) }

func (c *Cluster) learn(addresses []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(addresses) > 0 {
		c.learned = slices.DeleteFunc(addresses, c.isGiven)
	}
}

// inTurn returns all addresses, from the current one on.
func (c *Cluster) inTurn() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := slices.Concat(c.given, c.learned)
	first := max(slices.Index(all, c.current), 0)
	c.current = all[first]
	return slices.Concat(all[first:], all[:first])
}

// leave moves on from a core that has failed, unless another call has already.
func (c *Cluster) leave(address, next string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == address {
		c.current = next
	}
}

// errAdvanced is for a try that has got somewhere before it failed, so that every core deserves another.
var errAdvanced = errors.New("advanced")

// each tries the cores in turn, until one succeeds or all have failed.
func (c *Cluster) each(ctx context.Context, try func(service) error) error {
	var failures []failure
	for turn := c.inTurn(); len(failures) < len(turn); {
		address := turn[len(failures)]
		err := try(tidewaterv1connect.NewArchiveServiceClient(c.client, "https://"+address,
			connect.WithReadMaxBytes(maxResponseBytes)))
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if code := connect.CodeOf(err); code == connect.CodeFailedPrecondition || code == connect.CodeInvalidArgument {
			if connect.IsWireError(err) {
				return &archive.RefusedError{Cause: plain(err)}
			}
		}
		failures = append(failures, failure{address, err})
		c.leave(address, turn[len(failures)%len(turn)])
		if errors.Is(err, errAdvanced) {
			failures, turn = nil, c.inTurn()
		}
	}
	// This machine may have no route to an address that it has only learned, and must still be able to give blocks up.
	heeded := slices.DeleteFunc(slices.Clone(failures), func(f failure) bool { return !isLack(f.err) && !c.isGiven(f.address) })
	if err := verdict(heeded); isLack(err) {
		return err
	}
	return verdict(failures)
}

func isLack(err error) bool {
	_, is := errors.AsType[*archive.LackError](err)
	return is
}

type failure struct {
	address string
	err     error
}

// verdict takes blocks for lost, or the credentials for bad, only on the word of all cores.
func verdict(failures []failure) error {
	var least *archive.LackError
	var lacking, denying int
	var texts []string
	addresses := map[string][]string{}
	for _, f := range failures {
		if lack, is := errors.AsType[*archive.LackError](f.err); is {
			lacking++
			if least == nil || lack.End.Block < least.End.Block {
				least = lack
			}
		}
		code := connect.CodeOf(f.err)
		// A core that has expired may be about to get its renewal.
		untrusted := errors.Is(f.err, identity.ErrUntrusted) && !errors.Is(f.err, identity.ErrExpired)
		if untrusted || code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated {
			denying++
		}
		text := plain(f.err).Error()
		if addresses[text] == nil {
			texts = append(texts, text)
		}
		addresses[text] = append(addresses[text], f.address)
	}
	for i, text := range texts {
		texts[i] = strings.Join(addresses[text], ", ") + ": " + text
	}
	err := fmt.Errorf("every core has failed: %s", strings.Join(texts, "; "))
	switch len(failures) {
	case denying:
		return &archive.RefusedError{Cause: err}
	case lacking:
		return least
	default:
		return err
	}
}

// plain strips from a call's error what is the same for every call.
func plain(err error) error {
	if e, is := errors.AsType[*url.Error](err); is {
		return e.Err
	}
	if e, is := errors.AsType[*connect.Error](err); is && e.Unwrap() != nil {
		return e.Unwrap()
	}
	return err
}

// call makes a call that has one response.
func call[Request, Response any](ctx context.Context, c *Cluster, wait time.Duration, request *Request,
	method func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (response *Response, _ error) {
	err := c.each(ctx, func(core service) error {
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		answer, err := method(core, ctx, connect.NewRequest(request))
		if err == nil {
			response = answer.Msg
		} else if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
			return errSilent
		}
		return err
	})
	return response, err
}

// receive hands each response of a stream to take, which may be as slow as it likes.
func receive[Request, Response any](ctx context.Context, core service, request *Request, take func(*Response) error,
	method func(service, context.Context, *connect.Request[Request]) (*connect.ServerStreamForClient[Response], error),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.AfterFunc(bulkPatience, func() { cancel(errSilent) })
	defer silence.Stop()
	responses, err := method(core, ctx, connect.NewRequest(request))
	for err == nil && responses.Receive() {
		silence.Stop()
		err = take(responses.Msg())
		silence.Reset(bulkPatience)
	}
	if err == nil {
		err = responses.Err()
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	if responses != nil {
		_ = responses.Close() // The call has ended either way.
	}
	return err
}
