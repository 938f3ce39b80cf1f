package stream

import (
	"fmt"
	"testing"
)

// Nodes of different versions must hash alike. The expected value comes from
// another implementation, github.com/zeebo/blake3.
func TestBodiesOfEverySizeHashAsBLAKE3Does(t *testing.T) {
	const want = "642325b6d58e2ecf9f370a8ef428349b3fba8e2bad436c07d19477e9d5f1b4a7"
	body := make([]byte, MaxBodyBytes)
	for i := range body {
		body[i] = byte(i % 251)
	}
	var hashes []byte
	for edge := 0; edge <= len(body); edge += 16 << 10 { // where wide instructions start anew
		for _, size := range []int{edge - 1025, edge - 1, edge, edge + 1, edge + 1024} {
			if 0 <= size && size <= len(body) {
				hash := HashBody(body[:size])
				hashes = append(hashes, hash[:]...)
			}
		}
	}
	if got := fmt.Sprintf("%x", HashBody(hashes)); got != want {
		t.Fatalf("the hash of all hashes is %s, want %s", got, want)
	}
}
