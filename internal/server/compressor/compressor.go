// Package compressor compresses as hard as a policy says, and tells the policy what came of it.
package compressor

import (
	"bytes"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/stream/compress"
)

// leastBytes is the least that is compressed. Less could not make up for the two hashes that a compressed piece carries.
const leastBytes = 768

// Compressor does the compression of one site. It is safe for concurrent use. A nil Compressor compresses nothing.
type Compressor struct {
	processors int
	started    time.Time
	benches    sync.Pool

	mu           sync.Mutex // guards the rest
	policy       compress.Policy
	line         float64
	backlogBytes int
	// taken is the plain bytes, and given what became of them.
	taken, given estimate.Rate
}

// bench is what one goroutine compresses with.
type bench struct {
	compress.Compressor
	row []byte
}

// New returns a Compressor for callers that use up to so many processors at once.
func New(policy compress.Policy, processors int) *Compressor {
	return &Compressor{
		policy: policy, processors: processors, started: time.Now(),
		benches: sync.Pool{New: func() any { return new(bench) }},
		taken:   estimate.Rate{Memory: time.Second}, given: estimate.Rate{Memory: time.Second},
	}
}

// SetLine says how many compressed bytes a second can be sent on.
func (p *Compressor) SetLine(bytesPerSecond float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.line = bytesPerSecond
}

// SetBacklog says how many plain bytes wait behind those that are compressed next.
func (p *Compressor) SetBacklog(bytes int) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.backlogBytes = bytes
}

// Compress returns a row that holds plain, or nil if that does not pay. No run crosses any of the cuts, which are
// rising places in plain. The known runs are reused.
func (p *Compressor) Compress(plain []byte, known compress.Runs, cuts ...int) []byte {
	if p == nil || len(plain) < leastBytes {
		return nil
	}
	job, level := p.begin(len(plain), compress.LooksRandom(plain))
	if level == compress.None && len(known) == 0 {
		p.end(job, level, len(plain))
		return nil
	}
	b := p.benches.Get().(*bench)
	defer p.benches.Put(b)
	b.row = b.row[:0]
	from := 0
	for _, to := range append(cuts[:len(cuts):len(cuts)], len(plain)) {
		b.row = b.Reuse(b.row, plain[from:to], known.Slice(from, to, 0), level)
		from = to
	}
	p.end(job, level, len(b.row))
	if !compress.Pays(len(plain), len(b.row)) {
		return nil
	}
	return bytes.Clone(b.row)
}

func (p *Compressor) begin(plainBytes int, random bool) (compress.Job, compress.Level) {
	p.mu.Lock()
	defer p.mu.Unlock()
	job := compress.Job{
		Now: time.Since(p.started), Bytes: plainBytes, BacklogBytes: p.backlogBytes, Random: random,
		Processors: p.processors, Line: p.line,
	}
	return job, min(p.policy.Level(job), compress.Afresh)
}

func (p *Compressor) end(job compress.Job, level compress.Level, compressedBytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.started)
	if level != compress.None {
		p.policy.Compressed(job, level, compressedBytes, now-job.Now)
	}
	if !compress.Pays(job.Bytes, compressedBytes) {
		compressedBytes = job.Bytes
	}
	p.taken.Add(now, float64(job.Bytes))
	p.given.Add(now, float64(compressedBytes))
}

// Ratio returns by how many times bytes have lately shrunk.
func (p *Compressor) Ratio() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.started)
	return (p.taken.PerSecond(now) + 1) / (p.given.PerSecond(now) + 1)
}

// Reading is the policy's.
func (p *Compressor) Reading() estimate.Reading {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.policy.Reading()
}
