package arena_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/tidewater/internal/server/relay/arena"
)

func TestBuffersNeverOverlapAndAllComeBack(t *testing.T) {
	const size = 256 << 10
	rapid.Check(t, func(t *rapid.T) {
		a, err := arena.New(size)
		if err != nil {
			t.Fatal(err)
		}
		var lent [][]byte
		put := func(i int) {
			if bytes.Count(lent[i], lent[i][:1]) != len(lent[i]) {
				t.Fatal("a buffer was written over")
			}
			a.Put(lent[i])
			lent = slices.Delete(lent, i, i+1)
		}
		for step := range 200 {
			if b := a.Get(rapid.IntRange(0, size/4).Draw(t, "bytes")); b != nil {
				copy(b, bytes.Repeat([]byte{byte(step)}, len(b)))
				lent = append(lent, b)
			}
			if len(lent) > 0 && rapid.Bool().Draw(t, "put") {
				put(rapid.IntRange(0, len(lent)-1).Draw(t, "which"))
			}
		}
		for len(lent) > 0 {
			put(0)
		}
		all := a.Get(size)
		if len(all) != size || a.Get(1) != nil {
			t.Fatal("the empty arena does not hold exactly its size")
		}
		a.Close()
		clear(all) // what is lent stays good
		if a.Put(all); a.Get(1) != nil {
			t.Fatal("a closed arena lends")
		}
	})
}
