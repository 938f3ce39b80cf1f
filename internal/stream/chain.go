package stream

// A reader of some keys skips most blocks, and a signature for each would be half of its work. So the KeyList of a live
// block has a link: the hash of the epoch, the header and the KeyList of the block before. One signature then vouches
// for a run of skipped blocks. Nothing in a link depends on how a core compresses, so the blocks of all signers make one chain.

import "tidewater.example/tidewater/internal/base/codec"

const (
	linkDomain = "tidewater link 5\x00"
	// A chain begins anew every chainBlocks, or a core that has missed a block would differ from the others for good.
	chainBlocks = 128
)

// After returns a Signer whose block links to the one before it, which may be nil.
func (s *Signer) After(previous *Signed) *Signer {
	return &Signer{ID: s.ID, Key: s.Key, previous: previous}
}

// linkTo returns the link that a block is to have, if any.
func (s *Signed) linkTo(previous *Signed) []byte {
	if previous == nil || previous.Keys == "" || previous.Number+1 != s.Number || s.Number%chainBlocks == 0 {
		return nil
	}
	b := append(make([]byte, 0, len(linkDomain)+MaxHeadBytes), linkDomain...)
	epoch, header := previous.Epoch, previous.Header
	hash := HashBody(append(header.Append(epoch.Append(b)), previous.Additions.keyListHash()...))
	return hash[:]
}

// Vouches reports whether a verified block proves the epoch, the header and the KeyList of the one
// before it. It says nothing of that one's body.
func (s *Signed) Vouches(previous *Signed) bool {
	r := codec.NewReader([]byte(s.Keys[:min(len(s.Keys), listHeadBytes)]))
	r.Bytes()
	link := r.Bytes()
	return len(link) > 0 && previous.hasTrueKeyList() && string(link) == string(s.linkTo(previous))
}
