// Package press packs as hard as a policy says, and tells the policy what came of it.
package press

import (
	"bytes"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/stream/pack"
	"tidewater.example/tidewater/internal/tune/estimate"
)

// leastBytes is the least that is packed. Less could not make up for the two hashes that a packed piece carries.
const leastBytes = 768

// Press does the packing of one site. It is safe for concurrent use. A nil Press packs nothing.
type Press struct {
	processors int
	started    time.Time
	benches    sync.Pool

	mu           sync.Mutex // guards the rest
	policy       pack.Policy
	line         float64
	backlogBytes int
	// taken is the plain bytes, and given what became of them.
	taken, given estimate.Rate
}

// bench is what one goroutine packs with.
type bench struct {
	pack.Packer
	row []byte
}

// New returns a Press for callers that use up to so many processors at once.
func New(policy pack.Policy, processors int) *Press {
	return &Press{
		policy: policy, processors: processors, started: time.Now(),
		benches: sync.Pool{New: func() any { return new(bench) }},
		taken:   estimate.Rate{Memory: time.Second}, given: estimate.Rate{Memory: time.Second},
	}
}

// SetLine says how many packed bytes a second can be sent on.
func (p *Press) SetLine(bytesPerSecond float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.line = bytesPerSecond
}

// SetBacklog says how many plain bytes wait behind those that are packed next.
func (p *Press) SetBacklog(bytes int) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.backlogBytes = bytes
}

// Pack returns a row that holds plain, or nil if that does not pay. No run crosses any of the cuts, which are
// rising places in plain. The known runs are reused.
func (p *Press) Pack(plain []byte, known pack.Runs, cuts ...int) []byte {
	if p == nil || len(plain) < leastBytes {
		return nil
	}
	job, level := p.begin(len(plain), pack.LooksRandom(plain))
	if level == pack.None && len(known) == 0 {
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
	if !pack.Pays(len(plain), len(b.row)) {
		return nil
	}
	return bytes.Clone(b.row)
}

func (p *Press) begin(plainBytes int, random bool) (pack.Job, pack.Level) {
	p.mu.Lock()
	defer p.mu.Unlock()
	job := pack.Job{
		Now: time.Since(p.started), Bytes: plainBytes, BacklogBytes: p.backlogBytes, Random: random,
		Processors: p.processors, Line: p.line,
	}
	return job, min(p.policy.Level(job), pack.Afresh)
}

func (p *Press) end(job pack.Job, level pack.Level, packedBytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.started)
	if level != pack.None {
		p.policy.Packed(job, level, packedBytes, now-job.Now)
	}
	if !pack.Pays(job.Bytes, packedBytes) {
		packedBytes = job.Bytes
	}
	p.taken.Add(now, float64(job.Bytes))
	p.given.Add(now, float64(packedBytes))
}

// Ratio returns by how many times bytes have lately shrunk.
func (p *Press) Ratio() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.started)
	return (p.taken.PerSecond(now) + 1) / (p.given.PerSecond(now) + 1)
}

// Reading is the policy's.
func (p *Press) Reading() estimate.Reading {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.policy.Reading()
}
