package stream_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

func keys(seed byte) (*stream.Signer, *stream.Key) {
	private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	key, _ := stream.NewKey(private.Public().(ed25519.PublicKey))
	return &stream.Signer{ID: stream.SignerID(seed), Key: private}, key.Prepared(stream.NewBase())
}

func signedBlock(data []byte) *stream.Signed {
	private, _ := keys(1)
	return stream.Sign(private, stream.Epoch{Number: 2, FirstIndex: 5}, stream.Block{
		Header: stream.Header{Number: 3, FirstIndex: 7, Count: 1, LastSlot: 9, LastClient: 4},
		Body:   stream.AppendEntry(nil, stream.Entry{Client: 4, Seq: 1, Data: data}),
	})
}

// signedForms pairs each signed encoding with a check that decodes and verifies it.
func signedForms() map[string]struct {
	wire  []byte
	valid func([]byte, *stream.Key) bool
} {
	private, _ := keys(1)
	block := signedBlock([]byte("close depot 7"))
	tick := stream.SignTick(private, stream.Tick{Epoch: block.Epoch, Last: 3, NextIndex: 8, Stamp: 1234})
	return map[string]struct {
		wire  []byte
		valid func([]byte, *stream.Key) bool
	}{
		"block": {append(block.AppendHead(nil), block.Body...), func(b []byte, key *stream.Key) bool {
			r := codec.NewReader(b)
			s := stream.ReadSigned(r)
			return s.Signer == private.ID && s.Verify(key) && r.Close() == nil
		}},
		"tick": {tick.Append(nil), func(b []byte, key *stream.Key) bool {
			r := codec.NewReader(b)
			t := stream.ReadTick(r)
			return t.Signer == private.ID && t.Verify(key) && r.Close() == nil
		}},
	}
}

func TestSignatureCoversEveryByte(t *testing.T) {
	_, public := keys(1)
	_, stranger := keys(2)
	for name, form := range signedForms() {
		if !form.valid(form.wire, public) || form.valid(form.wire, stranger) {
			t.Errorf("a %s must verify under its own key and no other", name)
		}
		for i := range form.wire {
			altered := bytes.Clone(form.wire)
			altered[i] ^= 1
			if form.valid(altered, public) || form.valid(form.wire[:i], public) {
				t.Errorf("a %s altered or cut at byte %d verifies", name, i)
			}
		}
	}
}

func FuzzReadSigned(f *testing.F) {
	private, public := keys(1)
	for _, form := range signedForms() {
		f.Add(form.wire)
	}
	genuine := signedBlock([]byte("close depot 7"))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s := stream.ReadSigned(codec.NewReader(b)); s.Verify(public) && (s.Header != genuine.Header || !bytes.Equal(s.Body, genuine.Body)) {
			t.Fatalf("forged block %+v", s)
		}
		tick := stream.SignTick(private, stream.ReadTick(codec.NewReader(b)))
		if again := stream.ReadTick(codec.NewReader(tick.Append(nil))); again != tick {
			t.Fatalf("%+v came back as %+v", tick, again)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	_, public := keys(1)
	for _, size := range []int{0, 80 << 10, 256 << 10} {
		block := signedBlock(make([]byte, size))
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				block.Verify(public)
			}
		})
	}
}
