package stream

import (
	"encoding/binary"

	"tidewater.example/tidewater/internal/base/codec"
)

// Fork is where a branch or a restored epoch begins.
type Fork struct {
	FirstIndex uint64
	// Parent is the number of the branch or the epoch of the command before FirstIndex.
	Parent uint64
}

const (
	// MaxForks is the most forks that a Branch or an Epoch recalls, its own included.
	MaxForks = 8
	// maxEarlierBytes is the most that the earlier ones add to its encoding.
	maxEarlierBytes = 3 + (MaxForks-1)*2*binary.MaxVarintLen64
)

func (f Fork) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, f.FirstIndex), f.Parent)
}

// yieldForks yields a fork, and then the earlier ones as append has written them.
func yieldForks(own Fork, earlier string, yield func(Fork) bool) {
	if !yield(own) {
		return
	}
	for r := codec.NewReader([]byte(earlier)); r.Len() > 0 && r.Err() == nil; {
		if !yield(Fork{r.Uint(), r.Uint()}) {
			return
		}
	}
}

// appendFirstIndex appends that of a fork, which is never 0. Any earlier forks go before it: a zero, their size, and their bytes.
func appendFirstIndex(b []byte, earlier string, firstIndex uint64) []byte {
	if earlier != "" {
		b = append(codec.AppendUint(append(b, 0), len(earlier)), earlier...)
	}
	return codec.AppendUint(b, firstIndex)
}

func readFirstIndex(r *codec.Reader) (earlier string, firstIndex uint64) {
	if firstIndex = r.Uint(); firstIndex == 0 {
		earlier = string(r.Take(r.Int(maxEarlierBytes - 3)))
		if firstIndex = r.Uint(); earlier == "" {
			r.Fail()
		}
	}
	return earlier, firstIndex
}
