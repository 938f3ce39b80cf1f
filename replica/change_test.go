package replica

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoChangeIsSeenInAStateWhoseBytesVary(t *testing.T) {
	shelves := map[string]int{"bolts": 1, "nuts": 2}
	for name, snapshot := range map[string]func(io.Writer) error{
		"a small map under gzip": func(w io.Writer) error {
			compressor, _ := gzip.NewWriterLevel(w, gzip.HuffmanOnly)
			_ = gob.NewEncoder(compressor).Encode(shelves)
			return compressor.Close()
		},
		"a date": func(w io.Writer) error {
			_, err := fmt.Fprint(w, time.Now().Unix())
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			for range 100 {
				changed := watchForChange(snapshot)
				time.Sleep(time.Second)
				if changed() {
					t.Fatalf("%s is said to have changed", name)
				}
			}
		})
	}
}
