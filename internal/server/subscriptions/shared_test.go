package subscriptions

import (
	"bytes"
	"math/rand/v2"
	"net/http/httptest"
	"testing"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// written returns what a function puts into an outlet.
func written(t *testing.T, write func(*outlet)) []byte {
	reader := httptest.NewRecorder()
	o := &outlet{ResponseWriter: reader, all: new(outlets), session: noSession{}}
	write(o)
	if err := o.drain(); err != nil {
		t.Fatal(err)
	}
	return reader.Body.Bytes()
}

func TestSharedResponsesAreThoseOfTheirBlockOrNone(t *testing.T) {
	random, noise := rand.New(rand.NewPCG(1, 1)), make([]byte, sharedBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	draw := func() *stream.Signed {
		number := 1 + random.Uint64N(8) + sharedBlocks*random.Uint64N(2)
		return &stream.Signed{Epoch: stream.Epoch{Number: 1 + random.Uint64N(2)}, Block: stream.Block{Header: stream.Header{Number: number}}}
	}
	var s shared
	model, hits := map[blockID][]byte{}, 0
	for range 1000 {
		added, responses := draw(), noise[random.IntN(1000):][:1+random.IntN(1<<(12+random.IntN(10)))]
		s.add(added, responses)
		model[idOf(added)] = responses
		for _, block := range []*stream.Signed{added, draw()} {
			got := s.find(block)
			if (got != nil || block == added) && !bytes.Equal(got, model[idOf(block)]) {
				t.Fatalf("block %d has %d bytes, which are not its own %d", block.Number, len(got), len(model[idOf(block)]))
			}
			if got != nil && block != added {
				hits++
			}
		}
	}
	if hits < 100 {
		t.Errorf("only %d earlier blocks were found", hits)
	}
}

func TestABlockIsEncodedOnceForAllWhoTakeItWhole(t *testing.T) {
	block := &stream.Signed{Block: stream.Block{Header: stream.Header{Number: 1, FirstIndex: 1, Count: 2}}}
	block.Body = stream.AppendEntry(stream.AppendEntry(nil, stream.Entry{Data: []byte("first")}), stream.Entry{Data: []byte("second")})
	e, encoded := &newEncodings().proto, 0
	marshal := e.marshal
	e.marshal = func(to []byte, message any) ([]byte, error) {
		encoded++
		return marshal(to, message)
	}
	e.users.Store(10)
	for _, from := range []uint64{2, 1, 1, 1, 1, 2, 1} {
		got := written(t, func(o *outlet) {
			if _, err := e.write(o, subscribe.Run{Signed: block, From: from}, false); err != nil {
				t.Error(err)
			}
		})
		if bytes.Contains(got, []byte("first")) != (from == 1) || !bytes.Contains(got, []byte("second")) {
			t.Errorf("a reader from index %d gets %q", from, got)
		}
	}
	if encoded != 3 {
		t.Errorf("it was encoded %d times, for five readers of the whole and two of a part", encoded)
	}
}
