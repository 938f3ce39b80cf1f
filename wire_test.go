package tidewater_test

import (
	"crypto/ed25519"
	"fmt"
	"iter"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// Programs need all that the release's API had.
// testdata/README.md says where the files come from.

func released(t *testing.T, file string) []string {
	t.Helper()
	text, err := os.ReadFile("testdata/" + file)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

// sample is a value, its encoding in this version, and how to read one.
type sample struct {
	value any
	wire  []byte
	read  func([]byte) (any, error)
}

func agreementSamples() (samples []sample) {
	ballot, id := record.Ballot{Round: 301, Core: 2, Run: 1 << 60}, record.BatchID{Run: 5, Seq: 600}
	accepts := []record.Accept{{Slot: 7, Ballot: ballot, Value: record.Value{Batches: []record.BatchID{id}, Seal: true, Branch: 8}}}
	header := stream.Header{Number: 1, FirstIndex: 2, Count: 3, LastSlot: 4, LastClient: 5, Branch: stream.Branch{Number: 6, Parent: 7, FirstIndex: 8, FirstBlock: 9}}
	times := [record.MaxCores]time.Duration{time.Microsecond, time.Millisecond, 6: time.Second}
	for _, m := range []paxos.Message{
		&paxos.Status{
			From: 1, Run: 2, Seq: 3, Epoch: stream.Epoch{Number: 4, Parent: 2, FirstIndex: 5}, SentAt: time.Hour, Echo: times,
			Bootstrap: &record.Bootstrap{Stage: record.Pledged, Opener: header, Founders: [record.MaxCores]uint64{6: 1 << 63}},
			Recovered: true, Incarnations: record.Incarnations{6, 6: 7}, Branch: 23, Ballot: ballot, Proposed: 8,
			Vote: paxos.Prefix{Ballot: ballot, To: 9}, Chosen: paxos.Prefix{To: 10}, Applied: 11, Dropped: 12, LastBlock: 13,
			Disk: paxos.Disk{Low: true, Base: 14}, Closed: 15, Have: [record.MaxCores]uint64{16, 6: 17},
			Opinion: paxos.Opinion{Deaf: 18, Gone: 19, Successor: 6, Fit: true, Late: true, Parent: 4, RoundTrip: times, Price: times}, Proposals: accepts,
			Promise: &paxos.Promise{
				Voter: record.Voter{Promised: ballot, Incarnations: record.Incarnations{20}, Whole: true},
				Heard: [record.MaxCores]record.Run{21, 6: 22}, Accepts: accepts,
			},
		},
		paxos.Batch{Batch: record.Batch{ID: id, Entries: []byte("entries")}, Tree: paxos.Tree{3, 6: 4}, SentAt: time.Hour},
		paxos.FetchBatches{IDs: []record.BatchID{id}},
		paxos.FetchSlots{From: 1},
		paxos.Slots{Values: accepts},
		paxos.FetchBlocks{Cursor: 1 << 63, From: 1, EarlyBytes: 2, WindowBytes: 3, Pieces: true},
		paxos.Block{Block: stream.Block{Header: header, Body: []byte("body")}, Epoch: 4, SentAt: time.Hour, FlightBytes: 5},
		paxos.BlockPiece{
			Whole:  paxos.Whole{Header: header, Epoch: 4, Compressed: true, Bytes: 70, BodyBytes: 80, Sum: 1 << 31},
			Offset: 6, SentAt: time.Hour, FlightBytes: 5, Piece: []byte("piece"),
		},
		paxos.Base{Header: header, Offset: 6, Total: 70, SentAt: time.Hour, Piece: []byte("piece")},
	} {
		payload, _ := paxos.Payload(m)
		samples = append(samples, sample{m, append(m.Append(nil), payload...), func(b []byte) (any, error) { return paxos.Decode(b) }})
	}
	return samples
}

func gossipSamples() (samples []sample) {
	for _, m := range []gossip.Message{
		&gossip.Hello{Address: "depot:7400"},
		&gossip.Contacts{List: []membership.Contact{{Address: "core:7400", Source: true, Distance: time.Millisecond}}, Referral: true},
		&gossip.Refer{Lane: 1, From: 2},
		&gossip.Status{
			Sent: 1, Echo: 2, Held: 3, Probe: true, TickStamp: 4, OldestIndex: 5, Nearest: 6, Capacity: 7, Share: 9, Load: 10,
			Offers: []gossip.Offer{{{From: 11, Next: 12, Fed: true, Path: []gossip.Name{1, 1 << 31}, Delay: 13, Lag: 14, Imported: true}}},
		},
		&gossip.Subscribe{ID: 1, Lane: 3, From: 2, Until: 4, Credit: 5, Weight: 6, Limit: 7},
		&gossip.Verdict{ID: 1, Accepted: true},
		&gossip.Unsubscribe{ID: 1},
		&gossip.Credit{ID: 1, Bytes: 2, Descendants: 3},
		&gossip.Advert{ID: 1},
		&gossip.Pull{ID: 1},
		&gossip.Ack{Queue: 1},
		&gossip.Filler{Sent: 1, Bytes: 2},
		&gossip.Find{Index: 1},
		&gossip.Found{Index: 1, Number: 2},
	} {
		samples = append(samples, sample{m, gossip.AppendMessage(nil, m), func(b []byte) (any, error) { return gossip.ParseMessage(b) }})
	}
	return samples
}

func sampleOf[T any](value T, wire []byte, read func(*codec.Reader) T) sample {
	return sample{value, wire, func(b []byte) (any, error) {
		r := codec.NewReader(b)
		return read(r), r.Close()
	}}
}

// streamSamples are signed, so they also fix what a signature covers.
func streamSamples() []sample {
	key, epoch := &stream.Signer{ID: 9, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, stream.Epoch{Number: 2, FirstIndex: 3}
	block := stream.Sign(key, epoch, stream.Block{
		Header: stream.Header{Number: 4, FirstIndex: 5, Count: 1, LastSlot: 6, LastClient: 7},
		Body:   stream.AppendEntry(nil, stream.Entry{Client: 7, Seq: 8, Data: []byte("close depot 7")}),
	})
	tick := stream.SignTick(key, stream.Tick{Epoch: epoch, Last: 4, NextIndex: 6, Stamp: 7, CatalogPending: true, Trim: stream.Trim{Before: 3, Oldest: 2}, Branch: stream.Branch{Number: 8, FirstIndex: 5, FirstBlock: 9}, Catalog: stream.NewCatalog(11, []stream.Offer{{Snapshot: stream.Snapshot{Application: "a", Index: 3, Size: 2}, Branch: 10}})})
	envelope := gossip.Envelope{Sent: time.Second, Timed: true}
	return []sample{
		sampleOf(block, append(block.AppendHead(nil), block.Body...), stream.ReadSigned),
		sampleOf(tick, tick.Append(nil), stream.ReadTick),
		sampleOf(envelope, envelope.Append(nil), gossip.ReadEnvelope),
	}
}

func TestMessagesAreReadAsTheyWereWritten(t *testing.T) {
	for _, s := range slices.Concat(agreementSamples(), gossipSamples(), streamSamples()) {
		if got, err := s.read(s.wire); err != nil || !reflect.DeepEqual(got, s.value) {
			t.Errorf("%+v is read as %+v, %v", s.value, got, err)
		}
	}
}

// interfaces lists the protocols, and the API's methods, fields and enum values.
func interfaces() []string {
	lines := []string{string(node.Control), string(node.Payload), string(node.Gossip), string(node.Submit)}
	protoregistry.GlobalFiles.RangeFilesByPackage("tidewater.v1", func(file protoreflect.FileDescriptor) bool {
		for service := range each(file.Services()) {
			for m := range each(service.Methods()) {
				lines = append(lines, fmt.Sprintln(m.FullName(), m.Input().Name(), m.IsStreamingClient(), m.Output().Name(), m.IsStreamingServer()))
			}
		}
		for message := range each(file.Messages()) {
			for f := range each(message.Fields()) {
				lines = append(lines, fmt.Sprintln(f.FullName(), f.Number(), f.Cardinality(), f.Kind()))
			}
		}
		for enum := range each(file.Enums()) {
			for v := range each(enum.Values()) {
				lines = append(lines, fmt.Sprintln(v.FullName(), v.Number()))
			}
		}
		return true
	})
	for i := range lines {
		lines[i] = strings.TrimSpace(lines[i])
	}
	return lines
}

type descriptors[T any] interface {
	Len() int
	Get(i int) T
}

func each[T any](list descriptors[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := 0; i < list.Len() && yield(list.Get(i)); i++ {
		}
	}
}

func TestTheAPIHasAllThatTheReleaseHad(t *testing.T) {
	now := interfaces()
	for _, line := range released(t, "api-1.txt") {
		if !slices.Contains(now, line) {
			t.Errorf("gone or changed: %s", line)
		}
	}
}
