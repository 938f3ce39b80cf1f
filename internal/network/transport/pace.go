package transport

import (
	"sync"
	"time"
)

// paceSlack is how much unused time a Pacer saves up, since timers are late.
const paceSlack = 2 * time.Millisecond

// Pacer holds some of a node's sends, over all its connections, to one rate. They then
// wait here and not on its line, where the others would have to wait behind them. They
// go in the order in which they asked. The zero value sets no limit, nor does a nil Pacer's Wait.
type Pacer struct {
	mu             sync.Mutex // guards all fields
	bytesPerSecond float64
	freeAt         time.Time
	sent           uint64
}

// SetRate sets the limit, where 0 is none, and returns the bytes that have passed so far.
func (p *Pacer) SetRate(bytesPerSecond float64) (sent uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytesPerSecond = bytesPerSecond
	return p.sent
}

// Wait returns when it is the turn of so many bytes, or done is closed.
func (p *Pacer) Wait(done <-chan struct{}, bytes int) {
	if p == nil {
		return
	}
	if wait := p.book(bytes); wait > 0 {
		select {
		case <-time.After(wait):
		case <-done:
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent += uint64(bytes)
}

func (p *Pacer) book(bytes int) (wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytesPerSecond <= 0 {
		return 0
	}
	now := time.Now()
	wait = max(p.freeAt.Sub(now), -paceSlack)
	p.freeAt = now.Add(wait + time.Duration(float64(bytes)/p.bytesPerSecond*float64(time.Second)))
	return wait
}
