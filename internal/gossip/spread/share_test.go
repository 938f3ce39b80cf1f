package spread_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
)

// typicalUplink is that of a relay's neighbors, in bytes a second.
const typicalUplink = 20e6

// relay is a node among neighbors that each feed a fair share. It has no children, so
// it learns of its uplink by its fillers alone.
type relay struct {
	policy *spread.Policy
	view   gossip.View
	random *rand.Rand
	// fillerBytes counts what it has sent, and changes how often its share moved.
	fillerBytes, changes int
	tuning               gossip.Tuning
	// shared is what its children put down to their own lines.
	shared time.Duration
}

func newRelay(streamRate float64) *relay {
	r := &relay{policy: spread.New(), random: rand.New(rand.NewPCG(1, 2))}
	r.view = gossip.View{Now: time.Hour, Nearest: time.Millisecond, IntakeRate: streamRate, StreamRate: streamRate}
	for range 12 {
		p := &gossip.Peer{Status: gossip.Status{Capacity: typicalUplink, Load: 100 * gossip.Lanes}}
		p.Distance = time.Millisecond
		p.RoundTrips.Add(p.Distance)
		r.view.Peers = append(r.view.Peers, p)
	}
	return r
}

// run lets time pass with an uplink of so many bytes a second, each timing of
// which is off by up to a tenth. It returns the share, in lanes.
func (r *relay) run(uplink float64, d time.Duration) float64 {
	for end := r.view.Now + d; r.view.Now < end; r.view.Now += 50 * time.Millisecond {
		before := r.tuning.Share
		if r.tuning = r.policy.Tune(&r.view); r.tuning.Share != before {
			r.changes++
		}
		if bytes := r.tuning.FillerBytes; bytes > 0 {
			took := time.Duration(float64(bytes) / uplink * (0.9 + 0.2*r.random.Float64()) * float64(time.Second))
			r.policy.Acked(&r.view, r.view.Peers[0], gossip.Delivery{Took: took, Ahead: r.alone(bytes), Bytes: bytes})
			r.fillerBytes += bytes
		}
	}
	return float64(r.tuning.Share) / 100
}

// alone returns the ledger of some bytes that go now, on an idle uplink.
func (r *relay) alone(bytes int) (ledger flow.Ledger) {
	ledger.Add(r.view.Now, bytes)
	return ledger
}

func about(got, want float64) bool { return got > want/1.5 && got < want*1.5 }

func TestTheShareGoesByTheUplinkAndNotByTheStreamsRate(t *testing.T) {
	for _, times := range []float64{0.1, 1, 4} {
		for _, streamRate := range []float64{1e4, 1e6} {
			r := newRelay(streamRate)
			share := r.run(times*typicalUplink, 3*time.Second)
			if !about(share, times*gossip.Lanes) || !about(float64(r.tuning.Capacity), times*typicalUplink) {
				t.Errorf("with %v times the typical uplink, at %.0f bytes a second: %+v", times, streamRate, r.tuning)
			}
		}
	}
}

func TestANodeNeverSaysThatItCanFeedMuchMoreThanItsUplinkCarries(t *testing.T) {
	for _, streamRate := range []float64{1e6, 1e7, 4e7} {
		r := newRelay(streamRate)
		r.run(typicalUplink, 3*time.Second)
		if most, fits := float64(r.tuning.Most)/100, typicalUplink/streamRate*gossip.Lanes; most > 1.1*fits || most < fits/2 {
			t.Errorf("it says %.1f lanes, where %.1f fit", most, fits)
		}
	}
}

func TestASourceKeepsHalfOfItsUplinkForAgreementAndHistory(t *testing.T) {
	const streamRate = typicalUplink / 2
	r := newRelay(streamRate)
	r.view.Source = true
	if share := r.run(typicalUplink, 3*time.Second); share == 0 || share*streamRate/gossip.Lanes > typicalUplink/2 {
		t.Errorf("its share is %.1f lanes", share)
	}
}

func TestHoweverWideItsUplinkANodeFeedsNoMoreThanItsProcessorsAllow(t *testing.T) {
	const streamRate = 10e6
	for processors, copies := range map[int]float64{1: 80, 4: 320} {
		r := newRelay(streamRate)
		r.view.HasGuests = true
		r.view.Processors, r.view.BlockRate, r.view.FormerCapacity = processors, 200, 1<<40
		r.tuning = r.policy.Tune(&r.view)
		if got := r.limit() / streamRate; !about(got, copies) {
			t.Errorf("with %d processors, it can feed %.0f copies", processors, got)
		}
	}
}

func TestTheShareIsBoundedHoweverWideTheUplink(t *testing.T) {
	wide, wider := newRelay(1e6).run(20*typicalUplink, 3*time.Second), newRelay(1e6).run(1000*typicalUplink, 3*time.Second)
	if wide <= gossip.Lanes || !about(wider, wide) {
		t.Errorf("the shares are %.1f and %.1f lanes", wide, wider)
	}
}

func TestTheShareSettlesCheaplyAndFollowsARealChange(t *testing.T) {
	const streamRate, seconds = 1e7, 120
	r := newRelay(streamRate)
	r.run(4*typicalUplink, 3*time.Second)
	r.changes, r.fillerBytes = 0, 0
	if r.run(4*typicalUplink, seconds*time.Second); r.changes > 0 || r.fillerBytes > streamRate*seconds/50 {
		t.Errorf("noise moved it %d times, and measuring took %d bytes", r.changes, r.fillerBytes)
	}
	for _, times := range []float64{0.2, 4} {
		if share := r.run(times*typicalUplink, 10*time.Second); !about(share, times*gossip.Lanes) {
			t.Errorf("with %v times the typical uplink, it is %.1f lanes", times, share)
		}
	}
}

func TestASourceWhoseLiveLanesWaitFeedsNoMoreThanItCarries(t *testing.T) {
	const streamRate, fed, carried, pulse = typicalUplink / 10, 12, 6, 50 * time.Millisecond
	r := newRelay(streamRate)
	r.view.Source = true
	r.run(typicalUplink, 3*time.Second)
	r.view.Load = 100 * fed
	for _, r.view.Queued = range []int{gossip.Lanes, fed, 0} {
		for range 2 * time.Second / pulse {
			bytes := int(streamRate / gossip.Lanes * carried * pulse.Seconds())
			r.policy.Acked(&r.view, r.view.Peers[0], gossip.Delivery{Need: gossip.Need{Subscribed: true}, Bytes: bytes})
			r.run(typicalUplink, pulse)
		}
		if limited := r.tuning.Most < 100*(carried+1); limited != (r.view.Queued == fed) {
			t.Errorf("while %d lanes wait, it says that it can feed %d", r.view.Queued, r.tuning.Most/100)
		}
	}
}
