package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/lease"
)

// gRPC's C library, and so Python's, Ruby's and C++'s, replaces the code of an error whose metadata it rejects.
func TestErrorsHaveMetadataThatCClientsTake(t *testing.T) {
	s := serveLeases(newSite(t))
	must(s.acquire("ada"))(t)
	client := transport.HTTPClientUntil(s.ctx, must(identity.Load(s.credentials()))(t), nil, identity.Core, identity.Receiver)
	expect := func(status, node, method, compression string, message proto.Message) {
		t.Helper()
		data := must(proto.Marshal(message))(t)
		body := bytes.NewReader(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...))
		request := must(http.NewRequestWithContext(s.ctx, http.MethodPost, node+"/tidewater.v1."+method, body))(t)
		request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {compression}}
		response, err := client.Do(request)
		equal(t, "the error of "+method, err, nil)
		defer func() { _ = response.Body.Close() }()
		must(io.Copy(io.Discard, response.Body))(t)
		metadata, size := response.Header, 0
		maps.Copy(metadata, response.Trailer)
		for name := range metadata {
			size += len(name) + len(metadata.Get(name)) + 32 // as HTTP/2 counts
		}
		equal(t, "the status of "+method, metadata.Get("Grpc-Status"), status)
		emptyEncoding := metadata["Grpc-Encoding"] != nil && metadata.Get("Grpc-Encoding") == ""
		if size > 8<<10 || emptyEncoding {
			t.Errorf("%s has %d bytes of metadata: %.200q", method, size, metadata)
		}
	}
	const ok, invalid, notFound, alreadyExists, unimplemented = "0", "3", "5", "6", "12"
	core, receiver := s.Nodes[0].API, s.receiver.API
	expect(unimplemented, core, "SubmitService/Submit", "gzip", &v1.SubmitRequest{})
	expect(unimplemented, core, "PublishService/Check", "gzip", &v1.CheckRequest{})
	expect(unimplemented, receiver, "LeaseService/Watch", "deflate", &v1.WatchRequest{})
	expect(ok, receiver, "LeaseService/Watch", "gzip", &v1.WatchRequest{Name: "dock"})
	for _, letter := range []string{"ж", "\x01"} {
		longest := strings.Repeat(letter, lease.MaxNameBytes/len(letter))
		acquire := &v1.AcquireRequest{Name: longest, Holder: longest, Ttl: anHour}
		expect(ok, receiver, "LeaseService/Acquire", "identity", acquire)
		expect(alreadyExists, receiver, "LeaseService/Acquire", "identity", acquire)
		expect(notFound, receiver, "LeaseService/Renew", "identity", &v1.RenewRequest{Name: longest, Token: 1, Ttl: anHour})
		expect(invalid, receiver, "LeaseService/Acquire", "identity", &v1.AcquireRequest{Name: longest + longest, Ttl: anHour})
	}
}
