package check

import (
	"math"
	"math/bits"
	"time"
)

// A histogram has 128 buckets for each doubling of microseconds, up to an hour,
// and a last one for endless waits.
const (
	subBits     = 7
	longestBits = 32
	buckets     = (longestBits-subBits+1)<<subBits + 1
)

// histogram counts waits. A bucket is found once and counted in several, which
// matters at billions of pairs.
type histogram struct {
	counts  [buckets]uint64
	longest time.Duration
}

func bucketOf(wait time.Duration) int {
	micros := uint64(max(wait, 0) / time.Microsecond)
	if micros >= 1<<longestBits {
		return buckets - 1
	}
	shift := max(bits.Len64(micros)-subBits-1, 0)
	return shift<<subBits + int(micros>>shift)
}

// bucketEnd returns a wait that none in the bucket exceeds.
func bucketEnd(bucket int) time.Duration {
	if bucket == buckets-1 {
		return endless
	}
	shift := max(bucket>>subBits-1, 0)
	return time.Duration(bucket-shift<<subBits+1) << shift * time.Microsecond
}

func (h *histogram) add(wait time.Duration, n uint64) {
	if n > 0 {
		h.count(bucketOf(wait), wait, n)
	}
}

func (h *histogram) count(bucket int, wait time.Duration, n uint64) {
	h.counts[bucket] += n
	h.longest = max(h.longest, wait)
}

func (h *histogram) merge(other *histogram) {
	for i, n := range &other.counts {
		h.counts[i] += n
	}
	h.longest = max(h.longest, other.longest)
}

func (h *histogram) total() uint64 {
	var total uint64
	for _, n := range &h.counts {
		total += n
	}
	return total
}

func (h *histogram) quantile(q float64) time.Duration {
	rank := uint64(math.Ceil(q * float64(h.total())))
	var seen uint64
	for bucket, n := range &h.counts {
		if seen += n; seen >= rank {
			return min(bucketEnd(bucket), h.longest)
		}
	}
	return h.longest
}

func (h *histogram) waits() Waits {
	ms := func(q float64) float64 { return inUnits(h.quantile(q), time.Millisecond) }
	return Waits{P50: ms(0.5), P99: ms(0.99), P999: ms(0.999), Max: ms(1)}
}
