package compress

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

// Site is a place where a core compresses.
type Site string

// The sites.
const (
	// Batches are compressed at intake, for the other cores and the log.
	Batches Site = "batches"
	// Blocks are compressed before they are signed, for receivers.
	Blocks Site = "blocks"
	// History is what is read from the disk for those who are behind.
	History Site = "history"
)

// Policy says how hard to compress at one site. Any answer is safe; a poor one only costs time.
type Policy interface {
	Level(Job) Level
	// Compressed reports what came of a job, unless its level was None.
	Compressed(job Job, level Level, compressedBytes int, took time.Duration)
	Reading() estimate.Reading
}

// Job is some bytes that could be compressed.
type Job struct {
	Now   time.Duration
	Bytes int
	// BacklogBytes wait for it to be done.
	BacklogBytes int
	// Random says that they look so.
	Random bool
	// Processors can compress at once. Line is the bytes a second that can be sent on, or 0 if unknown.
	Processors int
	Line       float64
}

// Pays reports whether compression has saved enough to be worth decompression.
func Pays(plainBytes, compressedBytes int) bool { return compressedBytes <= plainBytes-plainBytes/8 }

// LooksRandom reports whether all byte values are about equally common in a sample of 1 KiB, by a chi-squared test.
// It takes a microsecond, and notices a tenth of text among random bytes.
func LooksRandom(b []byte) bool {
	const stretches, stretchBytes, values = 64, 16, 256
	var counts [values]int32
	sampled := 0
	for i := range stretches {
		section := b[len(b)/stretches*i:][:len(b)/stretches]
		// An even spacing could meet the same field of every command.
		_, place := math.Modf(float64(i) * math.Phi)
		length := min(stretchBytes, len(section))
		for _, value := range section[int(place*float64(len(section)-length)):][:length] {
			counts[value]++
		}
		sampled += length
	}
	squares := 0
	for _, n := range counts {
		squares += int(n * n)
	}
	const limit = 350 // Random bytes give 255, give or take 23.
	return values*squares <= (limit+sampled)*sampled
}
