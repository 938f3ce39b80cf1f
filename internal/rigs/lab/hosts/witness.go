package hosts

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
)

const (
	probeEvery = 50 * time.Millisecond
	// witnessPeers is how many other machines are asked. The middle one counts, so
	// that one other machine's stall is not taken for this one's.
	witnessPeers = 3
)

// Witness measures whether a machine is in touch, without the protocol: whether it
// runs, and gets timely answers from other machines' beacons. A network that cannot
// take in more either queues those answers or loses them.
type Witness struct {
	mu sync.Mutex // guards the rest
	// ranAt is when the last probes were sent.
	ranAt time.Time
	peers []probed
}

// probed is what is known of the way to one other machine and back.
type probed struct {
	// askedAt is when the latest probe that was answered was sent.
	askedAt time.Time
	// least is the shortest round trip, or 0.
	least time.Duration
}

// Peers returns the machines that the one at a place asks, spread over the list.
func Peers(all []Host, place int) (peers []Host) {
	count := min(witnessPeers, len(all)-1)
	for i := range count {
		peers = append(peers, all[(place+(i+1)*len(all)/(count+1))%len(all)])
	}
	return peers
}

// Watch runs until ctx ends. Twenty times a second it reports for how long the machine
// has now been out of touch, beyond its usual round trips. With no peers that is how
// long it was kept from running.
func (w *Witness) Watch(ctx context.Context, peers []Host, run string, report func(now time.Time, stall time.Duration)) {
	var probes sync.WaitGroup
	defer probes.Wait()
	w.begin(time.Now(), len(peers))
	for wake.After(ctx, probeEvery) == nil {
		now := time.Now()
		report(now, w.stall(now))
		for i, peer := range peers {
			probes.Go(func() {
				if _, _, err := Ask(ctx, peer, run); err == nil {
					w.answered(i, now, time.Since(now))
				}
			})
		}
	}
}

func (w *Witness) begin(now time.Time, peers int) {
	w.ranAt, w.peers = now, slices.Repeat([]probed{{askedAt: now}}, peers)
}

func (w *Witness) answered(peer int, askedAt time.Time, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := &w.peers[peer]
	if askedAt.After(p.askedAt) {
		p.askedAt = askedAt
	}
	if p.least == 0 || took < p.least {
		p.least = took
	}
}

func (w *Witness) stall(now time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	silence := now.Sub(w.ranAt)
	if w.ranAt = now; len(w.peers) > 0 {
		var silences []time.Duration
		for _, p := range w.peers {
			silences = append(silences, now.Sub(p.askedAt)-p.least)
		}
		slices.Sort(silences)
		silence = max(silence, silences[(len(silences)-1)/2])
	}
	return max(silence-probeEvery, 0)
}
