package metrics

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

// durationBuckets reach 8 s, and have one more for all that is longer.
const durationBuckets = 15

func upperBound(bucket int) time.Duration { return time.Millisecond << bucket }

// Durations is a histogram for a node's status. Its zero value is empty, and it is safe for concurrent use.
type Durations struct {
	mu     sync.Mutex // guards the fields below
	counts [durationBuckets]uint64
	sum    time.Duration
}

// Add counts one.
func (h *Durations) Add(d time.Duration) {
	bucket := 0
	for bucket < durationBuckets-1 && d > upperBound(bucket) {
		bucket++
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counts[bucket]++
	h.sum += d
}

// Describe returns a copy.
func (h *Durations) Describe() *v1.Durations {
	h.mu.Lock()
	defer h.mu.Unlock()
	return &v1.Durations{Counts: slices.Clone(h.counts[:]), SumSeconds: h.sum.Seconds()}
}

func (m metrics) histogram(name, help string, h *v1.Durations) {
	total, upTo := uint64(0), map[float64]uint64{}
	for bucket, count := range h.GetCounts() {
		total += count
		if bucket < durationBuckets-1 {
			upTo[upperBound(bucket).Seconds()] = total
		}
	}
	m <- prometheus.MustNewConstHistogram(prometheus.NewDesc("tidewater_"+name, help, nil, nil), total, h.GetSumSeconds(), upTo)
}
