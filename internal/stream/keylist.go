package stream

import (
	"bytes"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
)

const (
	// MaxKeyListBytes is the size of the longest KeyList.
	MaxKeyListBytes = 16 << 10
	// listHeadBytes is the most that comes before the entries.
	listHeadBytes = 2 * (1 + len(Hash{}))
	// A list may take what one key does, and a byte more for each bytesPerListByte of its block.
	bytesPerListByte = 64
	oneKeyBytes      = 1 + 2 + MaxKeyBytes
	// tailBytes of a key are listed beyond those that it shares with another.
	tailBytes = 4
)

// KeyList has the start of each key in a block, in order. A core signs it with the block. So a reader
// of other keys can pass the block by without decompressing it, and can be shown that it misses nothing.
//
//	the hash of a large block's skeleton, or nothing, as bytes
//	the link to the block before, or nothing, as bytes
//	for each: bytes that it shares with the one before | twice its other bytes, plus 1 if the key goes on | those bytes
type KeyList string

// anyKey is the entry that is the start of every key.
const anyKey KeyList = "\x00\x01"

// listKeys returns a list's entries.
func (b Block) listKeys() KeyList {
	if b.Format == 0 || IsChunk(b.Number) {
		return ""
	}
	budget := min(oneKeyBytes+len(b.Body)/bytesPerListByte, MaxKeyListBytes-listHeadBytes)
	var keys [][]byte
	for _, command := range b.Commands {
		if len(keys) == budget { // Such small commands cost less to read than to sort.
			return anyKey
		}
		if len(command.Key) > 0 {
			keys = append(keys, command.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	var list []byte
	for depth := MaxKeyBytes; ; depth = depth * 3 / 4 {
		list = appendKeys(list[:0], keys, depth)
		if len(list) <= budget {
			return KeyList(list)
		}
	}
}

// appendKeys lists at most depth bytes of each of the sorted keys.
func appendKeys(list []byte, keys [][]byte, depth int) []byte {
	var last []byte
	lastGoesOn := false
	for i, key := range keys {
		shared := sharedBytes(last, key)
		if lastGoesOn && shared == len(last) {
			continue
		}
		end := shared
		if i+1 < len(keys) {
			end = max(end, sharedBytes(key, keys[i+1]))
		}
		end = min(end+tailBytes, depth, len(key))
		last, lastGoesOn = key[:end], end < len(key)
		size := 2 * (end - shared)
		if lastGoesOn {
			size++
		}
		list = append(codec.AppendUint(codec.AppendUint(list, shared), size), key[shared:end]...)
	}
	return list
}

func sharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// skeletonHash returns the zero Hash if there is none.
func (l KeyList) skeletonHash() (hash Hash) {
	if len(l) > len(hash) && int(l[0]) == len(hash) {
		copy(hash[:], l[1:])
	}
	return hash
}

// mayHave reports whether a listed key may be selected. Keys and prefixes are both in order, so each search goes on from the last.
func (l KeyList) mayHave(keys Selection) bool {
	start := make([]byte, 0, MaxKeyBytes)
	r := codec.NewReader([]byte(l))
	r.Bytes()
	r.Bytes()
	for above := 0; r.Len() > 0; {
		shared, size := r.Int(len(start)), r.Int(2*MaxKeyBytes+1)
		start = append(start[:shared], r.Take(size/2)...)
		goesOn := size%2 == 1
		above = keys.firstAbove(above, start)
		if above > 0 && startsWith(start, keys.sorted[above-1]) {
			return true
		}
		if goesOn && above < len(keys.sorted) && startsWith(keys.sorted[above], start) {
			return true
		}
	}
	return r.Err() != nil
}

// keyListHash returns the second of a block's additions, or nil if the block has no keys.
func (a Additions) keyListHash() []byte {
	r := codec.NewReader([]byte(a))
	r.Bytes()
	if hash := r.Bytes(); len(hash) == len(Hash{}) {
		return hash
	}
	return nil
}

// addKeyList adds the list to a block that is about to be signed.
func (s *Signed) addKeyList(previous *Signed) {
	entries := s.listKeys()
	if entries == "" {
		return
	}
	var skeleton []byte
	if len(s.Body) >= minExcerptBytes {
		hash := HashBody(s.skeleton())
		skeleton = hash[:]
	}
	s.Keys = KeyList(codec.AppendBytes(codec.AppendBytes(nil, skeleton), s.linkTo(previous))) + entries
	additions := []byte(s.Additions)
	if len(additions) == 0 {
		additions = codec.AppendBytes(nil, "")
	}
	hash := HashBody([]byte(s.Keys))
	s.Additions = Additions(codec.AppendBytes(additions, hash[:]))
}

// hasTrueKeyList reports whether Keys is the list that the additions name.
func (s *Signed) hasTrueKeyList() bool {
	want := s.Additions.keyListHash()
	if want == nil {
		return s.Keys == ""
	}
	return HashBody([]byte(s.Keys)) == Hash(want)
}

// Lacks reports whether a verified block has commands, and its head shows that none is selected.
func (s *Signed) Lacks(keys Selection) bool {
	if s.Count == 0 || keys.All() || IsChunk(s.Number) {
		return false
	}
	if s.Keys == "" {
		return s.Additions.keyListHash() == nil
	}
	return !s.Keys.mayHave(keys)
}
