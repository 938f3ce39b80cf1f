package gossip_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
)

// spooling is a policy with the share that a test gives it, and a spool that notes its gaps.
type spooling struct {
	*spread.Policy
	share        int
	next         gossip.Position
	pieces, gaps int
}

func (s *spooling) Tune(v *gossip.View) gossip.Tuning {
	t := s.Policy.Tune(v)
	t.Share = s.share
	return t
}

func (s *spooling) Append(p gossip.Piece) {
	if s.pieces > 0 && !p.Span().Holds(s.next) {
		s.gaps++
	}
	s.next, s.pieces = p.Span().Next, s.pieces+1
}

func (*spooling) Read(uint64, gossip.Position) {}

func TestOnlyAWantThatLastsEndsTheSpool(t *testing.T) {
	type state struct {
		share     int
		hostDelay time.Duration
	}
	well := state{share: 400}
	for name, wanting := range map[string]state{"uplink": {share: 50}, "processor": {share: 400, hostDelay: 20 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 0)
			n, s := r.add(), &spooling{Policy: spread.New()}
			n.Machine = gossip.New(r.Now(), gossip.Config{Address: n.name, Seeds: []string{"0"}, Policy: s, Spool: s, Rand: rand.New(rand.NewPCG(1, 0)), Actions: n})
			spooledIn := func(d time.Duration, st state) int {
				s.share = st.share
				before := s.pieces
				for range d / (10 * blockGap) {
					n.NoteHostDelay(st.hostDelay)
					r.publishEvery(1, 10*blockGap)
				}
				return s.pieces - before
			}
			for _, st := range []state{wanting, well, wanting, well, wanting} {
				if spooledIn(35*time.Second, st) == 0 || s.gaps > 0 {
					t.Fatalf("with %+v it has %d pieces, with %d gaps", st, s.pieces, s.gaps)
				}
			}
			spooledIn(30*time.Second, wanting)
			if pieces := spooledIn(time.Second, wanting); pieces > 0 {
				t.Errorf("it still spooled %d pieces", pieces)
			}
			if spooledIn(time.Second, well) == 0 {
				t.Error("it did not go on")
			}
		})
	}
}
