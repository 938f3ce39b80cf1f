package store

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
)

// Both end with a checksum of the rest, and some salts read as a block's header.
func TestAFramesHeaderIsNotTakenForABlock(t *testing.T) {
	const start = 1099 // Its bytes and the length's read as four spans.
	rng, fs, alike := rand.New(rand.NewPCG(1, 1)), faultfs.NewMemory(nil), 0
	for range 2000 {
		salt := rng.Uint64()
		var f frame
		f.reset(start)
		f.add(kindBody, nil, le.AppendUint64(make([]byte, 502), salt))
		file, err := fs.Create("/segment")
		if err == nil {
			err = f.writeTo(file, salt)
		}
		if err != nil {
			t.Fatal(err)
		}
		if entry, err := decodeBlockEntry(f.parts[0]); err == nil && entry.header.Number > 0 {
			alike++
		}
		fs.Spoil("/segment", start+frameHeaderBytes)
		if found, err := search(file, position{salt: salt, end: start}); err != nil || found.lastSeen > 0 {
			t.Fatalf("the header %x is taken for block %d: %v", f.parts[0], found.lastSeen, err)
		}
	}
	if alike == 0 {
		t.Fatal("no header looked like an entry, so this tests nothing")
	}
}
