// Package load offers a scenario's commands through the public client, in an
// open loop: each command is due at a time that no answer can move.
package load

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/offer"
)

// keys is how many different keys the payloads name.
const keys = 10_000

// Plan is what all the clients of a scenario share.
type Plan struct {
	scenario             *scenario.Scenario
	clients, keys, sizes weights
	// linesSent counts the lines of the commands file that this machine's clients have taken.
	linesSent atomic.Uint64
}

// NewPlan prepares the load of s.
func NewPlan(s *scenario.Scenario) *Plan {
	return &Plan{
		scenario: s,
		clients:  newWeights(s.Load.Clients, s.Load.Popularity),
		keys:     newWeights(keys, s.Load.Popularity),
		sizes:    newWeights(len(s.Load.Sizes), func(i int) float64 { return s.Load.Sizes[i].Share }),
	}
}

// weights is a running sum of shares that ends at 1.
type weights []float64

func newWeights(n int, weight func(int) float64) weights {
	w := make(weights, n)
	sum := 0.0
	for i := range w {
		sum += weight(i)
		w[i] = sum
	}
	for i := range w {
		w[i] /= sum
	}
	return w
}

func (w weights) share(i int) float64 {
	if i == 0 {
		return w[0]
	}
	return w[i] - w[i-1]
}

func (w weights) draw(r *rand.Rand) int {
	i, _ := slices.BinarySearch(w, r.Float64())
	return i
}

// Source makes one client's commands. They depend only on the seed and the
// client's number, and all clients' arrivals add up to one Poisson process.
type Source struct {
	plan    *Plan
	bytes   *rand.ChaCha8
	random  *rand.Rand
	client  int
	payload []byte
	// generator makes the scenario's commands, and dates them from zero.
	generator *dispatch.Generator
	zero      time.Time
}

// Source returns the commands of the client with the given number, from 0.
func (p *Plan) Source(client int) *Source {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(p.scenario.Seed))
	binary.LittleEndian.PutUint64(seed[8:], uint64(client))
	bytes := rand.NewChaCha8(seed)
	generator := dispatch.New(uint64(p.scenario.Seed)<<20+uint64(client), p.scenario.Load.Commands)
	return &Source{
		plan: p, bytes: bytes, random: rand.New(bytes), client: client, generator: generator, zero: generator.Now,
	}
}

// Arrivals returns when the commands are due, counted from the end of the warm-up.
func (s *Source) Arrivals() offer.Arrivals {
	sc, peak := s.plan.scenario, s.plan.scenario.Load.PeakRate()
	return offer.Arrivals{
		Random: s.random, From: -sc.Warmup, To: sc.Duration, PerSecond: peak * s.plan.clients.share(s.client),
		Share: func(at time.Duration) float64 { return sc.Load.RateAt(at) / peak },
	}
}

// Payload makes the next one, of random bytes, and lends it until the next call. If
// it has room, it opens with a key.
func (s *Source) Payload() []byte {
	size := s.plan.scenario.Load.Sizes[s.plan.sizes.draw(s.random)].Bytes
	s.payload = slices.Grow(s.payload[:0], size)[:size]
	_, _ = s.bytes.Read(s.payload) // It never fails.
	key := s.plan.keys.draw(s.random)
	if s.plan.scenario.Load.Dispatch {
		return fmt.Appendf(s.payload[:0], "send truck %d to depot %d with order %08x", key+1, s.random.IntN(2500)+1, s.random.Uint32())
	}
	if size >= 8 {
		binary.BigEndian.PutUint16(s.payload, uint16(key))
	}
	return s.payload
}

// Command is Payload for a scenario that names its commands. The clients take a file's lines in turn.
func (s *Source) Command(due time.Duration) []byte {
	load := &s.plan.scenario.Load
	if load.Lines != nil {
		turn := s.plan.linesSent.Add(1) - 1
		s.payload = append(s.payload[:0], load.Lines[turn%uint64(len(load.Lines))]...)
	} else {
		s.generator.Now = s.zero.Add(due)
		s.payload = s.generator.AppendNext(s.payload[:0])
	}
	if load.RandomAt(due) {
		_, _ = s.bytes.Read(s.payload) // It never fails.
	}
	return s.payload
}
