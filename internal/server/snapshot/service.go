package snapshot

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

const (
	maxRequestBytes = 2 << 20
	maxCalls        = 16
	// putPath takes a snapshot as a plain body, for curl.
	putPath = "/snapshot"
)

func toConnect(err error) error {
	if errors.Is(err, store.ErrNoRoom) {
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	if e, ok := errors.AsType[*connect.Error](err); ok {
		return connect.NewError(e.Code(), err)
	}
	return publish.ToConnect(err)
}

// Mount announces the core's snapshots, and serves publishers, operators and the other cores.
func (k *Keeper) Mount(n *node.Node) {
	k.mu.Lock()
	k.announce()
	k.mu.Unlock()
	publishers := []identity.Role{identity.Client, identity.Operator}
	path, handler := tidewaterv1connect.NewPublishServiceHandler(service{k},
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil), rpc.StrictJSON())
	n.Mount(path, impatient(handler), rpc.Access{Roles: publishers, MaxCalls: maxCalls, Endless: tidewaterv1connect.PublishServicePublishProcedure})
	n.Mount("PUT "+putPath, impatient(http.HandlerFunc(k.servePut)), rpc.Access{Roles: publishers, MaxCalls: maxCalls, Endless: putPath})
	path, handler = tidewaterv1connect.NewSnapshotAdminServiceHandler(adminService{k}, connect.WithReadMaxBytes(maxMessageBytes), rpc.StrictJSON())
	n.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxCalls})
	n.Mount("POST "+peerPath, http.HandlerFunc(k.ServePeer), rpc.Access{Roles: []identity.Role{identity.Core}})
}

// checkRight refuses a caller whose credentials may not publish an application's snapshots.
func checkRight(ctx context.Context, application string) error {
	caller := rpc.Caller(ctx)
	if caller.MayPublish(application) {
		return nil
	}
	if err := stream.CheckApplication(application); err != nil {
		return fmt.Errorf("%w: %w", publish.ErrInvalid, err)
	}
	return fmt.Errorf("%w: %s may not publish to %s; see --publish in \"tidewater issue --help\"",
		publish.ErrNotAllowed, caller, metadata.LineName(application))
}

// impatient ends a request that has stalled, and would keep its place among the uploads.
func impatient(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = impatientBody{r.Body, http.NewResponseController(w)}
		handler.ServeHTTP(w, r)
	})
}

type impatientBody struct {
	io.ReadCloser
	controller *http.ResponseController
}

func (b impatientBody) Read(p []byte) (int, error) {
	// Both HTTP/1 and HTTP/2 have deadlines.
	_ = b.controller.SetReadDeadline(time.Now().Add(2 * stalledAfter))
	defer func() { _ = b.controller.SetReadDeadline(time.Time{}) }()
	return b.ReadCloser.Read(p)
}

// service is PublishService.
type service struct{ keeper *Keeper }

func (v service) Check(ctx context.Context, r *connect.Request[v1.CheckRequest]) (*connect.Response[v1.CheckResponse], error) {
	if err := checkRight(ctx, r.Msg.GetApplication()); err != nil {
		return nil, toConnect(err)
	}
	if _, err := v.keeper.check(ctx, r.Msg); err != nil {
		return nil, toConnect(err)
	}
	return connect.NewResponse(&v1.CheckResponse{}), nil
}

func (v service) Publish(ctx context.Context, call *connect.ClientStream[v1.PublishRequest]) (*connect.Response[v1.PublishResponse], error) {
	parts := &requests{call: call}
	if err := parts.receive(); err != nil && call.Err() != nil {
		return nil, err
	}
	if err := checkRight(ctx, call.Msg().GetApplication()); err != nil {
		return nil, toConnect(err)
	}
	s, err := v.keeper.Publish(ctx, call.Msg(), parts, &parts.sha256)
	if err != nil {
		return nil, toConnect(err)
	}
	return connect.NewResponse(&v1.PublishResponse{Snapshot: s.Proto()}), nil
}

// requests reads the data of a call's requests.
type requests struct {
	call           *connect.ClientStream[v1.PublishRequest]
	unread, sha256 []byte
}

func (r *requests) receive() error {
	if !r.call.Receive() {
		if err := r.call.Err(); err != nil {
			return err
		}
		return io.EOF
	}
	if r.unread = r.call.Msg().GetData(); len(r.call.Msg().GetSha256()) > 0 {
		r.sha256 = r.call.Msg().GetSha256()
	}
	return nil
}

func (r *requests) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if err := r.receive(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (k *Keeper) servePut(w http.ResponseWriter, r *http.Request) {
	answer, err := k.put(r)
	if err != nil {
		_ = connect.NewErrorWriter().Write(w, r, toConnect(err)) // the caller may be gone
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(answer)
}

func (k *Keeper) put(r *http.Request) ([]byte, error) {
	query := r.URL.Query()
	index, indexErr := strconv.ParseUint(query.Get("index"), 10, 64)
	epoch, epochErr := strconv.ParseUint(query.Get("epoch"), 10, 64)
	sum, sumErr := hex.DecodeString(query.Get("sha256"))
	announced := &v1.CheckRequest{Application: query.Get("application"), Index: index, Epoch: epoch, Proof: query.Get("proof")}
	query.Del("proof")
	if query.Del("application"); errors.Join(indexErr, epochErr, sumErr) != nil || len(sum) == 0 || len(query) > 3 {
		return nil, fmt.Errorf("%w: the query must be index=NUMBER&epoch=NUMBER&sha256=HEX&application=NAME&proof=TEXT", publish.ErrInvalid)
	}
	if err := checkRight(r.Context(), announced.GetApplication()); err != nil {
		return nil, err
	}
	if r.ContentLength > stream.MaxSnapshotBytes {
		return nil, publish.ErrTooLarge
	}
	s, err := k.Publish(r.Context(), announced, r.Body, &sum)
	if err != nil {
		return nil, err
	}
	return protojson.Marshal(&v1.PublishResponse{Snapshot: s.Proto()})
}
