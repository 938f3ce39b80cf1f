package store

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

var fuzzIdentity = Identity{Cluster: "fuzz", Cores: 1}

// use opens a folder, which must end in an error or in a log that can be used.
func use(t *testing.T, files faultfs.Snapshot, markFile []byte) {
	t.Helper()
	fs := faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
	fs.Replace("/data", files)
	fs.Replace("/mark", faultfs.Snapshot{MarkFile("", fuzzIdentity.Cluster, 0): markFile})
	l, state, err := Open(Config{FS: fs, Dir: "/data", MarkDir: "/mark", Identity: fuzzIdentity})
	if err != nil {
		return
	}
	for n := range uint64(4) {
		if b, err := l.ReadBlock(n); err == nil && b.Number != n {
			t.Fatalf("asked for block %d, got %+v", n, b.Header)
		}
		_, _ = l.FindBlock(n)
	}
	if err := l.Append([]record.Record{state.Voter}); err != nil {
		t.Fatal(err)
	}
}

func framed(payload []byte) []byte {
	fs := faultfs.NewMemory(nil)
	file, _ := fs.Create("/f")
	f := frame{end: frameHeaderBytes + int64(len(payload)), parts: [][]byte{nil, payload}}
	_ = f.writeTo(file, 1)
	return fs.Snapshot("/")["f"]
}

func samplePayload() (payload []byte) {
	w := newWriter()
	w.frame.reset(0)
	w.frame.add(kindOpening, opening{}.append(nil), appendSpans(nil, []span{{1, 2}}))
	w.frame.add(kindVoter, appendVoter(nil, record.Voter{Whole: true}))
	w.addBatch(record.Batch{Entries: []byte("entries")})
	w.frame.add(kindAccept, record.Accept{Slot: 1, Value: record.Value{Batches: []record.BatchID{{}}}}.Append(nil))
	_ = w.addBlock(record.Block{Header: stream.Header{Number: 1, FirstIndex: 1, Count: 1}, Body: []byte("body")})
	for _, p := range w.frame.parts {
		payload = append(payload, p...)
	}
	return payload
}

// FuzzSegment gives its inputs right checksums, to reach the decoders behind them.
func FuzzSegment(f *testing.F) {
	f.Add(samplePayload(), samplePayload(), []byte("tail"))
	half := newMeta(fuzzIdentity).encode()
	f.Fuzz(func(t *testing.T, first, second, raw []byte) {
		use(t, faultfs.Snapshot{
			metaName:             append(cloneOrNil(half), half...),
			"0000000001-1-1.log": framed(first),
			"0000000002-2-2.log": append(framed(second), raw...),
			"1-3.fill":           framed(raw),
			"1-2.checkpoint":     append(sealed(cloneOrNil(raw)), sealed(cloneOrNil(raw))...),
		}, sealed(cloneOrNil(raw)))
	})
}

func FuzzMeta(f *testing.F) {
	f.Add(newMeta(fuzzIdentity).drafted(fuzzIdentity, stream.Epoch{FirstIndex: 1}, stream.Header{}).encode()[:64])
	f.Fuzz(func(t *testing.T, data []byte) {
		use(t, faultfs.Snapshot{metaName: append(sealed(cloneOrNil(data)), sealed(cloneOrNil(data))...)}, data)
	})
}

func FuzzBlockEntry(f *testing.F) {
	f.Add(appendSpans(codec.AppendUint(stream.Header{Number: 1}.Append(nil), 9), []span{{1, 2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if e, err := decodeBlockEntry(sealed(cloneOrNil(data))); err == nil && e.bodyBytes() > stream.MaxBodyBytes {
			t.Fatalf("a body of %d bytes", e.bodyBytes())
		}
	})
}
