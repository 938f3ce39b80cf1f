package gossip_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
)

// Each liar has advertised all blocks to come, so it is the first to be asked.
func TestALyingLenderCostsOnlyAWait(t *testing.T) {
	for name, lie := range map[string]func(*stage, *relay, gossip.ID, gossip.Piece){
		"sends nothing": func(*stage, *relay, gossip.ID, gossip.Piece) {},
		"sends old pieces": func(s *stage, liar *relay, id gossip.ID, piece gossip.Piece) {
			liar.push(id, s.block(gossip.Lanes + piece.Number%gossip.Lanes)[0])
		},
		"sends another lane": func(s *stage, liar *relay, id gossip.ID, piece gossip.Piece) {
			liar.push(id, s.block(piece.Number - 2*gossip.Lanes + 1)[0])
		},
		"leaves one out": func(s *stage, liar *relay, id gossip.ID, piece gossip.Piece) {
			if next := piece.Number + gossip.Lanes; next <= s.archive.Last {
				liar.push(id, s.block(next)[0])
			}
		},
		"forges": func(s *stage, liar *relay, _ gossip.ID, _ gossip.Piece) {
			s.After(s.delay, func() { s.node.Misbehaved(s.Now(), liar.conn) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, func(t *testing.T, seed uint64) {
				s := newStage(t, seed)
				liar, honest := s.addLender(1, 3), s.addLender(1, 4)
				liar.lend = func(id gossip.ID, piece gossip.Piece) { lie(s, liar, id, piece) }
				liar.claim(1 << 40)
				s.flow(time.Second)
				wait := s.stall(briefStall, s.parent)
				if wait >= briefStall || liar.pulls == 0 || honest.pulls == 0 {
					t.Errorf("the reader waited %v, with %d pulls to the liar and %d to the other", wait, liar.pulls, honest.pulls)
				}
				if s.flow(time.Second); liar.closed {
					liar.feeds = nil
				}
				s.expectParent(s.parent)
			})
		})
	}
}

func TestLiarsThatTakeTurnsDoNotKeepANodeFromAnHonestLender(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newStage(t, seed)
		s.addLender(1, 3)
		for above := range gossip.Name(2) {
			liar := s.addLender(1, 4+above)
			liar.lend = func(gossip.ID, gossip.Piece) {}
			liar.claim(1 << 40)
		}
		const stalls = 8
		var waits time.Duration
		for range stalls {
			s.flow(time.Second)
			waits += s.stall(briefStall, s.parent)
		}
		if waits/stalls > briefStall/2 {
			t.Errorf("the reader waits %v on average", waits/stalls)
		}
	})
}
