package gossip_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/forced"
)

var seeds = flag.Uint64("seeds", 12, "how many runs TestEveryReaderEndsUpWithItsBlocksWhateverHappens makes")

// Readers come, stall and go, of the stream and of runs, while pieces are forgotten
// and links are reset. Afterwards none may be left waiting.
func TestEveryReaderEndsUpWithItsBlocksWhateverHappens(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, 1+random.IntN(5), withHistory(random.Uint64N(600)), withBodies(mixedBodies), func(r *rig) {
				r.delay <<= random.IntN(6)
				r.settings.Mode = []forced.Mode{forced.SelfTuned, forced.SelfTuned, forced.AllLazy, forced.AllEager, forced.HairTrigger}[random.IntN(5)]
			})
			s := stirrer{rig: r, random: random, wants: map[*rigReader][2]uint64{}}
			for range 100 {
				s.stir(r.receivers()[random.IntN(len(r.receivers()))], gossip.Reader(random.IntN(50)))
				r.publishEvery(random.IntN(3), time.Duration(random.IntN(100))*time.Millisecond)
			}
			r.publish(10)
			for _, n := range r.receivers() {
				for id := range gossip.Reader(50) {
					if reader := n.readers[id]; reader != nil {
						reader.stalled, reader.pace = false, 0
						n.Wake(id)
					}
				}
			}
			s.expectAll()
		})
	}
}

// stirrer does random things to a rig.
type stirrer struct {
	*rig
	random *rand.Rand
	// wants holds each reader's first block, and the last of a run or else 0.
	wants map[*rigReader][2]uint64
}

func (s stirrer) stir(n *rigNode, id gossip.Reader) {
	switch reader := n.readers[id]; s.random.IntN(8) {
	case 0, 1, 2:
		index := 1 + s.random.Uint64N(firstIndexOf(s.archive.Last+10)-1)
		reader = n.open(id, index)
		s.wants[reader] = [2]uint64{(index-1)/blockCommands + 1}
		reader.stalled, reader.pace = s.random.IntN(4) == 0, time.Duration(s.random.IntN(3))*blockGap
	case 3:
		first, count := gossip.FirstRunNumber+s.random.Uint64N(100), 1+s.random.Uint64N(50)
		s.wants[n.openRun(id, first, count)] = [2]uint64{first, first + count - 1}
	case 4:
		n.CloseReader(id)
		delete(n.readers, id)
	case 5:
		if reader != nil {
			reader.stalled = !reader.stalled
			n.Wake(id)
		}
	case 6:
		s.nodes[s.random.IntN(len(s.nodes))].Forget(func(gossip.Piece) bool { return s.random.IntN(10) == 0 })
	default:
		if links := n.report().Neighbors; len(links) > 0 {
			conn := links[s.random.IntN(len(links))].Conn
			n.Close(conn)
			n.Closed(s.Now(), conn)
		}
	}
}

func (s stirrer) expectAll() {
	for _, n := range s.receivers() {
		for id := range gossip.Reader(50) {
			if reader := n.readers[id]; reader != nil {
				first, last := s.wants[reader][0], cmp.Or(s.wants[reader][1], s.archive.Last)
				s.timeUntil(func() bool { return reader.reached(last) })
				n.expect(id, first, last)
			}
		}
	}
}
