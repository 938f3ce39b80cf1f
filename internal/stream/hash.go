package stream

import (
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// Hash is a BLAKE3-256 hash.
type Hash [32]byte

// HashBody returns the hash of a block's body. The library's own Sum256 would
// start goroutines for each block, whose wake-ups cost more than they save.
func HashBody(body []byte) Hash { return rootHash(hashTree(body, 0)) }

func rootHash(root guts.Node) Hash {
	root.Flags |= guts.FlagRoot
	hash := guts.WordsToBytes(guts.CompressNode(root))
	return Hash(hash[:])
}

// hashTree returns the top of BLAKE3's tree over data, which begins at the given
// chunk of the input.
func hashTree(data []byte, chunk uint64) guts.Node {
	if len(data) <= guts.MaxSIMD*guts.ChunkSize {
		return guts.CompressSlice(data, &guts.IV, chunk, 0)
	}
	split := leftShare(len(data))
	left, right := hashTree(data[:split], chunk), hashTree(data[split:], chunk+uint64(split/guts.ChunkSize))
	return guts.ParentNode(guts.ChainingValue(left), guts.ChainingValue(right), &guts.IV, 0)
}

// leftShare returns how much of two or more goes into the left branch: the largest power of two that leaves some.
func leftShare(n int) int { return 1 << (bits.Len(uint(n-1)) - 1) }
