package stream

// An excerpt gives a reader a few commands of a large block. The block's skeleton is its entries without the
// commands' data, and its KeyList has the hash of that. So the reader learns every command's key and place from the
// core. Of the body it gets the leaves in which its own commands lie, and enough of the others to reach the body's hash.
//
//	excerpt   the skeleton as bytes | for each leaf, its bytes if it is wanted, or else its chaining value
//	skeleton  for each entry: kind | its size | that of its data | its payload up to the data, as bytes

import (
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3/guts"

	"tidewater.example/tidewater/internal/base/codec"
)

const (
	leafBytes = guts.MaxSIMD * guts.ChunkSize
	// minExcerptBytes is the smallest body for which an excerpt saves anything.
	minExcerptBytes = 3 * leafBytes
)

func (b Block) skeleton() []byte {
	const usualEntryBytes = 48
	skeleton := make([]byte, 0, usualEntryBytes*b.Count)
	for r := codec.NewReader(b.Body); r.Len() > 0; {
		left := r.Len()
		kind, payload := ReadKind(r)
		var data []byte
		if kind == KindCommand {
			_, _, data = ReadCommand(codec.NewReader(payload))
		}
		skeleton = codec.AppendUint(codec.AppendUint(skeleton, kind), left-r.Len())
		skeleton = codec.AppendBytes(codec.AppendUint(skeleton, len(data)), payload[:len(payload)-len(data)])
	}
	return skeleton
}

// walkSkeleton visits each entry, with the place in the body of its data if the prefixes select it.
// It returns the body's size, or 0 if the skeleton is malformed.
func walkSkeleton(skeleton []byte, prefixes Selection, visit func(kind Kind, start []byte, from, to int)) (size int) {
	for r := codec.NewReader(skeleton); r.Len() > 0; {
		kind, entryBytes := Kind(r.Uint()), r.Int(MaxBodyBytes-size)
		dataBytes, start := r.Int(entryBytes), r.Bytes()
		if r.Err() != nil {
			return 0
		}
		if _, key, _ := ReadCommand(codec.NewReader(start)); !prefixes.Select(key) {
			dataBytes = 0
		}
		size += entryBytes
		visit(kind, start, size-dataBytes, size)
	}
	return size
}

// wantedLeaves returns those that hold data of the selected commands, and the body's size.
func wantedLeaves(skeleton []byte, prefixes Selection) (wanted [MaxBodyBytes / leafBytes]bool, size int) {
	size = walkSkeleton(skeleton, prefixes, func(_ Kind, _ []byte, from, to int) {
		for at := from; at < to; at += leafBytes - at%leafBytes {
			wanted[at/leafBytes] = true
		}
	})
	return wanted, size
}

// HasExcerpt reports whether AppendExcerpt may stand for the block, to a reader of the prefixes.
func (s *Signed) HasExcerpt(prefixes Selection) bool {
	return !prefixes.All() && s.Keys.skeletonHash() != Hash{}
}

// AppendExcerpt appends an outline with the commands that the prefixes select.
func (s *Signed) AppendExcerpt(b []byte, prefixes Selection) []byte {
	skeleton := s.skeleton()
	b = slices.Grow(b, usualHeadBytes+len(s.Keys)+len(skeleton)+leafBytes+len(s.Body)/leafBytes*len(Hash{}))
	b = codec.AppendBytes(codec.AppendBytes(s.AppendHead(b), s.Keys), skeleton)
	wanted, size := wantedLeaves(skeleton, prefixes)
	for at := 0; at < size; at += leafBytes {
		leaf := s.Body[at:min(at+leafBytes, size)]
		if wanted[at/leafBytes] {
			b = append(b, leaf...)
		} else {
			b = appendChainingValue(b, hashLeaf(leaf, at))
		}
	}
	return b
}

// readExcerpt gives an outline its hash, and a body in which the commands of other keys are empty.
func (s *Signed) readExcerpt(r *codec.Reader, prefixes Selection) {
	skeleton := r.Bytes()
	wanted, size := wantedLeaves(skeleton, prefixes)
	if size < minExcerptBytes || HashBody(skeleton) != s.Keys.skeletonHash() {
		r.Fail()
		return
	}
	var leaves [len(wanted)][]byte
	values := make([]chainingValue, 0, len(wanted))
	for at := 0; at < size; at += leafBytes {
		if wanted[at/leafBytes] {
			leaves[at/leafBytes] = r.Take(min(leafBytes, size-at))
			values = append(values, hashLeaf(leaves[at/leafBytes], at))
		} else {
			values = append(values, readChainingValue(r))
		}
	}
	if r.Err() != nil {
		return
	}
	*s.omitted = rootHash(joinLeaves(values))
	s.Body = make([]byte, 0, len(skeleton)+leafBytes/4)
	walkSkeleton(skeleton, prefixes, func(kind Kind, start []byte, from, to int) {
		s.Body = append(codec.AppendUint(codec.AppendUint(s.Body, kind), len(start)+to-from), start...)
		for at := from; at < to; at += leafBytes - at%leafBytes {
			rest := leaves[at/leafBytes][at%leafBytes:]
			s.Body = append(s.Body, rest[:min(len(rest), to-at)]...)
		}
	})
}

func hashLeaf(leaf []byte, at int) chainingValue {
	return guts.ChainingValue(hashTree(leaf, uint64(at/guts.ChunkSize)))
}

// joinLeaves returns the top of the tree over two or more.
func joinLeaves(values []chainingValue) guts.Node {
	top := func(branch []chainingValue) chainingValue {
		if len(branch) == 1 {
			return branch[0]
		}
		return guts.ChainingValue(joinLeaves(branch))
	}
	split := leftShare(len(values))
	return guts.ParentNode(top(values[:split]), top(values[split:]), &guts.IV, 0)
}

func appendChainingValue(b []byte, value chainingValue) []byte {
	for _, word := range value {
		b = binary.LittleEndian.AppendUint32(b, word)
	}
	return b
}

func readChainingValue(r *codec.Reader) (value chainingValue) {
	for word := 0; word < len(value); word += 2 {
		two := r.Fixed()
		value[word], value[word+1] = uint32(two), uint32(two>>32)
	}
	return value
}
