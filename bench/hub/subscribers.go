package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

const (
	envelopeBytes = 5
	// grpcFrameBytes is the largest frame that gRPC's libraries take at first.
	grpcFrameBytes = 16 << 10
	// decodeEvery spares this process, which could not decode all responses.
	decodeEvery = 8
)

// subscribers read the whole stream from the hub by gRPC, each on a connection of its own.
type subscribers struct {
	bytes atomic.Int64

	mu    sync.Mutex // guards waits
	waits []time.Duration
}

func (r *rig) startSubscribers(ctx context.Context, n *nodes, fail func(error)) (*subscribers, error) {
	credentials, err := identity.Load(devcluster.CredentialsFile(n.Dir, devcluster.Client))
	if err != nil {
		return nil, err
	}
	s := new(subscribers)
	for range r.Subscribers {
		client := transport.HTTPClient(credentials, nil, identity.Receiver)
		client.Transport.(*http.Transport).HTTP2.MaxReadFrameSize = grpcFrameBytes
		go func() { fail(fmt.Errorf("a subscriber: %w", s.read(ctx, client, n.Nodes[1].API))) }()
	}
	return s, nil
}

func (s *subscribers) read(ctx context.Context, client *http.Client, api string) error {
	message, _ := proto.Marshal(&v1.SubscribeRequest{FromIndex: 1}) // It has no text that could be invalid.
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, api+tidewaterv1connect.SubscribeServiceSubscribeProcedure, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/grpc")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	for count := 0; ; count++ {
		var envelope [envelopeBytes]byte
		if _, err := io.ReadFull(response.Body, envelope[:]); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(envelope[1:]))
		message = slices.Grow(message[:0], size)[:size]
		if _, err := io.ReadFull(response.Body, message); err != nil {
			return err
		}
		s.bytes.Add(int64(size))
		if count%decodeEvery == 0 {
			if err := s.note(message, time.Now()); err != nil {
				return err
			}
		}
	}
}

func (s *subscribers) note(message []byte, at time.Time) error {
	var response v1.SubscribeResponse
	err := proto.Unmarshal(message, &response)
	if commands := response.GetCommands(); len(commands) > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waits = append(s.waits, at.Sub(stampOf(commands[0].GetData())))
	}
	return err
}

// takeWaits describes those since the last call.
func (s *subscribers) takeWaits() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	waits := s.waits
	if s.waits = nil; len(waits) == 0 {
		return "no subscriber got a command"
	}
	slices.Sort(waits)
	at := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1e3 }
	return fmt.Sprintf("subscribers p50 %.1f ms, p99 %.0f ms, worst %.0f ms", at(0.5), at(0.99), at(1))
}
